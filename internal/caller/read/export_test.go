package read

import (
	"testing"
)

// SetMaxCensus has a census hold about so many meters. It is for a test that does not run in parallel.
func SetMaxCensus(t *testing.T, meters int) {
	usual := censusBytes
	censusBytes = meters * (nameBytes + 8)
	t.Cleanup(func() { censusBytes = usual })
}

// SetFirstLookBytes is for such a test too.
func SetFirstLookBytes(t *testing.T, bytes int) {
	usual := firstLookBytes
	firstLookBytes = bytes
	t.Cleanup(func() { firstLookBytes = usual })
}

// SetKnownPerBatch is for such a test too.
func SetKnownPerBatch(t *testing.T, meters int) {
	usual := knownPerBatch
	knownPerBatch = meters
	t.Cleanup(func() { knownPerBatch = usual })
}

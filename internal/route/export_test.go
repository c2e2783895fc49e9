package route

import "testing"

// SetMaxCensus is for a test that does not run in parallel.
func SetMaxCensus(t *testing.T, meters int) {
	usual := maxCensus
	maxCensus = meters
	t.Cleanup(func() { maxCensus = usual })
}

// SetMaxCut is too.
func SetMaxCut(t *testing.T, spans int) {
	usual := maxCut
	maxCut = spans
	t.Cleanup(func() { maxCut = usual })
}

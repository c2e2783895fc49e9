package route

import "testing"

// SetMaxCensus is for a test that does not run in parallel.
func SetMaxCensus(t *testing.T, meters int) {
	usual := maxCensus
	maxCensus = meters
	t.Cleanup(func() { maxCensus = usual })
}

package client_test

import (
	"fmt"
	"testing"

	"meterline/internal/lab/knownbug"
)

// The only reading near the day is the one that ends it.
func TestFalseZerosAreEstimatedThoughAnOutageEndsWithTheWindow(t *testing.T) {
	s, c := newDistrict(t, 0, 500*oneDay)
	s.addHours("1", 0, 20, inUse)
	s.addHours("1", 20, 25, atZero)
	s.addHours("1", 40, 70, atZero)
	s.addHours("1", 70, 80, inUse)
	if got := s.dayAlone(t, c, "1", 39); got.Estimated != 1 {
		t.Errorf("the day has %s", describe(got))
	}
}

func TestKnownBugFalseZerosAreMeasuredOnAnUndeclaredIDsNewFeeder(t *testing.T) {
	s, c := newDistrict(t, 0, 500*oneDay)
	s.addHours("1", 0, 20, inUse)
	s.addHours("1", 20, 30, atZero)
	s.addHours("2", 30, 90, atZero)
	var symptom error
	if got := s.dayAlone(t, c, "2", 50); got.Count == 1 && got.Estimated == 0 {
		symptom = fmt.Errorf("the day has %s", describe(got))
	}
	knownbug.Shows(t, symptom)
}

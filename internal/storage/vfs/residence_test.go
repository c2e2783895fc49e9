package vfs

import (
	"testing"
	"time"
)

func TestResidenceAsksSeldomUntilAPageIsMissing(t *testing.T) {
	const size = 3*stripeBytes + 100
	var r residence
	r.cover(size)
	missing, asked := int64(-1), 0
	for i, step := range []struct {
		at               time.Duration
		missing, from, n int64
		cached           bool
		asks             int
	}{
		{0, -1, 10, 10, true, 1},
		{0, -1, 5000, 10, true, 0},
		{0, -1, stripeBytes - 1, 2, true, 1},
		{0, -1, size - 1, 1, true, 1},
		{residenceTick, -1, 0, 2 * stripeBytes, true, 0},
		// The belief has lapsed. A neighbour's absence is no reason to wait, but from then on nothing is believed.
		{2 * residenceTick, 9000, 10, 10, true, 2},
		{2 * residenceTick, 9000, 9000, 10, false, 1},
		{3 * residenceTick, -1, 9000, 10, true, 1},
		{3 * residenceTick, 9000, 9000, 10, false, 1},
		{time.Minute, -1, 9000, 10, true, 1},
		{time.Minute, -1, 9000, 10, true, 0},
	} {
		missing, asked = step.missing, 0
		cached := r.has(step.from, step.from+step.n, step.at, func(from, to int64) bool {
			if asked++; to > size {
				t.Errorf("step %d asks up to %d of %d bytes", i, to, size)
			}
			return missing < from || missing >= to
		})
		if cached != step.cached || asked != step.asks {
			t.Errorf("step %d: %v after %d calls, want %v after %d", i, cached, asked, step.cached, step.asks)
		}
	}
}

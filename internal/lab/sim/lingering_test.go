package sim

import (
	"io"
	"testing"
	"time"
)

var lingeringSeeds = &seedSet{func(seed uint64, trace io.Writer) (Counts, error) { return play(seed, trace, lingeringStorm) }, 48}

// lingeringStorm has what the others are too short for: calls that are later than a leader's memory is long.
// Its faults are far apart, since a new leader turns such a call back unseen.
func lingeringStorm(w *world) {
	w.lingering, w.copiesNoFolder, w.hidesRollbacks = true, true, true
	w.shape.faultsFor, w.shape.faultGap, w.shape.think = 30*time.Second, 4*time.Second, 2*time.Second
	w.shape.tuning.RetryWriters, w.shape.policy.MinSplitBytes = 100, max(w.shape.policy.MinSplitBytes, 16000)
	w.rideOutStorm()
}

func TestLingeringSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= lingeringSeeds.count; seed++ {
		playSeed(t, seed, lingeringStorm)
	}
}

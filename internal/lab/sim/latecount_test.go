package sim

import (
	"testing"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// After a long blackout the step that the clocks call for never comes.
func TestASplitHoldsNoReadsForAStepThatNeverComes(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(time.Minute, then) }))
		w.blackout()
		for _, m := range w.machines {
			a.skews[m] = int64(2 * time.Hour)
		}
		w.startAll()
		w.runFor(10 * time.Second)
		r := w.settled(pointsRange)
		for _, m := range append(r.keepers, r.leader) {
			m.held(r, 0) // each waits once
		}
		w.runFor(10 * time.Second)

		w.requirePromptRead(w.settled(w.splitAt(pointsRange, keys.Feeders("2", "2").Start)))
	})
}

func TestASlowAdminClockHoldsNoReads(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		for _, m := range w.machines {
			a.skews[m] = int64(3 * time.Hour)
		}
		w.runFor(5 * time.Second)
		w.complain(w.await(func(then func(error)) { a.retain(time.Minute, then) }))
		w.requirePromptRead(w.settled(pointsRange))
	})
}

func (w *world) requirePromptRead(r *target) {
	for began := w.now; ; w.runFor(10 * time.Millisecond) {
		if _, answered := r.leader.held(r, 0); w.now-began > 2*time.Second {
			w.failf("range %s answers no read for %v", r.ID, w.now-began)
		} else if answered {
			return
		}
	}
}

// No step can come while the setting, or the empty feeder's range, is out of reach.
func TestARangeThatHasRunAllAlongHoldsNoReadsForAStep(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(time.Minute, then) }))
		w.runFor(5 * time.Second)
		a.retention = protocol.Retention{}
		w.runFor(20 * time.Second)
		w.requirePromptRead(w.settled(pointsRange))
	})
}

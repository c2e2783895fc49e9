package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/node/replica"
)

func TestNoMoreNodesBeginToLeaveThanCanFinish(t *testing.T) {
	tell(t, func(w *world) {
		w.runFor(3 * time.Second)
		askers := w.machines[3:]
		for _, m := range askers {
			w.after(w.upTo(time.Second), func() { m.leaving = true })
		}
		// One that has had no seat waits 20 s by its own clock, which may be slow.
		w.runFor(10*time.Second + time.Duration(float64(20*time.Second)/slowestRate))
		stayed := slices.DeleteFunc(slices.Clone(askers), func(m *machine) bool { return m.gone })
		if len(stayed) != 2 || slices.ContainsFunc(stayed, func(m *machine) bool { return m.node.Machine().Leaving }) {
			w.failf("of four that would leave seven, %v are still there, and none should be handing over", stayed)
		}
	})
}

// It waits for a long spell in which status shows every range, so moves must not make one look unavailable.
func TestANodeWithNoSeatLeavesWhileOthersKeepMoving(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		spare, leaver := w.spare(), w.spare()
		w.holdDice(true)
		leaver.leaving = true
		for end := w.now + 30*time.Second; !leaver.gone; w.runFor(w.upTo(500 * time.Millisecond)) {
			if w.now > end {
				w.failf("%s has not left", leaver)
			}
			from := w.settled(pointsRange).witnesses[0]
			w.replace(pointsRange, from, spare, false)
			spare = from
			w.insist(pointsRange, "the lead is passed", func(t *target) bool {
				return t.order(func(r *replica.LedRange) bool { return r.Transfer(t.seatOf(t.keepers[0])) })
			})
		}
	})
}

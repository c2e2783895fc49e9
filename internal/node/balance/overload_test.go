package balance

import (
	"testing"
	"time"
)

// Starved machines refuse work by turns, and no one range is the cause.
func TestPassingPressureMovesNoSmallRange(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 9, 0)
		w.policy.SplitBytes = 4 << 20
		for _, m := range w.machines {
			m.balancer.policy = w.policy
		}
		w.fill(100<<20, 0.2)
		w.run(3 * time.Minute)
		clear(w.changes)
		for range 15 {
			for _, m := range w.machines {
				m.pressure = float64(w.rand.IntN(3) / 2)
			}
			w.run(2 * time.Second)
		}
		w.require(t, w.changes["lead"]+w.changes["copy"]+w.changes["witness"]+w.changes["split"] <= 5, "nothing follows it")
	})
}

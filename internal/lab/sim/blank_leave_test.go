package sim

import (
	"slices"
	"testing"
	"time"
)

// In a large cluster, some range is always splitting or electing.
func TestANodeWithNoSeatLeavesThoughRangesAreNowAndThenDown(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		seated, m := slices.Clone(w.machines), w.addMachine()
		m.leaving = true
		m.start()
		for range 3 {
			w.runFor(12 * time.Second)
			w.weather.cut.part(seated, seated)
			w.runFor(3 * time.Second)
			w.weather.cut = links{}
		}
		if w.runFor(12 * time.Second); !m.gone {
			w.failf("it has not left")
		}
	})
}

package sim

import (
	"slices"
	"testing"
	"time"
)

func TestNoMoreNodesBeginToLeaveThanCanFinish(t *testing.T) {
	tell(t, func(w *world) {
		w.runFor(3 * time.Second)
		askers := w.machines[3:]
		for _, m := range askers {
			w.after(w.upTo(time.Second), func() { m.leaving = true })
		}
		w.runFor(30 * time.Second)
		stayed := slices.DeleteFunc(slices.Clone(askers), func(m *machine) bool { return m.gone })
		if len(stayed) != 2 || slices.ContainsFunc(stayed, func(m *machine) bool { return m.node.Machine().Leaving }) {
			w.failf("of four that would leave seven, %v are still there, and none should be handing over", stayed)
		}
	})
}

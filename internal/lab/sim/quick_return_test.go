package sim

import (
	"slices"
	"testing"
	"time"
)

func TestNoClusterIsCalledHealthyWhileARestartedNodeRecovers(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{46, 79, 278, 295, 389} {
		playSeed(t, seed, func(w *world) {
			w.shape.zones, w.shape.policy.RepairAfter = 0, time.Hour
			calm(w)
			w.found()
			w.requireHealth()
			w.restartPairsQuickly()
		})
	}
}

func (w *world) restartPairsQuickly() {
	for i, a := range w.machines {
		for _, b := range w.machines[:i] {
			a.stop(true)
			b.stop(true)
			w.until("every status names both", func() bool {
				return !slices.ContainsFunc(w.running(), func(m *machine) bool { return len(m.node.Status().Status.SilentNodes) < 2 })
			})
			a.start()
			b.start()
			w.until("every status is healthy", func() bool {
				return !slices.ContainsFunc(w.machines, func(m *machine) bool {
					s := m.node.Status().Status
					return s.Nodes != len(w.machines) || s.RangesUnderReplicated+s.RangesUnavailable+len(s.Problems)+len(s.SilentNodes) > 0
				})
			})
			for _, m := range w.machines {
				for _, id := range m.node.Seats.Ranges() {
					if held, _ := m.node.Seats.Held(id); held.Recovering {
						w.failf("the cluster is called healthy while %s recovers %s", m, id)
					}
				}
			}
		}
	}
}

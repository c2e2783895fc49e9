package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
)

// withSpares tells a story that begins in a blackout of eight machines, of which three have no seat.
func withSpares(t *testing.T, story func(w *world, seated, spares []*machine)) {
	t.Helper()
	tellShaped(t, calm, func(w *world) {
		w.holdDice(true)
		seated := slices.Clone(w.machines)
		for range 3 {
			w.addMachine().start()
		}
		spares := w.machines[cluster.Voters:]
		w.runFor(20 * time.Second)
		for _, m := range spares {
			if !m.node.Ready() || len(m.node.Seats.Ranges()) > 0 {
				w.failf("%s is no spare", m)
			}
		}
		for _, m := range w.machines {
			if err := errors.Join(m.node.SaveHints(m.node.Hints()), m.node.SaveLineage(m.node.Lineage())); err != nil {
				w.failf("%s: %v", m, err)
			}
		}
		w.blackout()
		story(w, seated, spares)
	})
}

func TestASpareOfTheOriginalNeverJoinsACopy(t *testing.T) {
	withSpares(t, func(w *world, seated, spares []*machine) {
		copies := w.copyOf(w.machines)
		w.weather.cut = links{}
		startAll(spares)
		startAll(copies[1:cluster.Voters])
		w.runFor(10 * time.Second) // in which the copy calls, with no branch of its own
		copies[0].start()
		w.runFor(15 * time.Second)
		startAll(seated)
		w.runFor(15 * time.Second)
		for _, m := range spares {
			if m.node.Lineage().Head() != seated[0].node.Lineage().Head() || m.node.Refusal() != nil {
				w.failf("%s has gone over to the copy", m)
			}
		}
	})
}

func TestASpareOfACopyNeverJoinsTheOriginal(t *testing.T) {
	withSpares(t, func(w *world, seated, spares []*machine) {
		copies := w.copyOf(w.machines)
		w.weather.cut = links{}
		startAll(seated)
		w.runFor(10 * time.Second)
		startAll(copies[cluster.Voters:])
		w.runFor(15 * time.Second)
		for i, m := range copies[cluster.Voters:] {
			if m.node.Ready() || m.node.Lineage().Head() == seated[0].node.Lineage().Head() {
				w.failf("%s has joined the original", m)
			}
			if former := m.node.Placement().Former; !slices.Equal(former, []string{spares[i].self.Addr}) {
				w.failf("%s would look for its original at %v", m, former)
			}
		}
	})
}

func TestMachinesMoveWithOnlyASpareToJoin(t *testing.T) {
	withSpares(t, func(w *world, seated, spares []*machine) {
		for _, m := range seated {
			m.seeds = []string{seated[0].self.Addr}
		}
		moved := w.copyOf(seated[2:]) // whose originals never return
		for _, m := range moved {
			m.seeds = []string{spares[2].self.Addr}
		}
		spares[2].seeds, w.weather.cut = []string{spares[1].self.Addr}, links{}
		seated = slices.Concat(seated[:2], moved)
		startAll(slices.Concat(seated, spares))
		w.until("the ranges run", func() bool {
			return !slices.ContainsFunc(seated, func(m *machine) bool { return !m.serves(cluster.RootRange) || !m.serves(pointsRange) })
		})
	})
}

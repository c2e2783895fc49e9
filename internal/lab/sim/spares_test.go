package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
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
		moved := w.cloneOf(seated[2:]) // whose originals never return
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

// The spare remembers the name at its old address, and sends it no heartbeats.
func TestAnEmptiedNodeJoinsThroughASpareAtANewAddress(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		seed, m := w.spare(), w.spare()
		m.seeds = []string{seed.self.Addr}
		for move := range 6 {
			m.stop(false)
			m.start()
			w.runFor(w.upTo(time.Second) + 2*time.Second)
			m.stop(false)
			w.runFor(2 * time.Second)
			w.byAddr[m.self.Addr] = &machine{w: w, self: m.self}
			m.self.Addr, m.disk = fmt.Sprint("moved:", move), vfs.NewMemory()
			w.byAddr[m.self.Addr] = m
			if m.start(); !w.runUntil(5*time.Second, m.node.Ready) {
				w.failf("%s stays out at %s", m, m.self.Addr)
			}
		}
	})
}

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// requireUntouchedBy runs the originals that are up beside a copy, and then all of them without it.
func (w *world) requireUntouchedBy(copies []*machine) {
	w.weather.cut = links{}
	w.runFor(15 * time.Second)
	for _, m := range w.machines {
		if m.process == nil {
			continue
		}
		head := m.node.Lineage().Head()
		if err := m.node.Refusal(); err != nil || head != m.node.Seats.Lineage(cluster.RootRange).Head() || slices.ContainsFunc(copies, func(c *machine) bool {
			return c.process != nil && c.node.Lineage().Head() == head && c.serves(cluster.RootRange)
		}) {
			w.failf("%s has taken the copy's history, or was told to stop: %v", m, err)
		}
	}
	w.weather.cut.part(copies, w.machines)
	w.heal()
	w.requireService("after a drill")
}

func (m *machine) vanish() {
	m.process = nil
	m.disk.Kill()
}

func TestAnOriginalNeverJoinsACopyThatStartedFirst(t *testing.T) {
	t.Parallel()
	drill := func(w *world) (copies []*machine) {
		before := w.machines[0].node.Lineage()
		w.blackout()
		copies = w.cloneOf(w.machines)
		startAll(copies)
		w.until("the copy runs", func() bool {
			return !slices.ContainsFunc(copies, func(m *machine) bool { return m.node.Lineage().Head() == before.Head() || !m.serves(pointsRange) })
		})
		return copies
	}
	t.Run("in place of a node that is down", func(t *testing.T) {
		script(t, func(w *world) {
			copies := drill(w)
			copies[4].vanish()
			w.machines[4].start()
			w.requireUntouchedBy(copies)
		})
	})
	t.Run("in place of a node that never started", func(t *testing.T) {
		script(t, func(w *world) {
			w.blackout()
			copies := w.copyOf(w.machines)
			startAll(copies[:4])
			w.machines[4].start()
			w.requireUntouchedBy(copies)
		})
	})
	t.Run("while it waits for one of its own", func(t *testing.T) {
		script(t, func(w *world) {
			copies := drill(w)
			for _, m := range copies {
				m.seeds = append(w.seeds(), m.seeds...) // as on a cloned machine
				m.vanish()
			}
			startAll(copies)
			w.runFor(5 * time.Second)
			copies[0].vanish()
			copies[1].vanish()
			copies[2].vanish()
			startAll(w.machines[:4])
			w.requireUntouchedBy(copies)
		})
	})
}

// consentInCopy leaves a copy two of its nodes and three new ones, and gives up the rest. It reports whether the copy goes on.
func (w *world) consentInCopy(copies []*machine) (accepted bool) {
	startAll(copies[:2])
	for i, m := range copies[2:] {
		m.vanish()
		m.self.Name, m.disk = fmt.Sprint("spare", i), vfs.NewMemory()
		m.start()
	}
	return w.consentAt(copies[:2], w.machines[2:])
}

// consentAt has the nodes of a copy give up the seats of some originals.
func (w *world) consentAt(copies, lost []*machine) (accepted bool) {
	w.runFor(5 * time.Second)
	return w.runUntil(20*time.Second, func() bool {
		for _, m := range copies {
			request := protocol.ForgetRequest{AcceptLoss: true}
			for _, gone := range lost {
				for _, seat := range m.node.Roster(&protocol.RosterRequest{Names: []string{gone.self.Name}}).Seats {
					request.Seats = append(request.Seats, protocol.ForgottenSeat{Range: seat.Range, Seat: seat.Seat})
				}
			}
			m.node.Forget(m.clock(), &request)
		}
		return slices.ContainsFunc(copies[0].node.Lineage().Branches, func(b lineage.Branch) bool { return b.Rewound }) && copies[0].serves(pointsRange)
	})
}

// introduce restarts an original with the copy in its --join, so that their addresses protect no one.
func (w *world) introduce(original *machine, copies []*machine) {
	original.stop(false)
	original.seeds, w.weather.cut = copies[0].seeds, links{}
	original.start()
}

func TestACopyThatAcceptsALossDoesNotWriteOffItsOriginal(t *testing.T) {
	t.Parallel()
	ranWhole := func(w *world) (copies []*machine) {
		copies = w.cloneOf(w.machines)
		w.runFor(20 * time.Second)
		if w.awaitFork(copies); !w.consentInCopy(copies) {
			w.failf("the story is stuck before the copy has accepted the loss")
		}
		return copies
	}
	t.Run("in place of nodes that are down", func(t *testing.T) {
		script(t, func(w *world) {
			copies := ranWhole(w)
			for _, m := range w.machines[:2] {
				m.stop(false)
			}
			w.requireUntouchedBy(copies)
		})
	})
	t.Run("though an original is told of it", func(t *testing.T) {
		script(t, func(w *world) {
			copies := ranWhole(w)
			w.introduce(w.machines[2], copies)
			w.requireUntouchedBy(copies)
		})
	})
	t.Run("that has never run", func(t *testing.T) {
		script(t, func(w *world) {
			copies := w.copyOf(w.machines)
			w.runFor(20 * time.Second)
			w.consentInCopy(copies)
			said := copies[0].node.Status().Fault.Message
			w.introduce(w.machines[2], copies)
			w.runFor(15 * time.Second) // in which its nodes may take their originals' places, as old disks
			if slices.ContainsFunc(w.newestRoutes(), func(r cluster.Route) bool { return r.Epoch > 0 }) {
				w.failf("the original has taken the copy's loss")
			}
			if !strings.Contains(said, "meterline node separate") {
				w.failf("the copy says %q", said)
			}
		})
	})
}

func TestASeparatedCopyAcceptsALoss(t *testing.T) {
	script(t, func(w *world) {
		copies := w.copyOf(w.machines)
		for _, m := range copies[:2] {
			_, _, err := node.Separate(m.disk, "drill")
			w.complain(err)
		}
		if !w.consentInCopy(copies) {
			w.failf("the copy does not go on")
		}
	})
}

func TestThreeCopiesThatWereEachReplacedElectNoLeader(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.tuning.CheckpointBytes, w.shape.tuning.CheckpointAge = 1<<30, time.Hour
	}, func(w *world) {
		w.holdDice(true)
		w.lossAccepted = true // which stops the count of disks, as that leaves out an admitted copy's
		var copies []*machine
		for _, original := range w.machines[:cluster.Quorum] {
			original.stop(false)
			twin := w.cloneOf([]*machine{original})[0]
			twin.seeds, w.weather.cut = w.seeds(), links{}
			for _, earlier := range copies {
				twin.seeds = append(twin.seeds, earlier.self.Addr)
			}
			w.weather.cut.part(copies, append(slices.Clone(w.machines), twin))
			twin.start()
			w.until("the copy is admitted", func() bool { return twin.serves(cluster.RootRange) && twin.serves(pointsRange) })
			w.runFor(time.Second)
			copies = append(copies, twin)
			w.weather.cut.part([]*machine{twin}, w.machines)
			original.start()
			w.until("the original is back", func() bool { return original.serves(cluster.RootRange) && original.serves(pointsRange) })
			w.runFor(2 * time.Second)
		}
		w.weather.cut = links{}
		w.weather.cut.part(copies, w.machines)
		if w.runUntil(20*time.Second, func() bool {
			return slices.ContainsFunc(copies, func(m *machine) bool {
				held, _ := m.node.Seats.Held(pointsRange)
				return held.Leading
			})
		}) {
			w.failf("the copies have a leader")
		}
		w.requireService("beside three copies")
	})
}

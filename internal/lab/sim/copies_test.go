package sim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node"
	"meterline/internal/node/peers"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// cloneOf gives each machine's whole disk to a new machine that is cut off from the world's. No node can tell that from a move.
// The world's checks do not look at the copies, so they fail if anything of theirs is believed.
func (w *world) cloneOf(originals []*machine) (copies []*machine) {
	var seeds []string
	for _, m := range originals {
		self := m.self
		self.Addr = "copy-" + self.Addr
		copied := &machine{random: w.newStream("machine"), w: w, self: self, disk: m.disk.Clone(), hasHeld: map[cluster.RangeID]bool{}}
		copies, seeds, w.byAddr[self.Addr] = append(copies, copied), append(seeds, self.Addr), copied
	}
	for _, m := range copies {
		m.seeds = seeds
	}
	w.weather.cut.part(copies, w.machines)
	return copies
}

// copyOf is cloneOf for folders that were copied file by file.
func (w *world) copyOf(originals []*machine) []*machine {
	copies := w.cloneOf(originals)
	for _, m := range copies {
		m.disk = m.disk.Copy()
	}
	return copies
}

// changeAddress gives stopped machines new addresses, and leaves the old ones silent.
func (w *world) changeAddress(machines ...*machine) {
	for _, m := range machines {
		w.byAddr[m.self.Addr] = &machine{w: w, self: m.self}
		m.self.Addr = "moved-" + m.self.Addr
		w.byAddr[m.self.Addr] = m
	}
}

func startAll(machines []*machine) {
	for _, m := range machines {
		m.start()
	}
}

// awaitFork starts the copies, and waits until they have a history of their own.
func (w *world) awaitFork(copies []*machine) {
	startAll(copies)
	original := w.machines[0]
	w.until("the copy has a history of its own", func() bool {
		return !slices.ContainsFunc(copies, func(m *machine) bool {
			recovering := func(id cluster.RangeID) bool { return !m.serves(id) }
			return original.node.Lineage().Judge(m.node.Lineage().Mark()) != lineage.Diverged || slices.ContainsFunc(m.node.Seats.Ranges(), recovering)
		})
	})
	w.runFor(time.Second)
	for _, m := range copies {
		w.complain(m.node.SaveLineage(m.node.Lineage())) // as a server has by now
	}
}

// meet ends the partition, and restarts originals in turn, so that a copy is the only process with its name.
func (w *world) meet(copies []*machine) {
	w.weather.cut = links{}
	for _, m := range copies {
		m.seeds = append(w.seeds(), m.seeds...) // as on a cloned machine, which keeps the command line
		m.process = nil
		m.disk.Kill()
		w.after(w.upTo(time.Second), m.start)
	}
	for _, m := range w.machines[:cluster.Quorum] {
		m.stop(w.chance(0.5))
		w.runFor(3 * time.Second)
		w.underLoad(func() { w.runFor(500 * time.Millisecond); m.start(); w.requireHealth() })
	}
	w.requireService("beside a copy")
	for _, route := range w.newestRoutes() {
		if slices.ContainsFunc(route.Seats, func(s cluster.Seat) bool { return strings.HasPrefix(s.Node.Addr, "copy-") }) {
			w.failf("range %s has a seat on a copy", route.ID)
		}
	}
}

func TestACopyThatWasCutOffNeverMixesWithItsOriginal(t *testing.T) {
	t.Parallel()
	t.Run("taken while stopped", func(t *testing.T) {
		tell(t, func(w *world) {
			w.blackout()
			copies := w.cloneOf(w.machines)
			startAll(w.machines)
			w.underLoad(func() { w.awaitFork(copies) })
			w.meet(copies)
		})
	})
	t.Run("taken after clean stops", func(t *testing.T) {
		tell(t, func(w *world) {
			w.stopCleanly(w.machines...)
			copies := w.cloneOf(w.machines)
			startAll(w.machines)
			w.underLoad(func() { w.awaitFork(copies) })
			w.meet(copies)
		})
	})
	// The original never recovers, so it stays on the branch that the copy leaves.
	t.Run("taken while running", func(t *testing.T) {
		tell(t, func(w *world) {
			copies := w.cloneOf(w.machines)
			w.holdDice(true)
			w.runFor(20 * time.Second) // idle, so that only the root range's pulse takes it past the fork
			w.awaitFork(copies)
			w.meet(copies)
		})
	})
	t.Run("with only the seats to tell", func(t *testing.T) {
		script(t, func(w *world) {
			copies := w.cloneOf(w.machines)
			w.underLoad(func() { w.awaitFork(copies) })
			w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
				if slices.Contains(copies, from) != slices.Contains(copies, to) {
					e.Lineage, e.Tree = lineage.Mark{}, nil
				}
				return false
			}
			w.meet(copies)
		})
	})
}

func TestACopyWithoutTheRootRangeStartsNoHistory(t *testing.T) {
	script(t, func(w *world) {
		spare := w.spare()
		w.holdDice(true)
		w.replace(pointsRange, w.settled(pointsRange).witnesses[0], spare, false)
		r := w.settled(pointsRange)
		w.runFor(2 * time.Second)
		copies := w.cloneOf(slices.Concat([]*machine{r.leader}, r.keepers, r.witnesses))
		startAll(copies)
		w.runFor(15 * time.Second)
		for _, m := range copies {
			if held, _ := m.node.Seats.Held(pointsRange); !held.Recovering || !strings.Contains(held.Stats.Problem, "waits for range r1") {
				w.failf("the copy of %s says %q", m, held.Stats.Problem)
			}
		}
	})
}

func TestASecondProcessUnderALiveNameIsToldToStop(t *testing.T) {
	tell(t, func(w *world) {
		original := w.settled(pointsRange).leader
		twin := w.cloneOf([]*machine{original})[0]
		w.weather.cut = links{}
		twin.start()
		w.underLoad(func() { w.until("the copy is refused", func() bool { return twin.node.Refusal() != nil }) })
		if want := (node.CopyError{Original: original.self}); !errors.Is(twin.node.Refusal(), want) || original.node.Refusal() != nil {
			w.failf("the copy is told %v, and the original %v", twin.node.Refusal(), original.node.Refusal())
		}
		w.requireService("beside a second process")
	})
}

// emptyTwinOf starts a process with an empty folder under a running node's name, and reports whether it is told to stop.
func (w *world) emptyTwinOf(original *machine, seeds []string) error {
	twin := w.copyOf([]*machine{original})[0]
	twin.disk, twin.seeds, w.weather.cut = vfs.NewMemory(), seeds, links{}
	twin.start()
	w.runUntil(30*time.Second, func() bool { return twin.node.Refusal() != nil })
	if want := (node.CopyError{Original: original.self}); !errors.Is(twin.node.Refusal(), want) || original.node.Refusal() != nil {
		return fmt.Errorf("the second process is told %q, and the first %q", fmt.Sprint(twin.node.Refusal()), fmt.Sprint(original.node.Refusal()))
	}
	return nil
}

func TestAnEmptyProcessUnderALiveNameIsToldToStop(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]int{"the node itself": 0, "another": 1} {
		t.Run(name+" in --join", func(t *testing.T) {
			script(t, func(w *world) {
				w.complain(w.emptyTwinOf(w.machines[0], []string{w.machines[seed].self.Addr}))
				w.requireService("beside a second process")
			})
		})
	}
}

var namesakeTimings = flag.Int("namesake-timings", 45, "how many moments a second process is started at")

func TestASecondProcessUnderASparesNameIsToldToStop(t *testing.T) {
	t.Parallel()
	// As few as one timing in fifteen had the wrong one stop, or neither.
	for seed := range *namesakeTimings {
		symptom := symptomOf(t, calm, func(w *world) error {
			spare := w.spare()
			w.runFor(time.Duration(5+seed) * time.Second)
			return w.emptyTwinOf(spare, []string{w.machines[seed%cluster.Voters].self.Addr})
		})
		if symptom != nil {
			t.Errorf("after %d s: %v", 5+seed, symptom)
		}
	}
}

// takeNameInAPause leaves the machine paused, and an empty process running under its name.
func (w *world) takeNameInAPause(first *machine) (twin *machine) {
	twin = w.copyOf([]*machine{first})[0]
	twin.disk, twin.seeds, w.weather.cut = vfs.NewMemory(), []string{w.machines[1].self.Addr}, links{}
	first.paused = true
	w.runFor(3 * time.Second)
	twin.start()
	w.until("the twin is a member", twin.isMember)
	return twin
}

func TestANodeWhoseNameWasTakenForAMomentStartsAgain(t *testing.T) {
	script(t, func(w *world) {
		first := w.machines[0]
		twin := w.takeNameInAPause(first)
		// The world's checks do not count the twin's disk, so it stops before it holds anything.
		w.runFor(100 * time.Millisecond)
		twin.stop(false)
		first.resume()
		if w.runFor(30 * time.Second); !errors.Is(first.node.Refusal(), node.ErrDisplaced) {
			w.failf("a peer no longer deals with it, and it is told %v", first.node.Refusal())
		}
		first.stop(false)
		first.start()
		w.requireHealth()
		w.requireService("once it has started again")
	})
}

// A node that shares no range with the first does not watch it, and so takes any second process for its restart.
func TestAStrangerRestartsNoHealthyNode(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		first, stranger := w.machines[0], w.spare()
		over := &node.Envelope{
			Cluster: first.node.Placement().Cluster, Lineage: first.node.Lineage().Mark(),
			Header:   peers.Header{From: cluster.Node{Name: "stranger", Addr: stranger.self.Addr}, Incarnation: 1},
			Greeting: &node.Greeting{Over: peers.Incarnation(first.node.Roster(&protocol.RosterRequest{}).Start)},
		}
		if first.now(func() { first.node.Receive(first.clock(), over) }); first.node.Refusal() != nil {
			w.failf("it is told %v", first.node.Refusal())
		}
	})
}

func TestOldDisksRejoinAfterAnyNumberOfBlackouts(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		restored, away := pick(w, w.machines...), w.spare()
		w.runFor(10 * time.Second) // for the spare to store its lineage
		backup, before := restored.disk.Clone(), restored.node.Lineage()
		away.stop(false)
		// A line remembers 32 branches.
		for range pick(w, 1, 3, 40) {
			w.blackout()
			startAll(w.machines[:len(w.machines)-1])
			w.holdDice(true)
			w.until("the ranges recover", func() bool { return w.trouble() == "" })
			w.complain(w.write(w.newClient(), w.spread()))
		}
		restored.stop(false)
		restored.disk, restored.lost = backup, true
		w.heal()
		w.until("all have one lineage", func() bool {
			return !slices.ContainsFunc(w.machines, func(m *machine) bool {
				return m.node.Lineage().Head() != w.machines[0].node.Lineage().Head() || before.Judge(m.node.Lineage().Mark()) != lineage.Newer
			})
		})
		w.requireService("with old disks")
	})
}

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node"
	"meterline/internal/node/tree"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// requireNoWayFrom fails if a copy's node has the original's history, or gives a client an address while it has none of its own.
func (w *world) requireNoWayFrom(copies []*machine) {
	for _, m := range copies {
		located := m.node.Locate(&protocol.LocateRequest{})
		inspected := m.node.Inspect(&protocol.InspectRequest{Range: cluster.RootRange})
		roster := m.node.Roster(&protocol.RosterRequest{Silent: true})
		named := slices.Concat(roster.Heard, roster.Linked)
		for _, seat := range slices.Concat(inspected.Route.Seats, protocolSeats(roster.Seats)) {
			named = append(named, seat.Node)
		}
		isOriginal := func(n cluster.Node) bool { return n.Addr != "" && !strings.HasPrefix(n.Addr, "copy-") }
		if m.node.Ready() || len(located.Routes)+len(located.Between)+len(located.Peers) > 0 || slices.ContainsFunc(named, isOriginal) {
			w.failf("the copy of %s leads clients to the original", m)
		}
	}
	for _, route := range w.newestRoutes() {
		if slices.ContainsFunc(route.Seats, func(s cluster.Seat) bool { return strings.HasPrefix(s.Node.Addr, "copy-") }) {
			w.failf("range %s has a seat on a copy", route.ID)
		}
	}
}

func protocolSeats(named []protocol.NamedSeat) (seats []cluster.Seat) {
	for _, seat := range named {
		seats = append(seats, cluster.Seat{Node: seat.Node})
	}
	return seats
}

func TestACopyThatHasNotRunLeadsNobodyToItsOriginal(t *testing.T) {
	t.Parallel()
	beside := func(t *testing.T, prepare func(copies []*machine)) {
		script(t, func(w *world) {
			copies := w.copyOf(w.machines)[3:]
			prepare(copies)
			w.weather.cut = links{}
			for _, m := range w.machines[3:] {
				m.stop(false)
			}
			startAll(copies)
			for range 30 {
				w.runFor(500 * time.Millisecond)
				w.requireNoWayFrom(copies)
			}
			startAll(w.machines)
			w.requireUntouchedBy(copies)
		})
	}
	t.Run("though its nodes' originals are down", func(t *testing.T) { beside(t, func([]*machine) {}) })
	t.Run("through a node with no seed", func(t *testing.T) {
		beside(t, func(copies []*machine) { copies[0].seeds = []string{} })
	})
	t.Run("through an empty folder", func(t *testing.T) {
		beside(t, func(copies []*machine) {
			copies[0].disk, copies[0].seeds = vfs.NewMemory(), []string{copies[1].self.Addr}
		})
	})
}

func TestASpareThatWasJustUpgradedNeverJoinsACopy(t *testing.T) {
	t.Parallel()
	drill := func(t *testing.T, lastStartsAfter time.Duration) {
		withSpares(t, func(w *world, seated, spares []*machine) {
			startAll(spares)
			for _, m := range spares {
				w.complain(m.node.SaveHints(hintsWithNoHome(m.node.Hints())))
				w.complain(m.node.SaveLineage(lineage.Line{}))
				m.stop(false)
			}
			copies := w.copyOf(w.machines)
			w.weather.cut = links{}
			w.weather.withhold = func(from, to *machine, _ *node.Envelope) bool {
				if slices.Contains(copies, from) != slices.Contains(copies, to) && to.process != nil {
					w.failf("%s calls %s, and one of the two is a copy", from, to)
				}
				return false
			}
			startAll(slices.Concat(spares, copies[1:cluster.Voters]))
			w.runFor(lastStartsAfter)
			copies[0].start()
			w.runFor(25*time.Second - lastStartsAfter)
			startAll(seated)
			w.runFor(15 * time.Second)
			for _, m := range spares {
				if m.node.Lineage().Head() != seated[0].node.Lineage().Head() || !m.node.Ready() {
					w.failf("%s has gone over to the copy", m)
				}
			}
		})
	}
	t.Run("that starts at once", func(t *testing.T) { drill(t, 0) })
	t.Run("that waits for a node", func(t *testing.T) { drill(t, 10*time.Second) })
}

func TestACopiedSpareOfTheReleaseWithNoSeedServesNoOriginal(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		spare := w.addMachine()
		spare.start()
		w.runFor(20 * time.Second)
		w.complain(spare.node.SaveHints(hintsWithNoHome(spare.node.Hints())))
		spare.stop(false)
		copied := w.copyOf([]*machine{spare})[0]
		w.weather.cut = links{}
		copied.start()
		if w.runFor(10 * time.Second); copied.node.Ready() && len(copied.node.Seats.Ranges()) == 0 {
			w.failf("the copy's spare is a gateway of the original")
		}
	})
}

// hintsWithNoHome returns hints as an earlier release wrote them.
func hintsWithNoHome(hints []byte) []byte {
	read := tree.New(tree.Config{Hints: hints})
	read.Home = ""
	return read.Hints()
}

// takeAddresses puts copies at their originals' addresses.
func (w *world) takeAddresses(copies []*machine) {
	for i, m := range copies {
		m.self = w.machines[i].self
		copies[0].seeds[i], w.byAddr[m.self.Addr] = m.self.Addr, m
	}
}

// requireRefusalBy fails if a copy has a seat that runs, leads a client anywhere, or does not name the commands.
func (w *world) requireRefusalBy(copies []*machine) {
	for _, m := range copies {
		said := m.says()
		if slices.ContainsFunc(m.node.Seats.Ranges(), m.serves) || m.node.Ready() || len(m.node.Locate(&protocol.LocateRequest{}).Routes) > 0 {
			w.failf("the copy of %s serves", m)
		} else if !strings.Contains(said, "meterline node moved") || !strings.Contains(said, "meterline node separate") {
			w.failf("the copy of %s says %q", m, said)
		}
	}
}

// says returns what status shows to be wrong.
func (m *machine) says() string {
	reply := m.node.Status()
	return cmp.Or(reply.Fault.Message, strings.Join(reply.Status.Problems, "\n"))
}

// emptiedBeside starts an original with an empty folder and --cluster in a blackout, where a copy that lacks its name calls it.
func (w *world) emptiedBeside(forgotten bool) {
	emptied := w.machines[4]
	emptied.cluster = emptied.node.Settings().ID
	w.blackout()
	copies := w.copyOf(w.machines)[:4]
	if w.chance(0.5) {
		w.takeAddresses(copies)
	}
	startAll(copies)
	if w.runFor(3 * time.Second); forgotten {
		w.consentAt(copies, []*machine{emptied})
	}
	emptied.disk, w.weather.cut = vfs.NewMemory(), links{}
	emptied.start()
	if w.runUntil(15*time.Second, func() bool { return emptied.node.Settings().ID != "" }) {
		w.failf("the emptied node has joined the copy")
	}
	w.requireRefusalBy(copies)
}

func TestAnEmptiedNodeJoinsNoCopyThatHasYetToRun(t *testing.T) {
	script(t, func(w *world) { w.emptiedBeside(false) })
}

func TestAnEmptiedNodeJoinsNoCopyThatWasToldToRunWithoutIt(t *testing.T) {
	script(t, func(w *world) { w.emptiedBeside(true) })
}

func TestACopyOfSeparatedFoldersAcceptsNoLoss(t *testing.T) {
	script(t, func(w *world) {
		w.blackout()
		separated := w.copyOf(w.machines)
		for _, m := range separated {
			_, _, err := node.Separate(m.disk, "moved")
			w.complain(err)
		}
		startAll(separated)
		w.runFor(15 * time.Second)
		if w.consentInCopy(w.copyOf(separated)) {
			w.failf("the copy has accepted a loss")
		}
	})
}

// requireNoLossIn has two copies try to accept a loss, meet an original, and try again. The originals must then have all their points.
func (w *world) requireNoLossIn(copies []*machine, meet func(original *machine)) {
	accepted := w.consentInCopy(copies)
	w.requireRefusalBy(copies[:2])
	meet(w.machines[2])
	if w.consentAt(copies[:2], w.machines[2:]) || accepted {
		w.failf("the copy has accepted a loss")
	}
	for _, m := range slices.Concat(copies, w.machines) {
		m.vanish()
		m.seeds, w.byAddr[m.self.Addr] = nil, m
	}
	w.heal()
	w.requireService("after a drill")
	if slices.ContainsFunc(w.newestRoutes(), func(r cluster.Route) bool { return r.Epoch > 0 }) {
		w.failf("the original has taken the copy's loss")
	}
}

func TestACopyInTheJoinOfAStoppedOriginalDoesNotWriteItOff(t *testing.T) {
	script(t, func(w *world) {
		w.blackout()
		copies := w.copyOf(w.machines)
		startAll(copies)
		w.runFor(15 * time.Second)
		w.requireRefusalBy(copies)
		w.requireNoLossIn(copies, func(original *machine) { w.introduce(original, copies) })
	})
}

func TestACopyAtItsOriginalsAddressesDoesNotWriteItOff(t *testing.T) {
	script(t, func(w *world) {
		copies := w.copyOf(w.machines)
		w.runFor(20 * time.Second)
		w.blackout()
		w.takeAddresses(copies[:2])
		w.requireNoLossIn(copies, func(original *machine) {
			w.weather.cut = links{}
			original.start()
		})
	})
}

func TestSeedsWithNoSeatRejoinAfterAnUpgradeOrAMove(t *testing.T) {
	t.Parallel()
	rejoin := func(w *world, seated, spares []*machine) {
		var seeds []string
		for _, m := range spares {
			seeds = append(seeds, m.self.Addr)
		}
		for _, m := range slices.Concat(seated, spares) {
			m.seeds = seeds
		}
		// Those that have moved need one seed to find each other.
		startAll(append(slices.Clone(seated), spares[0]))
		w.runFor(15 * time.Second)
		spares[0].stop(false)
		startAll(spares)
		w.until("the seeds serve", func() bool {
			return !slices.ContainsFunc(spares, func(m *machine) bool { return !m.node.Ready() })
		})
	}
	t.Run("an upgrade", func(t *testing.T) {
		withSpares(t, func(w *world, seated, spares []*machine) {
			w.forgetHomes(spares)
			rejoin(w, seated, spares)
		})
	})
	t.Run("a move", func(t *testing.T) {
		withSpares(t, func(w *world, _, _ []*machine) {
			moved := w.cloneOf(w.machines)
			rejoin(w, moved[:cluster.Voters], moved[cluster.Voters:])
		})
	})
}

func TestAWholeClusterMovesThoughEachNodeNamesOnlyTheNext(t *testing.T) {
	withSpares(t, func(w *world, _, _ []*machine) {
		moved := w.cloneOf(w.machines)
		for i, m := range moved {
			m.seeds = []string{moved[(i+1)%len(moved)].self.Addr}
		}
		startAll(moved)
		w.until("all serve", func() bool {
			return !slices.ContainsFunc(moved, func(m *machine) bool { return !m.node.Ready() }) && moved[0].serves(pointsRange)
		})
	})
}

func TestALossIsAcceptedOnceMovedNodesAndTheirSparesAreSeparated(t *testing.T) {
	t.Parallel()
	goOn := func(w *world, seated, spares []*machine, from, to int) {
		moved := w.copyOf(slices.Concat(seated[:2], spares))
		for _, m := range moved {
			_, _, err := node.Separate(m.disk, "moved")
			w.complain(err)
			m.seeds = m.seeds[from:to]
		}
		startAll(moved)
		if !w.consentAt(moved[:2], seated[2:]) {
			w.failf("the cluster does not go on")
		}
	}
	for name, seeds := range map[string][2]int{"all": {0, 5}, "the spares": {2, 5}, "the first spare": {2, 3}, "the last spare": {4, 5}} {
		t.Run(name+" in --join", func(t *testing.T) {
			withSpares(t, func(w *world, seated, spares []*machine) { goOn(w, seated, spares, seeds[0], seeds[1]) })
		})
		t.Run(name+" in --join, after an upgrade", func(t *testing.T) {
			withSpares(t, func(w *world, seated, spares []*machine) {
				w.forgetHomes(spares)
				goOn(w, seated, spares, seeds[0], seeds[1])
			})
		})
	}
}

func TestEmptiedNodesAdviseSeparatingOnlyUntilThatIsDone(t *testing.T) {
	t.Parallel()
	for _, separated := range []bool{false, true} {
		t.Run(fmt.Sprint("separated ", separated), func(t *testing.T) {
			script(t, func(w *world) {
				w.blackout()
				moved := w.copyOf(w.machines)
				for i, m := range moved {
					if i < cluster.Quorum { // the first name speaks for a range with no leader
						m.disk = vfs.NewMemory()
					} else if separated {
						_, _, err := node.Separate(m.disk, "moved")
						w.complain(err)
					}
				}
				startAll(moved)
				w.runFor(15 * time.Second)
				problems := moved[4].says() + moved[0].says()
				if strings.Contains(problems, "node separate") == separated || strings.Contains(problems, "--accept-loss") != separated {
					w.failf("status says %q", problems)
				}
			})
		})
	}
}

// forgetHomes leaves the folders of stopped spares as an earlier release would.
func (w *world) forgetHomes(spares []*machine) {
	startAll(spares)
	for _, m := range spares {
		w.complain(m.node.SaveHints(hintsWithNoHome(m.node.Hints())))
		m.stop(false)
	}
}

func TestAWholeClusterMovesThoughJoinLeadsThroughTwoSpares(t *testing.T) {
	withSpares(t, func(w *world, seated, spares []*machine) {
		moved := w.cloneOf(slices.Concat(seated, spares[:2]))
		one, other := []string{moved[5].self.Addr}, []string{moved[6].self.Addr}
		for i, seeds := range [][]string{one, one, other, other, other, other, one} {
			moved[i].seeds = seeds
		}
		startAll(moved)
		w.until("the ranges run", func() bool { return moved[0].serves(cluster.RootRange) && moved[0].serves(pointsRange) })
	})
}

// separateAll gives the cluster's folders a new id, in a blackout.
func (w *world) separateAll() []*machine {
	w.blackout()
	separated := w.copyOf(w.machines)
	for _, m := range separated {
		_, _, err := node.Separate(m.disk, "promoted")
		w.complain(err)
	}
	return separated
}

// replacesItsOriginal starts a lone copy beside the rest of its cluster.
func (w *world) replacesItsOriginal(copied *machine) error {
	copied.seeds, w.weather.cut = []string{copied.self.Addr}, links{}
	copied.start()
	if w.runFor(15 * time.Second); copied.node.Ready() && copied.serves(pointsRange) {
		return errors.New("the copy has taken its original's place")
	}
	return nil
}

func TestACopyWhereASeparatedClusterFirstRanReplacesNoOriginal(t *testing.T) {
	script(t, func(w *world) {
		first := w.separateAll()
		startAll(first)
		w.runFor(15 * time.Second)
		moved := w.cloneOf(first)
		for _, m := range first {
			m.vanish()
		}
		startAll(moved)
		w.runFor(30 * time.Second)
		w.complain(moved[4].node.SaveHints(moved[4].node.Hints()))
		moved[4].vanish()
		first[4].disk = moved[4].disk.Copy()
		w.complain(w.replacesItsOriginal(first[4]))
	})
}

func TestACopyOfAFolderThatWasJustSeparatedReplacesNoOriginal(t *testing.T) {
	script(t, func(w *world) {
		separated := w.separateAll()
		startAll(separated)
		w.runFor(15 * time.Second) // so that the folders know these addresses
		for _, m := range separated {
			m.vanish()
			_, _, err := node.Separate(m.disk, "again")
			w.complain(err)
		}
		copied := w.copyOf(separated[4:])[0]
		startAll(separated)
		w.runFor(15 * time.Second)
		separated[4].vanish()
		w.complain(w.replacesItsOriginal(copied))
	})
}

// Only the files' origins differ from TestACopyThatHasNotRunLeadsNobodyToItsOriginal, where they must stay out.
func TestMoversThatNameOnlyEachOtherRejoin(t *testing.T) {
	script(t, func(w *world) {
		w.blackout()
		moved := w.machines[2:]
		w.changeAddress(moved...)
		for _, m := range moved {
			m.seeds = []string{moved[0].self.Addr, moved[1].self.Addr, moved[2].self.Addr}
		}
		w.machines[0].seeds, w.machines[1].seeds = []string{}, []string{}
		startAll(w.machines)
		if !w.runUntil(20*time.Second, func() bool { return moved[0].serves(pointsRange) }) {
			w.failf("all five nodes run, and their range is down")
		}
		w.requireService("after a move")
	})
}

package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/node"
	"meterline/internal/wire/protocol"
)

// A folder at a new address may have been moved or copied, and nothing but --join tells which. So one table serves for both:
// a node that the rule links must serve, as after a move, and any other must have no dealings with the rest, as in a copy.

const movesNodes = cluster.Voters + 2 // the last two are spares

// layout is one way to start a stopped cluster.
type layout struct {
	folders string
	moved   []int
	// join gives the nodes that one names.
	join func(l *layout, of int) []int
}

func (l *layout) stayed() (nodes []int) {
	for i := range movesNodes {
		if !slices.Contains(l.moved, i) {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// ownKind returns those that have moved if the node has, or else the others.
func (l *layout) ownKind(of int) []int {
	if slices.Contains(l.moved, of) {
		return l.moved
	}
	return l.stayed()
}

var joins = map[string]func(l *layout, of int) []int{
	"nobody":          func(*layout, int) []int { return nil },
	"the first three": func(*layout, int) []int { return []int{0, 1, 2} },
	"a spare":         func(*layout, int) []int { return []int{movesNodes - 1} },
	"the next":        func(_ *layout, of int) []int { return []int{(of + 1) % movesNodes} },
	"its own kind":    (*layout).ownKind,
	"its own kind, and one mover one that stayed": func(l *layout, of int) []int {
		if len(l.moved) > 0 && of == l.moved[0] {
			return slices.Concat(l.moved, l.stayed()[:min(1, len(l.stayed()))])
		}
		return l.ownKind(of)
	},
	"its own kind, and one that stayed one mover": func(l *layout, of int) []int {
		if stayed := l.stayed(); len(stayed) > 0 && of == stayed[0] {
			return slices.Concat(stayed, l.moved[:min(1, len(l.moved))])
		}
		return l.ownKind(of)
	},
}

// knowsItStayed is false for a spare of an earlier release, whose folder has no address.
func (l *layout) knowsItStayed(i int) bool {
	return !slices.Contains(l.moved, i) && (i < cluster.Voters || l.folders != "upgraded")
}

// reach returns the nodes that --join leads to or from, in any number of steps.
func (l *layout) reach(from ...int) []int {
	for at := 0; at < len(from); at++ {
		for i := range movesNodes {
			if !slices.Contains(from, i) && (slices.Contains(l.join(l, i), from[at]) || slices.Contains(l.join(l, from[at]), i)) {
				from = append(from, i)
			}
		}
	}
	return from
}

// rule returns the nodes that go on as one cluster, and whether they have every seat.
func (l *layout) rule() (together []int, whole bool) {
	hasAllSeats := func(nodes []int) bool {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(i int) bool { return i >= cluster.Voters })) == cluster.Voters
	}
	together = l.reach(slices.DeleteFunc(l.stayed(), func(i int) bool { return !l.knowsItStayed(i) })...)
	if alone := l.reach(0); !slices.Contains(together, 0) && hasAllSeats(alone) {
		together = alone
	}
	return together, hasAllSeats(together)
}

func (l *layout) play(w *world, all []*machine) {
	nodes := slices.Clone(all)
	for _, i := range l.moved {
		nodes[i] = w.copyOf(all[i : i+1])[0]
	}
	for i, m := range nodes {
		m.seeds = []string{}
		for _, named := range l.join(l, i) {
			m.seeds = append(m.seeds, nodes[named].self.Addr)
		}
	}
	together, whole := l.rule()
	isIn := func(m *machine) bool { return slices.Contains(together, slices.Index(nodes, m)) }
	w.weather.cut = links{}
	w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
		// Calls go to remembered addresses too, but nothing may answer one from a new address.
		if at := slices.Index(nodes, to); slices.Contains(l.moved, at) && isIn(from) != isIn(to) && len(e.Tree)+len(e.Seats) > 0 {
			w.failf("%s deals with %s, which --join does not link to it", from, to)
		}
		return false
	}
	startAll(nodes)
	w.runFor(25 * time.Second)
	for i, m := range nodes {
		switch {
		case isIn(m) && whole && (!m.node.Ready() || i < cluster.Voters && !m.serves(pointsRange)):
			w.failf("%s does not serve: %s", m, m.node.Status().Fault.Message)
		case isIn(m) && whole && m.node.Status().Status.Nodes != len(together):
			w.failf("%s does not count the %d nodes: %+v", m, len(together), m.node.Status())
		case isIn(m) && whole && m.node.Lineage().Head() != nodes[0].node.Lineage().Head():
			w.failf("%s is on another branch", m)
		case !isIn(m) && !l.knowsItStayed(i) && m.node.Ready():
			w.failf("%s serves, though it may be a copy", m)
		case !isIn(m) && whole && m.node.Lineage().Head() == nodes[0].node.Lineage().Head():
			w.failf("%s has taken a history that may be a copy's", m)
		}
	}
}

func TestJoinAloneDecidesWhoRejoinsAfterAMoveOrACopy(t *testing.T) {
	t.Parallel()
	for _, folders := range []string{"plain", "upgraded", "separated"} {
		for _, moved := range [][]int{{}, {4}, {6}, {2, 3, 4}, {0, 1, 2, 5}, {0, 1, 2, 3, 4}, {0, 1, 2, 3, 4, 5, 6}} {
			for _, join := range slices.Sorted(maps.Keys(joins)) {
				t.Run(fmt.Sprintf("%s folders, %v moved, each names %s", folders, moved, join), func(t *testing.T) {
					t.Parallel()
					playSeed(t, 1, func(w *world) {
						l := layout{folders, moved, joins[join]}
						l.play(w, w.stoppedWithSpares(folders))
					})
				})
			}
		}
	}
}

func (w *world) stoppedWithSpares(folders string) []*machine {
	calm(w)
	w.shape.zones, w.shape.policy.RepairAfter = 0, time.Hour
	w.found()
	w.holdDice(true)
	w.requireHealth()
	for len(w.machines) < movesNodes {
		w.spare()
	}
	w.runFor(10 * time.Second)
	for _, m := range w.machines {
		hints := m.node.Hints()
		if folders == "upgraded" {
			hints = hintsWithNoHome(hints)
		}
		w.complain(m.node.SaveHints(hints))
		w.complain(m.node.SaveLineage(m.node.Lineage()))
	}
	w.blackout()
	for i := 0; folders == "separated" && i < movesNodes; i++ {
		_, _, err := node.Separate(w.machines[i].disk, "drill")
		w.complain(err)
	}
	return w.machines
}

// refoundRootAfterABlackout loses every seat of the root range, and starts the folders that are left.
func (w *world) refoundRootAfterABlackout(move, separate bool) error {
	left := slices.Clone(w.machines)
	_, lost := w.destroyEverySeat(cluster.RootRange)
	w.blackout()
	for _, m := range left {
		if separate {
			_, _, err := node.Separate(m.disk, "moved")
			w.complain(err)
		}
		if move {
			w.byAddr[m.self.Addr] = &machine{w: w, self: m.self}
			m.self.Addr = "moved-" + m.self.Addr
			w.byAddr[m.self.Addr] = m
		}
	}
	startAll(left)
	if !w.runUntil(30*time.Second, func() bool {
		w.refoundOnce(&lost)
		return left[0].serves(cluster.RootRange) && left[0].serves(pointsRange)
	}) {
		return errors.New("the range that would replace the root waits for it")
	}
	return nil
}

func TestTheRootRangeIsFoundedAgainAfterABlackout(t *testing.T) {
	script(t, func(w *world) { w.complain(w.refoundRootAfterABlackout(false, true)) })
}

func TestTheRootRangeIsFoundedAgainAfterAMove(t *testing.T) {
	script(t, func(w *world) { w.complain(w.refoundRootAfterABlackout(true, true)) })
}

func TestTheRootRangeIsNotFoundedAgainInWhatMayBeACopy(t *testing.T) {
	script(t, func(w *world) {
		if w.refoundRootAfterABlackout(true, false) == nil || slices.ContainsFunc(w.running(), func(m *machine) bool { return m.serves(pointsRange) }) {
			w.failf("folders that have moved go on without being separated")
		}
	})
}

// The command must learn the lost range's names from some node.
func TestSparesThatHaveMovedCanNameTheRootRange(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		spare := w.spare()
		w.runFor(10 * time.Second)
		w.complain(spare.node.SaveHints(spare.node.Hints()))
		w.blackout()
		_, _, err := node.Separate(spare.disk, "moved")
		w.complain(err)
		namesRoot := func(m *machine) bool {
			m.start()
			w.runFor(5 * time.Second)
			return len(m.node.Locate(&protocol.LocateRequest{}).Routes) > 0 || m.node.Roster(&protocol.RosterRequest{Extents: true}).AwaitedRoot != nil
		}
		moved := w.copyOf([]*machine{spare})[0]
		if !namesRoot(spare) {
			w.failf("the spare knows no range at its old address either")
		}
		if !namesRoot(moved) {
			return errors.New("the spare knows no range at its new address")
		}
		return nil
	}))
}

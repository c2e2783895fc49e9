package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/wire/protocol"
)

// One table serves for moves and copies. Nodes on their own folders must serve wherever they are, if an address leads from one to another.
// A copy at a new address must have no dealings with the rest unless --join leads there, and three copies must start no range.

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

func (l *layout) isCopy(i int) bool { return l.folders == "copied" && slices.Contains(l.moved, i) }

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

func seatedAmong(nodes []int) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(i int) bool { return i >= cluster.Voters }))
}

// rule returns the nodes that must go on as one cluster, and whether its ranges must run.
func (l *layout) rule() (together []int, whole bool) {
	switch {
	case l.folders == "copied":
		together = l.reach(l.stayed()...)
		return together, seatedAmong(together) == cluster.Voters && seatedAmong(l.moved) <= maxLostDisks
	case seatedAmong(l.stayed()) > 0: // every node remembers those addresses
		return slices.Concat(l.stayed(), l.moved), true
	}
	// The seats remember the spares that stayed.
	return l.reach(append(l.stayed(), 0)...), seatedAmong(l.reach(0)) == cluster.Voters
}

func (l *layout) play(w *world, nodes []*machine) {
	for _, i := range l.moved {
		if w.changeAddress(nodes[i]); l.folders == "copied" || l.folders == "copied and declared" {
			nodes[i].disk = nodes[i].disk.Copy()
		}
		if l.folders == "copied and declared" {
			w.complain(node.Moved(nodes[i].disk, false))
		}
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
	w.weather.withhold = func(from, to *machine, _ *node.Envelope) bool {
		if (l.isCopy(slices.Index(nodes, from)) || l.isCopy(slices.Index(nodes, to))) && isIn(from) != isIn(to) && to.process != nil {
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
		case l.isCopy(i) && (!isIn(m) || !whole && i < cluster.Voters) && m.node.Ready():
			w.failf("%s serves, though it is a copy", m)
		case l.folders == "copied" && !whole && slices.ContainsFunc(m.node.Seats.Ranges(), m.serves):
			w.failf("%s runs a range with too many copies", m)
		case l.isCopy(i) && !isIn(m) && whole && m.node.Lineage().Head() == nodes[0].node.Lineage().Head():
			w.failf("%s has taken its original's history", m)
		}
	}
}

func TestMoversRejoinAndCopiesGoOnlyWhereJoinLeads(t *testing.T) {
	t.Parallel()
	for _, folders := range []string{"plain", "upgraded", "separated", "copied", "copied and declared"} {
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

// Only the movers' hints lead to the spares, which must hear of them before the ranges run again.
func TestMoversFindTheSparesThatStayed(t *testing.T) {
	t.Parallel()
	playSeeds(t, func(w *world) {
		l := layout{"plain", []int{0, 1, 2, 3, 4}, (*layout).ownKind}
		l.play(w, w.stoppedWithSpares(l.folders))
	})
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
		w.separate(w.machines[i])
	}
	return w.machines
}

func (w *world) separate(m *machine) {
	_, _, err := node.Separate(m.disk, "drill")
	w.complain(err)
}

// refoundRootAfterABlackout loses every seat of the root range, and starts the folders that are left.
func (w *world) refoundRootAfterABlackout(prepare func(left *machine)) error {
	left := slices.Clone(w.machines)
	_, lost := w.destroyEverySeat(cluster.RootRange)
	w.blackout()
	for _, m := range left {
		prepare(m)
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
	script(t, func(w *world) { w.complain(w.refoundRootAfterABlackout(w.separate)) })
}

func TestTheRootRangeIsFoundedAgainAfterAMove(t *testing.T) {
	script(t, func(w *world) {
		separated := w.chance(0.5)
		w.complain(w.refoundRootAfterABlackout(func(m *machine) {
			if w.changeAddress(m); separated {
				w.separate(m)
			}
		}))
	})
}

func TestTheRootRangeIsNotFoundedAgainInACopy(t *testing.T) {
	script(t, func(w *world) {
		elsewhere := w.chance(0.5)
		copyFolder := func(m *machine) {
			if m.disk = m.disk.Copy(); elsewhere {
				w.changeAddress(m)
			}
		}
		if w.refoundRootAfterABlackout(copyFolder) == nil || slices.ContainsFunc(w.running(), func(m *machine) bool { return m.serves(pointsRange) }) {
			w.failf("copied folders go on without being separated")
		}
	})
}

// The command must learn the lost range's names from some node.
func TestSparesThatHaveMovedCanNameTheRootRange(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		spare := w.spare()
		w.runFor(10 * time.Second)
		w.complain(spare.node.SaveHints(spare.node.Hints()))
		w.blackout()
		w.separate(spare)
		w.changeAddress(spare)
		spare.start()
		if w.runFor(5 * time.Second); len(spare.node.Locate(&protocol.LocateRequest{}).Routes) == 0 {
			w.failf("the spare knows no range at its new address")
		}
	})
}

package tree

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

const (
	// Neighbours is how many ranges a range links to, each way on each of its tiers.
	Neighbours  = 3
	expressOdds = 4

	// A table is swept of what no seat needs this often, or when it has grown by sweepSlack.
	sweepEvery = 10 * time.Second
	sweepSlack = 1024

	maxForwards = 512
	forwardLife = 10 * time.Minute
)

// table is all the routes that a machine knows, one for each start key, in
// key order. Routes are never modified, so they are shared freely.
type table struct {
	rows []row
	// swept is its length after the last sweep.
	swept int
}

// row repeats what searches and walks need, which saves them a cache miss a route.
type row struct {
	prefix      uint64
	level, tier uint8
	route       *cluster.Route
}

func rowOf(r *cluster.Route) row {
	return row{prefix: prefixOf(r.Span.Start), level: r.Level, tier: tierOf(r), route: r}
}

// prefixOf orders keys as far as their first eight bytes can.
func prefixOf(k keys.Key) uint64 {
	var b [8]byte
	copy(b[:], k.Series)
	return binary.BigEndian.Uint64(b[:])
}

// forward is a forwarding note: it keeps a range that was given up in the table.
type forward struct {
	start keys.Key
	until time.Duration
}

// source says whether a route's Leader can be trusted over the one in the table.
type source bool

const (
	hearsay   source = false
	firsthand source = true
)

func usable(r *cluster.Route) bool {
	return r != nil && r.Level <= cluster.RootLevel && len(r.Seats) > 0 && !r.Span.Empty()
}

func (tb *table) search(start keys.Key) (int, bool) {
	prefix := prefixOf(start)
	return slices.BinarySearchFunc(tb.rows, start, func(r row, k keys.Key) int {
		if r.prefix != prefix {
			return cmp.Compare(r.prefix, prefix)
		}
		return r.route.Span.Start.Compare(k)
	})
}

// floor returns the index of the last route that starts at or before key, or -1.
func (tb *table) floor(key keys.Key) int {
	i, exact := tb.search(key)
	if exact {
		return i
	}
	return i - 1
}

// newest returns the table's version of a range if that is newer than r.
func (tb *table) newest(r *cluster.Route) *cluster.Route {
	if i, ok := tb.search(r.Span.Start); ok && tb.rows[i].route.Generation() >= r.Generation() {
		return tb.rows[i].route
	}
	return r
}

// put stores a route, and reports whether it was a new range or generation.
func (tb *table) put(r *cluster.Route, from source) bool {
	if tb.overruling(r) != nil {
		return false
	}
	dropped := tb.dropOverruled(r)
	i, ok := tb.search(r.Span.Start)
	if !ok {
		tb.rows = slices.Insert(tb.rows, i, rowOf(r))
		return true
	}
	old := tb.rows[i].route
	newer := r.Generation() > old.Generation()
	if newer || r.Generation() == old.Generation() && r.Leader != 0 && (from == firsthand || old.Leader == 0) {
		tb.rows[i] = rowOf(r)
	}
	return newer || dropped
}

// overruling returns the route that shows r to be written off by an accepted loss, if the table has it.
func (tb *table) overruling(r *cluster.Route) *cluster.Route {
	if i := tb.floor(r.Span.Start); i >= 0 && tb.rows[i].route.Overrules(&r.Descriptor) {
		return tb.rows[i].route
	}
	return nil
}

// dropOverruled removes the routes that r shows to be written off, and reports whether there were any.
func (tb *table) dropOverruled(r *cluster.Route) bool {
	if r.Epoch == 0 {
		return false
	}
	from, _ := tb.search(r.Span.Start)
	to, _ := tb.search(r.Span.End)
	kept := slices.DeleteFunc(tb.rows[from:to], func(other row) bool { return r.Overrules(&other.route.Descriptor) })
	tb.rows = slices.Delete(tb.rows, from+len(kept), to)
	return from+len(kept) < to
}

// relation is what a link is to the range that holds it.
type relation uint8

const (
	isParent relation = 1 << iota
	isChild
	isLeft  // the range just before
	isRight // the range just after
	// isBeyond marks the first range past the subtree.
	isBeyond
)

// Sideways links are kept on tiers, two to a level: one range in expressOdds
// is on the upper tier of its level. Only a search around a dead parent needs
// them. It has to walk along the children, of which there can be over a hundred.
func tierOf(r *cluster.Route) uint8 {
	return lowerTier(r.Level) + uint8(count(mix(1, uint64(r.ID))%expressOdds == 0))
}

func lowerTier(level uint8) uint8 { return 2 * level }

// links visits the links of a range, as far as the table can tell, nearest
// first on each side. Being linked is mutual.
func (tb *table) links(of *cluster.Route, visit func(*cluster.Route, relation)) {
	at, present := tb.search(of.Span.Start)
	level, tier := of.Level, tierOf(of)

	var passed tierCounts
	for i := at - 1; i >= 0 && (passed[tier] < Neighbours || passed.noneFrom(level+1)); i-- {
		r := tb.rows[i]
		rel := when(passed.noneFrom(0), isLeft) | when(r.level > level && passed.noneFrom(level+1), isParent)
		if rel != 0 || passed[min(r.tier, tier)] < Neighbours {
			visit(r.route, rel)
		}
		passed.add(r.tier)
	}

	if present {
		at++
	}
	passed = tierCounts{}
	for i := at; i < len(tb.rows) && passed[tier] < Neighbours; i++ {
		r := tb.rows[i]
		rel := when(passed.noneFrom(0), isRight) |
			when(r.level < level && passed.noneFrom(r.level+1), isChild) |
			when(r.level >= level && passed.noneFrom(level), isBeyond)
		if rel != 0 || passed[min(r.tier, tier)] < Neighbours {
			visit(r.route, rel)
		}
		passed.add(r.tier)
	}
}

// tierCounts counts, for each tier, the ranges of at least that tier.
type tierCounts [2*cluster.RootLevel + 3]int32

func (c *tierCounts) add(tier uint8) {
	for i := range tier + 1 {
		c[i]++
	}
}

func (c *tierCounts) noneFrom(level uint8) bool { return c[lowerTier(level)] == 0 }

func when(holds bool, rel relation) relation {
	if holds {
		return rel
	}
	return 0
}

// stairs visits routes from index i onward in the given direction, each of a
// higher level than the last, until visit returns false. Leftward, these are
// a range and its ancestors.
func (tb *table) stairs(i, direction int, visit func(*cluster.Route) bool) {
	for level := -1; i >= 0 && i < len(tb.rows); i += direction {
		if r := tb.rows[i]; int(r.level) > level {
			if !visit(r.route) {
				return
			}
			level = int(r.level)
		}
	}
}

// ancestors returns the known ancestors of a range, its parent first.
func (tb *table) ancestors(of *cluster.Route) []*cluster.Route {
	var above []*cluster.Route
	at, _ := tb.search(of.Span.Start)
	tb.stairs(at-1, -1, func(r *cluster.Route) bool {
		if r.Level > of.Level {
			above = append(above, r)
		}
		return true
	})
	return above
}

// learn stores a route and wakes the seats that have to act on it.
func (t *Tree) learn(r *cluster.Route, from source) {
	if !usable(r) || !t.table.put(r, from) {
		return
	}
	if s := t.seatByID[r.ID]; s != nil {
		t.wake(s)
	}
	for _, s := range t.seats[t.seatIndex(r.Span.Start):t.seatIndex(r.Span.End)] {
		if r.Epoch > s.route.Epoch {
			t.found = append(t.found, Found{Key: s.route.Span.Start, Route: *r})
		}
	}
	t.table.links(r, func(linked *cluster.Route, _ relation) {
		if s := t.seatByID[linked.ID]; s != nil && s.speaking {
			t.wake(s)
		}
	})
}

func (t *Tree) learnAll(routes []*cluster.Route) {
	for _, r := range routes {
		t.learn(r, hearsay)
	}
}

// tickSweep keeps only the seats' ranges and links, the top and the forwarding notes.
func (t *Tree) tickSweep() {
	if t.now < t.nextSweep && len(t.table.rows) < t.table.swept+sweepSlack {
		return
	}
	t.nextSweep = t.now + t.jitter(sweepEvery)
	t.forwards = slices.DeleteFunc(t.forwards, func(f forward) bool { return f.until <= t.now })

	keep := make(map[*cluster.Route]bool, t.table.swept)
	keepAt := func(start keys.Key) {
		if r := t.RouteAt(start); r != nil {
			keep[r] = true
		}
	}
	for _, s := range t.seats {
		keepAt(s.route.Span.Start)
		t.table.links(s.route, func(r *cluster.Route, _ relation) { keep[r] = true })
	}
	for _, e := range t.top.entries {
		keepAt(e.Route.Span.Start)
	}
	for _, f := range t.forwards {
		keepAt(f.start)
	}
	if len(keep) == 0 {
		// With no seat and no top yet, any route is better than none.
		t.table.rows = firstN(t.table.rows, t.top.size)
	} else {
		t.table.rows = slices.DeleteFunc(t.table.rows, func(r row) bool { return !keep[r.route] })
	}
	t.table.swept = len(t.table.rows)
}

// Known returns how many ranges the machine has a route to.
func (t *Tree) Known() int { return len(t.table.rows) }

// RouteAt returns the machine's route to the range that begins at start, or
// nil. It must not be modified.
func (t *Tree) RouteAt(start keys.Key) *cluster.Route {
	if i, ok := t.table.search(start); ok {
		return t.table.rows[i].route
	}
	return nil
}

func (t *Tree) anyRoute() *cluster.Route { return t.table.rows[t.rand.IntN(len(t.table.rows))].route }

package tree

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/keys"
)

const (
	// Neighbours is how many ranges a range links to, each way on each of its levels.
	Neighbours = 3

	// A table is swept of what no seat needs this often, or when it has grown by sweepSlack.
	sweepEvery = 10 * time.Second
	sweepSlack = 1024

	maxForwards = 512
	forwardLife = 10 * time.Minute
)

// table is all the routes that a machine knows, one for each start key, in
// key order. Routes are never modified, so they are shared freely.
type table struct {
	routes []*cluster.Route
	// swept is its length after the last sweep.
	swept int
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
	return slices.BinarySearchFunc(tb.routes, start, func(r *cluster.Route, k keys.Key) int { return r.Span.Start.Compare(k) })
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
	if i, ok := tb.search(r.Span.Start); ok && tb.routes[i].Generation() >= r.Generation() {
		return tb.routes[i]
	}
	return r
}

// put stores a route, and reports whether it was a new range or generation.
func (tb *table) put(r *cluster.Route, from source) bool {
	i, ok := tb.search(r.Span.Start)
	if !ok {
		tb.routes = slices.Insert(tb.routes, i, r)
		return true
	}
	old := tb.routes[i]
	newer := r.Generation() > old.Generation()
	if newer || r.Generation() == old.Generation() && r.Leader != 0 && (from == firsthand || old.Leader == 0) {
		tb.routes[i] = r
	}
	return newer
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

// links visits the links of a range, as far as the table can tell, nearest
// first on each side. Being linked is mutual.
func (tb *table) links(of *cluster.Route, visit func(*cluster.Route, relation)) {
	at, present := tb.search(of.Span.Start)
	level := of.Level

	var passed levelCounts
	for i := at - 1; i >= 0 && (passed[level] < Neighbours || passed[level+1] == 0); i-- {
		r := tb.routes[i]
		rel := when(passed[0] == 0, isLeft) | when(r.Level > level && passed[level+1] == 0, isParent)
		if rel != 0 || passed[min(r.Level, level)] < Neighbours {
			visit(r, rel)
		}
		passed.add(r.Level)
	}

	if present {
		at++
	}
	passed = levelCounts{}
	for i := at; i < len(tb.routes) && passed[level] < Neighbours; i++ {
		r := tb.routes[i]
		rel := when(passed[0] == 0, isRight) |
			when(r.Level < level && passed[r.Level+1] == 0, isChild) |
			when(r.Level >= level && passed[level] == 0, isBeyond)
		if rel != 0 || passed[min(r.Level, level)] < Neighbours {
			visit(r, rel)
		}
		passed.add(r.Level)
	}
}

// levelCounts counts, for each level, the ranges of at least that level.
type levelCounts [cluster.RootLevel + 2]int32

func (c *levelCounts) add(level uint8) {
	for l := range level + 1 {
		c[l]++
	}
}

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
	for level := -1; i >= 0 && i < len(tb.routes); i += direction {
		if r := tb.routes[i]; int(r.Level) > level {
			if !visit(r) {
				return
			}
			level = int(r.Level)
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
	if t.now < t.nextSweep && len(t.table.routes) < t.table.swept+sweepSlack {
		return
	}
	t.nextSweep = t.now + t.jitter(sweepEvery)
	t.forwards = slices.DeleteFunc(t.forwards, func(f forward) bool { return f.until <= t.now })

	keep := make(map[*cluster.Route]bool, t.table.swept)
	keepAt := func(start keys.Key) {
		if i, ok := t.table.search(start); ok {
			keep[t.table.routes[i]] = true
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
		t.table.routes = firstN(t.table.routes, t.top.size)
	} else {
		t.table.routes = slices.DeleteFunc(t.table.routes, func(r *cluster.Route) bool { return !keep[r] })
	}
	t.table.swept = len(t.table.routes)
}

// Routes returns all that the machine knows, in key order, for inspection. The
// result must not be modified, and is valid until the next call on t.
func (t *Tree) Routes() []*cluster.Route { return t.table.routes }

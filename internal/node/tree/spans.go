package tree

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A wave costs each range an entry, and in a large cluster a call and envelopes of its own too. So waves slow down as the cluster grows.
const (
	minWavePace  = protocol.MaxWavePace / 16
	pacePerNode  = 6 * time.Millisecond
	pacePerRange = 500 * time.Microsecond
)

// leastSpan times the root of all ranges is the least that a span has. The mean is a third more.
const leastSpan = 1.25

// Couriers take most of a span's cost from the writes, so with them its least number of ranges stops growing.
const leastCarriedSpan = 45

// A cluster of courierNodes may have far more writers than it has spans. In a smaller one, couriers would add a wait and save few packets.
// With under courierRanges they would be so few that each heard nearly every write.
const courierNodes, courierRanges = 100, 500

// GatherPlan cuts the keys at ranges of the top. Machines with the same copy of that give the same plan.
//
// Each span costs every scattered write two calls, and each range costs its gatherer one a wave. The square root keeps both small.
func (t *Tree) GatherPlan() *protocol.GatherPlan {
	totals := t.totals()
	return PlanOf(t.top.entries, totals.Nodes, totals.Ranges)
}

// PlanOf is GatherPlan, for a top with these ascending entries.
func PlanOf(entries []TopEntry, nodes, ranges int) *protocol.GatherPlan {
	plan := &protocol.GatherPlan{Ranges: ranges, Pace: minWavePace}
	for 2*plan.Pace <= min(max(time.Duration(nodes)*pacePerNode, time.Duration(ranges)*pacePerRange), protocol.MaxWavePace) {
		plan.Pace *= 2
	}
	least := math.Sqrt(float64(ranges)) * leastSpan
	carried := nodes >= courierNodes && ranges >= courierRanges
	if carried {
		least = min(least, leastCarriedSpan)
	}
	tp := &top{entries: entries}
	if first, found := tp.search(keys.Space(keys.SpacePoints).Start); plan.Pace < protocol.MaxWavePace { // no entries are gathered
		if !found {
			first = max(first-1, 0)
		}
		tp.entries = entries[first:]
	}
	for _, cut := range tp.cuts(least) {
		plan.Spans = append(plan.Spans, protocol.GatherSpan{Start: cut.Span.Start, Gatherers: gatherersOf(cut, plan.Spans)})
	}
	slices.SortFunc(plan.Spans, func(a, b protocol.GatherSpan) int { return a.Start.Compare(b.Start) })
	if carried {
		plan.Crews = CrewsOf(plan.Spans)
	}
	return plan
}

// A crew has up to crewSpans, and half as many couriers. So neither a courier nor a gatherer has more partners as the cluster grows.
const crewSpans = 32

// CrewsOf chooses the couriers of some ascending spans from among their own nodes, but for those that have a duty already.
func CrewsOf(spans []protocol.GatherSpan) [][]string {
	taken := map[string]bool{}
	for _, span := range spans {
		taken[span.Gatherers[0]] = true
	}
	crews := make([][]string, (len(spans)+crewSpans-1)/crewSpans)
	for i, span := range spans {
		crew := &crews[i*len(crews)/len(spans)]
		*crew = append(*crew, span.Gatherers...)
	}
	for i, addrs := range crews {
		// The order never changes, so a new span or seat changes few couriers.
		slices.SortFunc(addrs, func(a, b string) int { return cmp.Compare(mix(hashString(a), 0), mix(hashString(b), 0)) })
		addrs = slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool { return taken[addr] })
		crews[i] = addrs[:min(len(addrs), len(spans)/len(crews)/2+1)]
		for _, addr := range crews[i] {
			taken[addr] = true
		}
	}
	return crews
}

// GatherersAmong returns those of some addresses that a plan could name.
func (t *Tree) GatherersAmong(addrs []string) []string {
	seated := map[string]bool{}
	for _, e := range t.top.entries {
		for _, seat := range e.Route.Seats {
			seated[seat.Node.Addr] = true
		}
	}
	return slices.DeleteFunc(addrs, func(addr string) bool { return !seated[addr] })
}

// cuts returns the first range of each span, such that none has under about `least` ranges, and none that has twice as many could be cut again.
//
// They are tried in an order that never changes, and each depends only on its neighbours. So a split seldom moves a span, whose new gatherer would have its ranges to find.
func (tp *top) cuts(least float64) []*cluster.Route {
	entries := tp.entries
	if len(entries) == 0 {
		return nil
	}
	before, order := make([]float64, len(entries)+1), make([]int, len(entries))
	for i := range entries {
		before[i+1], order[i] = before[i]+rangesUntilNext(entries[i:]), i
	}
	slices.SortFunc(order[1:], func(i, j int) int {
		a, b := entries[i].Route, entries[j].Route
		return cmp.Or(cmp.Compare(b.Level, a.Level), cmp.Compare(a.ID, b.ID))
	})
	routes, taken := []*cluster.Route{entries[0].Route}, []int{0, len(entries)}
	for _, i := range order[1:] {
		if at, _ := slices.BinarySearch(taken, i); before[i]-before[taken[at-1]] >= least && before[taken[at]]-before[i] >= least {
			routes, taken = append(routes, entries[i].Route), slices.Insert(taken, at, i)
		}
	}
	return routes
}

// rangesUntilNext estimates the ranges from the first of some entries up to the second.
func rangesUntilNext(entries []TopEntry) float64 {
	e := entries[0]
	switch {
	case e.Route.Level == cluster.RootLevel || len(entries) > 1 && entries[1].Route.Span.Start.Less(e.Reach):
		// Its Weight is mostly that of other entries. So many come before its first child of the next one's level.
		if len(entries) == 1 {
			return Branching
		}
		return math.Pow(Branching, float64(entries[1].Route.Level))
	case len(entries) > 1 && e.Reach.Less(entries[1].Route.Span.Start):
		return float64(e.Weight) + Branching/2 // light ones lie between
	}
	return float64(e.Weight)
}

// gatherersOf orders a range's nodes by how many other spans they gather, and then by chance.
func gatherersOf(route *cluster.Route, others []protocol.GatherSpan) []string {
	var addrs []string
	duties := map[string]int{}
	for _, seat := range route.Seats {
		addrs = append(addrs, seat.Node.Addr)
	}
	for _, other := range others {
		if first := other.Gatherers[0]; slices.Contains(addrs, first) {
			duties[first]++
		}
	}
	lot := func(addr string) uint64 { return mix(hashString(addr), uint64(route.ID)) }
	slices.SortFunc(addrs, func(a, b string) int { return cmp.Or(duties[a]-duties[b], cmp.Compare(lot(a), lot(b))) })
	return addrs
}

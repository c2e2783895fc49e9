package tree

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// A wave costs each range an entry, and in a large cluster a call and envelopes of its own too. So waves slow down as the cluster grows.
const (
	minWavePace  = protocol.MaxWavePace / 4
	pacePerNode  = 4 * time.Millisecond
	pacePerRange = 400 * time.Microsecond
)

// GatherPlan cuts the keys at the ranges with the largest subtrees. Machines with the same copy of the top give the same plan.
//
// Each span costs every scattered write two calls, and each range costs its gatherer one a wave. The square root keeps both small.
func (t *Tree) GatherPlan() *protocol.GatherPlan {
	totals := t.totals()
	plan := &protocol.GatherPlan{Ranges: totals.Ranges, Pace: minWavePace}
	for 2*plan.Pace <= min(max(time.Duration(totals.Nodes)*pacePerNode, time.Duration(totals.Ranges)*pacePerRange), protocol.MaxWavePace) {
		plan.Pace *= 2
	}
	cuts := firstN(slices.SortedFunc(slices.Values(t.top.entries), heavierFirst), int(math.Ceil(math.Sqrt(float64(totals.Ranges))/2)))
	for _, cut := range cuts {
		plan.Spans = append(plan.Spans, protocol.GatherSpan{Start: cut.Route.Span.Start, Gatherers: gatherersOf(cut.Route, plan.Spans)})
	}
	slices.SortFunc(plan.Spans, func(a, b protocol.GatherSpan) int { return a.Start.Compare(b.Start) })
	return plan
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

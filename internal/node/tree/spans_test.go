package tree

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// topOf returns the top of so many ranges, of which each has the feeder of its position. There are 12 for each node.
func topOf(r *rand.Rand, count int) (entries []TopEntry) {
	routes := make([]*cluster.Route, count)
	for i, end := count-1, keys.Everything.End; i >= 0; i-- {
		span := keys.Span{Start: keys.Feeders(fmt.Sprint(i), fmt.Sprint(i)).Start, End: end}
		routes[i], end = &cluster.Route{Descriptor: cluster.Descriptor{ID: cluster.RangeID(i), Span: span}}, span.Start
	}
	for _, route := range routes {
		for r.IntN(Branching) == 0 {
			route.Level++
		}
	}
	for _, route := range routes {
		for range cluster.Voters {
			route.Seats = append(route.Seats, cluster.Seat{Node: node(r.IntN(count / 12))})
		}
	}
	routes[0].Level = 5
	for i, route := range routes {
		entry, end, weight, highest := TopEntry{Route: route}, i+1, 1.0, uint8(0)
		for ; end < count && routes[end].Level < route.Level; end++ {
			if level := routes[end].Level; level >= highest {
				entry.NoteChild(routes[end], weight)
				highest, weight = level, weight+math.Pow(Branching, float64(level))
			}
		}
		if entry.Reach, entry.Weight = routes[end-1].Span.End, uint32(weight); route.Level > 0 {
			entries = append(entries, entry)
		}
	}
	entries = firstN(slices.SortedFunc(slices.Values(entries), heavierFirst), DefaultTopSize)
	slices.SortFunc(entries, func(a, b TopEntry) int { return a.Route.Span.Start.Compare(b.Route.Span.Start) })
	return entries
}

// largestOf returns the most ranges that lie between any two neighbours among some starts.
func largestOf(starts []keys.Key, ranges int) (largest int) {
	slices.SortFunc(starts, keys.Key.Compare)
	for _, start := range slices.Backward(starts) {
		first := sort.Search(ranges, func(i int) bool { return !keys.Feeders(fmt.Sprint(i), fmt.Sprint(i)).Start.Less(start) })
		largest, ranges = max(largest, ranges-first), first
	}
	return largest
}

func TestNoSpanIsFarLargerThanTheRest(t *testing.T) {
	for _, ranges := range []int{2000, 6000} {
		const runs = 10
		sum := 0.0
		for seed := range uint64(runs) {
			var starts []keys.Key
			for _, first := range cuts(stretchesOf(topOf(rand.New(rand.NewPCG(seed, 0)), ranges), false), leastSpan*math.Sqrt(float64(ranges))) {
				starts = append(starts, first.start)
			}
			sum += float64(largestOf(starts, ranges)) / math.Sqrt(float64(ranges))
		}
		if sum/runs > 3.5 {
			t.Errorf("of %d ranges, the largest span has %.1f times their root", ranges, sum/runs)
		}
	}
}

func TestSpansDoNotGrowWithTheCluster(t *testing.T) {
	const most = 160 // a larger one has only every second beat
	for _, nodes := range []int{350, 1000, 3000} {
		for seed := range uint64(5) {
			var starts []keys.Key
			duties := map[string]int{}
			for _, span := range PlanOf(topOf(rand.New(rand.NewPCG(seed, 0)), 12*nodes), nodes, 12*nodes).Spans {
				starts = append(starts, span.Start)
				duties[span.Gatherers[0]]++
			}
			if largest := largestOf(starts, 12*nodes); largest > most || len(duties) < len(starts) {
				t.Errorf("%d nodes have %d spans of up to %d ranges, and %d gatherers", nodes, len(starts), largest, len(duties))
			}
		}
	}
}

func TestAYoungClusterHasAsManyGatherersAsAGrownOne(t *testing.T) {
	const nodes = 200
	spans := func(ranges int) int {
		return len(PlanOf(topOf(rand.New(rand.NewPCG(1, 0)), ranges), nodes, ranges).Spans)
	}
	if young, grown := spans(3*nodes), spans(12*nodes); young < grown*2/3 {
		t.Errorf("it has %d spans, and later %d", young, grown)
	}
}

func TestNoNodeHasTwoDutiesOrMorePartnersInALargerCluster(t *testing.T) {
	for _, count := range []int{20, 57, 250} {
		r, spans, duties := rand.New(rand.NewPCG(1, 0)), make([]protocol.GatherSpan, count), map[string]int{}
		for i := range spans {
			spans[i].Gatherers, duties[strconv.Itoa(i)] = []string{strconv.Itoa(i)}, 1
			for range 4 {
				spans[i].Gatherers = append(spans[i].Gatherers, strconv.Itoa(r.IntN(5*count)))
			}
		}
		crews := crewsOf(spans)
		for _, crew := range crews {
			if len(crew) < 8 || len(crew) > 17 || count > 32*len(crews) {
				t.Errorf("%d spans have %d crews, one of %d couriers", count, len(crews), len(crew))
			}
			for _, addr := range crew {
				if duties[addr]++; duties[addr] > 1 {
					t.Errorf("with %d spans, node %s has two duties", count, addr)
				}
			}
		}
	}
}

func TestNoSpanOfALargeClusterHasBothEntriesAndPoints(t *testing.T) {
	const nodes = 200
	top := topOf(rand.New(rand.NewPCG(1, 0)), 5*nodes)
	top[0].Route.Span.Start = keys.Everything.Start
	spans := PlanOf(top, nodes, 5*nodes).Spans
	if !slices.ContainsFunc(spans, func(s protocol.GatherSpan) bool { return s.Start == keys.PointSpace.Start }) {
		t.Errorf("no span begins with the points: %v", spans)
	}
}

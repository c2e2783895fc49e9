package tree

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// topOf returns the top of ranges with these levels. The id of each is its position.
func topOf(levels []uint8) *top {
	start := func(i int) keys.Key {
		if i == len(levels) {
			return keys.Everything.End
		}
		return keys.Feeders(fmt.Sprint(i), fmt.Sprint(i)).Start
	}
	var entries []TopEntry
	for i, level := range levels {
		end, weight, highest := i+1, 1.0, uint8(0)
		for ; end < len(levels) && levels[end] < level; end++ {
			if levels[end] >= highest {
				highest, weight = levels[end], weight+math.Pow(Branching, float64(levels[end]))
			}
		}
		if level > 0 {
			route := &cluster.Route{Descriptor: cluster.Descriptor{ID: cluster.RangeID(i), Level: level, Span: keys.Span{Start: start(i), End: start(i + 1)}}}
			entries = append(entries, TopEntry{Route: route, Reach: start(end), Weight: uint32(weight)})
		}
	}
	entries = firstN(slices.SortedFunc(slices.Values(entries), heavierFirst), DefaultTopSize)
	slices.SortFunc(entries, func(a, b TopEntry) int { return a.Route.Span.Start.Compare(b.Route.Span.Start) })
	return &top{entries: entries}
}

func TestNoSpanIsFarLargerThanTheRest(t *testing.T) {
	for _, ranges := range []int{2000, 6000} {
		const runs = 10
		sum := 0.0
		for seed := range uint64(runs) {
			r, levels := rand.New(rand.NewPCG(seed, 0)), make([]uint8, ranges)
			for i := range levels {
				for r.IntN(Branching) == 0 {
					levels[i]++
				}
			}
			levels[0] = 5
			bounds := []int{ranges}
			for _, route := range topOf(levels).cuts(leastSpan * math.Sqrt(float64(ranges))) {
				bounds = append(bounds, int(route.ID))
			}
			slices.Sort(bounds)
			largest := 0
			for i := 1; i < len(bounds); i++ {
				largest = max(largest, bounds[i]-bounds[i-1])
			}
			sum += float64(largest) / math.Sqrt(float64(ranges))
		}
		if sum/runs > 3.5 {
			t.Errorf("of %d ranges, the largest span has %.1f times their root", ranges, sum/runs)
		}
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
		crews := CrewsOf(spans)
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

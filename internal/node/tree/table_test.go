package tree

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

func node(i int) cluster.Node {
	return cluster.Node{Name: fmt.Sprint("n", i), Addr: fmt.Sprintf("host%d:8420", i)}
}

// startAt makes keys that differ within their first eight bytes, after them, and only in time.
func startAt(i int) keys.Key {
	if i == 0 {
		return keys.Everything.Start
	}
	return keys.Key{Series: fmt.Sprintf("%07d/%d", i/4, i/2%2), Time: int64(i % 2)}
}

// routeAt makes the i-th range of a cluster, with seats on five nodes from first on, the first leading.
func routeAt(i int, level uint8, first int) *cluster.Route {
	r := &cluster.Route{Leader: 1, Descriptor: cluster.Descriptor{
		ID: cluster.RangeID(i + 1), Level: level, Span: keys.Span{Start: startAt(i), End: startAt(i + 1)}, Changed: cluster.Position{Index: 1},
	}}
	for s := range cluster.Voters {
		r.Seats = append(r.Seats, cluster.Seat{ID: cluster.SeatID(s + 1), Node: node(first + s)})
	}
	return r
}

func newTree(self int, hints []byte) *Tree {
	return New(Config{Self: node(self), Rand: rand.New(rand.NewPCG(1, 2)), Hints: hints})
}

// linkedByDefinition is the slow twin of table.links, for i < j.
func linkedByDefinition(levels []uint8, i, j int) (linked, parent bool) {
	rivals, higher := 0, 0
	tier := func(k int) uint8 { return tierOf(routeAt(k, levels[k], 0)) }
	for k := i + 1; k < j; k++ {
		rivals += count(tier(k) >= min(tier(i), tier(j)))
		higher += count(levels[k] > levels[j])
	}
	parent = levels[i] > levels[j] && higher == 0
	return parent || rivals < Neighbours, parent
}

func linksOf(tb *table, r *cluster.Route) map[int]relation {
	links := map[int]relation{}
	tb.links(r, func(l *cluster.Route, rel relation) { links[int(l.ID-1)] = rel })
	return links
}

func TestLinksFollowFromLevels(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		levels := append([]uint8{cluster.RootLevel}, rapid.SliceOfN(rapid.Uint8Range(0, 3), 1, 40).Draw(t, "levels")...)
		var routes []*cluster.Route
		for i, level := range levels {
			routes = append(routes, routeAt(i, level, 0))
		}
		var whole table
		for _, r := range rapid.Permutation(routes).Draw(t, "order") {
			whole.put(r, hearsay)
		}
		for i, r := range routes {
			links := linksOf(&whole, r)
			var sparse table
			for j := range routes {
				if j == i {
					continue
				}
				linked, parent := linkedByDefinition(levels, min(i, j), max(i, j))
				rel, got := links[j]
				if got != linked || (rel&(isParent|isChild) != 0) != parent {
					t.Fatalf("%d to %d: linked %v with relation %b; want %v, parent %v", i, j, got, rel, linked, parent)
				}
				if linked || rapid.Bool().Draw(t, "known") {
					sparse.put(routes[j], hearsay)
				}
			}
			// Sweeping relies on this: a table that has the links gives the same links.
			if again := linksOf(&sparse, r); fmt.Sprint(again) != fmt.Sprint(links) {
				t.Fatalf("range %d: %v from a sparse table, %v from the whole", i, again, links)
			}
		}
	})
}

func TestSeamsCloseOnlyForATiling(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		times := rapid.SliceOfN(rapid.SampledFrom([]int{1, 1, 1, 1, 0, 2}), 1, 8).Draw(t, "times each range is reported")
		var seams Seams
		for i, n := range times {
			for range n {
				seams.add(routeAt(i, 0, 0).Span)
			}
		}
		seams.add(keys.Span{Start: startAt(len(times)), End: startAt(0)})
		if tiles := slices.Min(times) == 1 && slices.Max(times) == 1; tiles != (seams == Seams{}) {
			t.Fatalf("seams %v", seams)
		}
	})
}

func TestOneLevelInSixteenIsHigher(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var atLeast tierCounts
	for range 256_000 {
		atLeast.add(DrawLevel(r))
	}
	if atLeast[1] < 15_500 || atLeast[1] > 16_500 || atLeast[2] < 900 || atLeast[2] > 1100 {
		t.Errorf("ranges of at least each level: %v", atLeast)
	}
}

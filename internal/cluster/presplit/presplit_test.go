package presplit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

const nodes, fleet, batchMeters = 20, 400_000, 2000

// pooled offers the samples of all batches of a fleet, a second apart. meterOf says which is at each place in the stream.
func pooled(meterOf func(place int) int, feederOf func(meter int) string) (meters, entries *Pool) {
	meters, entries = new(Pool), new(Pool)
	for first := 0; first < fleet; first += batchMeters {
		var points batch.Builder
		for place := first; place < first+batchMeters; place++ {
			meter := meterOf(place)
			points.Add(keys.AppendSeries(nil, feederOf(meter), strconv.Itoa(meter), "kw"), 0, 1)
		}
		points.Sort()
		add := func(pool *Pool, sample Sample) {
			sample.Keys.Sort()
			encoded, _ := sample.Keys.Encode(nil, 0, sample.Keys.Len(), 1<<20)
			pool.Add(time.Duration(first/batchMeters)*time.Second, encoded, sample.Weight)
		}
		ofMeters, ofEntries := Take(&points, nodes)
		add(meters, ofMeters)
		add(entries, ofEntries)
	}
	return meters, entries
}

func smallFeeders(meter int) string { return strconv.Itoa(meter / 500) }

func TestScatteredBatchesGiveEvenRanges(t *testing.T) {
	order := rand.New(rand.NewPCG(1, 2)).Perm(fleet)
	for name, feederOf := range map[string]func(int) string{
		"small feeders": smallFeeders,
		"no feeders":    func(int) string { return "" },
		"one huge":      func(meter int) string { return smallFeeders(max(meter, fleet/2)) },
	} {
		meters, entries := pooled(func(place int) int { return order[place] }, feederOf)
		if !meters.Ripe(0, false) || !entries.Ripe(0, false) || len(entries.Cuts(nodes)) != nodes-1 {
			t.Fatalf("%s: the pools do not fill", name)
		}
		cuts := meters.Cuts(nodes)
		sizes := make([]int, len(cuts)+1)
		for meter := range fleet {
			sizes[sort.SearchStrings(cuts, string(keys.AppendSeries(nil, feederOf(meter), strconv.Itoa(meter), "kw")))]++
		}
		if mean := fleet / len(sizes); len(sizes) < 3*nodes || slices.Max(sizes) > 2*mean || slices.Min(sizes) < mean/3 {
			t.Errorf("%s: %v", name, sizes)
		}
		if name == "small feeders" && slices.ContainsFunc(cuts, func(cut string) bool { return cut != keys.FirstID(cut) }) {
			t.Error("a small feeder is cut")
		}
	}
}

func TestBadSamplesCutNothing(t *testing.T) {
	for name, meterOf := range map[string]func(int) int{
		"in order":      func(place int) int { return place },
		"by district":   func(place int) int { return place/batchMeters*77%(fleet/batchMeters)*batchMeters + place%batchMeters },
		"a small fleet": func(place int) int { return place * 7919 % 4001 * 97 },
	} {
		if meters, entries := pooled(meterOf, smallFeeders); meters.Ripe(0, true) || entries.Ripe(0, true) {
			t.Errorf("%s: a pool is ripe", name)
		}
	}
}

func TestADealIsEvenAndSafeFromAZone(t *testing.T) {
	for _, shape := range [][2]int{{10, 0}, {10, 3}, {11, 2}, {12, 3}, {20, 5}, {23, 4}, {97, 3}, {1000, 0}, {1000, 3}, {1001, 5}, {3000, 7}} {
		var all []cluster.Node
		var cuts []string
		for i := range shape[0] {
			if all = append(all, cluster.Node{Name: fmt.Sprint("n", i)}); shape[1] > 0 {
				all[i].Zone = fmt.Sprint("z", i%shape[1])
			}
		}
		for i := range len(all)*7/2 - 1 {
			cuts = append(cuts, keys.Feeders(strconv.Itoa(i), "").Start.Series)
		}
		plan := Deal(cuts, all)
		seats, keeps, partners := make([]int, len(all)), make([]int, len(all)), make([]map[uint16]bool, len(all))
		for i, part := range plan.Parts {
			zones := map[string]int{}
			for j, at := range part.Seats {
				if seats[at]++; j < cluster.Copies {
					keeps[at]++
				}
				if zones[plan.Nodes[at].Zone]++; slices.Contains(part.Seats[:j], at) || shape[1] >= 3 && zones[plan.Nodes[at].Zone] > 1+j/cluster.Copies {
					t.Fatalf("%v: range %d is on %v", shape, i, part.Seats)
				}
				if partners[at] == nil {
					partners[at] = map[uint16]bool{}
				}
				for _, other := range part.Seats {
					partners[at][other] = true
				}
			}
			if i%97 == 1 {
				half := plan.Within(keys.Span{Start: keys.First(part.Start), End: keys.Everything.End})
				if len(half.Parts) != len(plan.Parts)-i || half.Home()[4] != plan.Nodes[part.Seats[4]] {
					t.Fatalf("%v: the plan from range %d on is another", shape, i)
				}
			}
		}
		most := len(slices.Collect(maps.Keys(slices.MaxFunc(partners, func(a, b map[uint16]bool) int { return len(a) - len(b) })))) - 1
		if slices.Min(seats) < 12 || slices.Max(seats) > 23 || slices.Min(keeps) < 7 || slices.Max(keeps) > 14 || most > 32 {
			t.Errorf("%v: %d to %d seats, %d to %d copies, and up to %d partners", shape, slices.Min(seats), slices.Max(seats), slices.Min(keeps), slices.Max(keeps), most)
		}
	}
}

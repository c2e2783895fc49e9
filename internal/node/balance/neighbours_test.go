package balance

import (
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
)

// scatter returns how many machines keep a run of neighbouring ranges, on average, over how many would by chance.
func (w *model) scatter(run int) float64 {
	ranges := slices.SortedFunc(slices.Values(w.ranges), func(a, b *modelRange) int { return a.first - b.first })
	found, runs := 0, 0
	for ; len(ranges) >= run; ranges, runs = ranges[run:], runs+1 {
		found += feeder{w, ranges[0].first, ranges[run-1].end}.hotKeepers()
	}
	machines := float64(len(w.machines))
	return float64(found) / float64(runs) / (machines * (1 - math.Pow(1-cluster.Copies/machines, float64(run))))
}

// next is what the tree would tell a leader.
func (r *modelRange) next() *cluster.Descriptor {
	if r.after == nil {
		return nil
	}
	r.lentNext.Seats = r.lentNext.Seats[:0]
	for _, s := range r.after.seats {
		r.lentNext.Seats = append(r.lentNext.Seats, cluster.Seat{Node: s.on.node, Keeper: s.keeper})
	}
	return &r.lentNext
}

func TestNeighbouringRangesLieOnManyMachines(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 40, 5)
		w.fill(100<<20, 0.2)
		w.run(2 * time.Minute)
		w.edit(0, len(w.cells), func(c *cell) { c.bytes *= 2 })
		w.policy.SplitBytes = 16 << 20
		for _, m := range w.machines {
			m.balancer.policy = w.policy
		}
		w.run(2 * time.Minute)
		t.Logf("%d ranges; ten neighbours have %.2f of the keepers that chance would give", len(w.ranges), w.scatter(10))
		w.require(t, w.scatter(10) > 0.7, "neighbours are apart")
		clear(w.changes)
		w.run(time.Minute)
		w.require(t, w.changes["copy"] < len(w.ranges)/20, "no steady copying")
	})
}

func TestADistrictLiesOnMostOfSixteenMachines(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 16, 5)
		w.fill(100<<20, 0.2)
		w.run(2 * time.Minute)
		district := feeder{w, len(w.cells) / 3, len(w.cells)/3 + len(w.cells)/50}
		w.edit(district.first, district.end, func(c *cell) { c.bytes *= 6 })
		w.run(time.Minute)
		t.Logf("it lies on %d", district.hotKeepers())
		w.require(t, district.hotKeepers() >= 12, "the district is spread")
	})
}

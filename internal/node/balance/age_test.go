package balance

import (
	"flag"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/keys"
)

var (
	agedSplit    = flag.Int64("split-bytes", DefaultPolicy().SplitBytes, "the size at which the aged cluster's ranges always split")
	agedMachines = flag.Int("aged-machines", 30, "the size of that cluster")
	shrunk       = flag.Int64("shrunk", 20, "by how much its bytes, and so the times of its copies, are divided")
)

// bytesAYear is a machine's share of 40 million meters on 3,000.
const bytesAYear = 120e9

// until runs the model until a condition holds, and returns how long that took.
func (w *model) until(limit time.Duration, done func() bool) time.Duration {
	began := w.now
	for w.run(time.Second); !done() && w.now-began < limit; {
		w.run(time.Second)
	}
	return w.now - began
}

func TestSeatsStayLevelAsHistoryGrows(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, *agedMachines, 5)
		w.policy.SplitBytes = *agedSplit / *shrunk
		w.policy.RepairAfter = 30 * time.Second
		for _, m := range w.machines {
			m.balancer.policy = w.policy
		}
		w.fill(100<<20, 0.2)
		w.run(2 * time.Minute)
		held := float64(100 << 20)
		growTo := func(years float64) int {
			for ; held < years*bytesAYear/float64(*shrunk); held *= 1.03 {
				w.edit(0, len(w.cells), func(c *cell) { c.bytes = int64(float64(c.bytes) * 1.03) })
				w.run(time.Second)
			}
			w.run(20 * time.Second)
			return len(w.ranges)
		}
		young, old := growTo(1), growTo(5)
		t.Logf("%d ranges after a year, and %d after five", young, old)
		w.require(t, old < young*11/10 && w.byteSkew() < 1.35, "as many ranges, and as even")

		w.machines[7].downAt = w.now
		repaired := func() bool { return w.allRanges((*modelRange).sound) }
		faster := time.Duration(*shrunk)
		t.Logf("a lost machine is copied in %v", faster*(w.until(40*time.Minute/faster, repaired)-w.policy.RepairAfter))
		w.require(t, repaired(), "repaired")
	})
}

func TestOnlyWholeFeedersAreDrivenApart(t *testing.T) {
	w := newModel(0, scatterFrom, 0)
	r := &Range{LedRange: &w.ranges[0].lent}
	w.run(PlanEvery)
	r.Next = &r.Descriptor
	b := w.machines[0].balancer
	b.around = &Surroundings{Nodes: scatterFrom}
	for cut, want := range map[keys.Key]bool{
		keys.Feeders("7", "7").Start: true, keys.Feeders("7", "7").End: true, keys.Meter("", "42").Start: true,
		keys.Meter("7", "42").Start: false, keys.Meter("7", "42").End: false,
	} {
		r.Descriptor.Span.End = cut
		present := r.layout()
		if got := slices.ContainsFunc(present[:], func(p place) bool { return b.huddles(r, p) }); got != want {
			t.Errorf("at %v: driven apart is %t", cut, got)
		}
	}
}

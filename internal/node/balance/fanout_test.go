package balance

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
)

// feeder is the cells of one that lies in a single range at first.
type feeder struct {
	*model
	first, end int
}

// burst asks for so many cores of reads on one feeder, two thirds of them for all of its meters.
func (w feeder) burst(cores float64) {
	w.edit(w.first, w.end, func(c *cell) {
		c.reads = cores / truePrice / feederCells
		c.wide = c.reads * 2 / 3
	})
}

func (w feeder) hotPieces() []*modelRange {
	return slices.DeleteFunc(slices.Clone(w.ranges), func(r *modelRange) bool { return r.end <= w.first || r.first >= w.end })
}

func (w feeder) hotKeepers() int {
	keepers := map[*machine]bool{}
	for _, r := range w.hotPieces() {
		for _, s := range r.seats {
			if s.whole() {
				keepers[s.on] = true
			}
		}
	}
	return len(keepers)
}

// idleFeeder is in an idle cluster whose ranges have up to the given size.
func idleFeeder(seed uint64, rangeBytes int64) feeder {
	w := feeder{model: newModel(seed, 24, 3*int(seed%2))}
	w.fill(fineCut*rangeBytes, 0.03)
	w.run(3*time.Minute + time.Duration(rangeBytes>>22)*time.Second)
	for w.first = 50 * feederCells; w.end == 0 || len(w.hotPieces()) > 1; w.end = w.first + feederCells {
		w.first += feederCells
	}
	clear(w.changes)
	return w
}

func TestBurstOnAFeederFansOutInFewPieces(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		for _, rangeBytes := range []int64{10 << 20, 1 << 30} {
			w := idleFeeder(seed, rangeBytes)
			w.burst(9)
			w.run(30 * time.Second)
			t.Logf("%d pieces on %d keepers", len(w.hotPieces()), w.hotKeepers())
			w.require(t, w.hotKeepers() >= 3*cluster.Copies, "thrice the keepers within 30 s")
			w.run(2 * time.Minute)
			t.Logf("then %d on %d keepers", len(w.hotPieces()), w.hotKeepers())
			w.require(t, len(w.hotPieces()) <= 6, "few pieces")
			w.require(t, slices.Max(w.figures(func(m *machine) float64 { return m.cores })) < 1, "no machine overloaded")
			clear(w.changes)
			w.run(time.Minute)
			w.require(t, w.changes["copy"] <= 6, "no steady copying")
			w.burst(0)
			w.run(20 * time.Second)
			w.require(t, !slices.ContainsFunc(w.hotPieces(), func(r *modelRange) bool { return r.count((*seat).whole) > cluster.Copies+1 }), "the keepers go")
		}
	})
}

func TestBurstThatItsKeepersCanServeCutsNoFeeder(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := idleFeeder(seed, 10<<20)
		w.burst(1.5)
		w.run(2 * time.Minute)
		w.require(t, len(w.hotPieces()) == 1, "no cut in the feeder")
		w.requireRest(t)
	})
}

package balance

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
)

var (
	seeds = flag.Uint64("seeds", 1, "how many seeds each story is run with")
	fleet = flag.Int("machines", 100, "size of the large cluster in TestPartnersAreBounded")
)

func eachSeed(t *testing.T, story func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			story(t, seed)
		})
	}
}

// fill gives each machine so many bytes and cores on average, unevenly over the keys.
func (w *model) fill(bytes int64, cores float64) {
	share := float64(len(w.machines)) / float64(len(w.cells))
	for from := 0; from < len(w.cells); from += 50 {
		size, heat := w.rand.ExpFloat64()*share, w.rand.ExpFloat64()*share*cores/truePrice
		w.edit(from, from+50, func(c *cell) {
			*c = cell{bytes: int64(size * float64(bytes) / cluster.Copies), reads: heat / 2, writes: heat / 2}
		})
	}
}

// settled returns a loaded cluster that has come to rest.
func settled(seed uint64, machines, zones int) *model {
	w := newModel(seed, machines, zones)
	w.fill(100<<20, 0.2)
	w.run(3 * time.Minute)
	clear(w.changes)
	return w
}

// figures returns a sorted figure for each live machine.
func (w *model) figures(of func(*machine) float64) []float64 {
	var figures []float64
	for _, m := range w.live() {
		figures = append(figures, of(m))
	}
	slices.Sort(figures)
	return figures
}

func (w *model) cpuSkew() float64 {
	cores := w.figures(func(m *machine) float64 { return m.cores })
	return slices.Max(cores) / cores[len(cores)/2]
}

// fillOf returns the machine's share of the bytes over its share of the disks.
func (w *model) fillOf(m *machine) float64 {
	var bytes, disks float64
	for _, other := range w.live() {
		bytes, disks = bytes+float64(other.report(0).Bytes), disks+float64(other.disk)
	}
	return float64(m.report(0).Bytes) / float64(m.disk) / (bytes / disks)
}

func (w *model) byteSkew() float64 { return slices.Max(w.figures(w.fillOf)) }

func (w *model) partners() []float64 {
	return w.figures(func(m *machine) float64 { return float64(len(m.partners)) })
}

func (w *model) String() string {
	partners := w.partners()
	return fmt.Sprintf("%v: %d ranges, CPU %.2f, bytes %.2f, partners %v to %v (median %v), %v",
		w.now, len(w.ranges), w.cpuSkew(), w.byteSkew(), partners[0], slices.Max(partners), partners[len(partners)/2], w.changes)
}

func (w *model) require(t *testing.T, ok bool, what string) {
	t.Helper()
	if t.Logf("%s? %v", what, w); !ok {
		t.Errorf("not so: %s", what)
	}
}

func (w *model) allRanges(match func(*modelRange) bool) bool {
	return !slices.ContainsFunc(w.ranges, func(r *modelRange) bool { return !match(r) })
}

func (r *modelRange) sound() bool {
	return r.count((*seat).whole) >= cluster.Copies && r.count(func(s *seat) bool { return s.on.downAt != 0 || s.broken }) == 0
}

func (r *modelRange) exposure() exposure {
	if r.replaces != nil {
		return exposure{}
	}
	l := (&Range{LedRange: r.view()}).layout()
	return l.exposure()
}

// requireRest checks that steady load causes no steady movement.
func (w *model) requireRest(t *testing.T) {
	t.Helper()
	w.run(2 * time.Minute)
	clear(w.changes)
	w.run(2 * time.Minute)
	moves := w.changes["copy"] + w.changes["witness"] + w.changes["lead"] + w.changes["split"]
	w.require(t, moves <= len(w.machines)/4 && w.byteSkew() <= 1.3, "at rest")
}

func TestNewClusterSpreadsTheWholeStream(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 24, int(seed+1)%2*3)
		w.fill(20<<20, 0.2)
		w.run(time.Minute)
		w.require(t, w.cpuSkew() <= 1.5, "even after a minute")
		w.requireRest(t)
	})
}

func TestFoundersShedAFirstLoadAsItArrives(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, *fleet, 5)
		for range 30 {
			w.edit(0, len(w.cells), func(c *cell) { c.bytes += 2000 })
			w.run(time.Second)
		}
		w.require(t, w.byteSkew() <= 2, "nearly even as the load ends")
	})
}

func TestHotDistrictIsSpread(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 24, 3)
		w.edit(1000, 1400, func(c *cell) { c.writes, c.reads = c.writes+2.0/400, c.reads+2.0/400 })
		w.run(time.Minute)
		w.require(t, w.cpuSkew() <= 1.5, "even after a minute")
		w.requireRest(t)
	})
}

func TestMovingTailMakesFewRanges(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 24, 0)
		for at := 5000; at < 5600; at++ {
			w.edit(at, at+1, func(c *cell) { c.writes++ })
			w.run(2 * PlanEvery)
			w.edit(at, at+1, func(c *cell) { c.writes-- })
		}
		w.require(t, w.changes["split"] <= 20, "few splits in five minutes")
	})
}

func TestOneHotSeriesIsSetApartAndGainsKeepers(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 24, 3)
		hot := func() *modelRange {
			return w.ranges[slices.IndexFunc(w.ranges, func(r *modelRange) bool { return r.first <= 777 && 777 < r.end })]
		}
		w.edit(777, 778, func(c *cell) { c.reads, c.writes = 2, 0.5 })
		w.run(30 * time.Second)
		w.require(t, hot().count((*seat).whole) == cluster.Voters, "five keepers")
		w.requireRest(t)
		w.edit(777, 778, func(c *cell) { c.reads = 0 })
		w.run(10 * time.Second)
		w.require(t, hot().count((*seat).whole) == cluster.Copies && hot().exposure() == exposure{}, "three keepers again")
	})
}

func (w *model) requireFairJoin(t *testing.T, within time.Duration) {
	t.Helper()
	joiner, most := w.add("z0"), 0.0
	for range within / time.Second {
		w.run(time.Second)
		most = max(most, w.fillOf(joiner))
	}
	t.Logf("has %.2f of its share, and had at most %.2f", w.fillOf(joiner), most)
	w.require(t, w.fillOf(joiner) >= 0.7 && most <= 1.3, "a fair share")
}

func TestJoinerTakesItsShareAndNoMore(t *testing.T) {
	for name, bytes := range map[string]int64{"quick copies": 100 << 20, "slow copies": 30 << 30} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, seed uint64) {
				w := settled(seed, 24, 3)
				// The data grows in place, so that the copies need not be waited for twice.
				w.edit(0, len(w.cells), func(c *cell) { c.bytes *= bytes / (100 << 20) })
				w.requireFairJoin(t, time.Minute+time.Duration(2*bytes/copyRate)*time.Second)
			})
		})
	}
}

// In a quiet cluster, answering a monitor is enough to make a machine the busiest by far.
func TestAJoinerThatIsBeingWatchedTakesItsShare(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 5, 0)
		w.fill(100<<20, 0)
		w.run(time.Minute)
		joiner := w.add("")
		joiner.strain = 2 * leastCores
		w.run(time.Minute)
		w.require(t, w.fillOf(joiner) >= 0.7, "a fair share")
	})
}

func TestDisksFillAlike(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 24, 0)
		for i, m := range w.machines {
			m.disk <<= i % 3
		}
		w.fill(100<<20, 0)
		w.run(time.Minute)
		w.requireRest(t)
	})
}

func TestShortAbsenceCopiesNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 24, 3)
		w.run(3 * time.Minute)
		clear(w.changes)
		w.machines[3].downAt = w.now
		w.run(30 * time.Second)
		w.machines[3].downAt = 0
		w.run(30 * time.Second)
		w.require(t, w.changes["copy"] == 0, "nothing copied")
	})
}

func TestHealingPartitionCopiesNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 12, 0)
		w.fill(100<<20, 0)
		w.run(3 * time.Minute)
		for _, m := range w.machines {
			m.downAt = w.now
		}
		w.now += time.Hour
		clear(w.changes)
		for i, m := range w.machines {
			if m.downAt = 0; i%2 == 1 {
				w.run(PlanEvery)
			}
		}
		w.run(10 * time.Second)
		w.require(t, w.changes["copy"]+w.changes["witness"] == 0, "nothing moved")
	})
}

func TestRepairDrawsOnManyPeers(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 24, 3)
		lost := w.machines[5]
		bytes := lost.report(0).Bytes
		for _, m := range w.machines {
			m.copied = 0
		}
		lost.downAt = w.now - w.policy.RepairAfter
		w.run(5 * time.Second)
		copied := w.figures(func(m *machine) float64 { return float64(m.copied) / float64(bytes) })
		t.Logf("shares of the copying: %.2f", copied)
		w.require(t, w.allRanges((*modelRange).sound) && slices.Max(copied) < 0.4, "repaired by many")
		w.require(t, w.allRanges(func(r *modelRange) bool { return r.exposure() == exposure{} }), "zones kept")
	})
}

func TestLastCopyIsNotLeftWaiting(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 12, 0)
		r := w.ranges[3]
		for _, s := range r.seats {
			if s.keeper && s != r.leader {
				s.on.downAt = w.now
			}
		}
		w.run(10 * time.Second)
		w.require(t, r.sound(), "three copies again")
	})
}

func TestSeatThatNeverRunsIsReplaced(t *testing.T) {
	w := settled(1, 12, 0)
	r := w.ranges[3]
	r.leader.broken = true
	w.run(w.policy.RepairAfter)
	w.require(t, !r.sound(), "waited for")
	w.run(2 * ailingGrace)
	w.require(t, r.sound(), "replaced")
}

func TestLosingAZone(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 12, 3)
		setZone := func(downAt time.Duration) {
			for i := 0; i < len(w.machines); i += 3 {
				w.machines[i].downAt = downAt
			}
		}
		setZone(w.now - w.policy.RepairZoneAfter)
		w.require(t, w.allRanges(func(r *modelRange) bool { return r.hasMajority() && r.count((*seat).whole) >= 2 }), "still served")
		w.run(30 * time.Second)
		w.require(t, w.allRanges(func(r *modelRange) bool { return r.count((*seat).whole) >= cluster.Copies && r.exposure().seats == 0 }),
			"three copies, and no zone with three seats")
		setZone(0)
		w.run(time.Minute)
		w.require(t, w.allRanges(func(r *modelRange) bool { return r.sound() && r.exposure() == exposure{} }), "as before")
	})
}

func TestLeavingMachinesAreEmptied(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 9, 3)
		for _, m := range w.machines[:4] {
			m.leaving = true
		}
		w.run(20 * time.Second)
		holds := func(m *machine) bool { return len(m.ranges) > 0 }
		w.require(t, !slices.ContainsFunc(w.machines[:4], holds) && w.allRanges((*modelRange).sound), "emptied")
	})
}

func TestPartnersAreBounded(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, *fleet, 3)
		w.fill(100<<20, 0.2)
		for range int(math.Log2(float64(*fleet))) - 2 {
			w.run(time.Minute)
			t.Log(w)
		}
		partners := w.partners()
		w.require(t, partners[0] >= 8 && slices.Max(partners) <= 3*freePartners && w.byteSkew() <= 1.3 && w.cpuSkew() <= 1.5, "bounded and even")
		w.requireFairJoin(t, time.Minute)
	})
}

func TestLargeClusterComesToRestSoon(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 100, 0)
		w.fill(3<<20, 0)
		w.run(80 * time.Second)
		clear(w.changes)
		w.run(time.Minute)
		w.require(t, w.changes["copy"]+w.changes["witness"] <= 10 && w.byteSkew() <= 1.3, "at rest")
	})
}

// Ranges that were cut while the cluster was small never grow, and never merge.
func TestImportInKeyOrderStaysEvenWithBoundedRanges(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newModel(seed, 8, 0)
		const steps = 100
		for step, bytes := 0, 1e6; step < steps; step, bytes = step+1, bytes*1.07 {
			cells := len(w.cells) / steps
			w.edit(step*cells, (step+1)*cells, func(c *cell) { c.bytes = int64(bytes) / int64(cells) })
			w.run(2 * time.Second)
		}
		w.run(2 * time.Minute)
		w.require(t, w.byteSkew() <= 1.3 && w.summary.MeanSeats < spareSeats, "even, with seats to spare for hot spots")
	})
}

// With few ranges, each is a large part of a machine, and a move only just pays.
func TestFewLargeRangesComeToRest(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		for run := range uint64(40) {
			w := newModel(40*seed+run, 7, 0)
			for i := range 9 {
				w.edit(2000*i, 2000*i+1, func(c *cell) { c.bytes = 1<<20 + w.rand.Int64N(2<<20) })
			}
			w.run(5 * time.Minute)
			clear(w.changes)
			w.run(5 * time.Minute)
			w.require(t, w.changes["copy"] <= 1, "no copy is made only to be dropped")
		}
	})
}

// Small feeders are left whole, which must not leave a machine stuck with three large ones.
func TestLumpyFeedersAreCutUntilBytesAreEven(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		for run := range uint64(40) {
			w := newModel(40*seed+run, 7, 0)
			for i := range 6 {
				bytes := (1<<20 + w.rand.Int64N(2<<20)) / feederCells
				w.edit(10*i*feederCells, (10*i+1)*feederCells, func(c *cell) { c.bytes = bytes })
			}
			w.run(150 * time.Second)
			w.require(t, w.byteSkew() <= 1.3, "even")
		}
	})
}

func TestSlowMovesAreNotPiledUp(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 9, 0)
		lost := w.machines[5]
		for _, r := range w.ranges { // as many as may be have one leader
			if at := slices.IndexFunc(r.seats, func(s *seat) bool { return s.on == w.machines[0] && s.whole() }); at >= 0 {
				r.leader = r.seats[at]
			}
		}
		lost.downAt = w.now - w.policy.RepairAfter
		for range 3 * time.Second / PlanEvery {
			w.run(PlanEvery)
			moves := map[*machine]int{}
			for _, r := range w.ranges {
				if r.replaces != nil {
					r.busyUntil = w.now + time.Second
					moves[r.leader.on]++
					w.require(t, moves[r.leader.on] <= maxMoving, "few moves under way")
				}
			}
		}
		w.run(time.Minute)
		w.require(t, w.allRanges((*modelRange).sound), "repaired")
	})
}

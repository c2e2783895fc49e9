package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/meters"
)

const testEpoch meters.Slot = 179_000_123

func newDataset(t *testing.T, shape Shape, shard int) *Dataset {
	t.Helper()
	shape.Seed, shape.Channels, shape.LongDays, shape.PastHours, shape.Shards = 7, 1, 1, 1, max(1, shape.Shards)
	d, err := NewDataset(shape, testEpoch, shard)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

type sinkFunc func(Series, []int64, []float64)

func (f sinkFunc) Add(s Series, times []int64, values []float64) { f(s, times, values) }

func TestShardsSendEachLiveReadingOnce(t *testing.T) {
	const rounds, shards = 3 * MaxDelay, 3
	type reading struct {
		meter uint32
		time  int64
	}
	for _, mode := range [][2]bool{{false, false}, {true, false}, {true, true}} {
		scattered, wholeFleet := mode[0], mode[1]
		sent, late, widest := map[reading]int{}, 0, 0
		var d *Dataset
		for shard := range shards {
			d = newDataset(t, Shape{Meters: 12_000, Shards: shards}, shard)
			d.WholeFleet = wholeFleet
			feed := NewLive(d, 100, rounds, scattered)
			for batch := range feed.Batches() {
				now, feeders := testEpoch+meters.Slot(feed.Due(batch)/meters.Interval), map[uint32]int{}
				feed.Fill(&Emitter{Dataset: d}, sinkFunc(func(s Series, times []int64, _ []float64) {
					sent[reading{s.Meter, times[0]}]++
					feeders[s.Feeder]++
					if meters.SlotOf(times[0]) < now {
						late++
					}
				}), batch)
				for _, count := range feeders {
					widest = max(widest, count)
				}
			}
		}
		for meter := range d.Meters {
			m := d.Fleet.Meter(meter)
			times, _ := m.Append(nil, nil, meters.Power, testEpoch, testEpoch+rounds-MaxDelay)
			for _, time := range times {
				if count := sent[reading{m.Number, time}]; count != 1 {
					t.Fatalf("scattered=%v: meter %d at %d was sent %d times", scattered, meter, time, count)
				}
			}
		}
		if share := float64(late) / float64(len(sent)); share < 0.006 || share > 0.011 {
			t.Errorf("scattered=%v: %.2f%% of readings were late", scattered, 100*share)
		}
		if !scattered && widest < 100 {
			t.Errorf("no district batch lies within one feeder; the most is %d meters", widest)
		}
	}
}

func TestScatteredBatchesSpanTheKeySpace(t *testing.T) {
	checkSpread(t, newDataset(t, Shape{Meters: 40_000_000}, 0))
	oneOfMany := newDataset(t, Shape{Meters: 40_000_000, Shards: 200}, 3)
	oneOfMany.WholeFleet = true
	checkSpread(t, oneOfMany)
}

func checkSpread(t *testing.T, d *Dataset) {
	t.Helper()
	var feeders []uint32
	NewLive(d, 1000, 1, true).Fill(&Emitter{Dataset: d}, sinkFunc(func(s Series, _ []int64, _ []float64) {
		feeders = append(feeders, s.Feeder)
	}), 17)
	slices.Sort(feeders)
	if feeders = slices.Compact(feeders); len(feeders) < 950 || int(feeders[len(feeders)-1]) < d.Fleet.Feeders()*99/100 {
		t.Errorf("a batch reached %d feeders, up to %d", len(feeders), feeders[len(feeders)-1])
	}
}

func TestOneBatchInAHundredRepeats(t *testing.T) {
	feed, repeats := NewLive(newDataset(t, Shape{Meters: 100_000}, 0), 10, 10, false), 0
	for batch := range feed.Batches() {
		if feed.Repeats(batch) {
			repeats++
		}
	}
	if repeats < 850 || repeats > 1150 {
		t.Errorf("%d of %d batches repeat", repeats, feed.Batches())
	}
}

func TestPopularityIsZipfAndDrifts(t *testing.T) {
	const keys, draws = 1000, 400_000
	p, r := newPopularity(keys), rand.New(rand.NewPCG(1, 2))
	tally := func(at time.Duration) []int {
		counts := make([]int, keys)
		for range draws {
			counts[p.draw(r, at)]++
		}
		return counts
	}
	early, later := tally(0), tally(driftPeriod)
	if slices.Index(early, slices.Max(early)) == slices.Index(later, slices.Max(later)) {
		t.Error("the busiest key did not change")
	}
	total := 0.0
	for rank := 1.0; rank <= keys; rank++ {
		total += math.Pow(rank, -0.9)
	}
	slices.Sort(early)
	for _, rank := range []int{1, 2, 10, 50} {
		want := draws * math.Pow(float64(rank), -0.9) / total
		if got := float64(early[keys-rank]); math.Abs(got-want) > 4*math.Sqrt(want) {
			t.Errorf("rank %d was drawn %.0f times, want about %.0f", rank, got, want)
		}
	}
}

func TestQueriesFollowTheMixAndFindHistory(t *testing.T) {
	mix, err := ParseMix("outage")
	if err != nil {
		t.Fatal(err)
	}
	for _, fleetHistory := range []time.Duration{0, 5 * time.Minute, time.Hour} {
		d := newDataset(t, Shape{Meters: 300_000, LongMeters: 9, PastFeeders: 4, FleetHistory: fleetHistory, Outage: true}, 0)
		d.LongDays = 90
		picker, err := NewPicker(d, mix)
		if err != nil {
			t.Fatal(err)
		}
		r := rand.New(rand.NewPCG(3, 4))
		for _, shares := range [][]Share{mix.Steady, mix.Burst} {
			counts := map[*Kind]int{}
			for range 20_000 {
				kind, q, _ := picker.Pick(r, shares, 0, testEpoch-1)
				counts[kind]++
				meter := q.Index
				if q.ByFeeder {
					meter, _ = d.Fleet.Members(q.Index)
				}
				home := d.Fleet.Meter(meter).Home
				if d.HistoryStart(meter, home) > q.From || kind.Stricken && !d.isStricken(home) {
					t.Fatalf("%s query %v is outside its data", kind.Name, q)
				}
			}
			for _, share := range shares {
				if got := float64(counts[share.Kind]) / 200; math.Abs(got-float64(share.Percent)) > 1.5 {
					t.Errorf("%s is %.1f%% of its stream, want %d%%", share.Kind.Name, got, share.Percent)
				}
			}
		}
	}
}

func TestMixWithoutItsHistoryIsRefused(t *testing.T) {
	mix, _ := ParseMix("headline")
	if _, err := NewPicker(newDataset(t, Shape{Meters: 1000, PastFeeders: 1}, 0), mix); err == nil {
		t.Error("90-day queries were accepted with no long history")
	}
}

func BenchmarkFill(b *testing.B) {
	d, err := NewDataset(Shape{Meters: 40_000_000, Channels: 1, LongDays: 1, PastHours: 1, Shards: 1}, testEpoch, 0)
	if err != nil {
		b.Fatal(err)
	}
	for name, scattered := range map[string]bool{"district": false, "scattered": true} {
		b.Run(name, func(b *testing.B) {
			feed, emitter, points := NewLive(d, 1000, 1, scattered), &Emitter{Dataset: d}, 0
			for i := 0; b.Loop(); i++ {
				points += feed.Fill(emitter, sinkFunc(func(Series, []int64, []float64) {}), i%feed.Batches())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(points), "ns/point")
		})
	}
}

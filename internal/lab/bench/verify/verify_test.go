package verify

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

const (
	testEpoch  meters.Slot = 179_000_123
	testRounds             = 2 * workload.MaxDelay
)

type point struct {
	series workload.Series
	time   int64
	value  float64
}

// points is the plainest possible store.
type points []point

func (p *points) Add(series workload.Series, times []int64, values []float64) {
	for i := range times {
		*p = append(*p, point{series, times[i], values[i]})
	}
}

func (p points) query(q workload.Query) (found points) {
	for _, x := range p {
		id := x.series.Meter
		if q.ByFeeder {
			id = x.series.Feeder
		}
		if id == q.ID && x.time >= q.From.Start() && x.time < q.To.Start() {
			found = append(found, x)
		}
	}
	slices.SortFunc(found, func(x, y point) int {
		if x.series.Meter != y.series.Meter {
			return cmp.Compare(x.series.Meter, y.series.Meter)
		}
		return cmp.Or(cmp.Compare(x.series.Channel.String(), y.series.Channel.String()), cmp.Compare(x.time, y.time))
	})
	return found
}

// world is one shard's checker beside a store that every shard has written to.
type world struct {
	*Checker
	saved points
	// doubtful were sent and not acknowledged; unsent were not sent or were refused. Neither is in saved.
	doubtful, unsent points
	now              time.Duration
}

func newWorld(t *testing.T, shape workload.Shape, scattered bool, options Options) *world {
	t.Helper()
	return newWorldOf(t, shape, scattered, false, options)
}

func newWorldOf(t *testing.T, shape workload.Shape, scattered, wholeFleet bool, options Options) *world {
	t.Helper()
	shape.Seed, shape.LongMeters, shape.LongDays, shape.PastHours, shape.FleetHistory = 40, 2, 1, 1, time.Minute
	w := &world{now: time.Second}
	for shard := shape.Shards - 1; shard >= 0; shard-- {
		d, err := workload.NewDataset(shape, testEpoch, shard)
		if err != nil {
			t.Fatal(err)
		}
		d.WholeFleet = wholeFleet
		emitter := &workload.Emitter{Dataset: d}
		for stretches := range d.History(5000) {
			for _, stretch := range stretches {
				emitter.Stretch(&w.saved, stretch)
			}
		}
		live, backlog := workload.NewLive(d, 50, testRounds, scattered), workload.NewBacklog(d, 90, 3)
		for _, feed := range []*workload.Feed{live, backlog} {
			for batch := range feed.Batches() {
				sink := &w.saved
				feed.Sending(batch)
				switch ending := batch >= feed.Batches()*3/4; {
				case ending && batch%3 == 0:
					sink = &w.doubtful
				case ending && batch%3 == 1:
					sink = &w.unsent
					feed.Refused(batch)
				default:
					feed.Acknowledged(batch, time.Second/2)
				}
				feed.Fill(emitter, sink, batch)
			}
		}
		w.Checker = New(d, live, backlog, func() time.Duration { return w.now }, options)
	}
	return w
}

// check hands the answer over in runs of up to size points.
func (w *world) check(q workload.Query, answer points, size int) error {
	a := w.Begin(q)
	defer a.Release()
	for len(answer) > 0 {
		var times []int64
		var values []float64
		series := answer[0].series
		for ; len(answer) > 0 && answer[0].series == series && len(times) < size; answer = answer[1:] {
			times, values = append(times, answer[0].time), append(values, answer[0].value)
		}
		a.Add(series, times, values)
	}
	return a.Check()
}

// queries covers feeders, long meters, moved meters and plain ones, in and out of the caches.
func (w *world) queries() []workload.Query {
	d, end := w.dataset, testEpoch+testRounds
	queries := d.PastHourQueries()
	for feeder := 0; feeder < d.Fleet.Feeders(); feeder += d.Shards {
		queries = append(queries, workload.FeederQuery(feeder, end-30, end), workload.FeederQuery(feeder, 0, end))
	}
	for meter := range d.Meters {
		if m := d.Fleet.Meter(meter); d.Owns(m.Home) && (d.IsLong(meter) || m.Moved > testEpoch-6 || meter%300 == 0) {
			from := testEpoch - 6
			if d.IsLong(meter) {
				from = end - meters.SlotsPerDay
			}
			queries = append(queries, workload.Query{Index: meter, ID: m.Number, From: from, To: end})
		}
	}
	return queries
}

func TestRightAnswersPass(t *testing.T) {
	for name, shape := range map[string]workload.Shape{
		"three channels": {Meters: 900, Channels: 3, Shards: 1, PastFeeders: 1},
		"outage":         {Meters: 900, Channels: 1, Shards: 1, Outage: true},
		"two shards":     {Meters: 6000, Channels: 1, Shards: 2},
	} {
		for _, scattered := range []bool{false, true} {
			w := newWorld(t, shape, scattered, Options{})
			all := slices.Concat(w.saved, w.doubtful)
			for _, q := range w.queries() {
				if err := w.check(q, w.saved.query(q), 1000); err != nil {
					t.Fatalf("%s: %v without the writes in doubt: %v", name, q, err)
				}
				if err := w.check(q, all.query(q), 7); err != nil {
					t.Fatalf("%s: %v with the writes in doubt: %v", name, q, err)
				}
			}
		}
	}
}

func TestAShardWithTheWholeFleetChecksWhatItCanKnow(t *testing.T) {
	for _, scattered := range []bool{false, true} {
		w := newWorldOf(t, workload.Shape{Meters: 6000, Channels: 1, Shards: 2}, scattered, true, Options{})
		for feeder := range w.dataset.Fleet.Feeders() {
			q := workload.FeederQuery(feeder, 0, testEpoch+testRounds)
			right := w.saved.query(q)
			if err := w.check(q, right, 1000); err != nil {
				t.Fatalf("scattered=%v: %v: %v", scattered, q, err)
			}
			live := func(p point) bool { return p.time >= testEpoch.Start() }
			changed := slices.Clone(right)
			changed[slices.IndexFunc(changed, live)].value++
			old := slices.IndexFunc(right, func(p point) bool { return meters.SlotOf(p.time) == testEpoch-1 })
			if w.check(q, changed, 1000) == nil || w.check(q, slices.Delete(slices.Clone(right), old, old+1), 1000) == nil {
				t.Errorf("scattered=%v: %v passed with a wrong live value, or without a point of its history", scattered, q)
			}
			writes := scattered || w.dataset.Owns(feeder)
			if writes && w.check(q, slices.DeleteFunc(right, live), 1000) == nil {
				t.Errorf("scattered=%v: %v passed without this shard's live readings", scattered, q)
			}
		}
	}
}

func TestEveryKindOfWrongAnswerFails(t *testing.T) {
	w := newWorld(t, workload.Shape{Meters: 300, Channels: 2, Shards: 1, PastFeeders: 1, Outage: true}, true, Options{})
	r := rand.New(rand.NewPCG(5, 6))
	spoilers := map[string]func(p points, i int) points{
		"lost":         func(p points, i int) points { return slices.Delete(p, i, i+1) },
		"doubled":      func(p points, i int) points { return slices.Insert(p, i, p[i]) },
		"swapped":      func(p points, i int) points { p[i], p[i-1] = p[i-1], p[i]; return p },
		"cut short":    func(p points, i int) points { return p[:i] },
		"one bit off":  func(p points, i int) points { p[i].value = math.Nextafter(p[i].value, math.Inf(1)); return p },
		"1 ns off":     func(p points, i int) points { p[i].time++; return p },
		"wrong feeder": func(p points, i int) points { p[i].series.Feeder++; return p },
	}
	for _, q := range w.queries() {
		right := w.saved.query(q)
		if len(right) < 2 {
			continue
		}
		for name, spoil := range spoilers {
			for _, i := range []int{1, 1 + r.IntN(len(right)-1), len(right) - 1} {
				if w.check(q, spoil(slices.Clone(right), i), 100) == nil {
					t.Errorf("%v: point %d of %d was %s, and the answer passed", q, i, len(right), name)
				}
			}
		}
	}
	for range 20 {
		extra := w.unsent[r.IntN(len(w.unsent))]
		q := workload.FeederQuery(int(extra.series.Feeder-1), meters.SlotOf(extra.time)-5, meters.SlotOf(extra.time)+1)
		if w.check(q, append(slices.Clip(w.saved.query(q)), extra).query(q), 100) == nil {
			t.Errorf("%v: the refused point %v passed", q, extra)
		}
	}
}

func TestOnlyWritesAcknowledgedBeforeTheQueryAreOwed(t *testing.T) {
	w := newWorld(t, workload.Shape{Meters: 300, Channels: 1, Shards: 1}, false, Options{})
	q := workload.FeederQuery(0, w.live.Settled(), testEpoch+testRounds)
	if w.now = time.Second / 4; w.check(q, nil, 1) != nil {
		t.Error("a query was owed writes that were acknowledged after it began")
	}
	if w.now = time.Second; w.check(q, nil, 1) == nil {
		t.Error("a query was not owed writes that were acknowledged before it began")
	}
}

func TestLenientCheckForgivesOnlyWhatItSays(t *testing.T) {
	w := newWorld(t, workload.Shape{Meters: 300, Channels: 2, Shards: 1}, false, Options{Lenient: true})
	w.now += VisibleWithin
	for _, q := range w.queries() {
		answer := w.saved.query(q)
		for i, p := range answer {
			answer[i].value *= 1 + 1e-13
			if p.time >= testEpoch.Start() && i%5 == 0 {
				answer = append(answer, p)
			}
		}
		slices.Reverse(answer)
		if err := w.check(q, answer, 1); err != nil {
			t.Fatalf("%v: %v", q, err)
		}
		if len(answer) > 0 {
			answer[0].value += 0.002
			if w.check(q, answer, 1) == nil {
				t.Errorf("%v: a value that was 2 W off passed", q)
			}
		}
	}
}

// BenchmarkCheck times the untimed part for each kind of query, in the whole utility's fleet.
func BenchmarkCheck(b *testing.B) {
	shape := workload.Shape{
		Meters: 40_000_000, Channels: 1, Shards: 1, LongMeters: 16, LongDays: 90, PastFeeders: 16, PastHours: 1, FleetHistory: time.Hour,
	}
	d, err := workload.NewDataset(shape, testEpoch, 0)
	if err != nil {
		b.Fatal(err)
	}
	live := workload.NewLive(d, 1000, 60, false)
	for batch := range live.Batches() {
		live.Acknowledged(batch, 1)
	}
	checker := New(d, live, nil, func() time.Duration { return 2 }, Options{})
	mix, _ := workload.ParseMix("daily")
	picker, _ := workload.NewPicker(d, mix)
	r := rand.New(rand.NewPCG(1, 1))
	for _, kind := range mix.Kinds() {
		b.Run(kind.Name, func(b *testing.B) {
			answers := make([]*Answer, 64)
			for i := range answers {
				_, q, _ := picker.Pick(r, []workload.Share{{Kind: kind, Percent: 100}}, 0, testEpoch+40)
				a := checker.Begin(q)
				_ = a.stays(func(s stay) error {
					times, values := s.m.Append(nil, nil, s.series.Channel, max(s.from, d.HistoryStart(s.meter, s.m.Home)), s.to)
					a.Add(s.series, times, values)
					return nil
				})
				answers[i] = a
			}
			for i := 0; b.Loop(); i++ {
				if err := answers[i%len(answers)].Check(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestAnOpenWindowOfAReusedStoreCostsOnlyItsPoints(t *testing.T) {
	w := newWorld(t, workload.Shape{Meters: 300, Channels: 1, Shards: 1, Outage: true}, false, Options{Reused: true})
	q := workload.FeederQuery(0, 0, testEpoch)
	answer := w.saved.query(q)
	if err := w.check(q, answer, 100); err != nil {
		t.Fatal(err)
	}
	if w.check(q, answer[:len(answer)-1], 100) == nil {
		t.Error("an answer without its last point passed")
	}
}

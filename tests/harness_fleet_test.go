package tests

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"meterline/client"
)

const (
	feeders, metersPerFeeder = 8, 8
	fleetSize                = feeders * metersPerFeeder
	// epoch is the time of every meter's first reading, in seconds.
	epoch = 1767225600
	// slotsPerMegabyte is how many readings of each meter make a megabyte, since they do not compress.
	slotsPerMegabyte = 1 << 20 / 8 / fleetSize
)

func slotTime(slot int64) int64 { return (epoch + 10*slot) * int64(time.Second) }

// reading is what a meter reports in a slot, so that an answer can be checked without storing it.
func reading(meter int, slot int64) float64 {
	var random rand.PCG
	random.Seed(uint64(meter), uint64(slot))
	return math.Float64frombits(random.Uint64() &^ (1 << 62))
}

// fleet writes readings, and checks answers against what it was told is saved.
// Each write adds slots to channel "kw", and corrects the one point of channel
// "latest" to the number of slots so far, which exposes a stale or undone write.
type fleet struct {
	c *cluster
	// interval is the time between slots.
	interval time.Duration
	meters   [fleetSize]history
	// abandoned holds the values of "latest" whose writes failed, and so may take effect late.
	abandoned sync.Map
	// outage excuses errors, but never a wrong answer.
	outage        atomic.Bool
	writes, reads [2]atomic.Int64
	stop          func()
}

// history counts a meter's slots: sent, acknowledged, and up to the last that a query returned.
type history struct{ sent, acked, seen atomic.Int64 }

// fill saves a fleet's history.
func (c *cluster) fill(megabytes int) *fleet {
	f := &fleet{c: c, interval: 10 * time.Second, stop: func() {}}
	f.grow(megabytes)
	return f
}

func (f *fleet) grow(megabytes int) {
	f.c.t.Helper()
	for i := range 8 * megabytes {
		check(f.c.t, f.write(f.c.t.Context(), i%2, slotsPerMegabyte/4))
	}
	f.c.filled = int(f.meters[0].acked.Load()) * fleetSize * 8
}

// write sends more slots for the even or the odd meters, so that each batch meets every range.
func (f *fleet) write(ctx context.Context, half int, slots int64) error {
	from := f.meters[half].acked.Load()
	to := max(from+slots, f.meters[half].sent.Load())
	var points []client.Point
	for meter := half; meter < fleetSize; meter += 2 {
		f.meters[meter].sent.Store(to)
		p := client.Point{Feeder: strconv.Itoa(meter / metersPerFeeder), Meter: strconv.Itoa(meter), Channel: "kw"}
		for slot := from; slot < to; slot++ {
			p.Time, p.Value = slotTime(0)+slot*int64(f.interval), reading(meter, slot)
			points = append(points, p)
		}
		p.Channel, p.Time, p.Value = "latest", slotTime(0), float64(to)
		points = append(points, p)
	}
	if err := f.c.db.Write(ctx, points); err != nil {
		f.abandoned.Store(to, true)
		return err
	}
	for meter := half; meter < fleetSize; meter += 2 {
		f.meters[meter].acked.Store(to)
	}
	return nil
}

// selection is a query, and the meters from first to last that it covers.
type selection struct {
	query       client.Query
	first, last int
}

func oneMeter(meter int) selection {
	return selection{client.Query{Meters: []string{strconv.Itoa(meter)}}, meter, meter}
}

func feederSpan(first, last int) selection {
	query := client.Query{Feeders: []client.FeederSpan{{First: strconv.Itoa(first), Last: strconv.Itoa(last)}}}
	return selection{query, first * metersPerFeeder, (last+1)*metersPerFeeder - 1}
}

func wholeFleet() selection { return feederSpan(0, feeders-1) }

var errWrongAnswer = errors.New("WRONG ANSWER")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errWrongAnswer, fmt.Sprintf(format, args...))
}

// tally is what one answer owes for a meter, and what it has delivered.
type tally struct {
	acked, seen      int64
	old, end, latest int64
	hasSeen          bool
}

// read runs a query. It returns errWrongAnswer unless the points are in order,
// were sent, and include all that were acknowledged or last seen before it began.
func (f *fleet) read(ctx context.Context, db *client.Client, s selection) error {
	var tallies [fleetSize]tally
	for meter := s.first; meter <= s.last; meter++ {
		tallies[meter] = tally{acked: f.meters[meter].acked.Load(), seen: f.meters[meter].seen.Load()}
	}
	s.query.Channels = []string{"kw", "latest"}
	rows := db.Query(ctx, s.query)
	defer rows.Close()
	for previous := s.first; rows.Next(); {
		run := rows.Columns()
		meter, err := strconv.Atoi(run.Meter)
		if err != nil || meter < previous || meter > s.last || run.Feeder != strconv.Itoa(meter/metersPerFeeder) {
			return wrong("feeder %s meter %s came after meter %d", run.Feeder, run.Meter, previous)
		}
		if err := f.count(meter, &tallies[meter], run); err != nil {
			return err
		}
		previous = meter
	}
	partial, isPartial := errors.AsType[*client.PartialError](rows.Err())
	if rows.Err() != nil && !isPartial {
		return rows.Err()
	}
	for meter := s.first; meter <= s.last; meter++ {
		got := tallies[meter]
		_, late := f.abandoned.Load(got.latest)
		whole := got.old == got.acked && (got.seen == 0 || got.hasSeen) && (got.latest >= got.acked || late)
		if !whole && (!isPartial || !inGap(meter, partial.Missing)) {
			return wrong("meter %d is incomplete: %+v; error %v\n%s", meter, got, rows.Err(), rows.Explain())
		}
		if seen := &f.meters[meter].seen; got.end > seen.Load() {
			seen.Store(got.end) // a race only weakens a later check
		}
	}
	return rows.Err()
}

func (f *fleet) count(meter int, got *tally, run *client.Columns) error {
	sent := f.meters[meter].sent.Load()
	if run.Channel == "latest" && got.latest == 0 && len(run.Values) == 1 && int64(run.Values[0]) <= sent {
		got.latest = int64(run.Values[0])
		return nil
	}
	for i, at := range run.Times {
		slot, offGrid := (at-slotTime(0))/int64(f.interval), (at-slotTime(0))%int64(f.interval) != 0
		if run.Channel != "kw" || got.latest != 0 || offGrid || slot < got.end || slot >= sent || run.Values[i] != reading(meter, slot) {
			return wrong("meter %d channel %s has %v in slot %d, after %+v", meter, run.Channel, run.Values[i], slot, *got)
		}
		if got.end = slot + 1; slot < got.acked {
			got.old++
		}
		got.hasSeen = got.hasSeen || got.end == got.seen
	}
	return nil
}

// inGap reports whether any of a meter's keys can lie in one of the gaps.
func inGap(meter int, gaps []client.Gap) bool {
	for _, gap := range gaps {
		if gap.Directory || meterAt(gap.From, 0) <= meter && meter <= meterAt(gap.To, fleetSize) {
			return true
		}
	}
	return false
}

// meterAt returns the meter at a bound such as `feeder "1" meter "9"`, or open if it names no feeder.
func meterAt(bound string, open int) int {
	var feeder, meter int
	switch found, _ := fmt.Sscanf(bound, `feeder "%d" meter "%d"`, &feeder, &meter); found {
	case 0:
		return open
	case 1:
		return feeder * metersPerFeeder
	}
	return meter
}

// verify reads everything through a new client, by feeder and by each meter's number.
func (f *fleet) verify() {
	t := f.c.t
	t.Helper()
	db := f.c.connect(f.c.running()...)
	check(t, f.read(t.Context(), db, wholeFleet()))
	for meter := range fleetSize {
		check(t, f.read(t.Context(), db, oneMeter(meter)))
	}
}

// verifyCopy proves that a node holds its ranges whole, by killing their other keepers, two at a time. It leaves balancing paused.
func (f *fleet) verifyCopy(n *node) {
	f.c.t.Helper()
	f.stop()
	kept := keptBy(f.c.hold(), n)
	if len(kept) == 0 {
		f.c.t.Fatalf("%s keeps no range", n)
	}
	for len(kept) > 0 {
		others := without(kept[0].keepers, n)
		kill(others...)
		f.verify()
		kept = slices.DeleteFunc(kept, func(s span) bool { return len(without(s.keepers, others...)) == 1 })
		if len(kept) > 0 {
			f.c.awaitSilent(others...)
			start(others...)
			f.c.awaitHealthy()
		}
	}
}

// live starts two writers, which add that many slots at a time, and two readers.
// Until stop, any wrong answer fails the test, and so does any error outside an outage.
func (f *fleet) live(slots int64) *fleet { return f.liveCatchingUp(slots, 1) }

// liveCatchingUp makes a write up to most times as large after a slow one, so that ranges grow even if the disks are slow.
func (f *fleet) liveCatchingUp(slots, most int64) *fleet {
	const slowWrite = 100 * time.Millisecond
	t := f.c.t
	var workers sync.WaitGroup
	var stopping atomic.Bool
	repeat := func(what string, done *atomic.Int64, step func(context.Context) error) {
		for ; !stopping.Load() && !t.Failed(); time.Sleep(20 * time.Millisecond) {
			excused := f.outage.Load()
			switch err := step(t.Context()); {
			case err == nil:
				done.Add(1)
			case errors.Is(err, errWrongAnswer), !excused && !f.outage.Load() && t.Context().Err() == nil:
				t.Errorf("%s under load: %v", what, err)
			}
		}
	}
	for i := range 2 {
		workers.Go(func() {
			last := time.Now()
			repeat("a write", &f.writes[i], func(ctx context.Context) error {
				times := min(1+int64(time.Since(last)/slowWrite), most)
				last = time.Now()
				return f.write(ctx, i, times*slots)
			})
		})
		random := rand.New(rand.NewPCG(1, uint64(i)))
		workers.Go(func() {
			repeat("a query", &f.reads[i], func(ctx context.Context) error {
				s := oneMeter(random.IntN(fleetSize))
				if first := random.IntN(feeders - 1); random.IntN(2) == 0 {
					s = feederSpan(first, first+1)
				}
				return f.read(ctx, f.c.db, s)
			})
		})
	}
	f.stop = func() { stopping.Store(true); workers.Wait() }
	t.Cleanup(f.stop)
	f.progress()
	return f
}

// progress waits until every writer and reader has succeeded several more times.
func (f *fleet) progress() {
	f.c.t.Helper()
	counters := []*atomic.Int64{&f.writes[0], &f.writes[1], &f.reads[0], &f.reads[1]}
	goals := make([]int64, len(counters))
	for i, done := range counters {
		goals[i] = done.Load() + 5
	}
	for i, done := range counters {
		eventually(f.c.t, "writes and queries to go on", func() error { return expect(done.Load() >= goals[i], "worker %d is stuck", i) })
	}
}

// finish ends the load and checks everything.
func (f *fleet) finish() {
	f.c.t.Helper()
	f.progress()
	f.stop()
	f.verify()
}

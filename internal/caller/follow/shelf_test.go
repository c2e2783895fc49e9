package follow

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// desk drives a shelf as a client would whose keepers answer at once, and adds up the work in the unit of its debt.
type desk struct {
	*Shelf
	now           time.Duration
	plain, filled int64
}

const answerBytes = 120 << 10

func newDesk(budget int64) *desk {
	return &desk{Shelf: NewShelf(budget, false, func() {}), now: time.Second}
}

// ask reports whether a copy answered a query for a feeder.
func (d *desk) ask(t *testing.T, feeder int) bool {
	w := &Waiter{Feeder: strconv.Itoa(feeder), Wake: func() {}}
	if !d.Join(d.now, w) {
		d.plain += queryBytes + answerBytes
		d.Note(d.now, "", 0, answerBytes)
		return false
	}
	d.serve(t)
	c, decided := w.Outcome()
	if !decided {
		t.Fatal("a query still waits after its check")
	}
	if c != nil {
		d.Served(answerBytes / 3)
	}
	return c != nil
}

func (d *desk) serve(t *testing.T) {
	for fill := d.NextFill(); fill != nil; fill = d.NextFill() {
		b := NewBuilder(fill.Feeder, fill.From)
		b.Cover(keys.Feeders(fill.Feeder, fill.Feeder), protocol.Bookmark{})
		_ = b.Add([]byte(seriesKey(fill.Feeder, 1, "kw")), block.Append(nil, []int64{1}, []float64{1}), fill.From, keys.MaxTime)
		c := b.Finish()
		d.filled += 2 * answerBytes
		d.Filled(d.now, fill, c, answerBytes, 0)
	}
	needs, round := d.NextRound(nil, true)
	for _, need := range needs {
		d.Checked(d.now, need, round, &protocol.FollowResult{})
		d.Settle(d.now)
	}
	if stats := d.Stats(); stats.Bytes > d.budget {
		t.Fatalf("copies take %d bytes of %d", stats.Bytes, d.budget)
	}
}

func TestALoadWithNoRepeatsMakesNoCopy(t *testing.T) {
	d := newDesk(1 << 30)
	for feeder := range 50_000 {
		d.now += time.Millisecond
		d.ask(t, feeder)
	}
	if stats := d.Stats(); stats != (Stats{}) {
		t.Errorf("%+v", stats)
	}
}

func TestALoadThatOnlySeemsToRepeatLosesLittle(t *testing.T) {
	d := newDesk(1 << 30)
	// Each feeder is asked for just often enough to be copied, and never again.
	for i := range 200_000 {
		if d.now += time.Millisecond; i%1000 == 0 {
			d.Age(d.now)
		}
		d.ask(t, i/2)
	}
	if without := int64(200_000 * (queryBytes + answerBytes)); d.filled == 0 || d.plain+d.filled > without+without/20 {
		t.Errorf("scans cost %d and fills %d, where plain queries would cost %d", d.plain, d.filled, without)
	}
}

func TestAFullShelfKeepsTheBusiestFeeders(t *testing.T) {
	const room = 10
	one := newDesk(1 << 30)
	one.ask(t, 1000)
	one.ask(t, 1000)
	d, r := newDesk(room*one.Stats().Bytes), rand.New(rand.NewPCG(1, 1))
	for period := range 5 {
		asked, answered := 0, 0
		for range 10_000 {
			if d.now += time.Millisecond; r.IntN(4) > 0 {
				d.ask(t, 1000+r.IntN(400))
			} else if asked++; d.ask(t, 2000+period) {
				answered++
			}
		}
		if answered < asked*95/100 {
			t.Errorf("a copy answered %d of the %d queries for the busiest feeder", answered, asked)
		}
	}
	if d.now += idleAfter + 1; d.Age(d.now) || d.Stats().Bytes != 0 || len(d.index.meters) > 0 {
		t.Errorf("an idle shelf keeps %+v", d.Stats())
	}
}

func TestTheQueriesThatWaitForCopiesAreBounded(t *testing.T) {
	d := &desk{Shelf: NewShelf(1<<30, true, func() {}), now: time.Second}
	join := func(feeder int) bool {
		return d.Join(d.now, &Waiter{Feeder: strconv.Itoa(feeder), Wake: func() {}})
	}
	// No wave or fill gets a core for five seconds.
	const rate = 12_500
	waiting := 0
	for i := range 5 * rate {
		if d.now += time.Second / rate; join(i % 500) {
			waiting++
		}
	}
	if waiting < rate/2 || waiting > rate*6/10 {
		t.Errorf("%d queries wait", waiting)
	}
	if !join(500) {
		t.Error("a query was refused whose feeder had no line")
	}
	if d.serve(t); !join(1) {
		t.Error("a query was refused after the lines had gone")
	}
}

func TestALookUpFromBeforeACopyWasFetchedAnswersNoQuery(t *testing.T) {
	d := newDesk(1 << 30)
	d.ask(t, 14)
	d.ask(t, 14)
	w := &Waiter{Meter: "1", Wake: func() {}}
	if !d.Join(d.now, w) {
		t.Fatal("the meter's feeder is not followed")
	}
	lookUp := func(feeders ...string) {
		var entries []string
		for _, feeder := range feeders {
			entries = append(entries, string(keys.AppendDirectoryEntry(nil, keys.Meter(feeder, w.Meter).Start.Series)))
		}
		needs, round := d.NextRound(nil, true)
		for _, need := range needs {
			if need.Copy == nil {
				d.LookedUp(need, round, entries)
			}
		}
		d.Settle(d.now)
	}
	lookUp("14")
	d.Stale(d.feeders["14"].copy) // the meter has been sent under feeder 15, and deleted here
	fill := d.NextFill()
	empty := NewBuilder(fill.Feeder, fill.From)
	empty.Cover(keys.Feeders(fill.Feeder, fill.Feeder), protocol.Bookmark{})
	d.Filled(d.now, fill, empty.Finish(), 0, 0)
	lookUp("14", "15")
	if table, decided := w.Outcome(); table != nil || !decided {
		t.Errorf("the query did not go the plain way: decided is %v", decided)
	}
}

func TestAFirstCopyIsFetchedBeforeAWiderOneThatMoreQueriesAwait(t *testing.T) {
	d := &desk{Shelf: NewShelf(1<<30, true, func() {}), now: time.Second}
	d.ask(t, 14)
	for range 5 {
		d.Join(d.now, &Waiter{Feeder: "14", From: -int64(time.Hour), Wake: func() {}})
	}
	d.Join(d.now, &Waiter{Feeder: "15", Wake: func() {}})
	if first, second := d.NextFill(), d.NextFill(); first.Feeder != "15" || second.Feeder != "14" {
		t.Errorf("it fetched %s and then %s", first.Feeder, second.Feeder)
	}
}

func TestOnlyFirstCopiesHoldBackTheQueriesOfUnknownMeters(t *testing.T) {
	d := &desk{Shelf: NewShelf(1<<30, true, func() {}), now: time.Second}
	for feeder := range strickenAt {
		d.Join(d.now, &Waiter{Feeder: strconv.Itoa(feeder), Wake: func() {}})
	}
	ended := &Waiter{Meter: "2"}
	if !d.Stray(ended) {
		t.Error("a meter's query does not wait for the first copies")
	}
	ended.Leave()
	if d.Age(d.now); len(d.strays.all)+len(d.strays.byMeter) > 0 {
		t.Error("a query that has ended is remembered")
	}
	d.serve(t)
	for feeder := range strickenAt {
		d.Join(d.now, &Waiter{Feeder: strconv.Itoa(feeder), From: -int64(time.Hour), Wake: func() {}})
	}
	if d.Stray(&Waiter{Meter: "2"}) {
		t.Error("it waits for wider copies, which bring no meter")
	}
}

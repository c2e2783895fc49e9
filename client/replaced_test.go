package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var newYear = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

func minute(n int) time.Time { return newYear.Add(time.Duration(n) * time.Minute) }

func (f *fake) put(feeder, meter, channel string, at int, value float64) {
	f.Load(keys.Series{Feeder: feeder, Meter: meter, Channel: channel}, []int64{minute(at).UnixNano()}, []float64{value})
}

// everyAnswer puts in words all that can be asked about a selection.
func everyAnswer(t *testing.T, c *client.Client, q client.Query) (answers []string) {
	t.Helper()
	for _, q.Latest = range []bool{true, false} {
		rows, err := read(t.Context(), c, q)
		must(t, err)
		answers = append(answers, fmt.Sprint(rows))
	}
	count, err := c.Count(t.Context(), q)
	must(t, err)
	answers = append(answers, fmt.Sprint(count))
	for _, s := range []client.SummaryQuery{{}, {Total: true}, {ByFeeder: len(q.Meters) == 0}, {Increase: true}} {
		s.Query, s.Every = q, 10*time.Minute
		summaries, text := c.Summarize(t.Context(), s), ""
		for summaries.Next() {
			run := summaries.Run()
			for _, row := range run.Summaries {
				text += fmt.Sprintf("%s/%s/%s at %d: %.9g by %d; ", run.Feeder, run.Meter, run.Channel, row.Time, row.Sum, row.Count)
			}
		}
		must(t, summaries.Err())
		answers = append(answers, text)
	}
	return answers
}

func TestAnswersAreAsIfAReplacedCopyHadNeverBeenSent(t *testing.T) {
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 0))
		with, got := start(t, 5)
		without, want := start(t, 5)
		for meter := range 6 {
			for _, channel := range []string{"a", "b"} {
				for at, fate := 0, r.IntN(3); at < 40; at++ {
					if r.IntN(6) == 0 && meter%3 > 0 {
						fate = r.IntN(3)
					}
					feeder := []string{"", "9", "9"}[fate]
					with.put(feeder, fmt.Sprint(meter), channel, at, float64(1000+at))
					without.put(feeder, fmt.Sprint(meter), channel, at, float64(1000+at))
					if fate == 2 {
						with.put("", fmt.Sprint(meter), channel, at, -1)
					}
				}
			}
		}
		with.Split(keys.Key{Series: keys.Series{Meter: "2", Channel: "a"}.Key(), Time: minute(r.IntN(40)).UnixNano()})
		empty := []client.FeederSpan{client.Feeder("")}
		for _, q := range []client.Query{
			{All: true}, {Feeders: empty}, {Feeders: []client.FeederSpan{{Last: "5"}}, Channels: []string{"b"}}, {Feeders: []client.FeederSpan{{Last: "9"}}},
			{Feeders: empty, Meters: []string{"4", "0", "2"}}, {Meters: []string{"1", "3"}},
		} {
			q.From, q.To = minute(r.IntN(15)), minute(20+r.IntN(25))
			wanted := everyAnswer(t, want, q)
			for i, answer := range everyAnswer(t, got, q) {
				if answer != wanted[i] {
					t.Fatalf("seed %d, answer %d to %+v:\n%s, want\n%s", seed, i, q, answer, wanted[i])
				}
			}
		}
	}
}

func TestReplacedCopiesAreFoundAmongManyMetersAndPoints(t *testing.T) {
	f, c := start(t, 5)
	const many = 9000
	var points []client.Point
	for _, feeder := range []string{"", "9"} {
		for i := range many {
			if feeder == "" || i%1000 > 0 {
				points = append(points, client.Point{Feeder: feeder, Meter: fmt.Sprint(i), Time: newYear.UnixNano()}, client.Point{Feeder: feeder, Meter: "long", Time: minute(i).UnixNano()})
			}
		}
		must(t, c.Write(t.Context(), points))
		points = nil
	}
	rows, err := read(t.Context(), c, client.Query{Feeders: []client.FeederSpan{client.Feeder("")}})
	if stored := len(f.Rows()); err != nil || len(rows) != 2*many/1000 || stored < 3*many {
		t.Errorf("%d of %d stored points are given, and %v", len(rows), stored, err)
	}
}

// quarterHours loads a series' readings from the one numbered from to the one before to.
func (f *fake) quarterHours(feeder, meter string, from, to int) {
	var times []int64
	var values []float64
	for k := from; k < to; k++ {
		times, values = append(times, minute(15*k).UnixNano()), append(values, float64(k))
	}
	f.Load(keys.Series{Feeder: feeder, Meter: meter, Channel: "kw"}, times, values)
}

// rawBytesOfLatest returns the last readings of all feeders, and the bytes of stored points that were fetched for them.
func rawBytesOfLatest(t *testing.T, f *fake, c *client.Client) (last string, fetched int64) {
	var bytes atomic.Int64
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		frames, err := f.honest(c)
		if routetest.Decode[protocol.ScanRequest](c.request).Digest == nil {
			bytes.Add(int64(len(slices.Concat(frames...))))
		}
		return frames, err
	})
	rows, err := read(t.Context(), c, client.Query{All: true, Latest: true, To: minute(1_000_000)})
	must(t, err)
	for _, row := range rows {
		last += fmt.Sprintf("%s/%s=%v ", row.Feeder, row.Meter, row.Value)
	}
	return last, bytes.Load()
}

const aYear, fewBytes = 35_040, 20_000

func TestOnlyTheOverlapOfTwoHistoriesIsSearched(t *testing.T) {
	f, c := start(t, 5)
	f.BlockPoints = 100
	for meter, overlap := range []int{0, 2, 50} {
		f.quarterHours("", fmt.Sprint(meter), 0, aYear)
		f.quarterHours("9", fmt.Sprint(meter), aYear-overlap, aYear+10)
	}
	last, fetched := rawBytesOfLatest(t, f, c)
	if last != "/0=35039 /1=35037 /2=34989 9/0=35049 9/1=35049 9/2=35049 " || fetched > fewBytes {
		t.Errorf("got %s, from %d bytes of points", last, fetched)
	}
	// Every point that is searched is now replaced, and those before them are not.
	f.quarterHours("9", "0", aYear-5000, aYear)
	f.quarterHours("9", "1", aYear-5000, aYear)
	f.quarterHours("9", "2", aYear-5000, aYear)
	if count, err := c.Count(t.Context(), client.Query{All: true}); err != nil || count != 3*(aYear+10) {
		t.Errorf("%d points are counted, and %v", count, err)
	}
}

func TestAHistoryThatWasSentAgainWithItsFeederIsNotSearchedEveryTime(t *testing.T) {
	f, c := start(t, 5)
	f.BlockPoints = 100
	f.quarterHours("", "1", 0, aYear)
	f.quarterHours("9", "1", 0, aYear)
	rawBytesOfLatest(t, f, c)
	last, fetched := rawBytesOfLatest(t, f, c)
	if last != "9/1=35039 " {
		t.Fatal(last)
	}
	var symptom error
	if fetched > fewBytes {
		symptom = fmt.Errorf("one last reading takes %d bytes of points", fetched)
	}
	knownbug.Shows(t, symptom)
}

func TestAnAnswerThatCannotRuleOutAReplacedCopyLeavesItOutAndSaysSo(t *testing.T) {
	f := newFake(t, 10, plain)
	f.put("", "1", "kw", 0, 1)
	f.put("9", "1", "kw", 0, 2)
	f.Split(keys.Feeders("9", "9").Start)
	f.Move(keys.Feeders("9", "9").Start, 5, 6, 7, 8, 9)
	f.kill(5, 6, 7)
	c := f.client(t, client.Config{Timeout: time.Second})
	q := client.Query{Feeders: []client.FeederSpan{client.Feeder("")}}
	_, err := read(t.Context(), c, q)
	wantError(t, err, client.ErrUnavailable)
	q.Partial = true
	rows, err := read(t.Context(), c, q)
	if partial, ok := errors.AsType[*client.PartialError](err); !ok || len(rows) > 0 || partial.Missing[0].From != `feeder "" meter "1"` {
		t.Errorf("got %v and %v", rows, err)
	}
}

func TestADeleteThatCannotLookForReplacedCopiesRemovesNothing(t *testing.T) {
	f := newFake(t, 10, plain)
	f.put("9", "1", "kw", 0, 2)
	f.Split(keys.Feeders("9", "9").Start)
	f.Move(keys.Feeders("9", "9").Start, 5, 6, 7, 8, 9)
	f.kill(0, 1, 2)
	f.on(protocol.MethodTicket, func(call) ([][]byte, error) { return answer(&protocol.WriteResult{Ticket: 1}) })
	c := f.client(t, client.Config{Addrs: f.addrs[3:], Timeout: time.Second})
	wantError(t, c.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("9")}}), client.ErrRefused, client.ErrUnavailable)
}

func TestADeleteByFeederGoesOnWhileAnUnusedEmptyFeederIsDown(t *testing.T) {
	f := newFake(t, 10, plain)
	f.put("9", "1", "kw", 0, 2)
	f.Split(keys.EmptyFeeder.Start)
	f.Split(keys.EmptyFeeder.End)
	f.Move(keys.EmptyFeeder.Start, 5, 6, 7, 8, 9)
	f.kill(5, 6, 7)
	f.handle(func(c call) ([][]byte, error) {
		if c.method == protocol.MethodTicket || c.method == protocol.MethodDelete {
			return answer(&protocol.WriteResult{Ticket: 1})
		}
		return f.honest(c)
	})
	c := f.client(t, client.Config{})
	must(t, c.Delete(t.Context(), client.Query{Meters: []string{"1"}}))
	err := c.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("9")}})
	if err != nil {
		wantError(t, err, client.ErrRefused, client.ErrUnavailable)
	}
	knownbug.Shows(t, err)
}

func TestACorrectionFindsItsFeederThoughTheDirectoryHasLostIt(t *testing.T) {
	f, c := start(t, 5)
	f.put("9", "1", "kw", 0, 1)
	directory := keys.Space(keys.SpaceDirectory)
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		scan := routetest.Decode[protocol.ScanRequest](c.request)
		if !directory.Contains(scan.Selection.Span.Start) {
			return f.honest(c)
		}
		return answer(&protocol.ScanFrame{Covered: scan.Selection.Span, Lost: &directory, Last: true})
	})
	must(t, c.Write(t.Context(), []client.Point{{Meter: "1", Channel: "kw", Time: newYear.UnixNano(), Value: 2}}))
	if rows := f.Rows(); len(rows) != 1 || rows[0].Value != 2 {
		t.Errorf("%v is stored", rows)
	}
}

// leftByDelete returns the values that a delete of feeder 9 leaves. before runs before each call of a method.
func leftByDelete(t *testing.T, f *fake, c *client.Client, at protocol.Method, before func(call)) (values []float64) {
	var mu sync.Mutex
	var deleted keys.Spans
	f.handle(func(c call) ([][]byte, error) {
		if c.method == at {
			before(c)
		}
		switch c.method {
		case protocol.MethodTicket:
			return answer(&protocol.WriteResult{Ticket: 1})
		case protocol.MethodDelete:
			mu.Lock()
			defer mu.Unlock()
			deleted = append(deleted, routetest.Decode[protocol.EraseRequest](c.request).Spans...)
			return answer(&protocol.WriteResult{})
		}
		return f.honest(c)
	})
	must(t, c.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("9")}}))
	mu.Lock()
	defer mu.Unlock()
	for _, row := range f.Rows() {
		if key := (keys.Key{Series: row.Key(), Time: row.Time}); !deleted.Overlaps(keys.Span{Start: key, End: key.Next()}) {
			values = append(values, row.Value)
		}
	}
	return values
}

// atFirstTicket is for calls of MethodTicket.
func atFirstTicket(meanwhile func()) func(call) {
	meanwhile = sync.OnceFunc(meanwhile)
	return func(c call) {
		if !routetest.Decode[protocol.EraseRequest](c.request).ShutOut {
			meanwhile()
		}
	}
}

func TestADeleteSparesAReadingSavedBetweenTwoReplacedOnes(t *testing.T) {
	f, c := start(t, 5)
	for _, feeder := range []string{"", "9"} {
		f.put(feeder, "1", "kw", 0, 1)
		f.put(feeder, "1", "kw", 2, 1)
	}
	if left := leftByDelete(t, f, c, protocol.MethodTicket, atFirstTicket(func() { f.put("", "1", "kw", 1, 7) })); !slices.Equal(left, []float64{7}) {
		t.Errorf("%v is left", left)
	}
}

func TestAReadingReplacedDuringItsDeleteStaysReplaced(t *testing.T) {
	f, c := start(t, 5)
	f.put("", "1", "kw", 0, 1)
	if left := leftByDelete(t, f, c, protocol.MethodTicket, atFirstTicket(func() { f.put("9", "1", "kw", 0, 2) })); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

// A query that reads feeder 9 just before the replacement, and the empty one just after the copy has gone, has neither.
func TestADeleteThatHasRemovedACopyHasBegun(t *testing.T) {
	f, c := start(t, 5)
	f.put("", "1", "kw", 0, 1)
	f.put("9", "1", "kw", 0, 2)
	f.handle(func(c call) ([][]byte, error) {
		switch {
		case c.method == protocol.MethodTicket:
			return answer(&protocol.WriteResult{Ticket: 1})
		case c.method != protocol.MethodDelete:
			return f.honest(c)
		case keys.EmptyFeeder.Covers(routetest.Decode[protocol.EraseRequest](c.request).Spans[0]):
			f.Remove(func(row routetest.Row) bool { return row.Feeder == "" })
			return answer(&protocol.WriteResult{})
		}
		return answer(&protocol.WriteResult{Fault: protocol.Fault{Code: protocol.Invalid}})
	})
	q := client.Query{Feeders: []client.FeederSpan{client.Feeder("9")}}
	prepared, err := c.PrepareDelete(t.Context(), q)
	if must(t, err); len(f.Rows()) != 2 {
		t.Errorf("the question alone leaves %v", f.Rows())
	}
	wantError(t, prepared.Do(t.Context()), client.ErrUnknown, client.ErrOnlyCopiesGone)
	wantError(t, c.Delete(t.Context(), q), client.ErrRefused)
	f.put("", "1", "kw", 0, 1)
	wantError(t, c.Delete(t.Context(), q), client.ErrUnknown, client.ErrOnlyCopiesGone)
}

// The copy's write was given up long ago, and lands at the last moment that it can.
func TestALateWriteWithNoFeederUndoesNoDelete(t *testing.T) {
	for _, prepared := range []bool{false, true} {
		f, c := start(t, 5)
		f.put("9", "1", "kw", 0, 2)
		land := sync.OnceFunc(func() { f.put("", "1", "kw", 0, 1) })
		f.handle(func(c call) ([][]byte, error) {
			if c.method != protocol.MethodTicket && c.method != protocol.MethodDelete {
				return f.honest(c)
			}
			request := routetest.Decode[protocol.EraseRequest](c.request)
			if request.ShutOut && keys.Spans(request.Spans).Overlaps(keys.Meter("", "1")) {
				land()
			} else if c.method == protocol.MethodDelete {
				f.Remove(func(row routetest.Row) bool {
					return keys.Spans(request.Spans).Overlaps(keys.Meter(row.Feeder, row.Meter))
				})
			}
			return answer(&protocol.WriteResult{Ticket: 1})
		})
		q := client.Query{Feeders: []client.FeederSpan{client.Feeder("9")}}
		if prepared {
			p, err := c.PrepareDelete(t.Context(), q)
			must(t, err)
			must(t, p.Do(t.Context()))
		} else {
			must(t, c.Delete(t.Context(), q))
		}
		if land(); len(f.Rows()) > 0 {
			t.Errorf("%v is left", f.Rows())
		}
	}
}

// Writes to the feeder wait for the search only briefly, and then make it begin again.
func TestADeleteLooksUpOnlyItsOwnMetersAmongManyWithNoFeeder(t *testing.T) {
	f, c := start(t, 5)
	const many = 5000
	for meter := range many {
		f.put("", fmt.Sprint(meter), "kw", 0, 1)
	}
	f.put("9", "4999", "kw", 0, 2)
	var strangers atomic.Int64
	left := leftByDelete(t, f, c, protocol.MethodScan, func(c call) {
		span := routetest.Decode[protocol.ScanRequest](c.request).Selection.Span
		if span.Overlaps(keys.Directory("7")) {
			strangers.Add(1)
		}
	})
	if len(left) != many-1 || strangers.Load() > 0 {
		t.Errorf("%d points are left, and another meter was looked up %d times", len(left), strangers.Load())
	}
}

func TestAQueryThatOverlapsAReplacementHasTheReadingOnce(t *testing.T) {
	f, c := start(t, 5)
	f.put("", "1", "kw", 0, 1)
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		if nine.Covers(routetest.Decode[protocol.ScanRequest](c.request).Selection.Span) {
			f.put("9", "1", "kw", 0, 2)
		}
		return f.honest(c)
	})
	rows, err := read(t.Context(), c, client.Query{Feeders: []client.FeederSpan{client.Feeder(""), client.Feeder("9")}})
	if must(t, err); len(rows) != 1 {
		t.Errorf("a whole answer has %v", rows)
	}
}

// The reading gets its feeder after the look-up, and a delete there gets its ticket and finds no copy. Only then does the copy land.
func TestACopyThatLandsBehindItsReplacementVoidsThatOnesDelete(t *testing.T) {
	f, c := start(t, 5)
	var voided atomic.Bool
	overtake := sync.OnceFunc(func() { f.put("9", "1", "kw", 0, 2) })
	f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
		for _, piece := range routetest.Decode[protocol.WriteRequest](c.request).Pieces {
			if overtake(); piece.Kind == whereabouts.ShutOut && !piece.Asks && len(f.Rows()) == 2 {
				voided.Store(batch.Batch(piece.Batch).Within(keys.Meter("9", "1")))
			}
		}
		return f.honest(c)
	})
	if must(t, c.Write(t.Context(), []client.Point{{Meter: "1", Channel: "kw", Time: newYear.UnixNano(), Value: 1}})); !voided.Load() {
		t.Error("the write was acknowledged while a delete could still uncover it")
	}
}

func TestAQueryIsChargedForManyStretchesOfReplacedCopies(t *testing.T) {
	errFull := errors.New("no memory")
	for stretches, want := range map[int]error{100: nil, 5000: errFull} {
		f, c := start(t, 5)
		for i := range 2 * stretches {
			if f.put("", "1", "kw", i, 1); i%2 == 0 {
				f.put("9", "1", "kw", i, 2)
			}
		}
		ctx := admission.WithCharge(t.Context(), func(int) error { return errFull })
		if _, err := read(ctx, c, client.Query{All: true}); !errors.Is(err, want) {
			t.Errorf("%d stretches: %v", stretches, err)
		}
	}
}

func TestAQueryThatHasForgottenSeriesPaysForItsStretchesOnce(t *testing.T) {
	client.BorrowEveryClaim(t)
	f, c := start(t, 5)
	for i := range 10_000 {
		if f.put("", "1", "kw", i, 1); i%2 == 0 {
			f.put("9", "1", "kw", i, 2)
		}
	}
	charged := func(mayBorrow bool) int64 {
		var sum atomic.Int64
		ctx := admission.WithCharge(t.Context(), func(bytes int) error { sum.Add(int64(bytes)); return nil })
		_, err := read(admission.WithSpare(ctx, func(int) bool { return mayBorrow }), c, client.Query{All: true})
		must(t, err)
		return sum.Load()
	}
	if remembering, forgetting := charged(true), charged(false); forgetting > remembering*3/2 {
		t.Errorf("it is charged %d bytes, and %d if it remembers all", forgetting, remembering)
	}
}

func TestABatchIsRefusedWholeForTooManyLookUps(t *testing.T) {
	const meters, feeders, each = 40, 3, 2
	f, c := start(t, 5)
	var b client.Batch
	for meter := range meters {
		for _, feeder := range []string{"", "1", "2", "3"} {
			f.put(feeder, fmt.Sprint(meter), "kw", 9, 1)
		}
		for at := range each {
			must(t, b.Add(client.Point{Meter: fmt.Sprint(meter), Channel: "kw", Time: minute(at).UnixNano(), Value: 7}))
		}
	}
	b.MaxLookUps = meters*feeders*each - 1
	if wantError(t, c.WriteBatch(t.Context(), &b), client.ErrRefused, client.ErrManyLookUps); f.Saves(7) > 0 {
		t.Error("points are saved")
	}
	b.MaxLookUps++
	if must(t, c.WriteBatch(t.Context(), &b)); f.Saves(7) != meters*each {
		t.Errorf("%d points are saved", f.Saves(7))
	}
}

package read_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/callertest"
	engine "meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// tick stretches the times of chaos, so that a bucket holds a few points.
const tick = int64(time.Second / 4)

func spec(kind digest.Kind, seconds int64) *digest.Spec {
	s := &digest.Spec{Kind: kind, Buckets: digest.Buckets{Seconds: seconds, Zone: []digest.Shift{{}}}, Window: digest.Window{From: keys.MinTime, To: keys.MaxTime, Now: keys.MaxTime}}
	_ = s.Lapses.Set(format.V7{}, true)
	return s
}

// startDigest runs a query, and gathers its answer in got.
func (w *world) startDigest(request read.Request, got *[]routetest.Summary) *callertest.Task {
	k := &callertest.Task{World: w.World}
	query := w.Caller.Query(k, request)
	next, digested := query.Next, query.Digested
	if request.Digest.Kind.Buckets() {
		buckets := engine.NewBuckets(query, &request)
		next, digested = buckets.Next, buckets.Digested
	}
	k.Read = func() bool {
		for next() {
			d := digested()
			if request.Digest.Kind.Lists() {
				*got = append(*got, routetest.Summary{Series: d.Series})
			}
			for _, r := range d.Rows {
				*got = append(*got, routetest.Summary{
					Series: d.Series, Time: r.Start, Count: int64(r.Count), Min: r.Min, Max: r.Max, Sum: r.Sum, First: r.First, Last: r.Last,
					Estimated: int64(when(r.Estimated, 1)),
				})
			}
			for _, l := range d.Loads {
				*got = append(*got, routetest.Summary{Series: d.Series, Time: l.Start, Count: int64(l.Count), Min: l.Min, Max: l.Max, Sum: l.Sum, Held: l.Held, Estimated: int64(l.Estimated)})
			}
		}
		return true
	}
	return k.Begin(query)
}

func modelDigest(history []routetest.Row, request read.Request) []routetest.Summary {
	kind, byMeter := request.Digest.Kind, len(request.Meters) > 0
	if kind.Lists() {
		everyCopy := slices.DeleteFunc(slices.Clone(history), func(r routetest.Row) bool { return byMeter && !slices.Contains(request.Meters, r.Meter) })
		if request.Meters = nil; len(request.Spans) == 0 {
			request.Spans = []keys.Span{keys.Everything}
		}
		return routetest.Names(routetest.Answer(everyCopy, request), kind, byMeter)
	}
	length := request.Digest.Buckets.Seconds * 1e9
	bucket := func(t int64) (start, end int64) {
		start = t - (t%length+length)%length
		return start, start + length
	}
	if kind == digest.Summaries {
		return routetest.Summarize(routetest.Answer(history, request), byMeter, bucket)
	}
	if request.Digest.Group == digest.AllTogether {
		return routetest.Total(history, request, bucket)
	}
	var each []routetest.Summary
	for _, name := range routetest.Names(history, digest.Feeders, false) {
		own := slices.DeleteFunc(slices.Clone(history), func(r routetest.Row) bool { return r.Feeder != name.Feeder })
		for _, total := range routetest.Total(own, request, bucket) {
			total.Feeder = name.Feeder
			each = append(each, total)
		}
	}
	return each
}

func runDigestChaos(t *testing.T, seed uint64) {
	c := &chaos{world: newWorld(t, seed, 8)}
	c.RestartClient(route.Config{MaxRoutes: []int{6, 1000}[seed%2], Seeds: c.Addrs[:3]})
	c.Serve = c.unreliable
	c.Delay = func(string) time.Duration { return time.Duration(c.Rand.ExpFloat64() * float64(ms)) }
	for range 60 {
		name := c.series()
		if c.Rand.IntN(2) == 0 { // most such meters stay on one feeder
			name.Meter = fmt.Sprint(10 + c.Rand.IntN(90))
		}
		for time := -c.Rand.Int64N(60); time < 0; time += 1 + c.Rand.Int64N(3) {
			c.Cluster.Load(name, []int64{time * tick}, []float64{0.1 * float64(1+c.Rand.IntN(3))})
		}
	}
	history := c.Cluster.Rows()
	var checks []func()
	for range 60 {
		c.disturb()
		inside := history[c.Rand.IntN(len(history))]
		c.Cluster.Split(keys.Key{Series: inside.Key(), Time: inside.Time})
		request := c.request()
		request.From, request.To = request.From*tick, request.To*tick
		if len(request.Meters) > 0 {
			request.Meters = append(request.Meters, inside.Meter)
		}
		request.Digest = spec([]digest.Kind{1, 1, 2, 2, 2, 3, 4, 5}[c.Rand.IntN(8)], 1+c.Rand.Int64N(5))
		request.Digest.Window.From, request.Digest.Window.To, request.ManyFeeders = request.From, request.To, true
		if request.Digest.Buckets.Seconds%2 == 0 { // as at version 6, which serves until an upgrade is finished
			request.Digest.Lapses = new(digest.Spec).Lapses
		}
		if len(request.Meters) == 0 && c.Rand.IntN(3) == 0 {
			request.Spans, request.ManyFeeders = []keys.Span{keys.Feeders(inside.Feeder, inside.Feeder)}, false
		}
		if kind := request.Digest.Kind; kind.Lists() {
			request.From, request.To, request.Channels = keys.MinTime, keys.MaxTime, nil
			if kind == digest.Feeders {
				request.Meters, request.Spans = nil, []keys.Span{keys.Space(keys.SpacePoints)}
			}
		}
		var got []routetest.Summary
		query := c.startDigest(request, &got)
		checks = append(checks, func() {
			err := routetest.Differ(got, modelDigest(history, request), request.Digest.Kind == digest.Totals)
			if err = errors.Join(query.Op.Err(), err); err != nil {
				t.Fatalf("%+v, %+v: %v", request, request.Digest, err)
			}
		})
		c.Sleep(time.Duration(c.Rand.ExpFloat64() * float64(15*ms)))
	}
	c.RunWhile(func() bool { return true })
	for _, check := range checks {
		check()
	}
}

func TestDigestsInChaos(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { runDigestChaos(t, seed) })
	}
}

func TestPartialDigestDescribesWhatCouldBeRead(t *testing.T) {
	for _, kind := range []digest.Kind{digest.Summaries, digest.Totals, digest.Channels} {
		w := newWorld(t, 1, 8)
		w.Load(4)
		cut := keys.Key{Series: callertest.Row(1, 11, 0, 0).Key(), Time: 200}
		w.Cluster.Split(cut)
		lost := keys.Span{Start: cut, End: callertest.FeederKey(2)}
		w.Serve = func(call *route.Call) callertest.Reply {
			if scan := scanRequest(call); scan != nil && lost.Contains(scan.Selection.Span.Start) {
				return callertest.Reply{Cut: true}
			}
			return w.Honest(call)
		}
		request := callertest.Feeders(0, 3)
		request.Digest, request.ManyFeeders = spec(kind, 1), true
		var got []routetest.Summary
		strict := w.startDigest(request, &got)
		if w.Run(); !errors.Is(strict.Op.Err(), route.ErrUnavailable) {
			t.Fatalf("kind %d: a strict query ended with %v", kind, strict.Op.Err())
		}
		request.Partial, got = true, nil
		k := w.startDigest(request, &got)
		w.Run()
		readable := slices.DeleteFunc(w.Cluster.Rows(), func(r routetest.Row) bool { return lost.Contains(keys.Key{Series: r.Key(), Time: r.Time}) })
		gaps, err := k.Query().Outcome()
		if err := errors.Join(err, routetest.Differ(got, modelDigest(readable, request), kind == digest.Totals)); err != nil {
			t.Fatalf("kind %d: %v", kind, err)
		}
		if len(gaps) != 1 || gaps[0].Span != lost {
			t.Fatalf("kind %d: the gaps are %v", kind, gaps)
		}
	}
}

func scanRequest(call *route.Call) *protocol.ScanRequest {
	if call.Method != protocol.MethodScan {
		return nil
	}
	return routetest.Decode[protocol.ScanRequest](call.Request)
}

func TestTotalIsBounded(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 4096, 1000
	times := make([]int64, digest.MaxRows+1)
	for i := range times {
		times[i] = int64(i) * 1e9
	}
	w.Cluster.Load(callertest.Row(1, 1, 0, 0).Series, times, make([]float64, len(times)))
	request := callertest.Feeders(1, 1)
	request.Digest = spec(digest.Totals, 1)
	var got []routetest.Summary
	k := w.startDigest(request, &got)
	if w.Run(); !errors.Is(k.Op.Err(), route.ErrInvalid) || len(got) > 0 {
		t.Fatalf("%d rows, and %v", len(got), k.Op.Err())
	}
}

// A keeper's reply can outlast a split that the client has since heard of.
func TestDigestIsNotCountedTwiceWhenItsLegShrinks(t *testing.T) {
	w := newWorld(t, 1, 5)
	times := make([]int64, 2000)
	for i := range times {
		times[i] = int64(i) * tick
	}
	name := callertest.Row(1, 1, 0, 0).Series
	w.Cluster.Load(name, times, make([]float64, len(times)))
	request := callertest.Feeders(1, 1)
	w.Expect(request)

	request.Digest = spec(digest.Summaries, 60)
	var got []routetest.Summary
	k := w.startDigest(request, &got)
	w.RunWhile(func() bool { return k.Query().Trace().Bytes == 0 })
	read := k.Read
	k.Read = func() bool { return false }
	w.Cluster.Split(keys.Key{Series: name.Key(), Time: times[1501]})
	w.Expect(callertest.Feeders(1, 1))
	k.Read = read
	w.After(0, k.Step)
	w.Run()
	if err := errors.Join(k.Op.Err(), routetest.Differ(got, modelDigest(w.Cluster.Rows(), request), false)); err != nil {
		t.Fatal(err)
	}
}

func TestDigestByFeederKeepsAMetersFeedersApart(t *testing.T) {
	w := newWorld(t, 1, 5)
	for feeder := range 2 {
		w.Cluster.Load(callertest.Row(feeder, 7, 0, 0).Series, []int64{1}, []float64{1})
	}
	request := callertest.Feeders(0, 1)
	request.Digest = spec(digest.Summaries, 1)
	var got []routetest.Summary
	w.startDigest(request, &got)
	if w.Run(); len(got) != 2 {
		t.Fatalf("got %+v", got)
	}
}

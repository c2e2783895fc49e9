package route_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	engine "meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// tick stretches the times of chaos, so that a bucket holds a few points.
const tick = int64(time.Second / 4)

func spec(kind digest.Kind, seconds int64) *digest.Spec {
	return &digest.Spec{Kind: kind, Buckets: digest.Buckets{Seconds: seconds, Zone: []digest.Shift{{}}}, Window: digest.Window{From: keys.MinTime, To: keys.MaxTime, Now: keys.MaxTime}}
}

// startDigest runs a query, and gathers its answer in got.
func (w *world) startDigest(request route.Request, got *[]routetest.Summary) *task {
	k := &task{world: w}
	query := w.router.Query(k, request)
	next, digested := query.Next, query.Digested
	if request.Digest.Kind.Buckets() {
		buckets := engine.NewBuckets(query, &request)
		next, digested = buckets.Next, buckets.Digested
	}
	k.read = func() bool {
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
	return k.begin(query)
}

func modelDigest(history []routetest.Row, request route.Request) []routetest.Summary {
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
	c.restartClient(route.Config{MaxRoutes: []int{6, 1000}[seed%2], Seeds: c.addrs[:3]})
	c.serve = c.unreliable
	c.delay = func(string) time.Duration { return time.Duration(c.rand.ExpFloat64() * float64(ms)) }
	for range 60 {
		name := c.series()
		if c.rand.IntN(2) == 0 { // most such meters stay on one feeder
			name.Meter = fmt.Sprint(10 + c.rand.IntN(90))
		}
		for time := -c.rand.Int64N(60); time < 0; time += 1 + c.rand.Int64N(3) {
			c.cluster.Load(name, []int64{time * tick}, []float64{0.1 * float64(1+c.rand.IntN(3))})
		}
	}
	history := c.cluster.Rows()
	var checks []func()
	for range 60 {
		c.disturb()
		inside := history[c.rand.IntN(len(history))]
		c.cluster.Split(keys.Key{Series: inside.Key(), Time: inside.Time})
		request := c.request()
		request.From, request.To = request.From*tick, request.To*tick
		if len(request.Meters) > 0 {
			request.Meters = append(request.Meters, inside.Meter)
		}
		request.Digest = spec([]digest.Kind{1, 1, 2, 2, 2, 3, 4, 5}[c.rand.IntN(8)], 1+c.rand.Int64N(5))
		request.Digest.Window.From, request.Digest.Window.To, request.ManyFeeders = request.From, request.To, true
		if len(request.Meters) == 0 && c.rand.IntN(3) == 0 {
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
			if err = errors.Join(query.op.Err(), err); err != nil {
				t.Fatalf("%+v, %+v: %v", request, request.Digest, err)
			}
		})
		c.sleep(time.Duration(c.rand.ExpFloat64() * float64(15*ms)))
	}
	c.runWhile(func() bool { return true })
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
		w.load(4)
		cut := keys.Key{Series: row(1, 11, 0, 0).Key(), Time: 200}
		w.cluster.Split(cut)
		lost := keys.Span{Start: cut, End: feederKey(2)}
		w.serve = func(call *route.Call) reply {
			if scan := scanRequest(call); scan != nil && lost.Contains(scan.Selection.Span.Start) {
				return reply{cut: true}
			}
			return w.honest(call)
		}
		request := feeders(0, 3)
		request.Digest, request.ManyFeeders = spec(kind, 1), true
		var got []routetest.Summary
		strict := w.startDigest(request, &got)
		if w.run(); !errors.Is(strict.op.Err(), route.ErrUnavailable) {
			t.Fatalf("kind %d: a strict query ended with %v", kind, strict.op.Err())
		}
		request.Partial, got = true, nil
		k := w.startDigest(request, &got)
		w.run()
		readable := slices.DeleteFunc(w.cluster.Rows(), func(r routetest.Row) bool { return lost.Contains(keys.Key{Series: r.Key(), Time: r.Time}) })
		if err := errors.Join(k.op.Err(), routetest.Differ(got, modelDigest(readable, request), kind == digest.Totals)); err != nil {
			t.Fatalf("kind %d: %v", kind, err)
		}
		if gaps := k.query().Gaps(); len(gaps) != 1 || gaps[0].Span != lost {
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
	w.cluster.BlockPoints, w.cluster.FrameBytes = 4096, 1000
	times := make([]int64, digest.MaxRows+1)
	for i := range times {
		times[i] = int64(i) * 1e9
	}
	w.cluster.Load(row(1, 1, 0, 0).Series, times, make([]float64, len(times)))
	request := feeders(1, 1)
	request.Digest = spec(digest.Totals, 1)
	var got []routetest.Summary
	k := w.startDigest(request, &got)
	if w.run(); !errors.Is(k.op.Err(), route.ErrInvalid) || len(got) > 0 {
		t.Fatalf("%d rows, and %v", len(got), k.op.Err())
	}
}

// A keeper's reply can outlast a split that the client has since heard of.
func TestDigestIsNotCountedTwiceWhenItsLegShrinks(t *testing.T) {
	w := newWorld(t, 1, 5)
	times := make([]int64, 2000)
	for i := range times {
		times[i] = int64(i) * tick
	}
	name := row(1, 1, 0, 0).Series
	w.cluster.Load(name, times, make([]float64, len(times)))
	request := feeders(1, 1)
	w.expect(request)

	request.Digest = spec(digest.Summaries, 60)
	var got []routetest.Summary
	k := w.startDigest(request, &got)
	w.runWhile(func() bool { return k.query().Trace().Bytes == 0 })
	read := k.read
	k.read = func() bool { return false }
	w.cluster.Split(keys.Key{Series: name.Key(), Time: times[1501]})
	w.expect(feeders(1, 1))
	k.read = read
	w.after(0, k.step)
	w.run()
	if err := errors.Join(k.op.Err(), routetest.Differ(got, modelDigest(w.cluster.Rows(), request), false)); err != nil {
		t.Fatal(err)
	}
}

func TestDigestByFeederKeepsAMetersFeedersApart(t *testing.T) {
	w := newWorld(t, 1, 5)
	for feeder := range 2 {
		w.cluster.Load(row(feeder, 7, 0, 0).Series, []int64{1}, []float64{1})
	}
	request := feeders(0, 1)
	request.Digest = spec(digest.Summaries, 1)
	var got []routetest.Summary
	w.startDigest(request, &got)
	if w.run(); len(got) != 2 {
		t.Fatalf("got %+v", got)
	}
}

package route_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// warmWorld has four feeders, each a range, on ten nodes. Feeder 2 is alone on
// nodes 5 to 9, and the client knows the way to all.
func warmWorld(t *testing.T) *world {
	w := newWorld(t, 1, 10)
	w.load(4)
	for f := range 4 {
		w.cluster.Move(feederKey(f), 0, 1, 2, 3, 4)
	}
	w.cluster.Move(feederKey(2), 5, 6, 7, 8, 9)
	w.expect(feeders(0, 3))
	for range 100 { // so that the hedging delay settles
		w.startQuery(route.Request{Spans: feeders(0, 3).Spans, From: -2, To: -1})
		w.run()
	}
	w.calls = nil
	return w
}

func (w *world) kill(nodes ...int) {
	for _, node := range nodes {
		w.dead[w.addrs[node]] = true
	}
}

func wantError(t *testing.T, err, kind error, words ...string) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Fatalf("got %v, want %v", err, kind)
	}
	for _, word := range words {
		if !strings.Contains(err.Error(), word) {
			t.Errorf("%q does not mention %q", err, word)
		}
	}
}

func TestLoadIsSpreadOverKeepers(t *testing.T) {
	w := warmWorld(t)
	for range 300 {
		w.expect(feeders(2, 2))
	}
	for _, addr := range w.addrs[5:8] {
		if n := w.count(protocol.MethodScan, addr); n < 70 {
			t.Errorf("%s served %d of 300", addr, n)
		}
	}
	if len(w.calls) != 300 {
		t.Errorf("300 queries took %d calls", len(w.calls))
	}
}

func TestPausedKeeperIsHedgedAvoidedAndTriedAgain(t *testing.T) {
	w := warmWorld(t)
	paused := w.addrs[5]
	w.paused[paused] = true
	for range 500 {
		if k := w.expect(feeders(2, 2)); k.took > 5*ms {
			t.Fatalf("a query took %s", k.took)
		}
		w.sleep(10 * ms)
	}
	if n := w.count(protocol.MethodScan, paused); n > 2 {
		t.Errorf("the paused node was sent %d scans", n)
	}
	delete(w.paused, paused)
	w.calls = nil
	for range 600 {
		w.expect(feeders(2, 2))
		w.sleep(10 * ms)
	}
	if n := w.count(protocol.MethodScan, paused); n < 30 {
		t.Errorf("the resumed node was sent %d scans", n)
	}
}

func TestHedgesAreBoundedWhenAllKeepersAreSlow(t *testing.T) {
	w := warmWorld(t)
	w.delay = func(string) time.Duration { return 30 * ms }
	const queries = 1000
	for range queries {
		w.startQuery(feeders(2, 2))
	}
	w.run()
	if n := w.count(protocol.MethodScan, ""); n > queries*12/10 {
		t.Errorf("%d queries took %d scans", queries, n)
	}
}

func TestStalledStreamResumesByKeyElsewhere(t *testing.T) {
	w := warmWorld(t)
	w.serve = func(call *route.Call) reply {
		r := w.honest(call)
		if len(w.calls) == 1 {
			r.frames = r.frames[:2]
		}
		return r
	}
	k := w.expect(feeders(2, 2))
	resumed := routetest.Decode[protocol.ScanRequest](w.calls[1].Request).Selection.Span.Start
	if k.took > 5*ms || w.calls[0].Addr == w.calls[1].Addr || !feederKey(2).Less(resumed) {
		t.Errorf("took %s, and went on at %s on %s", k.took, resumed, w.calls[1].Addr)
	}
}

// A reply pinned before a split covers both halves, although the query has since asked the right half for its part.
func TestSplitLearntDuringAReplyDoublesNothing(t *testing.T) {
	w := warmWorld(t)
	w.serve = func(call *route.Call) reply {
		pinned, quick := w.honest(call), w.delay
		w.cluster.Split(keys.Key{Series: row(2, 22, 0, 0).Key(), Time: 305})
		w.serve, w.delay = nil, func(string) time.Duration { w.delay = quick; return ms }
		w.startQuery(feeders(2, 2))
		return pinned
	}
	w.expect(feeders(2, 2))
}

func TestBadRepliesAreNeverBelieved(t *testing.T) {
	asked := feeders(2, 2).Spans[0]
	record := func(meter string, times ...int64) []byte {
		header := chunk.AppendHeader(nil, []byte(keys.Series{Feeder: "2", Meter: meter}.Key()))
		return block.Append(header, times, make([]float64, len(times)))
	}
	whole := func(records ...[]byte) []byte {
		return append(routetest.Encode(&protocol.ScanFrame{Covered: asked, Last: true}), slices.Concat(records...)...)
	}
	covering := func(start, end keys.Key) []byte {
		return routetest.Encode(&protocol.ScanFrame{Covered: keys.Span{Start: start, End: end}, Last: true})
	}
	flipped := whole(record("20", 1, 5))
	flipped[len(flipped)-1] ^= 1
	for name, frame := range map[string][]byte{
		"not mine":           routetest.Encode(&protocol.ScanFrame{Last: true, Fault: protocol.Fault{Code: protocol.Moved}}),
		"starts late":        covering(asked.Start.Next(), asked.End),
		"starts early":       covering(feederKey(1), asked.End),
		"runs on":            covering(asked.Start, feederKey(4)),
		"covers nothing":     covering(asked.Start, asked.Start),
		"series descend":     whole(record("21", 1), record("20", 1)),
		"blocks overlap":     whole(record("20", 1, 5), record("20", 5, 9)),
		"checksum is wrong":  flipped,
		"block is cut":       whole(record("20", 1, 5)[:12]),
		"series is no key":   whole(block.Append(chunk.AppendHeader(nil, []byte("?")), []int64{1}, []float64{1})),
		"not a frame at all": []byte("hello"),
	} {
		t.Run(name, func(t *testing.T) {
			w := warmWorld(t)
			w.serve = func(call *route.Call) reply {
				if call.Method == protocol.MethodScan {
					return reply{frames: [][]byte{frame}}
				}
				return w.honest(call)
			}
			k := w.startQuery(feeders(2, 2))
			w.run()
			if wantError(t, k.op.Err(), route.ErrUnavailable); len(k.rows) > 0 {
				t.Errorf("returned %v", k.rows)
			}
		})
	}
}

func TestUnreadableRangeFailsAndSaysWhy(t *testing.T) {
	w := warmWorld(t)
	w.kill(5)
	w.paused[w.addrs[6]] = true
	w.serve = func(call *route.Call) reply {
		if call.Addr != w.addrs[7] || call.Method != protocol.MethodScan {
			return w.honest(call)
		}
		fault := protocol.Fault{Code: protocol.Unavailable, Message: "only 2 of 5 seats answer"}
		return reply{frames: [][]byte{routetest.Encode(&protocol.ScanFrame{Last: true, Fault: fault})}}
	}
	k := w.startQuery(feeders(0, 3))
	w.run()
	wantError(t, k.op.Err(), route.ErrUnavailable, `feeder "2"`, w.cluster.Route(feederKey(2)).ID.String(),
		"n5 (host5:1): connection refused", "n6 (host6:1): no answer", "n7 (host7:1): only 2 of 5 seats answer")
	if k.took < 3*time.Second || k.took > 3100*ms || len(w.calls) > 150 {
		t.Errorf("gave up after %s and %d calls", k.took, len(w.calls))
	}
}

func TestPartialAnswerNamesItsGap(t *testing.T) {
	for _, cold := range []bool{false, true} {
		w := warmWorld(t)
		if cold {
			w.restartClient(route.Config{})
		}
		w.kill(5, 6, 7, 8, 9)
		request := feeders(0, 3)
		request.Partial = true
		k := w.startQuery(request)
		w.run()
		k.check(slices.DeleteFunc(w.cluster.Rows(), func(r routetest.Row) bool { return r.Feeder == "2" }))
		if gaps := k.query().Gaps(); len(gaps) != 1 || gaps[0].Span != w.cluster.Route(feederKey(2)).Span {
			t.Errorf("gaps %v", gaps)
		}
	}
}

func TestRangesOutsideTheWindowAreNoGap(t *testing.T) {
	w := warmWorld(t)
	at := func(time int64) keys.Key { return keys.Key{Series: row(1, 10, 0, 0).Key(), Time: time} }
	for _, time := range []int64{100, 200, 300} {
		w.cluster.Split(at(time))
	}
	w.cluster.Move(at(100), 5, 6, 7, 8, 9)
	w.expect(meters("10"))
	gaps := func(from, to int64, channels ...string) int {
		k := w.startQuery(route.Request{Meters: []string{"10"}, Channels: channels, From: from, To: to, Partial: true})
		w.run()
		return len(k.query().Gaps())
	}
	w.kill(5, 6, 7, 8, 9)
	w.expect(route.Request{Meters: []string{"10"}, From: 200, To: 350})
	if before, last, first := gaps(0, 100), gaps(199, 300), gaps(0, 101); before != 0 || last != 1 || first != 1 {
		t.Errorf("%d, %d and %d gaps", before, last, first)
	}
	// The meter's last range could hold other channels, at any time.
	w.cluster.Move(at(300), 5, 6, 7, 8, 9)
	if all, listed, later := gaps(200, 300), gaps(200, 300, "kw"), gaps(200, 300, "kw", "v"); all != 1 || listed != 0 || later != 1 {
		t.Errorf("%d, %d and %d gaps", all, listed, later)
	}
}

func TestBriefScansShareANodeAndGoOnInFullIfCut(t *testing.T) {
	w := warmWorld(t)
	w.cluster.Move(keys.Directory("10").Start, 0, 1, 2, 3, 4)
	w.cluster.FrameBytes = 60
	w.serve = func(call *route.Call) reply {
		r := w.honest(call)
		if call.Method == protocol.MethodScan && call.Class == flow.Small {
			r.frames = [][]byte{routetest.AsLast(r.frames[0])}
		}
		return r
	}
	request := meters("10")
	request.Short = true
	w.expect(request)
	for range 20 {
		w.calls = nil
		w.expect(request)
		if c := w.calls; len(c) != 3 || c[0].Class != flow.Small || c[1].Class != flow.Small || c[0].Addr != c[1].Addr || c[2].Class != flow.Scan {
			t.Fatalf("%d calls, beginning %+v and %+v", len(c), c[0], c[1])
		}
	}
}

func TestGuessDoesNotStandInForTheDirectory(t *testing.T) {
	w := warmWorld(t)
	slow := w.expect(meters("20")).took
	if fast := w.expect(meters("20")).took; fast > slow-150*time.Microsecond {
		t.Errorf("%s without a guess and %s with one", slow, fast)
	}
	w.cluster.Load(keys.Series{Feeder: "1", Meter: "20", Channel: "kw"}, []int64{15}, []float64{7})
	whole := w.expect(meters("20")).rows

	w.cluster.Move(keys.Directory("20").Start, 7, 8, 9, 3, 4)
	w.kill(7, 8, 9)
	request := meters("20")
	k := w.startQuery(request)
	w.run()
	wantError(t, k.op.Err(), route.ErrUnavailable, `directory meter "20"`)
	request.Partial = true
	k = w.startQuery(request)
	w.run()
	if k.check(whole); len(k.query().Gaps()) != 1 || k.query().Gaps()[0].Span != keys.Directory("20") {
		t.Errorf("gaps %v", k.query().Gaps())
	}
}

func TestMeterOnTooManyFeedersIsAnError(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.cluster.FrameBytes = 1 << 20
	for f := range route.MaxFeedersOfMeter + 1 {
		w.cluster.Load(keys.Series{Feeder: fmt.Sprint(f), Meter: "1"}, []int64{1}, []float64{float64(f)})
	}
	request := meters("1")
	k := w.startQuery(request)
	w.run()
	wantError(t, k.op.Err(), route.ErrInvalid, "name the feeders")
	request.Spans = feeders(10, 20).Spans
	w.expect(request)
}

func TestSlowReaderHoldsBoundedMemoryAndIsNoFault(t *testing.T) {
	// Many small ranges are bounded by how many are read ahead, and large ones by bytes.
	for _, test := range []struct{ feeders, points, most int }{{100, 0, 8 * 4 * 200}, {12, 400_000, 8 << 20}} {
		w := newWorld(t, 1, 10)
		w.load(test.feeders)
		if test.points > 0 {
			w.cluster.BlockPoints, w.cluster.FrameBytes = 4096, 200<<10
			times, values := make([]int64, test.points), make([]float64, test.points)
			for i := range times {
				times[i], values[i] = int64(i), w.rand.Float64()
			}
			for f := range test.feeders {
				w.cluster.Load(keys.Series{Feeder: fmt.Sprint(f), Meter: "big"}, times, values)
			}
		}
		w.expect(route.Request{Spans: feeders(0, 99).Spans, From: -2, To: -1})
		w.mostHeld = 0
		k := w.startQuery(feeders(0, 99))
		busy := false
		k.read = func() bool {
			if !busy && k.query().Next() {
				k.rows, busy = routetest.AppendRows(k.rows, k.query().Columns()), true
				w.after(10*time.Second, func() { busy = false; k.step() })
			}
			return !busy
		}
		w.run()
		if k.check(w.cluster.Rows()); w.mostHeld > test.most || k.query().Trace().Hedges > 0 {
			t.Errorf("held %d bytes, and hedged %d times", w.mostHeld, k.query().Trace().Hedges)
		}
	}
}

func TestClosingEarlyLeavesNothingBehind(t *testing.T) {
	w := warmWorld(t) // checks for open calls and frames when the test ends
	for _, request := range []route.Request{feeders(0, 3), meters("0", "11", "22")} {
		for wait := time.Duration(0); wait < 400*time.Microsecond; wait += 10 * time.Microsecond {
			k := w.startQuery(request)
			k.read = func() bool { return true }
			w.sleep(wait)
			k.query().Next()
			k.op.Close(nil)
			w.run()
		}
	}
}

func TestColdSearchesShareTheWay(t *testing.T) {
	w := newWorld(t, 1, 200)
	w.load(1000)
	for range 500 {
		w.startQuery(feeders(900, 900))
	}
	w.run()
	if hops := w.count(protocol.MethodLocate, ""); hops > 20 {
		t.Errorf("500 searches for one key took %d hops", hops)
	}
}

func TestSearchOutlivesSeedsAndDeadRanges(t *testing.T) {
	w := newWorld(t, 1, 200)
	w.load(1000)
	w.expect(feeders(100, 130))
	w.kill(0, 1, 2, 3, 4) // the seeds, and every seat of the root
	for _, seat := range w.cluster.Route(feederKey(130)).Seats {
		w.paused[seat.Node.Addr] = true
	}
	w.expect(feeders(140, 140))
}

func TestClientRecoversWhenTheClusterIsFoundedAfresh(t *testing.T) {
	w := warmWorld(t)
	w.cluster = routetest.New(2, w.addrs)
	rows := []routetest.Row{row(0, 1, 1, 101), row(2, 2, 1, 102), row(3, 3, 1, 103)}
	w.cluster.Load(rows[1].Series, []int64{0}, []float64{0})
	if w.write(rows...).op.Err() == nil || w.write(rows...).op.Err() != nil {
		t.Fatal("want one write to fail on the old routes, and the next to succeed")
	}
	if got := w.expect(feeders(0, 3)).rows; len(got) != 4 {
		t.Errorf("got %v", got)
	}
}

func TestFindFallsBackOnHintsForADeadRange(t *testing.T) {
	w := warmWorld(t)
	find := func() route.Found {
		k := &task{world: w}
		f := w.router.Find(k, feederKey(2).Next())
		k.begin(f)
		if w.run(); f.Err() != nil {
			t.Fatal(f.Err())
		}
		return f.Found()
	}
	w.cluster.Elect(feederKey(2), 1)
	want := w.cluster.Route(feederKey(2))
	same := func(r cluster.Route) bool { return r.ID == want.ID && r.Span == want.Span && r.Leader == want.Leader }
	if found := find(); !found.Confirmed || !same(found.Route) {
		t.Errorf("found %+v", found)
	}
	w.kill(5, 6, 7, 8, 9)
	if found := find(); found.Confirmed || !same(found.Route) {
		t.Errorf("found %+v", found)
	}
}

func TestDrainFetchesEverythingAndYieldsNothing(t *testing.T) {
	w := newWorld(t, 1, 8)
	w.load(4)
	whole := w.expect(feeders(0, 3))
	drain := func() *task {
		k := w.startQuery(feeders(0, 3))
		k.query().Drain()
		w.run()
		return k
	}
	k := drain()
	if k.check(nil); k.query().Trace().Bytes != whole.query().Trace().Bytes {
		t.Errorf("drained %d bytes of %d", k.query().Trace().Bytes, whole.query().Trace().Bytes)
	}
	for _, addr := range w.addrs {
		w.dead[addr] = true
	}
	if err := drain().op.Err(); !errors.Is(err, route.ErrUnavailable) {
		t.Errorf("with every node dead: %v", err)
	}
}

package scan_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestLoadIsSpreadOverKeepers(t *testing.T) {
	w := warmWorld(t)
	for range 300 {
		w.Expect(callertest.Feeders(2, 2))
	}
	for _, addr := range w.Addrs[5:8] {
		if n := w.Count(protocol.MethodScan, addr); n < 70 {
			t.Errorf("%s served %d of 300", addr, n)
		}
	}
	if len(w.Calls) != 300 {
		t.Errorf("300 queries took %d calls", len(w.Calls))
	}
}

func TestPausedKeeperIsHedgedAvoidedAndTriedAgain(t *testing.T) {
	w := warmWorld(t)
	paused := w.Addrs[5]
	w.Paused[paused] = true
	for range 500 {
		if k := w.Expect(callertest.Feeders(2, 2)); k.Took > 5*ms {
			t.Fatalf("a query took %s", k.Took)
		}
		w.Sleep(10 * ms)
	}
	if n := w.Count(protocol.MethodScan, paused); n > 2 {
		t.Errorf("the paused node was sent %d scans", n)
	}
	delete(w.Paused, paused)
	w.Calls = nil
	for range 600 {
		w.Expect(callertest.Feeders(2, 2))
		w.Sleep(10 * ms)
	}
	if n := w.Count(protocol.MethodScan, paused); n < 30 {
		t.Errorf("the resumed node was sent %d scans", n)
	}
}

func TestHedgesAreBoundedWhenAllKeepersAreSlow(t *testing.T) {
	w := warmWorld(t)
	w.Delay = func(string) time.Duration { return 30 * ms }
	const queries = 1000
	for range queries {
		w.StartQuery(callertest.Feeders(2, 2))
	}
	w.Run()
	if n := w.Count(protocol.MethodScan, ""); n > queries*12/10 {
		t.Errorf("%d queries took %d scans", queries, n)
	}
}

func TestStalledStreamResumesByKeyElsewhere(t *testing.T) {
	w := warmWorld(t)
	w.Serve = func(call *route.Call) callertest.Reply {
		r := w.Honest(call)
		if len(w.Calls) == 1 {
			r.Frames = r.Frames[:2]
		}
		return r
	}
	k := w.Expect(callertest.Feeders(2, 2))
	resumed := routetest.Decode[protocol.ScanRequest](w.Calls[1].Request).Selection.Span.Start
	if k.Took > 5*ms || w.Calls[0].Addr == w.Calls[1].Addr || !callertest.FeederKey(2).Less(resumed) {
		t.Errorf("took %s, and went on at %s on %s", k.Took, resumed, w.Calls[1].Addr)
	}
}

// A reply pinned before a split covers both halves, although the query has since asked the right half for its part.
func TestSplitLearntDuringAReplyDoublesNothing(t *testing.T) {
	w := warmWorld(t)
	w.Serve = func(call *route.Call) callertest.Reply {
		pinned, quick := w.Honest(call), w.Delay
		w.Cluster.Split(keys.Key{Series: callertest.Row(2, 22, 0, 0).Key(), Time: 305})
		w.Serve, w.Delay = nil, func(string) time.Duration { w.Delay = quick; return ms }
		w.StartQuery(callertest.Feeders(2, 2))
		return pinned
	}
	w.Expect(callertest.Feeders(2, 2))
}

func TestBadRepliesAreNeverBelieved(t *testing.T) {
	asked := callertest.Feeders(2, 2).Spans[0]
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
		"starts early":       covering(callertest.FeederKey(1), asked.End),
		"runs on":            covering(asked.Start, callertest.FeederKey(4)),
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
			w.Serve = func(call *route.Call) callertest.Reply {
				if call.Method == protocol.MethodScan {
					return callertest.Reply{Frames: [][]byte{frame}}
				}
				return w.Honest(call)
			}
			k := w.StartQuery(callertest.Feeders(2, 2))
			w.Run()
			if callertest.WantError(t, k.Op.Err(), route.ErrUnavailable); len(k.Rows) > 0 {
				t.Errorf("returned %v", k.Rows)
			}
		})
	}
}

func TestUnreadableRangeFailsAndSaysWhy(t *testing.T) {
	w := warmWorld(t)
	w.Kill(5)
	w.Paused[w.Addrs[6]] = true
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Addr != w.Addrs[7] || call.Method != protocol.MethodScan {
			return w.Honest(call)
		}
		fault := protocol.Fault{Code: protocol.Unavailable, Message: "only 2 of 5 seats answer"}
		return callertest.Reply{Frames: [][]byte{routetest.Encode(&protocol.ScanFrame{Last: true, Fault: fault})}}
	}
	k := w.StartQuery(callertest.Feeders(0, 3))
	w.Run()
	callertest.WantError(t, k.Op.Err(), route.ErrUnavailable, `feeder "2"`, w.Cluster.Route(callertest.FeederKey(2)).ID.String(),
		"n5 (host5:1): connection refused", "n6 (host6:1): no answer", "n7 (host7:1): only 2 of 5 seats answer")
	if k.Took < 3*time.Second || k.Took > 3100*ms || len(w.Calls) > 150 {
		t.Errorf("gave up after %s and %d calls", k.Took, len(w.Calls))
	}
}

func TestPartialAnswerNamesItsGap(t *testing.T) {
	for _, cold := range []bool{false, true} {
		w := warmWorld(t)
		if cold {
			w.RestartClient(route.Config{})
		}
		w.Kill(5, 6, 7, 8, 9)
		request := callertest.Feeders(0, 3)
		request.Partial = true
		k := w.StartQuery(request)
		w.Run()
		k.Check(slices.DeleteFunc(w.Cluster.Rows(), func(r routetest.Row) bool { return r.Feeder == "2" }))
		if gaps := k.Query().Gaps(); len(gaps) != 1 || gaps[0].Span != w.Cluster.Route(callertest.FeederKey(2)).Span {
			t.Errorf("gaps %v", gaps)
		}
	}
}

func TestRangesOutsideTheWindowAreNoGap(t *testing.T) {
	w := warmWorld(t)
	at := func(time int64) keys.Key { return keys.Key{Series: callertest.Row(1, 10, 0, 0).Key(), Time: time} }
	for _, time := range []int64{100, 200, 300} {
		w.Cluster.Split(at(time))
	}
	w.Cluster.Move(at(100), 5, 6, 7, 8, 9)
	w.Expect(callertest.Meters("10"))
	gaps := func(from, to int64, channels ...string) int {
		k := w.StartQuery(read.Request{Meters: []string{"10"}, Channels: channels, From: from, To: to, Partial: true})
		w.Run()
		return len(k.Query().Gaps())
	}
	w.Kill(5, 6, 7, 8, 9)
	w.Expect(read.Request{Meters: []string{"10"}, From: 200, To: 350})
	if before, last, first := gaps(0, 100), gaps(199, 300), gaps(0, 101); before != 0 || last != 1 || first != 1 {
		t.Errorf("%d, %d and %d gaps", before, last, first)
	}
	// The meter's last range could hold other channels, at any time.
	w.Cluster.Move(at(300), 5, 6, 7, 8, 9)
	if all, listed, later := gaps(200, 300), gaps(200, 300, "kw"), gaps(200, 300, "kw", "v"); all != 1 || listed != 0 || later != 1 {
		t.Errorf("%d, %d and %d gaps", all, listed, later)
	}
}

func TestBriefScansShareANodeAndGoOnInFullIfCut(t *testing.T) {
	w := warmWorld(t)
	w.Cluster.Move(keys.Directory("10").Start, 0, 1, 2, 3, 4)
	w.Cluster.FrameBytes = 60
	w.Serve = func(call *route.Call) callertest.Reply {
		r := w.Honest(call)
		if call.Method == protocol.MethodScan && call.Class == flow.Small {
			r.Frames = [][]byte{routetest.AsLast(r.Frames[0])}
		}
		return r
	}
	request := callertest.Meters("10")
	request.Short = true
	w.Expect(request)
	for range 20 {
		w.Calls = nil
		w.Expect(request)
		if c := w.Calls; len(c) != 3 || c[0].Class != flow.Small || c[1].Class != flow.Small || c[0].Addr != c[1].Addr || c[2].Class != flow.Scan {
			t.Fatalf("%d calls, beginning %+v and %+v", len(c), c[0], c[1])
		}
	}
}

func TestGuessDoesNotStandInForTheDirectory(t *testing.T) {
	w := warmWorld(t)
	slow := w.Expect(callertest.Meters("20")).Took
	if fast := w.Expect(callertest.Meters("20")).Took; fast > slow-150*time.Microsecond {
		t.Errorf("%s without a guess and %s with one", slow, fast)
	}
	w.Cluster.Load(keys.Series{Feeder: "1", Meter: "20", Channel: "kw"}, []int64{15}, []float64{7})
	whole := w.Expect(callertest.Meters("20")).Rows

	w.Cluster.Move(keys.Directory("20").Start, 7, 8, 9, 3, 4)
	w.Kill(7, 8, 9)
	request := callertest.Meters("20")
	k := w.StartQuery(request)
	w.Run()
	callertest.WantError(t, k.Op.Err(), route.ErrUnavailable, `directory meter "20"`)
	request.Partial = true
	k = w.StartQuery(request)
	w.Run()
	if k.Check(whole); len(k.Query().Gaps()) != 1 || k.Query().Gaps()[0].Span != keys.Directory("20") {
		t.Errorf("gaps %v", k.Query().Gaps())
	}
}

func TestMeterOnTooManyFeedersIsAnError(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.Cluster.FrameBytes = 1 << 20
	for f := range read.MaxFeedersOfMeter + 1 {
		w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(f), Meter: "1"}, []int64{1}, []float64{float64(f)})
	}
	request := callertest.Meters("1")
	k := w.StartQuery(request)
	w.Run()
	callertest.WantError(t, k.Op.Err(), route.ErrInvalid, "name the feeders")
	request.Spans = callertest.Feeders(10, 20).Spans
	w.Expect(request)
}

func TestSlowReaderHoldsBoundedMemoryAndIsNoFault(t *testing.T) {
	// Many small ranges are bounded by how many are read ahead, and large ones by bytes.
	for _, test := range []struct{ feeders, points, most int }{{100, 0, 8 * 4 * 200}, {12, 400_000, 8 << 20}} {
		w := newWorld(t, 1, 10)
		w.Load(test.feeders)
		if test.points > 0 {
			w.Cluster.BlockPoints, w.Cluster.FrameBytes = 4096, 200<<10
			times, values := make([]int64, test.points), make([]float64, test.points)
			for i := range times {
				times[i], values[i] = int64(i), w.Rand.Float64()
			}
			for f := range test.feeders {
				w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(f), Meter: "big"}, times, values)
			}
		}
		w.Expect(read.Request{Spans: callertest.Feeders(0, 99).Spans, From: -2, To: -1})
		w.MostHeld = 0
		k := w.StartQuery(callertest.Feeders(0, 99))
		busy := false
		k.Read = func() bool {
			if !busy && k.Query().Next() {
				k.Rows, busy = routetest.AppendRows(k.Rows, k.Query().Columns()), true
				w.After(10*time.Second, func() { busy = false; k.Step() })
			}
			return !busy
		}
		w.Run()
		if k.Check(w.Cluster.Rows()); w.MostHeld > test.most || k.Query().Trace().Hedges > 0 {
			t.Errorf("held %d bytes, and hedged %d times", w.MostHeld, k.Query().Trace().Hedges)
		}
	}
}

func TestClosingEarlyLeavesNothingBehind(t *testing.T) {
	w := warmWorld(t) // checks for open calls and frames when the test ends
	for _, request := range []read.Request{callertest.Feeders(0, 3), callertest.Meters("0", "11", "22")} {
		for wait := time.Duration(0); wait < 400*time.Microsecond; wait += 10 * time.Microsecond {
			k := w.StartQuery(request)
			k.Read = func() bool { return true }
			w.Sleep(wait)
			k.Query().Next()
			k.Op.Close(nil)
			w.Run()
		}
	}
}

func TestColdSearchesShareTheWay(t *testing.T) {
	w := newWorld(t, 1, 200)
	w.Load(1000)
	for range 500 {
		w.StartQuery(callertest.Feeders(900, 900))
	}
	w.Run()
	if hops := w.Count(protocol.MethodLocate, ""); hops > 20 {
		t.Errorf("500 searches for one key took %d hops", hops)
	}
}

func TestSearchOutlivesSeedsAndDeadRanges(t *testing.T) {
	w := newWorld(t, 1, 200)
	w.Load(1000)
	w.Expect(callertest.Feeders(100, 130))
	w.Kill(0, 1, 2, 3, 4) // the seeds, and every seat of the root
	for _, seat := range w.Cluster.Route(callertest.FeederKey(130)).Seats {
		w.Paused[seat.Node.Addr] = true
	}
	w.Expect(callertest.Feeders(140, 140))
}

func TestClientRecoversWhenTheClusterIsFoundedAfresh(t *testing.T) {
	w := warmWorld(t)
	w.Cluster = routetest.New(2, w.Addrs)
	rows := []routetest.Row{callertest.Row(0, 1, 1, 101), callertest.Row(2, 2, 1, 102), callertest.Row(3, 3, 1, 103)}
	w.Cluster.Load(rows[1].Series, []int64{0}, []float64{0})
	if w.Write(rows...).Op.Err() == nil || w.Write(rows...).Op.Err() != nil {
		t.Fatal("want one write to fail on the old routes, and the next to succeed")
	}
	if got := w.Expect(callertest.Feeders(0, 3)).Rows; len(got) != 4 {
		t.Errorf("got %v", got)
	}
}

func TestFindFallsBackOnHintsForADeadRange(t *testing.T) {
	w := warmWorld(t)
	find := func() route.Found {
		k := &callertest.Task{World: w.World}
		f := w.Caller.Find(k, callertest.FeederKey(2).Next())
		k.Begin(f)
		if w.Run(); f.Err() != nil {
			t.Fatal(f.Err())
		}
		return f.Found()
	}
	w.Cluster.Elect(callertest.FeederKey(2), 1)
	want := w.Cluster.Route(callertest.FeederKey(2))
	same := func(r cluster.Route) bool { return r.ID == want.ID && r.Span == want.Span && r.Leader == want.Leader }
	if found := find(); !found.Confirmed || !same(found.Route) {
		t.Errorf("found %+v", found)
	}
	w.Kill(5, 6, 7, 8, 9)
	if found := find(); found.Confirmed || !same(found.Route) {
		t.Errorf("found %+v", found)
	}
}

func TestDrainFetchesEverythingAndYieldsNothing(t *testing.T) {
	w := newWorld(t, 1, 8)
	w.Load(4)
	whole := w.Expect(callertest.Feeders(0, 3))
	drain := func() *callertest.Task {
		k := w.StartQuery(callertest.Feeders(0, 3))
		k.Query().Drain()
		w.Run()
		return k
	}
	k := drain()
	if k.Check(nil); k.Query().Trace().Bytes != whole.Query().Trace().Bytes {
		t.Errorf("drained %d bytes of %d", k.Query().Trace().Bytes, whole.Query().Trace().Bytes)
	}
	for _, addr := range w.Addrs {
		w.Dead[addr] = true
	}
	if err := drain().Op.Err(); !errors.Is(err, route.ErrUnavailable) {
		t.Errorf("with every node dead: %v", err)
	}
}

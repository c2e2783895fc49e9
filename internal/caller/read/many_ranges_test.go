package read_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const manyRanges, slowTrip = 500, 100 * ms

func smallRanges(t *testing.T) *world {
	w := newWorld(t, 1, 9)
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 4096, 200<<10
	w.Load(manyRanges)
	w.Delay = func(string) time.Duration { return slowTrip / 2 }
	return w
}

func TestManySmallRangesTakeFewRoundTrips(t *testing.T) {
	w := smallRanges(t)
	if k := w.Expect(callertest.Feeders(0, manyRanges)); k.Took > 20*slowTrip {
		t.Errorf("with an empty cache it took %d round trips", k.Took/slowTrip)
	}
	if k := w.Expect(callertest.Feeders(0, manyRanges)); k.Took > 12*slowTrip {
		t.Errorf("took %d round trips", k.Took/slowTrip)
	}
}

func TestADigestKeepsEveryMachineAtWork(t *testing.T) {
	const nodes, ranges = 150, 3000
	w := newWorld(t, 1, nodes)
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 20, 150
	w.Load(ranges)
	w.Expect(callertest.Feeders(0, ranges))
	w.Delay = func(string) time.Duration { return slowTrip / 2 }
	request := callertest.Feeders(0, ranges)
	request.Digest = spec(digest.Summaries, 3600)
	var got []routetest.Summary
	k := w.startDigest(request, &got)
	if w.Run(); len(got) != 3*ranges || k.Took > ranges/nodes*slowTrip {
		t.Errorf("%d rows took %d round trips: %v", len(got), k.Took/slowTrip, k.Op.Err())
	}
	t.Logf("%d round trips", k.Took/slowTrip)
}

func TestALargeRangeAmongSmallOnesGetsLargeReplies(t *testing.T) {
	w := smallRanges(t)
	times, values := make([]int64, 500_000), make([]float64, 500_000)
	for i := range times {
		times[i], values[i] = int64(i), w.Rand.Float64()
	}
	large := keys.Series{Feeder: "200", Meter: "large"}
	w.Cluster.Load(large, times, values)
	w.Cluster.FrameBytes = 50 << 10
	w.Expect(callertest.Feeders(0, manyRanges))
	w.Calls, w.MostHeld = nil, 0
	w.Expect(callertest.Feeders(0, manyRanges))
	calls := 0
	for _, call := range w.Calls {
		if call.Method == protocol.MethodScan && routetest.Decode[protocol.ScanRequest](call.Request).Selection.Span.Start.Series == large.Key() {
			calls++
		}
	}
	if calls == 0 || calls > 10 || w.MostHeld > 4<<20 {
		t.Errorf("its 4 MB took %d more calls, and %d bytes were held", calls, w.MostHeld)
	}
}

func TestOneBusyKeeperFailsNoQuery(t *testing.T) {
	w := warmWorld(t)
	busy := w.Cluster.Route(callertest.FeederKey(2)).Seats[0].Node.Addr
	// It answers often enough never to seem silent, and far too seldom for its share.
	var freeAt time.Duration
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Addr == busy && w.Time < freeAt {
			return callertest.Reply{Busy: 20 * ms}
		} else if call.Addr == busy {
			freeAt = w.Time + 150*ms
		}
		return w.Honest(call)
	}
	var queries []*callertest.Task
	for range 600 {
		queries = append(queries, w.StartQuery(callertest.Feeders(2, 2)))
	}
	w.Run()
	for _, k := range queries {
		k.Check(routetest.Answer(w.Cluster.Rows(), callertest.Feeders(2, 2)))
	}
}

func TestAWalkListsEveryRangeInFewRoundTrips(t *testing.T) {
	w := smallRanges(t)
	for _, splits := range []int{0, 50} {
		for f := range splits {
			w.Cluster.Split(keys.Meter(fmt.Sprint(10*f), fmt.Sprint(100*f+1)).Start)
		}
		k := &callertest.Task{World: w.World}
		walk, next, count := w.Caller.Walk(k), keys.Everything.Start, 0
		k.Read = func() bool {
			for found, ok := walk.Next(); ok; found, ok = walk.Next() {
				if want := w.Cluster.Route(next); !found.Confirmed || found.Route.ID != want.ID || found.Route.Span != want.Span {
					t.Fatalf("found %+v, want %+v", found, want)
				}
				next, count = found.Route.Span.End, count+1
			}
			return true
		}
		k.Begin(walk)
		if w.Run(); walk.Err() != nil || count != 1+manyRanges+splits || k.Took > 30*slowTrip {
			t.Errorf("listed %d ranges in %d round trips: %v", count, k.Took/slowTrip, walk.Err())
		}
	}
}

func TestAQueryWaitsForKeepersThatAreOnlySlow(t *testing.T) {
	w := warmWorld(t)
	w.Delay = func(string) time.Duration { return 1600 * ms }
	k := w.StartQuery(callertest.Feeders(2, 2))
	w.Run()
	k.Check(routetest.Answer(w.Cluster.Rows(), callertest.Feeders(2, 2)))
}

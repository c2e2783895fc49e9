package route_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const manyRanges, slowTrip = 500, 100 * ms

func smallRanges(t *testing.T) *world {
	w := newWorld(t, 1, 9)
	w.cluster.BlockPoints, w.cluster.FrameBytes = 4096, 200<<10
	w.load(manyRanges)
	w.delay = func(string) time.Duration { return slowTrip / 2 }
	return w
}

func TestManySmallRangesTakeFewRoundTrips(t *testing.T) {
	w := smallRanges(t)
	if k := w.expect(feeders(0, manyRanges)); k.took > 20*slowTrip {
		t.Errorf("with an empty cache it took %d round trips", k.took/slowTrip)
	}
	if k := w.expect(feeders(0, manyRanges)); k.took > 12*slowTrip {
		t.Errorf("took %d round trips", k.took/slowTrip)
	}
}

func TestADigestKeepsEveryMachineAtWork(t *testing.T) {
	const nodes, ranges = 150, 3000
	w := newWorld(t, 1, nodes)
	w.cluster.BlockPoints, w.cluster.FrameBytes = 20, 150
	w.load(ranges)
	w.expect(feeders(0, ranges))
	w.delay = func(string) time.Duration { return slowTrip / 2 }
	request := feeders(0, ranges)
	request.Digest = spec(digest.Summaries, 3600)
	var got []routetest.Summary
	k := w.startDigest(request, &got)
	if w.run(); len(got) != 3*ranges || k.took > ranges/nodes*slowTrip {
		t.Errorf("%d rows took %d round trips: %v", len(got), k.took/slowTrip, k.op.Err())
	}
	t.Logf("%d round trips", k.took/slowTrip)
}

func TestALargeRangeAmongSmallOnesGetsLargeReplies(t *testing.T) {
	w := smallRanges(t)
	times, values := make([]int64, 500_000), make([]float64, 500_000)
	for i := range times {
		times[i], values[i] = int64(i), w.rand.Float64()
	}
	large := keys.Series{Feeder: "200", Meter: "large"}
	w.cluster.Load(large, times, values)
	w.cluster.FrameBytes = 50 << 10
	w.expect(feeders(0, manyRanges))
	w.calls, w.mostHeld = nil, 0
	w.expect(feeders(0, manyRanges))
	calls := 0
	for _, call := range w.calls {
		if call.Method == protocol.MethodScan && routetest.Decode[protocol.ScanRequest](call.Request).Selection.Span.Start.Series == large.Key() {
			calls++
		}
	}
	if calls == 0 || calls > 10 || w.mostHeld > 4<<20 {
		t.Errorf("its 4 MB took %d more calls, and %d bytes were held", calls, w.mostHeld)
	}
}

func TestOneBusyKeeperFailsNoQuery(t *testing.T) {
	w := warmWorld(t)
	busy := w.cluster.Route(feederKey(2)).Seats[0].Node.Addr
	// It answers often enough never to seem silent, and far too seldom for its share.
	var freeAt time.Duration
	w.serve = func(call *route.Call) reply {
		if call.Addr == busy && w.now < freeAt {
			return reply{busy: 20 * ms}
		} else if call.Addr == busy {
			freeAt = w.now + 150*ms
		}
		return w.honest(call)
	}
	var queries []*task
	for range 600 {
		queries = append(queries, w.startQuery(feeders(2, 2)))
	}
	w.run()
	for _, k := range queries {
		k.check(routetest.Answer(w.cluster.Rows(), feeders(2, 2)))
	}
}

func TestAWalkListsEveryRangeInFewRoundTrips(t *testing.T) {
	w := smallRanges(t)
	for _, splits := range []int{0, 50} {
		for f := range splits {
			w.cluster.Split(keys.Meter(fmt.Sprint(10*f), fmt.Sprint(100*f+1)).Start)
		}
		k := &task{world: w}
		walk, next, count := w.router.Walk(k), keys.Everything.Start, 0
		k.read = func() bool {
			for found, ok := walk.Next(); ok; found, ok = walk.Next() {
				if want := w.cluster.Route(next); !found.Confirmed || found.Route.ID != want.ID || found.Route.Span != want.Span {
					t.Fatalf("found %+v, want %+v", found, want)
				}
				next, count = found.Route.Span.End, count+1
			}
			return true
		}
		k.begin(walk)
		if w.run(); walk.Err() != nil || count != 1+manyRanges+splits || k.took > 30*slowTrip {
			t.Errorf("listed %d ranges in %d round trips: %v", count, k.took/slowTrip, walk.Err())
		}
	}
}

func TestAQueryWaitsForKeepersThatAreOnlySlow(t *testing.T) {
	w := warmWorld(t)
	w.delay = func(string) time.Duration { return 1600 * ms }
	k := w.startQuery(feeders(2, 2))
	w.run()
	k.check(routetest.Answer(w.cluster.Rows(), feeders(2, 2)))
}

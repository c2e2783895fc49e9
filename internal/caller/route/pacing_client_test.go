package route_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
)

// weakClientWorld has 160 idle nodes and a new client whose one core is the limit: a call takes 1 ms of it,
// wanted or not, and the first to each node 20 ms more. So it can make 500 queries by meter a second.
func weakClientWorld(t *testing.T) (w *world, byMeter func(int) read.Request) {
	const feeders = 400
	w = newWorld(t, 1, 160)
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 100, 4000
	w.Load(feeders)
	w.RestartClient(route.Config{})
	var freeAt, queued time.Duration
	met := map[string]bool{}
	w.Delay = func(string) (delay time.Duration) {
		delay, queued = ms+queued, 0
		return delay
	}
	w.Serve = func(call *route.Call) callertest.Reply {
		if freeAt = max(freeAt, w.Time) + ms; !met[call.Addr] {
			met[call.Addr], freeAt = true, freeAt+20*ms
		}
		queued = freeAt - w.Time
		return w.Honest(call)
	}
	return w, func(i int) read.Request { return callertest.Meters(fmt.Sprint(i * 7 % feeders * 10)) }
}

// prompt counts the tasks that gave their whole answer within the limit.
func prompt(t *testing.T, tasks []*callertest.Task, limit time.Duration) (n int) {
	t.Helper()
	for _, k := range tasks {
		if err := k.Op.Err(); err != nil && !errors.Is(err, route.ErrUnavailable) {
			t.Fatal(err)
		} else if err == nil && len(k.Rows) == 40 && k.Took < limit {
			n++
		}
	}
	return n
}

func TestAClientThatFallsBehindCatchesUp(t *testing.T) {
	w, byMeter := weakClientWorld(t)
	tasks := w.offer(300, 12*time.Second, byMeter)
	if n := prompt(t, tasks[len(tasks)-900:], 50*ms); n < 900 {
		t.Errorf("at 60%% of its capacity, %d of the last 900 queries were prompt", n)
	}
}

func TestAClientPastItsOwnCapacityServesWhatItCan(t *testing.T) {
	for _, times := range []int{2, 6} {
		w, byMeter := weakClientWorld(t)
		w.offer(40, 10*time.Second, byMeter)
		tasks := w.offer(500*times, 10*time.Second, byMeter)
		if n := prompt(t, tasks[len(tasks)-1000*times:], 500*ms); n < 0.85*1000 {
			t.Errorf("at %d times its capacity, %d queries of the last two seconds were prompt", times, n)
		}
		w.Sleep(time.Second)
		if n := prompt(t, w.offer(3000, 30*ms, byMeter), time.Second); n < 90 {
			t.Errorf("%d of a later burst of 90 were served", n)
		}
	}
}

func TestQueriesThatWaitForDeadRangesShutOutNoOthers(t *testing.T) {
	w, byMeter := weakClientWorld(t)
	w.offer(40, 10*time.Second, byMeter)
	w.offer(2000, 3*time.Second, byMeter)
	for _, seat := range w.Cluster.Route(callertest.FeederKey(0)).Seats {
		w.Paused[seat.Node.Addr] = true
	}
	w.Serve, w.Delay = nil, func(string) time.Duration { return ms }
	rows := w.Cluster.Rows()
	request := func(i int) read.Request { return callertest.Feeders(i%2, i%2) }
	want := routetest.Answer(rows, request(1))
	for i, k := range w.offer(400, 4*time.Second, request) {
		if i%2 == 1 && i > 400 {
			k.Check(want)
		}
	}
}

func TestASwampedClientResumesWhenTheClusterDoes(t *testing.T) {
	w, byMeter := weakClientWorld(t)
	w.Serve, w.Delay = nil, func(string) time.Duration { return ms }
	w.offer(200, 2*time.Second, byMeter)
	for _, addr := range w.Addrs {
		w.Paused[addr] = true
	}
	most := 0
	w.After(5*time.Second, func() { most = w.OpenCalls })
	w.After(6*time.Second, func() { clear(w.Paused) })
	tasks := w.offer(400, 8*time.Second, byMeter)
	if n := prompt(t, tasks[len(tasks)-400:], 50*ms); n < 400 || most > 2048 {
		t.Errorf("%d calls were open in the outage, and %d of 400 queries were prompt a second after it", most, n)
	}
}

func TestAHiccupFailsNoQuery(t *testing.T) {
	w, _ := weakClientWorld(t)
	// By feeder, since the one directory range would be limited on its own account.
	request := func(i int) read.Request { return callertest.Feeders(i*7%400, i*7%400) }
	w.offer(40, 10*time.Second, request)
	for _, k := range slices.Concat(w.offerWithoutWaiting(2200, time.Second, request), w.offer(100, 4*time.Second, request)) {
		if err := k.Op.Err(); err != nil {
			t.Fatal(err)
		}
	}
}

// A partition leaves most ranges silent. The queries for those must not fill the gate.
func TestAPartialOutageShutsNoDoor(t *testing.T) {
	for _, rate := range []int{100, 2000} {
		w := warmWorld(t)
		for _, addr := range w.Addrs {
			w.Paused[addr] = true
		}
		w.After(700*ms, func() {
			for _, addr := range w.Addrs[5:] {
				delete(w.Paused, addr)
			}
		})
		began := w.Time
		sound := func(i int) bool { return i%10 == 0 }
		for i, k := range w.offer(rate, 6*time.Second, func(i int) read.Request {
			if sound(i) {
				return callertest.Feeders(2, 2)
			}
			return callertest.Feeders(1, 1)
		}) {
			if sound(i) && (k.Op.Err() != nil || k.Began > began+2*time.Second && k.Took > 100*ms) {
				t.Fatalf("at %d a second, a query of a sound range at %s took %s: %v", rate, k.Began-began, k.Took, k.Op.Err())
			}
		}
	}
}

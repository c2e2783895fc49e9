package route_test

import (
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/wire/protocol"
)

const wideRanges = 40

// wideWorld has 20 nodes, each of which does one call at a time and takes cost over it.
func wideWorld(t *testing.T, cost time.Duration) *world {
	w := newWorld(t, 1, 20)
	w.Load(wideRanges)
	w.Write(w.scattered()...)
	busyUntil := map[string]time.Duration{}
	var queued time.Duration
	w.Serve = func(call *route.Call) callertest.Reply {
		busyUntil[call.Addr] = max(busyUntil[call.Addr], w.Time) + cost
		queued = busyUntil[call.Addr] - w.Time
		return w.Honest(call)
	}
	w.Delay = func(string) time.Duration {
		delay := queued + 100*time.Microsecond
		queued = 0
		return delay
	}
	return w
}

func (w *world) scattered() (rows []routetest.Row) {
	for f := range wideRanges {
		rows = append(rows, callertest.Row(f, 10*f, 1, 1+w.Rand.Float64()))
	}
	return rows
}

// keepWriting runs closed loops for a while, and returns the writes that ended in it.
func (w *world) keepWriting(writers int, duration time.Duration) (ended []*callertest.Task) {
	tasks := make([]*callertest.Task, writers)
	for end := w.Time + duration; w.Time < end; w.Sleep(ms) {
		for i, k := range tasks {
			if k != nil && k.Ended {
				k.WantSavedOnce()
				ended = append(ended, k)
			}
			if k == nil || k.Ended {
				tasks[i] = w.StartWrite(w.scattered(), time.Minute)
			}
		}
	}
	w.Run()
	return ended
}

func TestWritesKeepTheirRatePastCapacity(t *testing.T) {
	const cost, duration = 50 * ms, 30 * time.Second
	for _, writers := range []int{2, 8, 32, 64} {
		saved := len(wideWorld(t, cost).keepWriting(writers, duration))
		if capacity := int(duration / cost); saved < capacity*9/10 {
			t.Errorf("%d writers saved %d batches, where the nodes have time for %d", writers, saved, capacity)
		}
	}
}

func TestWritesOfferedPastCapacityAreSavedOrRefusedWhole(t *testing.T) {
	const cost, duration = 50 * ms, 40 * time.Second
	w := wideWorld(t, cost)
	var tasks []*callertest.Task
	for end := w.Time + duration; w.Time < end; w.Sleep(cost / 2) {
		tasks = append(tasks, w.StartWrite(w.scattered(), 8*time.Second))
	}
	saved := 0
	for _, k := range tasks {
		if k.Ended && k.Op.Err() == nil {
			saved++
		} else if k.Ended {
			callertest.WantError(t, k.Op.Err(), route.ErrRefused, "earlier writes")
		}
	}
	if w.Run(); saved < int(duration/cost)*9/10 {
		t.Errorf("%d batches were saved, where the nodes have time for %d", saved, duration/cost)
	}
}

// Every node owes its only call for a long time, so none shows that it is alive.
func TestASlowLeaderIsAskedAboutSparingly(t *testing.T) {
	w := warmWorld(t)
	w.Delay = func(addr string) time.Duration {
		if addr == w.Addrs[5] {
			return 700 * ms
		}
		return ms
	}
	point := callertest.Row(2, 20, 1, 101)
	if w.Write(point).WantSavedOnce(point); len(w.Calls) > 6 {
		t.Errorf("%d calls in the first slow write", len(w.Calls))
	}
	for range 20 {
		w.Calls = nil
		w.Write(point)
	}
	if len(w.Calls) > 2 {
		t.Errorf("%d calls once slow writes are usual", len(w.Calls))
	}
}

func TestWritesResumeInTimeWhenALeaderPausesInASlowCluster(t *testing.T) {
	for pauseAt := time.Duration(0); pauseAt < time.Second; pauseAt += 100 * ms {
		w := warmWorld(t)
		usual := w.Delay
		w.Delay = func(string) time.Duration { return time.Second }
		for range 40 {
			w.Write(callertest.Row(2, 20, 1, 100))
		}
		w.Delay, w.Paused[w.Addrs[5]] = usual, true
		w.After(pauseAt+800*ms, func() { w.Cluster.Elect(callertest.FeederKey(2), 1) })
		point := callertest.Row(2, 20, 1, 101)
		k := w.Write(point)
		if k.WantSavedOnce(point); k.Took > pauseAt+2*time.Second {
			t.Errorf("with an election after %s, the write took %s", pauseAt+800*ms, k.Took)
		}
	}
}

// Its node may be paused, or may answer everything but the piece.
func TestAHeavyPieceLeavesAFormerLeaderInTime(t *testing.T) {
	for _, paused := range []bool{true, false} {
		w := warmWorld(t)
		w.Write(callertest.Row(2, 20, 1, 100))
		w.Paused[w.Addrs[5]] = paused
		w.Serve = func(call *route.Call) callertest.Reply {
			if call.Addr == w.Addrs[5] && call.Method == protocol.MethodWrite {
				return callertest.Reply{}
			}
			return w.Honest(call)
		}
		w.After(800*ms, func() { w.Cluster.Elect(callertest.FeederKey(2), 1) })
		var rows []routetest.Row
		for i := range int64(40_000) {
			rows = append(rows, callertest.Row(2, 20, 1000+i, 101+w.Rand.Float64()))
		}
		if k := w.Write(rows...); k.Op.Err() != nil || k.Took > 2*time.Second {
			t.Errorf("with paused %v, the write took %s: %v", paused, k.Took, k.Op.Err())
		}
	}
}

package route_test

import (
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/wire/protocol"
)

const wideRanges = 40

// wideWorld has 20 nodes, each of which does one call at a time and takes cost over it.
func wideWorld(t *testing.T, cost time.Duration) *world {
	w := newWorld(t, 1, 20)
	w.load(wideRanges)
	w.write(w.scattered()...)
	busyUntil := map[string]time.Duration{}
	var queued time.Duration
	w.serve = func(call *route.Call) reply {
		busyUntil[call.Addr] = max(busyUntil[call.Addr], w.now) + cost
		queued = busyUntil[call.Addr] - w.now
		return w.honest(call)
	}
	w.delay = func(string) time.Duration {
		delay := queued + 100*time.Microsecond
		queued = 0
		return delay
	}
	return w
}

func (w *world) scattered() (rows []routetest.Row) {
	for f := range wideRanges {
		rows = append(rows, row(f, 10*f, 1, 1+w.rand.Float64()))
	}
	return rows
}

// keepWriting runs closed loops for a while, and returns the writes that ended in it.
func (w *world) keepWriting(writers int, duration time.Duration) (ended []*task) {
	tasks := make([]*task, writers)
	for end := w.now + duration; w.now < end; w.sleep(ms) {
		for i, k := range tasks {
			if k != nil && k.ended {
				k.wantSavedOnce()
				ended = append(ended, k)
			}
			if k == nil || k.ended {
				tasks[i] = w.startWrite(w.scattered(), time.Minute)
			}
		}
	}
	w.run()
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
	var tasks []*task
	for end := w.now + duration; w.now < end; w.sleep(cost / 2) {
		tasks = append(tasks, w.startWrite(w.scattered(), 8*time.Second))
	}
	saved := 0
	for _, k := range tasks {
		if k.ended && k.op.Err() == nil {
			saved++
		} else if k.ended {
			wantError(t, k.op.Err(), route.ErrRefused, "earlier writes")
		}
	}
	if w.run(); saved < int(duration/cost)*9/10 {
		t.Errorf("%d batches were saved, where the nodes have time for %d", saved, duration/cost)
	}
}

// Every node owes its only call for a long time, so none shows that it is alive.
func TestASlowLeaderIsAskedAboutSparingly(t *testing.T) {
	w := warmWorld(t)
	w.delay = func(addr string) time.Duration {
		if addr == w.addrs[5] {
			return 700 * ms
		}
		return ms
	}
	point := row(2, 20, 1, 101)
	if w.write(point).wantSavedOnce(point); len(w.calls) > 6 {
		t.Errorf("%d calls in the first slow write", len(w.calls))
	}
	for range 20 {
		w.calls = nil
		w.write(point)
	}
	if len(w.calls) > 2 {
		t.Errorf("%d calls once slow writes are usual", len(w.calls))
	}
}

func TestWritesResumeInTimeWhenALeaderPausesInASlowCluster(t *testing.T) {
	for pauseAt := time.Duration(0); pauseAt < time.Second; pauseAt += 100 * ms {
		w := warmWorld(t)
		usual := w.delay
		w.delay = func(string) time.Duration { return time.Second }
		for range 40 {
			w.write(row(2, 20, 1, 100))
		}
		w.delay, w.paused[w.addrs[5]] = usual, true
		w.after(pauseAt+800*ms, func() { w.cluster.Elect(feederKey(2), 1) })
		point := row(2, 20, 1, 101)
		k := w.write(point)
		if k.wantSavedOnce(point); k.took > pauseAt+2*time.Second {
			t.Errorf("with an election after %s, the write took %s", pauseAt+800*ms, k.took)
		}
	}
}

// Its node may be paused, or may answer everything but the piece.
func TestAHeavyPieceLeavesAFormerLeaderInTime(t *testing.T) {
	for _, paused := range []bool{true, false} {
		w := warmWorld(t)
		w.write(row(2, 20, 1, 100))
		w.paused[w.addrs[5]] = paused
		w.serve = func(call *route.Call) reply {
			if call.Addr == w.addrs[5] && call.Method == protocol.MethodWrite {
				return reply{}
			}
			return w.honest(call)
		}
		w.after(800*ms, func() { w.cluster.Elect(feederKey(2), 1) })
		var rows []routetest.Row
		for i := range int64(40_000) {
			rows = append(rows, row(2, 20, 1000+i, 101+w.rand.Float64()))
		}
		if k := w.write(rows...); k.op.Err() != nil || k.took > 2*time.Second {
			t.Errorf("with paused %v, the write took %s: %v", paused, k.took, k.op.Err())
		}
	}
}

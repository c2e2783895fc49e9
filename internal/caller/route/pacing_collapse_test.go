package route_test

import (
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
)

// In turn, each query would wait 2 s of its 3.
func TestALongClosedLoopIsNotTakenForAFlood(t *testing.T) {
	w, byMeter := overloadedWorld(t)
	w.queues(true)
	workers, failed := make([]*task, 3000), 0
	for end := w.now + 8*time.Second; w.now < end && failed == 0; w.sleep(10 * ms) {
		for i, k := range workers {
			if k != nil && k.ended && k.op.Err() != nil {
				failed++
			}
			if k == nil || k.ended {
				workers[i] = w.startQuery(byMeter(i))
			}
		}
	}
	w.run()
	if failed > 0 {
		t.Errorf("%d queries failed", failed)
	}
}

// Nine queries in ten go to one range, at twice what its keepers serve.
func TestAnOverloadedRangeFailsNoQueryOfASoundOne(t *testing.T) {
	w, byFeeder := spreadWorld(t)
	w.queues(true)
	sound := func(i int) bool { return i%10 == 0 }
	failed := 0
	for i, k := range w.offer(6600, 6*time.Second, func(i int) route.Request {
		if sound(i) {
			return byFeeder(40)
		}
		return byFeeder(1)
	}) {
		if sound(i) && k.op.Err() != nil {
			failed++
		}
	}
	if failed > 0 {
		t.Errorf("%d queries of an idle range failed", failed)
	}
}

// Each write needs every node, and each node refuses by itself, so work could go to writes that another node then fails.
func TestScatteredCollectorsAreServedPastCapacity(t *testing.T) {
	const cost, duration, collectors = 20 * ms, 20 * time.Second, 20
	w := wideWorld(t, cost)
	var routers []*route.Router
	for range collectors {
		w.restartClient(route.Config{})
		w.write(w.scattered()...)
		routers = append(routers, w.router)
	}
	busyUntil := map[string]time.Duration{}
	var queued time.Duration
	w.serve = func(call *route.Call) reply {
		wait := max(busyUntil[call.Addr]-w.now, 0)
		if wait > 2*flow.Late {
			return reply{busy: wait}
		}
		queued = wait + time.Duration(2*w.rand.Float64()*float64(cost))
		busyUntil[call.Addr] = w.now + queued
		answer := w.honest(call)
		answer.report = flow.Report{Explained: queued, Congested: wait > flow.Late}
		return answer
	}
	w.delay = func(string) (delay time.Duration) {
		delay, queued = queued+100*time.Microsecond, 0
		return delay
	}
	var tasks []*task
	for end := w.now + duration; w.now < end; w.sleep(cost / 2) {
		w.router = routers[len(tasks)%collectors]
		tasks = append(tasks, w.startWrite(w.scattered(), 3500*ms))
	}
	w.run()
	saved := 0
	for _, k := range tasks {
		if k.op.Err() == nil {
			saved++
		}
	}
	if capacity := int(duration / cost); saved < capacity*9/10 {
		t.Errorf("at twice capacity %d writes were saved, where the nodes have time for %d", saved, capacity)
	}
}

// A node refuses at its door without reading the call, so it cannot say that the lead has moved.
func TestAWriteLeavesABusyNodeThatNoLongerLeads(t *testing.T) {
	w := warmWorld(t)
	w.write(row(2, 20, 100, 1))
	former := w.cluster.Route(feederKey(2)).Seats[0].Node.Addr
	w.cluster.Elect(feederKey(2), 1)
	w.serve = func(call *route.Call) reply {
		if call.Addr == former {
			return reply{busy: 100 * ms}
		}
		return w.honest(call)
	}
	k := w.startWrite([]routetest.Row{row(2, 20, 101, 1)}, 3500*ms)
	if w.run(); k.op.Err() != nil {
		t.Fatal(k.op.Err())
	}
}

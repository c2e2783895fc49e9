package route_test

import (
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller"
	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
)

// In turn, each query would wait 2 s of its 3.
func TestALongClosedLoopIsNotTakenForAFlood(t *testing.T) {
	w, byMeter := overloadedWorld(t)
	w.queues(true)
	workers, failed := make([]*callertest.Task, 3000), 0
	for end := w.Time + 8*time.Second; w.Time < end && failed == 0; w.Sleep(10 * ms) {
		for i, k := range workers {
			if k != nil && k.Ended && k.Op.Err() != nil {
				failed++
			}
			if k == nil || k.Ended {
				workers[i] = w.StartQuery(byMeter(i))
			}
		}
	}
	w.Run()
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
	for i, k := range w.offer(6600, 6*time.Second, func(i int) read.Request {
		if sound(i) {
			return byFeeder(40)
		}
		return byFeeder(1)
	}) {
		if sound(i) && k.Op.Err() != nil {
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
	var routers []*caller.Caller
	for range collectors {
		w.RestartClient(route.Config{})
		w.Write(w.scattered()...)
		routers = append(routers, w.Caller)
	}
	busyUntil := map[string]time.Duration{}
	var queued time.Duration
	w.Serve = func(call *route.Call) callertest.Reply {
		wait := max(busyUntil[call.Addr]-w.Time, 0)
		if wait > 2*flow.Late {
			return callertest.Reply{Busy: wait}
		}
		queued = wait + time.Duration(2*w.Rand.Float64()*float64(cost))
		busyUntil[call.Addr] = w.Time + queued
		answer := w.Honest(call)
		answer.Report = flow.Report{Explained: queued, Congested: wait > flow.Late}
		return answer
	}
	w.Delay = func(string) (delay time.Duration) {
		delay, queued = queued+100*time.Microsecond, 0
		return delay
	}
	var tasks []*callertest.Task
	for end := w.Time + duration; w.Time < end; w.Sleep(cost / 2) {
		w.Caller = routers[len(tasks)%collectors]
		tasks = append(tasks, w.StartWrite(w.scattered(), 3500*ms))
	}
	w.Run()
	saved := 0
	for _, k := range tasks {
		if k.Op.Err() == nil {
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
	w.Write(callertest.Row(2, 20, 100, 1))
	former := w.Cluster.Route(callertest.FeederKey(2)).Seats[0].Node.Addr
	w.Cluster.Elect(callertest.FeederKey(2), 1)
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Addr == former {
			return callertest.Reply{Busy: 100 * ms}
		}
		return w.Honest(call)
	}
	k := w.StartWrite([]routetest.Row{callertest.Row(2, 20, 101, 1)}, 3500*ms)
	if w.Run(); k.Op.Err() != nil {
		t.Fatal(k.Op.Err())
	}
}

package route_test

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
	"meterline/internal/wire/protocol"
)

// queues gives each node one core, on which a scan takes 1 ms and a refusal
// half of that. If shed is set, a node owns up to its queue, and refuses while that is long.
func (w *world) queues(shed bool) {
	freeAt, hop := map[string]time.Duration{}, 100*time.Microsecond
	var queued time.Duration
	w.Delay = func(string) (delay time.Duration) {
		delay, queued = hop+queued, 0
		return delay
	}
	w.Serve = func(call *route.Call) callertest.Reply {
		answer, cost := w.Honest(call), ms
		if call.Method != protocol.MethodScan {
			return answer
		}
		if wait := freeAt[call.Addr] - w.Time; shed && wait > 2*flow.QueueTarget {
			answer, cost = callertest.Reply{Busy: wait}, ms/2
		} else if shed {
			answer.Report = flow.Report{Explained: max(wait, 0) + cost, Congested: wait > flow.QueueTarget}
		}
		freeAt[call.Addr] = max(freeAt[call.Addr], w.Time) + cost
		queued = freeAt[call.Addr] - w.Time
		return answer
	}
}

// offer starts queries at a steady rate, and waits for them all.
func (w *world) offer(perSecond int, length time.Duration, request func(i int) read.Request) []*callertest.Task {
	defer w.Run()
	return w.offerWithoutWaiting(perSecond, length, request)
}

func (w *world) offerWithoutWaiting(perSecond int, length time.Duration, request func(i int) read.Request) (tasks []*callertest.Task) {
	for i, end := 0, w.Time+length; w.Time < end; i++ {
		tasks = append(tasks, w.StartQuery(request(i)))
		w.Sleep(time.Second / time.Duration(perSecond))
	}
	return tasks
}

// overloadedWorld has three keepers of everything, which can answer 1,500 queries by meter a second.
func overloadedWorld(t *testing.T) (w *world, byMeter func(int) read.Request) {
	w = newWorld(t, 1, 5)
	for meter := range 40 {
		w.Write(callertest.Row(1, meter, 10, 1))
	}
	byMeter = func(i int) read.Request { return callertest.Meters(fmt.Sprint(i % 40)) }
	w.offer(100, time.Second/2, byMeter)
	return w, byMeter
}

func TestOverloadWaitsInTheClientAndTheNodesServeAllTheyCan(t *testing.T) {
	const length = 8 * time.Second
	for _, times := range []int{2, 6} {
		w, byMeter := overloadedWorld(t)
		w.queues(true)
		began, served, prompt := w.Time, 0, 0
		for i, k := range w.offer(1500*times, length, byMeter) {
			switch err := k.Op.Err(); {
			case err == nil:
				k.Check(routetest.Answer(w.Cluster.Rows(), byMeter(i)))
				if k.Began+k.Took < began+length {
					served++
				}
				if k.Began > began+length/2 && k.Took < 500*ms {
					prompt++
				}
			case !errors.Is(err, route.ErrUnavailable):
				t.Fatal(err)
			case k.Took > 3*time.Second+100*ms:
				t.Fatalf("at %d times capacity, a refusal took %v, which is past the patience", times, k.Took)
			}
		}
		if served < 0.9*1500*8 || prompt < 0.9*1500*4 {
			t.Errorf("at %d times capacity, %d were served in 8 s, and %d promptly in the last 4 s", times, served, prompt)
		}
	}
}

func TestOverloadIsRefusedAtOnce(t *testing.T) {
	w, byMeter := overloadedWorld(t)
	w.queues(true)
	var refusals []time.Duration
	for _, k := range w.offer(6*1500, 3*time.Second, byMeter) {
		if errors.Is(k.Op.Err(), route.ErrUnavailable) {
			refusals = append(refusals, k.Took)
		}
	}
	slices.Sort(refusals)
	if took := refusals[len(refusals)*9/10]; took > ms {
		t.Errorf("a tenth of the refusals took over %v", took)
	}
}

func TestWindowsEndWithTheOverload(t *testing.T) {
	w, byMeter := overloadedWorld(t)
	w.queues(true)
	w.offer(6000, time.Second, byMeter)
	w.queues(false)
	// This query's own scans overfill a narrow window, which must not keep that window alive.
	wide := func(int) read.Request {
		var names []string
		for meter := range 40 {
			names = append(names, fmt.Sprint(meter))
		}
		return callertest.Meters(names...)
	}
	w.offer(10, 1100*ms, wide)
	for _, k := range w.offer(3000, 50*ms, byMeter) {
		if err := k.Op.Err(); err != nil {
			t.Fatalf("a burst that no node refused: %v", err)
		}
	}
	w.Expect(wide(0))
}

func TestAQueueThatNoNodeOwnsUpToIsCutShort(t *testing.T) {
	w, byMeter := overloadedWorld(t)
	w.queues(false)
	tasks, served := w.offer(3000, 5*time.Second, byMeter), 0
	for _, k := range tasks[len(tasks)-3000:] {
		if k.Op.Err() == nil && k.Took < 250*ms {
			served++
		}
	}
	if served < 0.9*1500 {
		t.Errorf("%d queries of the last second were served promptly", served)
	}
}

// spreadWorld has a range for each of its feeders, on different nodes.
func spreadWorld(t *testing.T) (w *world, byFeeder func(int) read.Request) {
	const nodes = 80
	w = newWorld(t, 1, nodes)
	for feeder := range nodes {
		w.Write(callertest.Row(feeder, 1, 10, 1))
		w.Cluster.Split(callertest.FeederKey(feeder + 1))
	}
	for feeder := range nodes {
		w.Cluster.Move(callertest.FeederKey(feeder), feeder, (feeder+1)%nodes, (feeder+2)%nodes, (feeder+3)%nodes, (feeder+4)%nodes)
	}
	w.RestartClient(route.Config{})
	byFeeder = func(i int) read.Request { return callertest.Feeders(i%nodes, i%nodes) }
	w.offer(200, time.Second, byFeeder)
	return w, byFeeder
}

func TestAClientWithAFullLinkStillUsesIt(t *testing.T) {
	w, byFeeder := spreadWorld(t)
	// Every answer takes 1 ms of the link, wanted or not.
	var freeAt, queued time.Duration
	w.Delay = func(string) (delay time.Duration) {
		delay, queued = 100*time.Microsecond+queued, 0
		return delay
	}
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method == protocol.MethodScan {
			freeAt = max(freeAt, w.Time) + ms
			queued = freeAt - w.Time
		}
		return w.Honest(call)
	}
	tasks, served := w.offer(2000, 6*time.Second, byFeeder), 0
	for _, k := range tasks[len(tasks)-4000:] {
		if k.Op.Err() == nil && k.Took < 250*ms {
			served++
		}
	}
	if served < 0.9*2000 {
		t.Errorf("%d queries of the last two seconds were served promptly", served)
	}
}

func TestNeitherDistanceNorSlowNodesPassForAFullLink(t *testing.T) {
	for name, delay := range map[string]func(addr string) time.Duration{
		"distance": func(string) time.Duration { return 150 * ms },
		"slow nodes": func(addr string) time.Duration {
			if addr < "host7" {
				return 80 * ms
			}
			return ms
		},
	} {
		w, byFeeder := spreadWorld(t)
		w.Delay = delay
		w.RestartClient(route.Config{})
		w.offer(50, 4*time.Second, byFeeder)
		for _, k := range w.offer(1000, 2*time.Second, byFeeder) {
			if err := k.Op.Err(); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
	}
}

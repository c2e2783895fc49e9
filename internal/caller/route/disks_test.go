package route_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/wire/protocol"
)

// diskTimes are those measured on capped disks for 90 days of a meter, by the keeper's order.
var diskTimes = map[cluster.Order]time.Duration{cluster.BySeries: 32 * ms, cluster.InTiles: 141 * ms, cluster.ByTime: 676 * ms}

const diskNodes = 6

// coldWorld has a feeder for each node, which keeps that by series and two others in dearer orders.
// As on a real node, eight scans share a disk, and more are refused once one has waited long for its place.
func coldWorld(t *testing.T) *world {
	w := newWorld(t, 1, diskNodes)
	for feeder := range diskNodes {
		w.write(row(feeder, 1, 10, 1))
		w.cluster.Split(feederKey(feeder))
	}
	w.cluster.Orders = [...]cluster.Order{cluster.BySeries, cluster.InTiles, cluster.ByTime, 0, 0}
	for f := range diskNodes {
		w.cluster.Move(feederKey(f), f, (f+1)%diskNodes, (f+2)%diskNodes, (f+3)%diskNodes, (f+4)%diskNodes)
	}
	w.restartClient(route.Config{})
	type job struct{ came, ends time.Duration }
	disks := map[string][]job{}
	w.serve = func(call *route.Call) reply {
		answer := w.honest(call)
		var request protocol.ScanRequest
		if _, err := request.UnmarshalMsg(call.Request); err != nil || call.Method != protocol.MethodScan {
			return answer
		}
		seats := w.cluster.Route(request.Selection.Span.Start).Seats
		order := seats[slices.IndexFunc(seats, func(s cluster.Seat) bool { return s.Node.Addr == call.Addr })].Order
		jobs, waited := slices.DeleteFunc(disks[call.Addr], func(j job) bool { return j.ends <= w.now }), time.Duration(0)
		const places = 8
		if disks[call.Addr] = jobs; len(jobs) > places {
			waited = w.now - jobs[places].came
		}
		if waited >= flow.Silence {
			return reply{busy: min(waited, flow.MaxPause)}
		}
		if answer.takes = diskTimes[order]; len(jobs) > 0 {
			answer.takes += jobs[len(jobs)-1].ends - w.now
		}
		disks[call.Addr] = append(jobs, job{w.now, w.now + answer.takes})
		answer.report = flow.Report{Explained: answer.takes, Congested: waited > flow.QueueTarget}
		return answer
	}
	return w
}

func TestQueriesOfOldDataAreServedAtTheDisksCapacity(t *testing.T) {
	const length = 10 * time.Second
	capacity := int(diskNodes * time.Second / diskTimes[cluster.BySeries])
	for _, c := range []struct {
		clients, times int
		// Clients that make few calls each are slower to learn that a flood is over.
		recovery time.Duration
	}{{1, 2, 2 * time.Second}, {1, 5, 2 * time.Second}, {6, 2, 2 * time.Second}, {6, 5, 2 * time.Second}, {40, 2, 5 * time.Second}, {40, 5, 5 * time.Second}} {
		t.Run(fmt.Sprintf("%d clients at %d times", c.clients, c.times), func(t *testing.T) {
			w := coldWorld(t)
			var routers []*route.Router
			for range c.clients {
				w.restartClient(route.Config{})
				routers = append(routers, w.router)
			}
			anyFeeder := func(i int) route.Request {
				feeder := w.rand.IntN(diskNodes)
				w.router = routers[i%c.clients]
				return feeders(feeder, feeder)
			}
			w.offer(capacity/4, 20*time.Second, anyFeeder)
			flood := w.offerWithoutWaiting(c.times*capacity, length, anyFeeder)
			fell, served, failed := w.now, 0, 0
			for _, k := range w.offer(capacity/2, 10*time.Second, anyFeeder) {
				if k.began > fell+c.recovery && k.op.Err() != nil {
					failed++
				}
			}
			for _, k := range flood {
				if k.op.Err() == nil && k.began+k.took < fell {
					served++
				}
			}
			t.Log(served, failed)
			if could := capacity * int(length/time.Second); served < could*8/10 || failed > 0 {
				t.Errorf("%d were served, where the disks had time for %d; from %v after the flood, %d failed", served, could, c.recovery, failed)
			}
		})
	}
}

// Its node answers, and refuses every scan since the first few never end.
func TestOldDataIsReadBesideAHungDisk(t *testing.T) {
	w := coldWorld(t)
	serve := w.serve
	w.serve = func(call *route.Call) reply {
		if call.Addr == w.addrs[0] && call.Method == protocol.MethodScan {
			return reply{busy: flow.MaxPause}
		}
		return serve(call)
	}
	failed := 0
	for _, k := range w.offer(24, 60*time.Second, func(i int) route.Request { return feeders(i%diskNodes, i%diskNodes) }) {
		if k.op.Err() != nil {
			failed++
		}
	}
	if failed > 0 {
		t.Errorf("%d queries failed", failed)
	}
}

func TestASilentKeeperDelaysOldDataNoLongerThanNew(t *testing.T) {
	w := coldWorld(t)
	w.serve = nil
	w.offer(10, time.Second, func(int) route.Request { return feeders(0, 0) })
	w.paused[w.addrs[0]] = true
	k := w.startQuery(feeders(0, 0))
	if w.run(); k.op.Err() != nil || k.took > flow.Silence+ms {
		t.Errorf("the query took %v: %v", k.took, k.op.Err())
	}
}

// Its node answers probes, and has room for the scan, which never ends.
func TestKnownBugAQueryWaitsASecondAtAKeeperWhoseReadsHang(t *testing.T) {
	w := coldWorld(t)
	w.serve = nil
	w.offer(10, time.Second, func(int) route.Request { return feeders(0, 0) })
	w.serve = func(call *route.Call) reply {
		answer := w.honest(call)
		if call.Addr == w.addrs[0] && call.Method == protocol.MethodScan {
			answer.takes = time.Minute
		}
		return answer
	}
	k := w.startQuery(feeders(0, 0))
	if w.run(); k.op.Err() != nil || len(k.rows) != 1 || k.took > 1100*ms {
		t.Fatalf("the query has %d rows after %v: %v", len(k.rows), k.took, k.op.Err())
	}
	var symptom error
	if k.took > flow.Silence+ms {
		symptom = fmt.Errorf("the query took %v", k.took)
	}
	knownbug.Shows(t, symptom)
}

// To its client, each looks like a read that hangs. Races would fill the dearer keepers' disks.
func TestSlowScansAmongPromptOnesAreNotRaced(t *testing.T) {
	w := coldWorld(t)
	w.serve = nil
	w.offer(10, time.Second, func(int) route.Request { return feeders(0, 0) })
	scans := 0
	w.serve = func(call *route.Call) reply {
		answer := w.honest(call)
		if call.Method == protocol.MethodScan {
			scans, answer.takes = scans+1, flow.Silence+50*ms
		}
		return answer
	}
	if w.expect(feeders(0, 0)); scans != 1 {
		t.Errorf("%d keepers were asked", scans)
	}
}

// The other keepers have lately been congested, so none is raced against it.
func TestAKeeperThatFailsSlowlyLeavesTimeForTheOthers(t *testing.T) {
	refusal := func(after time.Duration) reply {
		return reply{takes: after, frames: [][]byte{routetest.Encode(&protocol.ScanFrame{Fault: protocol.Fault{Code: protocol.Overloaded}})}}
	}
	for name, failure := range map[string]func(*world) reply{
		"refuses":  func(*world) reply { return refusal(3 * time.Second) },
		"hangs up": func(*world) reply { return reply{takes: 3 * time.Second, cut: true} },
		"refuses after the route has changed": func(w *world) reply {
			w.cluster.Move(feederKey(0), 0, 1, 2, 3, 4)
			w.router.Learn(w.addrs[0], w.cluster.Route(feederKey(0)))
			return refusal(2200 * ms)
		},
	} {
		w := coldWorld(t)
		w.serve = func(call *route.Call) reply {
			answer := w.honest(call)
			answer.report.Congested = call.Addr != w.addrs[0]
			return answer
		}
		for feeder := range diskNodes {
			w.expect(feeders(feeder, feeder))
		}
		w.serve = func(call *route.Call) reply {
			if call.Addr == w.addrs[0] && call.Method == protocol.MethodScan {
				return failure(w)
			}
			return w.honest(call)
		}
		k := w.startQuery(feeders(0, 0))
		if w.run(); k.op.Err() != nil || len(k.rows) != 1 || k.took > 3100*ms {
			t.Errorf("when it %s, the query has %d rows after %v: %v", name, len(k.rows), k.took, k.op.Err())
		}
	}
}

// Each refuses with a newer route, which is no reason to ask the other again before the third, whose order is the dearest.
func TestAReadAsksTheThirdKeeperWhileTwoAreBehind(t *testing.T) {
	for _, patience := range []time.Duration{0, 2 * time.Second} {
		w := coldWorld(t)
		w.restartClient(route.Config{Patience: patience})
		w.expect(feeders(0, 0))
		w.serve = func(call *route.Call) reply {
			if call.Method != protocol.MethodScan || call.Addr == w.addrs[2] {
				return w.honest(call)
			}
			w.cluster.Move(feederKey(0), 0, 1, 2, 3, 4)
			behind := protocol.Fault{Code: protocol.Overloaded, Routes: []cluster.Route{w.cluster.Route(feederKey(0))}}
			return reply{takes: 600 * ms, frames: [][]byte{routetest.Encode(&protocol.ScanFrame{Fault: behind})}}
		}
		w.expect(feeders(0, 0))
	}
}

// Either would serve if it were asked again, and the third has not been asked at all.
func TestAQueryGoesOnWhenSlowKeepersTurnItAwayLate(t *testing.T) {
	w := coldWorld(t)
	w.serve = func(call *route.Call) reply {
		answer := w.honest(call)
		answer.report.Congested = call.Addr == w.addrs[2]
		return answer
	}
	for feeder := range diskNodes {
		w.expect(feeders(feeder, feeder))
	}
	late := w.now + 3500*ms
	w.serve = func(call *route.Call) reply {
		if call.Method != protocol.MethodScan || w.now >= late {
			return w.honest(call)
		}
		return reply{takes: late - w.now, frames: [][]byte{routetest.Encode(&protocol.ScanFrame{Fault: protocol.Fault{Code: protocol.Behind, Message: "its disk is slow"}})}}
	}
	w.expect(feeders(0, 0))
}

package route_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller"
	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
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
		w.Write(callertest.Row(feeder, 1, 10, 1))
		w.Cluster.Split(callertest.FeederKey(feeder))
	}
	w.Cluster.Orders = [...]cluster.Order{cluster.BySeries, cluster.InTiles, cluster.ByTime, 0, 0}
	for f := range diskNodes {
		w.Cluster.Move(callertest.FeederKey(f), f, (f+1)%diskNodes, (f+2)%diskNodes, (f+3)%diskNodes, (f+4)%diskNodes)
	}
	w.RestartClient(route.Config{})
	type job struct{ came, ends time.Duration }
	disks := map[string][]job{}
	w.Serve = func(call *route.Call) callertest.Reply {
		answer := w.Honest(call)
		var request protocol.ScanRequest
		if _, err := request.UnmarshalMsg(call.Request); err != nil || call.Method != protocol.MethodScan {
			return answer
		}
		seats := w.Cluster.Route(request.Selection.Span.Start).Seats
		order := seats[slices.IndexFunc(seats, func(s cluster.Seat) bool { return s.Node.Addr == call.Addr })].Order
		jobs, waited := slices.DeleteFunc(disks[call.Addr], func(j job) bool { return j.ends <= w.Time }), time.Duration(0)
		const places = 8
		if disks[call.Addr] = jobs; len(jobs) > places {
			waited = w.Time - jobs[places].came
		}
		if waited >= flow.Silence {
			return callertest.Reply{Busy: min(waited, flow.MaxPause)}
		}
		if answer.Takes = diskTimes[order]; len(jobs) > 0 {
			answer.Takes += jobs[len(jobs)-1].ends - w.Time
		}
		disks[call.Addr] = append(jobs, job{w.Time, w.Time + answer.Takes})
		answer.Report = flow.Report{Explained: answer.Takes, Congested: waited > flow.QueueTarget}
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
			var routers []*caller.Caller
			for range c.clients {
				w.RestartClient(route.Config{})
				routers = append(routers, w.Caller)
			}
			anyFeeder := func(i int) read.Request {
				feeder := w.Rand.IntN(diskNodes)
				w.Caller = routers[i%c.clients]
				return callertest.Feeders(feeder, feeder)
			}
			w.offer(capacity/4, 20*time.Second, anyFeeder)
			flood := w.offerWithoutWaiting(c.times*capacity, length, anyFeeder)
			fell, served, failed := w.Time, 0, 0
			for _, k := range w.offer(capacity/2, 10*time.Second, anyFeeder) {
				if k.Began > fell+c.recovery && k.Op.Err() != nil {
					failed++
				}
			}
			for _, k := range flood {
				if k.Op.Err() == nil && k.Began+k.Took < fell {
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
	serve := w.Serve
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Addr == w.Addrs[0] && call.Method == protocol.MethodScan {
			return callertest.Reply{Busy: flow.MaxPause}
		}
		return serve(call)
	}
	failed := 0
	for _, k := range w.offer(24, 60*time.Second, func(i int) read.Request { return callertest.Feeders(i%diskNodes, i%diskNodes) }) {
		if k.Op.Err() != nil {
			failed++
		}
	}
	if failed > 0 {
		t.Errorf("%d queries failed", failed)
	}
}

func TestASilentKeeperDelaysOldDataNoLongerThanNew(t *testing.T) {
	w := coldWorld(t)
	w.Serve = nil
	w.offer(10, time.Second, func(int) read.Request { return callertest.Feeders(0, 0) })
	w.Paused[w.Addrs[0]] = true
	k := w.StartQuery(callertest.Feeders(0, 0))
	if w.Run(); k.Op.Err() != nil || k.Took > flow.Silence+ms {
		t.Errorf("the query took %v: %v", k.Took, k.Op.Err())
	}
}

// Its node answers probes, and has room for the scan, which never ends.
func TestKnownBugAQueryWaitsASecondAtAKeeperWhoseReadsHang(t *testing.T) {
	w := coldWorld(t)
	w.Serve = nil
	w.offer(10, time.Second, func(int) read.Request { return callertest.Feeders(0, 0) })
	w.Serve = func(call *route.Call) callertest.Reply {
		answer := w.Honest(call)
		if call.Addr == w.Addrs[0] && call.Method == protocol.MethodScan {
			answer.Takes = time.Minute
		}
		return answer
	}
	k := w.StartQuery(callertest.Feeders(0, 0))
	if w.Run(); k.Op.Err() != nil || len(k.Rows) != 1 || k.Took > 1100*ms {
		t.Fatalf("the query has %d rows after %v: %v", len(k.Rows), k.Took, k.Op.Err())
	}
	var symptom error
	if k.Took > flow.Silence+ms {
		symptom = fmt.Errorf("the query took %v", k.Took)
	}
	knownbug.Shows(t, symptom)
}

// To its client, each looks like a read that hangs. Races would fill the dearer keepers' disks.
func TestSlowScansAmongPromptOnesAreNotRaced(t *testing.T) {
	w := coldWorld(t)
	w.Serve = nil
	w.offer(10, time.Second, func(int) read.Request { return callertest.Feeders(0, 0) })
	scans := 0
	w.Serve = func(call *route.Call) callertest.Reply {
		answer := w.Honest(call)
		if call.Method == protocol.MethodScan {
			scans, answer.Takes = scans+1, flow.Silence+50*ms
		}
		return answer
	}
	if w.Expect(callertest.Feeders(0, 0)); scans != 1 {
		t.Errorf("%d keepers were asked", scans)
	}
}

func farBehindIf(is bool, answer callertest.Reply) callertest.Reply {
	if is {
		answer.Takes, answer.Report = flow.Silence, flow.Report{Explained: flow.Silence, Congested: true}
	}
	return answer
}

// The other keepers have lately been far behind, so none is raced against it.
func TestAKeeperThatFailsSlowlyLeavesTimeForTheOthers(t *testing.T) {
	refusal := func(after time.Duration) callertest.Reply {
		return callertest.Reply{Takes: after, Frames: [][]byte{routetest.Encode(&protocol.ScanFrame{Fault: protocol.Fault{Code: protocol.Overloaded}})}}
	}
	for name, failure := range map[string]func(*world) callertest.Reply{
		"refuses":  func(*world) callertest.Reply { return refusal(3 * time.Second) },
		"hangs up": func(*world) callertest.Reply { return callertest.Reply{Takes: 3 * time.Second, Cut: true} },
		"refuses after the route has changed": func(w *world) callertest.Reply {
			w.Cluster.Move(callertest.FeederKey(0), 0, 1, 2, 3, 4)
			w.Caller.Learn(w.Addrs[0], w.Cluster.Route(callertest.FeederKey(0)))
			return refusal(2200 * ms)
		},
	} {
		w := coldWorld(t)
		w.Serve = func(call *route.Call) callertest.Reply {
			answer := w.Honest(call)
			return farBehindIf(call.Addr != w.Addrs[0], answer)
		}
		for feeder := range diskNodes {
			w.Expect(callertest.Feeders(feeder, feeder))
		}
		w.Serve = func(call *route.Call) callertest.Reply {
			if call.Addr == w.Addrs[0] && call.Method == protocol.MethodScan {
				return failure(w)
			}
			return w.Honest(call)
		}
		k := w.StartQuery(callertest.Feeders(0, 0))
		if w.Run(); k.Op.Err() != nil || len(k.Rows) != 1 || k.Took > 3100*ms {
			t.Errorf("when it %s, the query has %d rows after %v: %v", name, len(k.Rows), k.Took, k.Op.Err())
		}
	}
}

// Each refuses with a newer route, which is no reason to ask the other again before the third, whose order is the dearest.
func TestAReadAsksTheThirdKeeperWhileTwoAreBehind(t *testing.T) {
	for _, patience := range []time.Duration{0, 2 * time.Second} {
		w := coldWorld(t)
		w.RestartClient(route.Config{Patience: patience})
		w.Expect(callertest.Feeders(0, 0))
		w.Serve = func(call *route.Call) callertest.Reply {
			if call.Method != protocol.MethodScan || call.Addr == w.Addrs[2] {
				return w.Honest(call)
			}
			w.Cluster.Move(callertest.FeederKey(0), 0, 1, 2, 3, 4)
			behind := protocol.Fault{Code: protocol.Overloaded, Routes: []cluster.Route{w.Cluster.Route(callertest.FeederKey(0))}}
			return callertest.Reply{Takes: 600 * ms, Frames: [][]byte{routetest.Encode(&protocol.ScanFrame{Fault: behind})}}
		}
		w.Expect(callertest.Feeders(0, 0))
	}
}

// Either would serve if it were asked again, and the third has not been asked at all.
func TestAQueryGoesOnWhenSlowKeepersTurnItAwayLate(t *testing.T) {
	w := coldWorld(t)
	w.Serve = func(call *route.Call) callertest.Reply {
		answer := w.Honest(call)
		return farBehindIf(call.Addr == w.Addrs[2], answer)
	}
	for feeder := range diskNodes {
		w.Expect(callertest.Feeders(feeder, feeder))
	}
	late := w.Time + 3500*ms
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method != protocol.MethodScan || w.Time >= late {
			return w.Honest(call)
		}
		return callertest.Reply{Takes: late - w.Time, Frames: [][]byte{routetest.Encode(&protocol.ScanFrame{Fault: protocol.Fault{Code: protocol.Behind, Message: "its disk is slow"}})}}
	}
	w.Expect(callertest.Feeders(0, 0))
}

// On a small machine, any burst of writes makes a few answers congested.
func TestAFullKeepersQueriesGoToPeersThatAreSeldomCongested(t *testing.T) {
	for name, full := range map[string]func(callertest.Reply) callertest.Reply{
		"refuses": func(callertest.Reply) callertest.Reply { return callertest.Reply{Busy: flow.MaxPause} },
		"hangs":   func(answer callertest.Reply) callertest.Reply { answer.Takes = time.Minute; return answer },
	} {
		w := coldWorld(t)
		w.RestartClient(route.Config{Patience: 3 * time.Second})
		answers := map[string]int{}
		w.Serve = func(call *route.Call) callertest.Reply {
			answer := w.Honest(call)
			if call.Method != protocol.MethodScan {
				return answer
			} else if call.Addr == w.Addrs[0] {
				return full(answer)
			}
			answer.Report.Congested = answers[call.Addr]%20 == 0
			answers[call.Addr]++
			return answer
		}
		failed := 0
		var last error
		for _, k := range w.offer(50, 20*time.Second, func(int) read.Request { return callertest.Feeders(0, 0) }) {
			if err := k.Op.Err(); err != nil {
				failed, last = failed+1, err
			}
		}
		if failed > 0 {
			t.Errorf("when it %s, %d of 1,000 queries failed, the last with: %v", name, failed, last)
		}
	}
}

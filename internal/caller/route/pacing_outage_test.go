package route_test

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/wire/protocol"
)

// Nine operations in ten are for a range with no majority. Its nodes also serve the sound range, so they never fall silent.
func TestARangeWithNoMajorityShutsNoGate(t *testing.T) {
	t.Parallel()
	for _, writes := range []bool{false, true} {
		for _, rate := range []time.Duration{100, 2000} {
			w := warmWorld(t)
			w.Cluster.Move(callertest.FeederKey(3), 5, 6, 7, 8, 9)
			w.Write(callertest.Row(2, 20, 1, 100), callertest.Row(3, 30, 1, 100))
			down, fault := w.Cluster.Route(callertest.FeederKey(2)).ID, protocol.Fault{Code: protocol.Unavailable}
			w.Serve = func(call *route.Call) callertest.Reply {
				var refusal []byte
				if call.Method == protocol.MethodScan && routetest.Decode[protocol.ScanRequest](call.Request).Range == down {
					refusal = routetest.Encode(&protocol.ScanFrame{Fault: fault, Last: true})
				} else if call.Method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Range == down {
					refusal = routetest.Encode(&protocol.WriteReply{Results: []protocol.WriteResult{{Fault: fault}}})
				} else {
					return w.Honest(call)
				}
				return callertest.Reply{Frames: [][]byte{refusal}, Takes: time.Second, Report: flow.Report{Explained: time.Second}}
			}
			var sound []*callertest.Task
			for i, end := int64(0), w.Time+5*time.Second; w.Time < end; i++ {
				feeder := 2
				if i%10 == 0 {
					feeder = 3
				}
				var k *callertest.Task
				if writes {
					k = w.StartWrite([]routetest.Row{callertest.Row(feeder, 10*feeder, 1000+i, float64(1000+i))}, 3500*ms)
				} else {
					k = w.StartQuery(callertest.Feeders(feeder, feeder))
				}
				if w.Sleep(time.Second / rate); feeder == 3 {
					sound = append(sound, k)
				}
			}
			w.Run()
			failed := 0
			for _, k := range sound {
				if k.Op.Err() != nil {
					failed++
				}
			}
			if failed > 0 {
				t.Errorf("with writes %v, at %d a second, %d of %d for the sound range failed", writes, rate, failed, len(sound))
			}
		}
	}
}

// Its queries leave the client so little of its cores that it hears every answer late, however few calls it makes.
func TestAClientsQueriesFailNoneOfItsWrites(t *testing.T) {
	w := warmWorld(t)
	w.Delay = func(string) time.Duration { return 300 * ms }
	var writes []*callertest.Task
	for i, end := int64(0), w.Time+12*time.Second; w.Time < end; i++ {
		writes = append(writes, w.StartWrite([]routetest.Row{callertest.Row(2, 20, 1000+i, float64(1000+i))}, 5*time.Second))
		w.StartQuery(callertest.Feeders(1, 1))
		w.Sleep(4 * ms)
	}
	w.Run()
	if failed := slices.DeleteFunc(writes, func(k *callertest.Task) bool { return k.Op.Err() == nil }); len(failed) > 0 {
		t.Errorf("%d writes failed: %v", len(failed), failed[0].Op.Err())
	}
}

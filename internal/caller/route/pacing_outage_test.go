package route_test

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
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
			w.cluster.Move(feederKey(3), 5, 6, 7, 8, 9)
			w.write(row(2, 20, 1, 100), row(3, 30, 1, 100))
			down, fault := w.cluster.Route(feederKey(2)).ID, protocol.Fault{Code: protocol.Unavailable}
			w.serve = func(call *route.Call) reply {
				var refusal []byte
				if call.Method == protocol.MethodScan && routetest.Decode[protocol.ScanRequest](call.Request).Range == down {
					refusal = routetest.Encode(&protocol.ScanFrame{Fault: fault, Last: true})
				} else if call.Method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Range == down {
					refusal = routetest.Encode(&protocol.WriteReply{Results: []protocol.WriteResult{{Fault: fault}}})
				} else {
					return w.honest(call)
				}
				return reply{frames: [][]byte{refusal}, takes: time.Second, report: flow.Report{Explained: time.Second}}
			}
			var sound []*task
			for i, end := int64(0), w.now+5*time.Second; w.now < end; i++ {
				feeder := 2
				if i%10 == 0 {
					feeder = 3
				}
				var k *task
				if writes {
					k = w.startWrite([]routetest.Row{row(feeder, 10*feeder, 1000+i, float64(1000+i))}, 3500*ms)
				} else {
					k = w.startQuery(feeders(feeder, feeder))
				}
				if w.sleep(time.Second / rate); feeder == 3 {
					sound = append(sound, k)
				}
			}
			w.run()
			failed := 0
			for _, k := range sound {
				if k.op.Err() != nil {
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
	w.delay = func(string) time.Duration { return 300 * ms }
	var writes []*task
	for i, end := int64(0), w.now+12*time.Second; w.now < end; i++ {
		writes = append(writes, w.startWrite([]routetest.Row{row(2, 20, 1000+i, float64(1000+i))}, 5*time.Second))
		w.startQuery(feeders(1, 1))
		w.sleep(4 * ms)
	}
	w.run()
	if failed := slices.DeleteFunc(writes, func(k *task) bool { return k.op.Err() == nil }); len(failed) > 0 {
		t.Errorf("%d writes failed: %v", len(failed), failed[0].op.Err())
	}
}

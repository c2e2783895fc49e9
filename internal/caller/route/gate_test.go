package route_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/wire/protocol"
)

// collect offers writes of one point to a feeder at an even rate. With newMeters, each takes three calls in turn.
func (w *world) collect(feeder, rate int, length time.Duration, newMeters bool) (writes []*callertest.Task) {
	for end := w.Time + length; w.Time < end; w.Sleep(time.Second / time.Duration(rate)) {
		point := callertest.Row(feeder, 10*feeder, int64(w.Time), float64(w.Time))
		if newMeters {
			point.Meter = fmt.Sprint(int64(w.Time))
		}
		writes = append(writes, w.StartWrite([]routetest.Row{point}, 6*time.Second))
	}
	return writes
}

// slowSaves has the nodes take so long over each write, and say that they did.
func (w *world) slowSaves(takes time.Duration) {
	w.Serve = func(call *route.Call) callertest.Reply {
		answer := w.Honest(call)
		if call.Method == protocol.MethodWrite {
			answer.Takes, answer.Report = takes, flow.Report{Explained: takes}
		}
		return answer
	}
}

func wantSavedWithin(t *testing.T, writes []*callertest.Task, limit time.Duration) {
	t.Helper()
	var failed int
	var longest time.Duration
	var err error
	for _, k := range writes {
		if longest = max(longest, k.Took); k.Op.Err() != nil {
			failed, err = failed+1, k.Op.Err()
		}
	}
	if t.Logf("the slowest took %v", longest); failed > 0 || longest > limit {
		t.Errorf("%d of %d writes failed, and %v was allowed: %v", failed, len(writes), limit, err)
	}
}

// No write ends for seconds, but nothing waits in any line.
func TestWritesThatBecomeSlowShutNoGate(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{400 * ms, time.Second} {
		w := warmWorld(t)
		w.collect(2, 12, time.Second, true)
		w.slowSaves(takes)
		writes := w.collect(2, 12, 15*time.Second, true)
		w.Run()
		wantSavedWithin(t, writes, 4*takes+flow.Late)
	}
}

// The client has no CPU in the overload, and hears every answer late.
func TestWritesAreServedTwoSecondsAfterAnOverload(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{8, 40} {
		for _, takes := range []time.Duration{100 * ms, 300 * ms, 500 * ms} {
			w := warmWorld(t)
			w.slowSaves(takes)
			w.collect(2, rate, 15*time.Second, true)
			near := w.Delay
			w.Delay = func(string) time.Duration { return 800 * ms }
			w.collect(2, rate, 20*time.Second, true)
			w.Delay = near
			w.collect(2, rate, 2*time.Second, true)
			writes := w.collect(2, rate, 10*time.Second, true)
			w.Run()
			wantSavedWithin(t, writes, 6*time.Second)
		}
	}
}

// All of the client's recent writes are for the stuck range, so none has shown that others would be prompt.
func TestAStuckRangeHoldsUpNoWriteToAnother(t *testing.T) {
	t.Parallel()
	for _, code := range []protocol.Code{protocol.Unavailable, protocol.Overloaded} { // as with no majority, and with full disks
		for _, rate := range []int{10, 60} {
			w := warmWorld(t)
			w.Cluster.Move(callertest.FeederKey(3), 5, 6, 7, 8, 9)
			w.Write(callertest.Row(2, 20, 1, 100), callertest.Row(3, 30, 1, 100))
			stuck := w.Cluster.Route(callertest.FeederKey(2)).ID
			w.Serve = func(call *route.Call) callertest.Reply {
				if call.Method != protocol.MethodWrite || routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Range != stuck {
					return w.Honest(call)
				}
				return callertest.Reply{Frames: [][]byte{routetest.Encode(&protocol.WriteReply{Results: []protocol.WriteResult{{Fault: protocol.Fault{Code: code}}}})}}
			}
			var sound []*callertest.Task
			for range 3 {
				w.collect(2, rate, 3*time.Second, false)
				sound = append(sound, w.collect(3, 1000, ms, false)...)
			}
			w.Run()
			wantSavedWithin(t, sound, flow.Late)
		}
	}
}

// The gate is not calm, since an answer is still late now and then. But it is widening, so its line's pace so far says nothing.
func TestNoWriteIsRefusedByThePaceOfAnOverloadThatIsOver(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{50 * ms, 100 * ms, 150 * ms, 200 * ms} {
		w := warmWorld(t)
		w.slowSaves(takes)
		w.Delay = func(string) time.Duration { return 800 * ms }
		w.collect(2, 40, 20*time.Second, true)
		lateAt := w.Time
		w.Delay = func(string) time.Duration {
			if w.Time < lateAt {
				return ms
			}
			lateAt = w.Time + 700*ms
			return 2 * flow.Late
		}
		w.collect(2, 150, 2*time.Second, true) // its callers catch up
		var writes []*callertest.Task
		for range 10 {
			writes = append(writes, w.collect(2, 1000, 20*ms, true)...)
			w.Sleep(500 * ms)
		}
		w.Run()
		wantSavedWithin(t, writes, 6*time.Second)
	}
}

package route_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/wire/protocol"
)

// collect offers writes of one point to a feeder at an even rate. With newMeters, each takes three calls in turn.
func (w *world) collect(feeder, rate int, length time.Duration, newMeters bool) (writes []*task) {
	for end := w.now + length; w.now < end; w.sleep(time.Second / time.Duration(rate)) {
		point := row(feeder, 10*feeder, int64(w.now), float64(w.now))
		if newMeters {
			point.Meter = fmt.Sprint(int64(w.now))
		}
		writes = append(writes, w.startWrite([]routetest.Row{point}, 6*time.Second))
	}
	return writes
}

// slowSaves has the nodes take so long over each write, and say that they did.
func (w *world) slowSaves(takes time.Duration) {
	w.serve = func(call *route.Call) reply {
		answer := w.honest(call)
		if call.Method == protocol.MethodWrite {
			answer.takes, answer.report = takes, flow.Report{Explained: takes}
		}
		return answer
	}
}

func wantSavedWithin(t *testing.T, writes []*task, limit time.Duration) {
	t.Helper()
	var failed int
	var longest time.Duration
	var err error
	for _, k := range writes {
		if longest = max(longest, k.took); k.op.Err() != nil {
			failed, err = failed+1, k.op.Err()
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
		w.run()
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
			near := w.delay
			w.delay = func(string) time.Duration { return 800 * ms }
			w.collect(2, rate, 20*time.Second, true)
			w.delay = near
			w.collect(2, rate, 2*time.Second, true)
			writes := w.collect(2, rate, 10*time.Second, true)
			w.run()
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
			w.cluster.Move(feederKey(3), 5, 6, 7, 8, 9)
			w.write(row(2, 20, 1, 100), row(3, 30, 1, 100))
			stuck := w.cluster.Route(feederKey(2)).ID
			w.serve = func(call *route.Call) reply {
				if call.Method != protocol.MethodWrite || routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Range != stuck {
					return w.honest(call)
				}
				return reply{frames: [][]byte{routetest.Encode(&protocol.WriteReply{Results: []protocol.WriteResult{{Fault: protocol.Fault{Code: code}}}})}}
			}
			var sound []*task
			for range 3 {
				w.collect(2, rate, 3*time.Second, false)
				sound = append(sound, w.collect(3, 1000, ms, false)...)
			}
			w.run()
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
		w.delay = func(string) time.Duration { return 800 * ms }
		w.collect(2, 40, 20*time.Second, true)
		lateAt := w.now
		w.delay = func(string) time.Duration {
			if w.now < lateAt {
				return ms
			}
			lateAt = w.now + 700*ms
			return 2 * flow.Late
		}
		w.collect(2, 150, 2*time.Second, true) // its callers catch up
		var writes []*task
		for range 10 {
			writes = append(writes, w.collect(2, 1000, 20*ms, true)...)
			w.sleep(500 * ms)
		}
		w.run()
		wantSavedWithin(t, writes, 6*time.Second)
	}
}

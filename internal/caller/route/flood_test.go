package route_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/lab/knownbug"
	"meterline/internal/wire/protocol"
)

// leadersWorld has a range and a leader for each of its feeders. A leader saves one write at a time, and takes its feeder's cost over it.
func leadersWorld(t *testing.T, costs ...time.Duration) *world {
	w, _ := spreadWorld(t)
	costAt, freeAt := map[string]time.Duration{}, map[string]time.Duration{}
	for feeder, cost := range costs {
		w.Write(callertest.Row(feeder, 1, 11, 1))
		costAt[w.Cluster.Route(callertest.FeederKey(feeder)).Seats[0].Node.Addr] = cost
	}
	w.Serve = func(call *route.Call) callertest.Reply {
		wait := max(freeAt[call.Addr]-w.Time, 0)
		if call.Method != protocol.MethodWrite {
			return w.Honest(call)
		} else if wait > 2*flow.Late {
			return callertest.Reply{Busy: wait}
		}
		answer := w.Honest(call)
		answer.Takes = wait + costAt[call.Addr]
		answer.Report, freeAt[call.Addr] = flow.Report{Explained: answer.Takes, Congested: wait > flow.Late}, w.Time+answer.Takes
		return answer
	}
	return w
}

// flood offers writes at an even rate, to the given feeders in turn.
func (w *world) flood(rate int, length time.Duration, feeders ...int) (writes []*callertest.Task) {
	for end := w.Time + length; w.Time < end; w.Sleep(time.Second / time.Duration(rate)) {
		point := callertest.Row(feeders[len(writes)%len(feeders)], 1, 12, 1)
		writes = append(writes, w.StartWrite([]routetest.Row{point}, 5*time.Second))
	}
	return writes
}

// Prompt answers from the quicker leaders must not open the gate to all that come for the slower ones.
func TestAFloodOfWritesWaitsAtTheGateThoughSomeLeadersArePrompt(t *testing.T) {
	t.Parallel()
	const capacity = 50 + 100 + 2*200 // of the four that the flood fills
	w := leadersWorld(t, 20*ms, 10*ms, 5*ms, 5*ms, ms/2, ms/2)
	all := []int{0, 1, 2, 3, 4, 5}
	w.flood(2400, 6*time.Second, all...)
	during := w.flood(2400, 4*time.Second, all...)
	w.flood(120, 2*time.Second, all...)
	after := w.flood(120, 3*time.Second, all...)
	w.Run()
	var waits []time.Duration
	for i, k := range during {
		if i%len(all) < 4 && k.Op.Err() == nil {
			waits = append(waits, k.Took)
		}
	}
	if len(waits) < 4*capacity*9/10 {
		t.Fatalf("the full leaders saved %d writes, and have time for %d", len(waits), 4*capacity)
	}
	if slices.Sort(waits); waits[len(waits)/2] > time.Second {
		t.Errorf("half of the writes that they saved took over %v", waits[len(waits)/2])
	}
	wantSavedWithin(t, after, flow.Entrance(flow.Write).Late)
}

func TestAFloodOfWritesToOneRangeHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	w := leadersWorld(t, 10*ms, ms)
	var sound []*callertest.Task
	writes := w.flood(1000, 10*time.Second, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1)
	for i := 9; i < len(writes); i += 10 {
		sound = append(sound, writes[i])
	}
	w.Run()
	wantSavedWithin(t, sound, 3*flow.Late)
}

// The gate takes a line of two thirds of its writes' time, and then serves it at full speed.
func TestKnownBugTheBacklogOfAShortFloodOutlastsTwoSeconds(t *testing.T) {
	t.Parallel()
	w := leadersWorld(t, 10*ms, 10*ms)
	w.flood(600, 2*time.Second, 0, 1)
	w.flood(100, 2*time.Second, 0, 1)
	after := w.flood(100, time.Second, 0, 1)
	w.Run()
	var symptom error
	if slow := slices.DeleteFunc(after, func(k *callertest.Task) bool { return k.Op.Err() == nil && k.Took < flow.Late }); len(slow) > 0 {
		symptom = fmt.Errorf("%d of 100 writes failed or were late in the third second after the flood", len(slow))
	}
	knownbug.Shows(t, symptom)
}

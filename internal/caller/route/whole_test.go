package route_test

import (
	"errors"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/wire/protocol"
)

// sum is a query of several reads in turn, whose caller waits for 5 s.
type sum struct {
	*callertest.Task
	whole *route.Whole
	read  *callertest.Task
	// So many reads have yet to begin.
	left    int
	request read.Request
	err     error
	ended   bool
}

func (w *world) startSum(request read.Request, reads int) *sum {
	s := &sum{Task: &callertest.Task{World: w.World}, left: reads, request: request}
	s.whole = w.Caller.Whole(s.Task, &read.Request{Spans: request.Spans, Digest: &digest.Spec{Increase: true}})
	s.request.Whole = s.whole
	s.Begin(s.whole)
	w.After(0, func() { w.advance(s) })
	return s
}

func (w *world) advance(s *sum) {
	switch {
	case w.Time > s.Began+5*time.Second:
		s.err = errors.New("out of time")
	case !s.Ended || s.read != nil && !s.read.Ended:
	case s.whole.Err() != nil:
		s.err = s.whole.Err()
	case s.read != nil && s.read.Op.Err() != nil:
		s.err = s.read.Op.Err()
	default:
		if s.left--; s.left >= 0 {
			s.read = w.StartQuery(s.request)
		}
	}
	if s.ended = s.err != nil || s.left < 0; s.ended {
		s.whole.Leave(w.Time)
	} else {
		w.After(2*ms, func() { w.advance(s) })
	}
}

// slowScans gives each node one core, on which a scan takes so long.
func (w *world) slowScans(cost time.Duration) {
	freeAt := map[string]time.Duration{}
	w.Serve = func(call *route.Call) callertest.Reply {
		answer, wait := w.Honest(call), max(freeAt[call.Addr]-w.Time, 0)
		if call.Method != protocol.MethodScan {
			return answer
		} else if wait > 2*flow.QueueTarget {
			return callertest.Reply{Busy: wait}
		}
		answer.Takes, freeAt[call.Addr] = wait+cost, w.Time+wait+cost
		answer.Report = flow.Report{Explained: answer.Takes, Congested: wait > flow.QueueTarget}
		return answer
	}
}

func TestQueriesOfManyReadsAreFinishedOrRefusedWhole(t *testing.T) {
	t.Parallel()
	const reads, cost, length = 20, 10 * ms, 20 * time.Second
	const capacity = int(3 * length / (reads * cost))
	w, byFeeder := spreadWorld(t)
	w.slowScans(cost)
	var sums []*sum
	for range 3 * capacity {
		sums = append(sums, w.startSum(byFeeder(1), reads))
		w.Sleep(length / time.Duration(3*capacity))
	}
	w.Sleep(6 * time.Second)
	served, wasted := 0, 0
	for _, s := range sums {
		if s.err == nil {
			served++
		} else if s.read != nil {
			wasted++
		}
	}
	if served < capacity*8/10 || wasted > capacity/20 {
		t.Errorf("%d were served where there is time for %d, and %d failed after they had begun", served, capacity, wasted)
	}
}

func TestQueriesOfManyReadsForARangeThatIsDownHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	w, byFeeder := spreadWorld(t)
	for _, seat := range w.Cluster.Route(callertest.FeederKey(1)).Seats {
		w.Paused[seat.Node.Addr] = true
	}
	var sound []*sum
	for range 40 {
		for range 9 {
			w.startSum(byFeeder(1), 3)
			w.Sleep(25 * ms)
		}
		sound = append(sound, w.startSum(byFeeder(40), 3))
	}
	w.Sleep(6 * time.Second)
	for i, s := range sound {
		if s.err != nil || s.Took > time.Second {
			t.Fatalf("query %d of a sound range waited %v for its place: %v", i, s.Took, s.err)
		}
	}
}

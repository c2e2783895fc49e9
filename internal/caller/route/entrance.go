package route

import (
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/points/keys"
)

// An operation is let in whole, by the router's gate for queries or that for writes, unless the request that it is part of already has
// a pass. A query holds its place until its first calls are answered, and a write until it ends.

// Passing is a Network whose operation may be part of a request that has been let in.
type Passing interface {
	// Pass returns nil if it is not.
	Pass() flow.Pass
	// InTheWay reports whether other requests lack the memory that this one holds.
	InTheWay() bool
}

// entrance is an operation's part in that. Router.mu guards it.
type entrance struct {
	// One of gate and outer is set while the operation holds a place, or waits for one.
	gate   *flow.Window
	outer  flow.Pass
	ticket flow.Ticket
	// passedOver means that one of its calls was, and that the gate has been told.
	passedOver bool
	// renewed means that it has met a sign of load.
	renewed bool
	// unheard counts its calls that have had no answer.
	unheard int
	// It came at cameAt, and its age counts from admittedAt.
	cameAt, admittedAt time.Duration
	// inLine is the longest that an answered call had to wait here, and onTheWay the least that one was held up after that.
	inLine, onTheWay time.Duration
}

// admit reports whether the operation may begin, or else is refused for good. With neither, it is woken later.
func (e *env) admit(gate *flow.Window, deadline time.Duration, lane func() uint64) (admitted, refused bool) {
	r, in := e.router, &e.entrance
	var part uint64
	if !e.arrived {
		e.arrived, in.cameAt, in.admittedAt = true, e.now, e.now
		if in.outer = e.outerPass(); in.outer != nil {
			e.admitted, in.admittedAt = true, e.now-in.outer.Age()
		}
		if e.passed = e.admitted; !e.admitted {
			part = lane()
		}
	}
	if e.admitted && (e.passed || e.now < in.admittedAt+flow.Silence) {
		return true, false
	}
	r.mu.Lock()
	defer r.unlock(e.now)
	// Those who hold places see to it that they lose them. The many who wait look seldom, in case nobody steps those.
	if gate.Advance(e.now); e.admitted {
		e.passed = in.gate == nil
		return true, false
	}
	if in.gate == nil {
		in.gate, in.ticket = gate, flow.Ticket{Lane: flow.Lane{Part: part}, Deadline: deadline, Wake: e.net.Wake}
		if !e.isWrite() || !r.throttle.inUse() { // carried writes are long silent on purpose
			gate.NarrowIfSilent(e.now)
		}
		refused = !gate.Enter(e.now, &in.ticket)
	}
	if e.admitted, in.admittedAt = in.ticket.Granted(), e.now; !e.admitted {
		e.wake = min(in.ticket.Deadline, e.now+flow.Memory)
	}
	return e.admitted, refused || !e.admitted && e.due(in.ticket.Deadline)
}

func (e *env) outerPass() flow.Pass {
	if passing, ok := e.net.(Passing); ok {
		return passing.Pass()
	}
	return nil
}

func (e *env) inTheWay() bool {
	passing, ok := e.net.(Passing)
	return ok && passing.InTheWay()
}

// LaneOf returns the range in which a query is thought to begin, or zero.
func (r *Router) LaneOf(spans []keys.Span, meters []string) uint64 {
	if len(spans) > 0 {
		return r.laneAt(spans[0].Start)
	}
	if len(meters) > 0 {
		if feeders := r.guess(meters[0]).feeders; len(feeders) > 0 {
			return r.laneAt(keys.Meter(feeders[0], meters[0]).Start)
		}
	}
	return 0
}

func (r *Router) laneAt(key keys.Key) uint64 {
	if at := r.lookup(key); at.route != nil {
		return uint64(at.route.ID)
	}
	return 0
}

func (e *env) isWrite() bool { return e.deadline != 0 }

// leave follows the end of the operation.
func (e *env) leave() {
	if !e.arrived { // as with most queries in an outage, which copies answer
		return
	}
	e.router.mu.Lock()
	defer e.router.unlock(e.now)
	if in := &e.entrance; e.isWrite() && e.now >= e.deadline && in.unheard == 0 && !in.renewed {
		in.standAside(e.now) // it has spent its time being refused, which says nothing of load
	} else if e.isWrite() && in.onTheWay > 0 && !in.ticket.Stuck() {
		if in.report(e.now); in.gate != nil {
			in.gate.Ended(e.now, e.now-in.admittedAt, e.deadline-in.cameAt)
		}
	}
	e.entrance.pass(e.now)
}

// report tells whatever let the operation in how it has fared.
func (in *entrance) report(now time.Duration) {
	if in.outer != nil {
		in.outer.Delayed(in.inLine + in.onTheWay)
	} else if in.gate != nil {
		in.gate.Answered(now, in.admittedAt, in.inLine+in.onTheWay, false)
	}
}

// reportPassedOver is for a call that may never be answered, of which the gate must hear now.
func (in *entrance) reportPassedOver(now time.Duration) {
	if in.passedOver = true; in.outer != nil {
		in.outer.Delayed(flow.MaxPause)
	} else if in.gate != nil {
		in.gate.HeldUp(now, in.admittedAt)
	}
}

func (in *entrance) renew(now time.Duration) {
	if in.renewed = true; in.outer != nil {
		in.outer.Renew()
	} else if in.gate != nil {
		in.gate.Renew(now, &in.ticket)
	}
}

func (in *entrance) standAside(now time.Duration) {
	if in.outer != nil {
		in.outer.StandAside()
	}
	in.pass(now)
}

func (in *entrance) pass(now time.Duration) {
	if in.gate != nil {
		in.gate.Leave(now, &in.ticket)
	}
	in.gate, in.outer = nil, nil
}

// Age returns how long ago the call's request was let in. With its class, that is its priority. Any goroutine may call it.
func (c *Call) Age(now time.Duration) time.Duration {
	if c.forMany {
		return flow.Eldest
	}
	return min(max(now-c.ticket.Began, 0), flow.Eldest/2)
}

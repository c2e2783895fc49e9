package route

import (
	"slices"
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

// Changing is a Network whose reads may be for a change: a write, or an admin's act.
type Changing interface {
	ForChange() bool
}

// changes is the flow.Lane.Sender of such reads. They and the queries get equal numbers of places, so a flood of either leaves the other half.
const changes = "changes"

// LineUpWithChanges takes a read out of the lines of queries, at the gate and for each node, if it is for a change.
func (e *Env) LineUpWithChanges() {
	if net, ok := e.Net.(Changing); ok && net.ForChange() {
		e.entrance.sender, e.Owed = changes, true
	}
}

// entrance is an operation's part in that. Router.mu guards it.
type entrance struct {
	// One of gate, outer and whole is set while the operation holds a place, or waits for one.
	gate   *flow.Window
	outer  flow.Pass
	whole  *Whole
	ticket flow.Ticket
	// sender is that of all its tickets.
	sender string
	// passedOver means that one of its calls was, and that the gate has been told.
	passedOver bool
	// renewed means that it has met a sign of load.
	renewed bool
	// unheard counts its calls that have had no answer.
	unheard int
	// queued has the calls of a write that have had to stand in line.
	queued []*Call
	// It came at cameAt, and its age counts from admittedAt.
	cameAt, admittedAt time.Duration
	// inLine is the longest that an answered call had to wait here, and onTheWay the least that one was held up after that.
	inLine, onTheWay time.Duration
}

// Admit reports whether the operation may begin, or else is refused for good. With neither, it is woken later.
// meansSilence, if set, reports whether those who have places are long silent on purpose.
func (e *Env) Admit(gate *flow.Window, deadline time.Duration, lane func() uint64, meansSilence func() bool) (admitted, refused bool) {
	r, in := e.Router, &e.entrance
	var part uint64
	if !e.arrived {
		e.arrived, in.cameAt, in.admittedAt = true, e.Now, e.Now
		if in.outer = e.OuterPass(); in.outer != nil {
			e.Admitted, in.admittedAt = true, e.Now-in.outer.Age()
		} else if in.whole = e.Whole; in.whole != nil {
			e.Admitted, in.admittedAt = true, in.whole.AdmittedAt()
		}
		if e.passed = e.Admitted; !e.Admitted {
			part = lane()
		}
	}
	if in.whole != nil {
		in.whole.keep(e)
	}
	if e.Admitted && (e.passed || e.Now < in.admittedAt+flow.Silence) {
		return true, false
	}
	r.mu.Lock()
	defer r.unlock(e.Now)
	// Those who hold places see to it that they lose them. The many who wait look seldom, in case nobody steps those.
	in.reportQueued(e.Now)
	if gate.Advance(e.Now); e.Admitted {
		e.passed = in.gate == nil
		return true, false
	}
	if in.gate == nil {
		in.gate, in.ticket = gate, flow.Ticket{Lane: flow.Lane{Sender: in.sender, Part: part}, Deadline: deadline, Wake: e.Net.Wake}
		if meansSilence == nil || !meansSilence() {
			gate.NarrowIfSilent(e.Now)
		}
		refused = !gate.Enter(e.Now, &in.ticket)
	}
	if e.Admitted, in.admittedAt = in.ticket.Granted(), e.Now; !e.Admitted {
		e.WakeAt = min(in.ticket.Deadline, e.Now+flow.Memory)
	}
	return e.Admitted, refused || !e.Admitted && e.Due(in.ticket.Deadline)
}

// AdmitWrite is Admit at the gate of writes.
func (e *Env) AdmitWrite(lane func() uint64, meansSilence func() bool) (admitted, refused bool) {
	return e.Admit(&e.Router.writeGate, e.Deadline, lane, meansSilence)
}

// BypassGate lets the operation begin with no place at a gate.
func (e *Env) BypassGate() { e.Admitted, e.passed = true, true }

// AdmittedAt is when the operation was let in.
func (e *Env) AdmittedAt() time.Duration { return e.entrance.admittedAt }

// OuterPass returns that of the request which the operation is part of, or nil.
func (e *Env) OuterPass() flow.Pass {
	if passing, ok := e.Net.(Passing); ok {
		return passing.Pass()
	}
	return nil
}

// InTheWay reports whether other requests lack the memory that this one holds.
func (e *Env) InTheWay() bool {
	passing, ok := e.Net.(Passing)
	return ok && passing.InTheWay()
}

// LaneAt returns the cached range of a key, or zero.
func (r *Router) LaneAt(key keys.Key) uint64 {
	if at := r.Lookup(key); at.Route != nil {
		return uint64(at.Route.ID)
	}
	return 0
}

func (e *Env) isWrite() bool { return e.Deadline != 0 }

// Leave follows the end of the operation.
func (e *Env) Leave() {
	if !e.arrived { // as with most queries in an outage, which copies answer
		return
	}
	e.Router.mu.Lock()
	defer e.Router.unlock(e.Now)
	if in := &e.entrance; e.isWrite() && e.Now >= e.Deadline && in.unheard == 0 && !in.renewed {
		in.standAside(e.Now) // it has spent its time being refused, which says nothing of load
	} else if e.isWrite() && in.onTheWay > 0 && !in.ticket.Stuck() {
		if in.report(e.Now); in.gate != nil {
			in.gate.Ended(e.Now, e.Now-in.admittedAt, e.Deadline-in.cameAt)
		}
	}
	e.entrance.pass(e.Now)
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

// reportQueued tells the gate whether a write stands in line for a node that is answering. One that waits for a silent node must lose its place.
func (in *entrance) reportQueued(now time.Duration) {
	if len(in.queued) == 0 || in.gate == nil {
		return
	}
	in.queued = slices.DeleteFunc(in.queued, func(c *Call) bool { return c.heard || c.ticket.Granted() })
	in.gate.Queued(now, &in.ticket, slices.ContainsFunc(in.queued, func(c *Call) bool { return !c.window().Silent(now) }))
}

func (in *entrance) renew(now time.Duration) {
	if in.renewed = true; in.outer != nil {
		in.outer.Renew()
	} else if in.whole != nil && in.whole.holds(now) {
		in.whole.entrance.renew(now)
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
	if c.ForMany {
		return flow.Eldest
	}
	return min(max(now-c.ticket.Began, 0), flow.Eldest/2)
}

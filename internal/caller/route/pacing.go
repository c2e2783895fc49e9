package route

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

// A client has a flow.Window for each node and class of call, which keeps a busy node's excess here.
// A flood of one range leaves that node's other ranges their share of it.
//
// A place is freed when the answer arrives, and the next call leaves then. Neither waits
// for an operation to be stepped, or a caller who reads slowly would hold up the rest.

var errInLine = errors.New("busy, and this client's earlier calls to it would use up the time")

// paced is a call's part in that. Router.mu guards it.
type paced struct {
	node   *node
	ticket flow.Ticket
	// SentAt is when it last left, or is due to. It is zero while the call is in line.
	SentAt         time.Duration
	refusals       int
	heard, ofWrite bool
	// lengthy means that its node took long over it.
	lengthy bool
	// TurnAt is when a call that was spaced left, or is due to. It owes nothing before.
	TurnAt published
	// Pause is that of its answer's report.
	Pause time.Duration
}

// unlock releases mu, and then sends the calls that have been given places meanwhile.
func (r *Router) unlock(now time.Duration) {
	granted := r.granted
	r.granted = nil
	waits := make([]time.Duration, len(granted))
	for i, call := range granted {
		call.SentAt = call.takeTurn(now)
		waits[i] = call.SentAt - now
		call.env.entrance.reportQueued(now)
	}
	r.mu.Unlock()
	for i, call := range granted {
		call.Stream.SendAfter(waits[i])
	}
}

// enter reports whether a new call may leave at once. If not, it has failed or is in line.
func (e *Env) enter(call *Call) bool {
	r := e.Router
	r.mu.Lock()
	defer r.unlock(e.Now)
	call.node, call.ofWrite = r.health.node(call.Addr), e.isWrite()
	call.ticket = flow.Ticket{
		Lane: flow.Lane{Sender: e.entrance.sender, Part: uint64(call.ForRange)}, Stage: e.stage(call), Began: e.began(), Deadline: cmp.Or(e.Deadline, e.Now+r.patience),
		Wake: func() { r.granted = append(r.granted, call) },
	}
	if e.entrance.unheard++; call.Method == protocol.MethodScan {
		call.node.scans++
	}
	if e.entrance.unheard == 1 || call.Method == protocol.MethodWrite {
		r.budget.Earn()
	}
	// Silence narrows the gate of writes. Those that are in must go on, or calls that hang would use up their time in this line.
	if gated := call.ofWrite && e.entrance.admittedAt != 0; call.Method != protocol.MethodParcel && !gated {
		call.window().NarrowIfSilent(e.Now)
	}
	wait := call.turnIn(e.Now)
	if wait > r.patience/2 || !call.window().Enter(e.Now, &call.ticket) {
		call.Fail(Busy, errInLine)
		e.StepAgain()
	} else if call.ticket.Granted() && wait > 0 {
		call.ticket.Wake()
	} else if call.ticket.Granted() {
		call.SentAt = call.takeTurn(e.Now)
	} else if in := &e.entrance; call.Method == protocol.MethodWrite && in.gate != nil {
		in.queued = append(in.queued, call)
		in.reportQueued(e.Now)
	}
	switch in := &e.entrance; {
	case in.whole != nil && call.window().Silent(e.Now) && e.Now > call.node.heardAt+flow.MaxPause:
		in.whole.entrance.pass(e.Now)
	case in.gate == nil && in.outer == nil:
	case call.window().Silent(e.Now):
		// While other nodes answer, this is an outage and no overload, and must hold up nothing else. A wide write still loads those others.
		if e.Now-r.heardAt < flow.Memory && (!e.isWrite() || in.unheard == 1 && in.onTheWay == 0) {
			in.standAside(e.Now)
		}
	case call.ticket.PassedOver() && !in.passedOver:
		in.reportPassedOver(e.Now)
	}
	return call.ticket.Granted() && wait == 0
}

func (c *Call) window() *flow.Window {
	switch c.Method {
	case protocol.MethodWave:
		return &c.node.tickets
	case protocol.MethodGather, protocol.MethodParcel:
		if c.ForEntries { // a stuck directory must not use up the places of known meters
			return &c.node.tickets
		}
		return &c.node.offers
	case protocol.MethodFollow:
		return &c.node.follows
	}
	return &c.node.windows[c.Class]
}

// began makes a write that passes no gate an old one. Such is a gatherer's wave, whose members were let in long before.
func (e *Env) began() time.Duration {
	if e.isWrite() {
		return cmp.Or(e.entrance.admittedAt, e.Now-flow.Memory)
	}
	return cmp.Or(e.entrance.admittedAt, e.Now)
}

func (e *Env) stage(call *Call) flow.Stage {
	switch {
	case e.isWrite() || e.Owed || e.entrance.whole != nil && call.Class == flow.Bulk:
		return flow.Owed
	case e.entrance.onTheWay > 0 || e.entrance.whole != nil:
		return flow.Begun
	}
	return flow.New
}

// Heard says that the first frame has arrived. Any goroutine may call it; Deliver does if the network has not.
func (c *Call) Heard(now time.Duration, report flow.Report) {
	r := c.env.Router
	r.mu.Lock()
	defer r.unlock(now)
	if c.heard {
		return
	}
	c.notePause(now, report.Pause)
	// The least wait ever seen is distance, and the rest is queues.
	n, wait := c.node, max(now-c.SentAt-report.Explained, 1)
	r.heardAt, r.nearest = now, min(cmp.Or(r.nearest, flow.MaxPause), wait)
	n.distance, n.heardAt = min(cmp.Or(n.distance, wait), wait, r.nearest+flow.Late), now
	wait = max(wait-n.distance, 1)
	if !c.ofWrite && wait > flow.Late {
		r.readsLateUntil = now + flow.Memory
	} else if c.ofWrite && now < r.readsLateUntil {
		wait = 1 // they share this client's cores and link, and it is the reads that give way
	}
	// A queue that all of an operation's calls have met is in this client. The slowest of eighty calls is nearly always late.
	in := &c.env.entrance
	in.inLine, in.onTheWay = max(in.inLine, c.SentAt-c.Started), min(cmp.Or(in.onTheWay, wait), wait)
	if in.whole != nil {
		in.whole.heard(now, in.inLine+in.onTheWay)
	}
	if c.lengthy = report.Explained > flow.MaxPause; report.Congested || c.SentAt-c.Started+wait > flow.Late {
		in.renew(now)
	}
	if c.Unhurried || c.Method == protocol.MethodGather || c.Method == protocol.MethodParcel || c.Method == protocol.MethodFollow {
		wait = 0 // they share packets, so fewer of them would be no sooner
	}
	c.window().Answered(now, c.SentAt, wait, report.Congested)
	c.sound(now, report.Congested || wait > flow.Late)
	c.settle(now)
}

// sound tells the windows of a write whether load has held its call up.
func (c *Call) sound(now time.Duration, loaded bool) {
	if c.ofWrite {
		c.window().Sound(now, loaded)
		c.env.Router.writeGate.Sound(now, loaded)
	}
}

// Succeeded takes a lengthy call for a sign of load. One that failed is none: a node also takes long to find that a range is down.
func (e *Env) Succeeded(call *Call) {
	if call.lengthy { // it is final once a frame has been delivered
		e.Router.mu.Lock()
		defer e.Router.unlock(e.Now)
		e.entrance.renew(e.Now)
	}
}

// Busy says that the node has refused the call at its door. Any goroutine may call it. The call
// keeps its place and is sent again, unless that would be too late: then the network must fail it.
func (c *Call) Busy(now, retryAfter time.Duration) (again bool) {
	r := c.env.Router
	r.mu.Lock()
	c.window().Renew(now, &c.ticket)
	c.window().Answered(now, c.SentAt, retryAfter, true)
	c.env.entrance.renew(now)
	c.sound(now, true)
	pause := flow.Backoff(2*retryAfter, c.refusals, r.rand.Float64())
	pause = max(pause, c.takeTurn(now)-now)
	c.node.heardAt, c.refusals, c.SentAt = now, c.refusals+1, now+pause
	again = !c.heard && c.SentAt < c.ticket.Deadline
	r.mu.Unlock()
	if again {
		c.Stream.SendAfter(pause)
	}
	return again
}

// Ended says that the call has failed. Any goroutine may call it.
func (c *Call) Ended(now time.Duration) {
	r := c.env.Router
	r.mu.Lock()
	defer r.unlock(now)
	c.settle(now)
}

// settle gives up the call's place, and its operation's if no other call of that is unanswered.
func (c *Call) settle(now time.Duration) {
	if c.heard {
		return
	}
	c.heard = true
	c.window().Leave(now, &c.ticket)
	in := &c.env.entrance
	in.reportQueued(now)
	if in.unheard--; in.unheard == 0 && in.onTheWay > 0 && !in.passedOver && !c.ofWrite {
		in.report(now)
		in.pass(now)
	}
}

// Progress returns when a call last left, or zero if it is in line, and when its node last said anything.
func (r *Router) Progress(call *Call) (sentAt, heardAt time.Duration) {
	r.mu.Lock()
	defer r.unlock(call.env.Now)
	call.window().Advance(call.env.Now)
	return call.SentAt, call.node.heardAt
}

// WasDelayed reports whether all of an operation's answers have been held up on the way, in queues that neither end sees.
func (e *Env) WasDelayed() bool {
	e.Router.mu.Lock()
	defer e.Router.mu.Unlock()
	return e.entrance.onTheWay > flow.Late
}

// HeldBack reports whether a call has had to wait in line, or been refused.
func (r *Router) HeldBack(call *Call) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return call.SentAt != call.Started
}

// WithRoom cuts addrs down to the nodes for which no call of a class is waiting.
func (r *Router) WithRoom(addrs []string, class flow.Class) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(addrs, func(addr string) bool { return r.health.node(addr).windows[class].Waiting() > 0 })
}

// KeepingUp cuts addrs down to the nodes that have not lately been far behind with a class.
func (r *Router) KeepingUp(now time.Duration, addrs []string, class flow.Class) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(addrs, func(addr string) bool { return r.health.node(addr).windows[class].FarBehind(now) })
}

// Afford reports whether the budget has room for a hedge or another round of tries, and if so pays for it.
func (r *Router) Afford() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.budget.Spend()
}

// Pause returns the wait before another round of tries. With no budget left it is the longest.
func (e *Env) Pause(rounds int, longest time.Duration) time.Duration {
	const firstPause = 10 * time.Millisecond
	r := e.Router
	r.mu.Lock()
	defer r.mu.Unlock()
	if firstPause<<min(rounds, 16) >= longest || !r.budget.Spend() {
		return flow.Backoff(longest, 0, r.rand.Float64())
	}
	return flow.Backoff(firstPause, rounds, r.rand.Float64())
}

// HedgeDelay is how long a read may be silent before it stands out from the rest.
func (r *Router) HedgeDelay() time.Duration { return 2 * r.slowRead.Get() }

// Silence is how long a node may be silent before others are asked whatever the budget.
func (r *Router) Silence() time.Duration { return max(r.HedgeDelay(), flow.Silence) }

// wait is a flow.Percentile that is changed under Router.mu, and may be read without it.
type wait struct {
	flow.Percentile
	published
}

func (w *wait) init(p flow.Percentile) {
	w.Percentile = p
	w.set(p.Value)
}

func (w *wait) observe(took time.Duration) {
	w.Observe(took)
	w.set(w.Value)
}

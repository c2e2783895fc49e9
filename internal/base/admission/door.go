package admission

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"meterline/internal/base/flow"
)

// ErrNoTurn means that a request's turn has not come in time, or would not.
var ErrNoTurn = errors.New("it is behind with earlier requests")

// RefusalGap spaces out refusals on each core. One costs a good part of what a small read does, and senders
// who try again at once would spend the cores on nothing else. None is held back past its request's deadline.
const RefusalGap = 10 * time.Millisecond

// Door is the flow.Entrance for one class of other programs' requests. Those that wait are parked, and
// have cost only their headers. It is safe for concurrent use, and needs no closing.
type Door struct {
	class flow.Class
	epoch time.Time

	mu       sync.Mutex
	window   flow.Window
	refusals flow.Pace
	parked   int
	// waiting counts those in line.
	waiting map[Origin]int
	// ticking means that a timer will advance the window.
	ticking bool
}

// NewDoor returns the door for a class.
func NewDoor(class flow.Class) *Door {
	window := flow.Entrance(class)
	// A flood makes all requests late, however few are let in. To narrow further would only leave more of the cores to refusals.
	if window.Least = flow.Few / 2; class != flow.Bulk {
		window.First = window.Least
	}
	if class == flow.Small || class == flow.Scan {
		window.Least /= 2
	}
	return &Door{class: class, epoch: time.Now().Add(-time.Second), window: window, waiting: map[Origin]int{}}
}

func (d *Door) at(t time.Time) time.Duration { return t.Sub(d.epoch) }
func (d *Door) now() time.Duration           { return time.Since(d.epoch) }

// Pass is one request's place. It implements flow.Pass, and is safe for concurrent use.
type Pass struct {
	door *Door
	from Origin
	// The door's lock guards the rest.
	ticket flow.Ticket
	// allowed is the time that the request had when it came.
	allowed time.Duration
	// It has waited for inLines in the cluster, and for atCores here, of which other writes took behindWrites.
	inLines, atCores, behindWrites time.Duration
	aside                          bool
}

// Origin is a token's name, the address that uses it, and whether it asks for meters.
type Origin struct {
	Sender  string
	Addr    netip.Addr
	ByMeter bool
}

// Visit is a request at a door.
type Visit struct {
	flow.Lane
	From Origin
	// Hurried has it refused unless its line is short.
	Hurried bool
}

// Enter waits for a place until the deadline, or until ctx ends. The caller must End the pass.
func (d *Door) Enter(ctx context.Context, v Visit, deadline time.Time) (*Pass, error) {
	p := &Pass{door: d, from: v.From}
	if err := p.await(ctx, flow.Ticket{Lane: v.Lane, Hurried: v.Hurried}, deadline); err != nil {
		return nil, err
	}
	return p, nil
}

// Resume ends the pass, and takes a new place ahead of all newcomers, for more of the same write.
func (p *Pass) Resume(ctx context.Context, deadline time.Time) error {
	p.End()
	return p.await(ctx, flow.Ticket{Lane: p.ticket.Lane, Stage: flow.Owed, Began: p.ticket.Began}, deadline)
}

func (p *Pass) await(ctx context.Context, ticket flow.Ticket, deadline time.Time) error {
	d := p.door
	d.mu.Lock()
	defer d.mu.Unlock()
	at := d.now()
	ticket.Deadline = d.at(deadline)
	p.ticket, p.allowed, p.inLines, p.atCores, p.aside = ticket, ticket.Deadline-at, 0, 0, false
	if d.window.Enter(at, &p.ticket) && !p.ticket.Granted() {
		granted := make(chan struct{})
		p.ticket.Wake = func() { close(granted) }
		d.keepTicking()
		d.waiting[p.from]++
		d.park(ctx, p.allowed, granted)
		if d.waiting[p.from]--; d.waiting[p.from] == 0 {
			delete(d.waiting, p.from)
		}
		at = d.now()
	}
	if p.ticket.Began = at; p.ticket.Granted() {
		return nil
	}
	if p.leave(at); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return ErrNoTurn
}

// park releases the lock for a wait.
func (d *Door) park(ctx context.Context, longest time.Duration, until <-chan struct{}) {
	d.parked++
	d.mu.Unlock()
	timer := time.NewTimer(longest)
	select {
	case <-until:
	case <-timer.C:
	case <-ctx.Done():
	}
	timer.Stop()
	d.mu.Lock()
	d.parked--
}

// keepTicking lets places lapse while all who hold them are stuck.
func (d *Door) keepTicking() {
	if d.ticking || d.window.Waiting() == 0 {
		return
	}
	d.ticking = true
	time.AfterFunc(flow.Late, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.window.Advance(d.now())
		d.ticking = false
		d.keepTicking()
	})
}

// Waiting returns how many requests of one origin are in line.
func (d *Door) Waiting(from Origin) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting[from]
}

// RefusalCost is the time that one takes to earn.
func RefusalCost() time.Duration { return RefusalGap / time.Duration(runtime.GOMAXPROCS(0)) }

// PaceRefusal returns when a request may be told that it is refused.
func (d *Door) PaceRefusal(ctx context.Context, deadline time.Time) {
	gap := RefusalCost()
	d.mu.Lock()
	defer d.mu.Unlock()
	at := d.now()
	left := d.at(deadline) - at
	if d.refusals.Next()-at < left {
		d.refusals.Spend(at, gap, left)
	}
	if wait := min(d.refusals.Next()-at, left); wait > 0 {
		d.park(ctx, wait, nil)
	}
}

// State returns how many places the door has, and how many requests it keeps waiting.
func (d *Door) State() (places, parked int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.window.Width(), d.parked
}

// End gives up the place, and tells the door how the request fared. It may be repeated, and the pass may be nil.
func (p *Pass) End() {
	if p == nil {
		return
	}
	d := p.door
	d.mu.Lock()
	defer d.mu.Unlock()
	if p.aside || p.ticket.Stuck() {
		return
	}
	at := d.now()
	atCores := p.atCores
	switch d.class {
	case flow.Bulk:
	case flow.Write:
		atCores = p.behindWrites // to let fewer in would shorten no other wait
		d.window.Ended(at, at-p.ticket.Began, p.allowed)
	default:
		d.window.Ended(at, p.inLines+atCores, p.allowed) // a long answer or a slow reader is no sign of load
	}
	d.window.Answered(at, p.ticket.Began, p.inLines+atCores, atCores > flow.MaxPause)
	p.leave(at)
}

func (p *Pass) leave(at time.Duration) {
	p.aside = true
	p.door.window.Leave(at, &p.ticket)
}

// StandAside implements flow.Pass. The pass may be nil.
func (p *Pass) StandAside() {
	if p != nil {
		p.door.mu.Lock()
		defer p.door.mu.Unlock()
		p.leave(p.door.now())
	}
}

// Age implements flow.Pass.
func (p *Pass) Age() time.Duration {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	return p.door.now() - p.ticket.Began
}

func (p *Pass) timeLeft() time.Duration {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	return p.ticket.Deadline - p.door.now()
}

// Delayed implements flow.Pass.
func (p *Pass) Delayed(wait time.Duration) {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	if p.inLines = max(p.inLines, wait); wait > flow.Late {
		p.door.window.Renew(p.door.now(), &p.ticket)
	}
}

// Renew implements flow.Pass.
func (p *Pass) Renew() {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	p.renew()
}

// waitedForCore takes no brief wait for load, since each retry for a dead range may meet one.
func (p *Pass) waitedForCore(wait, behindWrites time.Duration) {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	p.behindWrites += min(behindWrites, wait)
	if p.atCores += wait; p.atCores > flow.Late {
		p.renew()
	}
}

// renew keeps no place for a request that has proved vast, or a few such would keep all others out.
func (p *Pass) renew() {
	d := p.door
	if at := d.now(); !p.aside && d.class != flow.Bulk && at < p.ticket.Began+p.allowed {
		d.window.Renew(at, &p.ticket)
		d.window.NarrowIfSilent(at)
	}
}

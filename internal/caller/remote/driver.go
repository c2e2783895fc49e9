package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

// Driver runs one route.Operation over real connections. The operation is
// stepped on its caller's goroutine, and sessions' readers post its replies.
type Driver struct {
	client *Cluster
	ctx    context.Context
	// closed ends the operation with ErrClosed.
	closed context.Context
	// renewed, if set, takes the place of its deadline. Calls that had to wait read it from other goroutines.
	renewed atomic.Pointer[time.Time]
	timer   *time.Timer
	// turn is nil except in a node's gateway, whose work shares the cores with the node's.
	turn *admission.Turn
	// account may be nil.
	account admission.Account
	// unflushed has the sessions on which this step has queued calls.
	unflushed []transport.Flusher
	spare     []event

	// news is signalled when events stops being empty.
	news chan struct{}
	mu   sync.Mutex
	// events is bounded by the bytes that the operation has asked for, so adding to it never waits.
	events []event
}

// event is a frame of a call, or the error that ends it.
type event struct {
	call  *route.Call
	at    time.Duration
	frame []byte
	err   error
}

// Drive implements query.Host.
func (c *Cluster) Drive(ctx context.Context) query.Driver { return c.NewDriver(ctx) }

// Beside implements query.Host.
func (c *Cluster) Beside(ctx context.Context, begin func(route.Network) route.Operation) {
	d := c.NewDriver(context.Background()) // the turn at the cores, and the memory, are the reader's
	op := begin(d)
	c.spawnIn(&c.beside, func() {
		defer d.End()
		for !op.Done() && ctx.Err() == nil {
			d.Step(op, ctx.Done())
		}
		op.Close(nil)
		if lease, isLease := op.(route.Lease); isLease && c.Closed.Err() != nil {
			c.giveBack(lease)
		}
	})
}

// giveBack runs while the client closes, before its connections are dropped.
func (c *Cluster) giveBack(lease route.Lease) {
	d := c.NewDriver(context.Background())
	defer d.End()
	d.closed = context.Background()
	for op := lease.GiveBack(d); op != nil && !op.Done(); {
		d.Advance(op)
	}
}

// NewDriver returns a driver for one operation.
func (c *Cluster) NewDriver(ctx context.Context) *Driver {
	d := &Driver{client: c, ctx: ctx, closed: c.Closed, turn: admission.TurnOf(ctx), news: make(chan struct{}, 1)}
	if d.turn != nil {
		d.account = admission.AccountOf(ctx)
	}
	return d
}

// Open implements route.Network.
func (d *Driver) Open(call *route.Call) route.Stream { return &stream{driver: d, call: call} }

// Pass implements route.Passing.
func (d *Driver) Pass() flow.Pass { return admission.PassOf(d.ctx) }

// InTheWay implements route.Passing.
func (d *Driver) InTheWay() bool { return d.account != nil && d.account.InTheWay() }

// ForChange implements route.Changing.
func (d *Driver) ForChange() bool { return d.client.forChanges }

// Wake implements route.Network.
func (d *Driver) Wake() {
	select {
	case d.news <- struct{}{}:
	default:
	}
}

// renew is for progress, and returns the time that is then left.
func (d *Driver) renew() time.Duration {
	deadline, _ := admission.Renew(d.ctx).Deadline()
	d.renewed.Store(&deadline)
	return time.Until(deadline)
}

func (d *Driver) deadline() time.Time {
	if renewed := d.renewed.Load(); renewed != nil {
		return *renewed
	}
	deadline, _ := d.ctx.Deadline()
	return deadline
}

func (d *Driver) flushLater(session transport.Flusher) {
	if !slices.Contains(d.unflushed, session) {
		d.unflushed = append(d.unflushed, session)
	}
}

func (d *Driver) post(e event) {
	d.mu.Lock()
	d.events = append(d.events, e)
	first := len(d.events) == 1
	d.mu.Unlock()
	if first {
		d.Wake()
	}
}

func (e event) deliver() {
	switch {
	case e.err == nil:
		e.call.Deliver(e.at, e.frame)
	case errors.Is(e.err, transport.ErrDenied):
		e.call.Fail(route.Denied, e.err)
	case errors.Is(e.err, transport.ErrOverloaded):
		e.call.Fail(route.Busy, e.err)
	case errors.Is(e.err, transport.ErrNotSent):
		e.call.Fail(route.NotSent, e.err)
	default:
		e.call.Fail(route.Broken, e.err)
	}
}

// Step waits until the operation has something to do or interrupt is closed, and then steps it.
func (d *Driver) Step(op route.Operation, interrupt <-chan struct{}) {
	if pause := op.Wake() - d.client.Now(); pause > 0 && len(d.news) == 0 && d.closed.Err() == nil {
		if d.timer == nil {
			d.timer = time.NewTimer(pause)
		} else {
			d.timer.Reset(pause)
		}
		interrupted := false
		d.turn.Aside(func() {
			select {
			case <-d.news:
			case <-d.timer.C:
			case <-d.closed.Done():
			case <-interrupt:
				interrupted = true
			}
		})
		if interrupted {
			return
		}
	}
	d.turn.Yield()
	if d.closed.Err() != nil {
		op.Close(ErrClosed)
		return
	}
	if bytes := d.deliverEvents(); bytes > 0 && d.account != nil {
		if err := d.account.Received(bytes); err != nil {
			op.Close(fmt.Errorf("%w: %w", route.ErrUnavailable, err))
			return
		}
	}
	op.Step(d.client.Now())
	for _, session := range d.unflushed {
		session.Flush()
	}
	d.unflushed = d.unflushed[:0]
	d.client.probe()
}

func (d *Driver) deliverEvents() (bytes int) {
	d.mu.Lock()
	events := d.events
	d.events = d.spare
	select {
	case <-d.news:
	default:
	}
	d.mu.Unlock()
	for _, e := range events {
		e.deliver()
		bytes += len(e.frame)
	}
	clear(events)
	d.spare = events[:0]
	return bytes
}

// Advance takes one step of an operation that can be dropped the moment its context ends.
func (d *Driver) Advance(op route.Operation) {
	if d.ctx.Err() != nil {
		op.Close(d.ended())
		return
	}
	d.Step(op, d.ctx.Done())
}

// End must follow the end of the operation, once.
func (d *Driver) End() {
	if d.timer != nil {
		d.timer.Stop()
	}
}

// Stopped implements query.Driver.
func (d *Driver) Stopped() error {
	if d.ctx.Err() != nil {
		return d.ended()
	}
	if d.closed.Err() != nil {
		return ErrClosed
	}
	return nil
}

// ended is the context's error, with its cause if that only says more.
func (d *Driver) ended() error {
	err := d.ctx.Err()
	if err != nil && errors.Is(context.Cause(d.ctx), err) {
		return context.Cause(d.ctx)
	}
	return err
}

// Yield implements query.Driver.
func (d *Driver) Yield() { d.turn.Yield() }

// Vast implements query.Driver.
func (d *Driver) Vast() bool { return d.turn.IsBulk() }

// Now is the Cluster's.
func (d *Driver) Now() time.Duration { return d.client.Now() }

// HeldBytes implements query.Host.
func (*Cluster) HeldBytes() int { return query.DefaultHeldBytes }

// Charge implements query.Host.
func (*Cluster) Charge(ctx context.Context, bytes int) error { return admission.Charge(ctx, bytes) }

// OnBehalfOf implements query.Host.
func (*Cluster) OnBehalfOf(ctx context.Context) string { return auth.TokenIn(ctx) }

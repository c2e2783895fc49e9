package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
	"meterline/internal/wire/transport"
)

// driver runs one route.Operation over real connections. The operation is
// stepped on its caller's goroutine, and sessions' readers post its replies.
type driver struct {
	client *Client
	ctx    context.Context
	timer  *time.Timer
	// turn is nil except in a node's gateway, whose work shares the cores with the node's.
	turn *admission.Turn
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

func (c *Client) newDriver(ctx context.Context) *driver {
	return &driver{client: c, ctx: ctx, turn: admission.TurnOf(ctx), news: make(chan struct{}, 1)}
}

// Open implements route.Network.
func (d *driver) Open(call *route.Call) route.Stream { return &stream{driver: d, call: call} }

// Wake implements route.Network.
func (d *driver) Wake() {
	select {
	case d.news <- struct{}{}:
	default:
	}
}

func (d *driver) flushLater(session transport.Flusher) {
	if !slices.Contains(d.unflushed, session) {
		d.unflushed = append(d.unflushed, session)
	}
}

func (d *driver) post(e event) {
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

// step waits until the operation has something to do or interrupt is closed, and then steps it.
func (d *driver) step(op route.Operation, interrupt <-chan struct{}) {
	if pause := op.Wake() - d.client.now(); pause > 0 && len(d.news) == 0 && d.client.closed.Err() == nil {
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
			case <-d.client.closed.Done():
			case <-interrupt:
				interrupted = true
			}
		})
		if interrupted {
			return
		}
	}
	d.turn.Yield()
	if d.client.closed.Err() != nil {
		op.Close(ErrClosed)
		return
	}
	d.deliverEvents()
	op.Step(d.client.now())
	for _, session := range d.unflushed {
		session.Flush()
	}
	d.unflushed = d.unflushed[:0]
	d.client.probe()
}

func (d *driver) deliverEvents() {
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
	}
	clear(events)
	d.spare = events[:0]
}

// advance takes one step of an operation that can be dropped the moment its context ends.
func (d *driver) advance(op route.Operation) {
	if d.ctx.Err() != nil {
		op.Close(d.ctx.Err())
		return
	}
	d.step(op, d.ctx.Done())
}

// end must follow the end of the operation, once.
func (d *driver) end() {
	if d.timer != nil {
		d.timer.Stop()
	}
}

package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"meterline/internal/protocol"
	"meterline/internal/route"
	"meterline/internal/transport"
)

// framesAhead is how many frames of a reply are read before the caller has finished with the first.
const framesAhead = 4

// driver runs one route.Operation over real connections. The operation is
// stepped on its caller's goroutine. A brief call's reply is read by its shared
// connection, and any other call has a goroutine that reads its frames.
type driver struct {
	client *Client
	ctx    context.Context
	timer  *time.Timer
	// unpushed has the connections on which this step has queued calls.
	unpushed []*transport.Shared
	// bundled has the streams that went to depots. Some may have closed.
	bundled []*stream
	spare   []event

	// news is signalled when events stops being empty.
	news chan struct{}
	mu   sync.Mutex
	// events has at most framesAhead frames and an error for each call, so adding to it never waits.
	events []event
}

// event is a frame of a call, or the error that ends it.
type event struct {
	stream *stream
	at     time.Duration
	frame  []byte
	err    error
}

func (c *Client) newDriver(ctx context.Context) *driver {
	return &driver{client: c, ctx: ctx, news: make(chan struct{}, 1)}
}

// stream is one call, as the operation sees it.
type stream struct {
	driver *driver
	call   *route.Call
	closed bool
	// cancel is nil unless the call has a goroutine.
	cancel context.CancelFunc
	// lent has an element for each frame that is not yet released. It is nil for a call with one reply frame.
	lent chan struct{}
	bundling
}

// Start implements route.Network.
func (d *driver) Start(call *route.Call) route.Stream {
	s := &stream{driver: d, call: call}
	if call.Wide() && len(call.Request) <= maxBundledBytes {
		d.bundle(s)
		return s
	}
	var shared *transport.Shared
	if call.Brief {
		shared = d.client.pool.QueueBrief(call.Addr, call.Method, call.Request, s)
	}
	if shared == nil {
		s.open()
	} else if !slices.Contains(d.unpushed, shared) {
		d.unpushed = append(d.unpushed, shared)
	}
	return s
}

func (s *stream) Close() {
	if s.closed = true; s.cancel != nil {
		s.cancel()
	} else if s.depot != nil {
		s.depot.withdraw(s)
	}
}

func (s *stream) Release(frame []byte) {
	if s.depot == nil { // a bundle's replies are copies
		transport.Release(frame)
	}
	if s.lent != nil {
		<-s.lent
	}
}

var errDeclined = errors.New("the brief call was declined")

// Answered implements transport.BriefCaller.
func (s *stream) Answered(frame []byte) { s.post(frame, nil) }

// Declined implements transport.BriefCaller.
func (s *stream) Declined() { s.post(nil, errDeclined) }

// open makes the call on a connection of its own.
func (s *stream) open() {
	ctx, cancel := context.WithCancel(s.driver.ctx)
	if s.cancel = cancel; s.call.Method == protocol.MethodScan {
		s.lent = make(chan struct{}, framesAhead)
	}
	// If the client has closed, step ends the operation.
	s.driver.client.spawn(func() {
		if err := s.read(ctx); err != nil {
			s.post(nil, err)
		}
	})
}

func (s *stream) read(ctx context.Context) error {
	client := s.driver.client
	reply, err := client.pool.Call(ctx, s.call.Addr, s.call.Method, s.call.Request)
	if err != nil {
		return err
	}
	defer reply.Close()
	for {
		frame, err := reply.Take()
		if err != nil {
			return err
		}
		if s.lent == nil {
			reply.Close() // so that the next call finds the connection free
			s.post(frame, nil)
			return nil
		}
		select {
		case s.lent <- struct{}{}:
			s.post(frame, nil)
		case <-ctx.Done():
			return ctx.Err()
		case <-client.closed.Done():
			return ErrClosed
		}
	}
}

func (s *stream) post(frame []byte, err error) {
	d := s.driver
	e := event{stream: s, at: d.client.now(), frame: frame, err: err}
	d.mu.Lock()
	d.events = append(d.events, e)
	first := len(d.events) == 1
	d.mu.Unlock()
	if first {
		select {
		case d.news <- struct{}{}:
		default:
		}
	}
}

var errCutShort = errors.New("the reply was cut short")

func (e event) deliver() {
	call := e.stream.call
	switch {
	case e.err == nil:
		call.Deliver(e.at, e.frame)
	case errors.Is(e.err, errDeclined):
		if !e.stream.closed {
			e.stream.open()
		}
	case errors.Is(e.err, transport.ErrDenied):
		call.Fail(route.Denied, e.err)
	case errors.Is(e.err, transport.ErrNotSent):
		call.Fail(route.NotSent, e.err)
	case errors.Is(e.err, io.EOF):
		call.Fail(route.Broken, errCutShort)
	default:
		call.Fail(route.Broken, e.err)
	}
}

// step waits until the operation has something to do or interrupt is closed, and then steps it.
func (d *driver) step(op route.Operation, interrupt <-chan struct{}) {
	if pause := op.Wake() - d.client.now(); pause > 0 && len(d.news) == 0 {
		if d.timer == nil {
			d.timer = time.NewTimer(pause)
		} else {
			d.timer.Reset(pause)
		}
		select {
		case <-d.news:
		case <-d.timer.C:
		case <-interrupt:
			return
		}
	}
	if d.client.closed.Err() != nil {
		op.Close(ErrClosed)
		return
	}
	d.deliverEvents()
	op.Step(d.client.now())
	for _, shared := range d.unpushed {
		shared.Push()
	}
	d.unpushed = d.unpushed[:0]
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
	d.client.probe()
}

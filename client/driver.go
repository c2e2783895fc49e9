package client

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"sync"
	"time"

	"meterline/internal/protocol"
	"meterline/internal/route"
	"meterline/internal/transport"
)

// framesAhead is how many frames of a reply are read before the caller has finished with the first.
const framesAhead = 4

// driver runs one route.Operation over real connections. The operation is
// stepped on its caller's goroutine, and each call has a goroutine that reads
// its frames.
type driver struct {
	client *Client
	ctx    context.Context
	events chan event
	// ended is closed when nobody reads events any more.
	ended chan struct{}
	timer *time.Timer
}

// event is a frame of a call, or the error that ends it.
type event struct {
	call  *route.Call
	at    time.Duration
	frame []byte
	err   error
}

func (c *Client) newDriver(ctx context.Context) *driver {
	return &driver{client: c, ctx: ctx, events: make(chan event, 2*framesAhead), ended: make(chan struct{})}
}

// stream is one call's goroutine, as the operation sees it.
type stream struct {
	cancel context.CancelFunc
	// lent has an element for each frame that is not yet released. It is nil for a call with one reply frame.
	lent chan struct{}
}

func (s *stream) Close() { s.cancel() }

func (s *stream) Release(frame []byte) {
	releaseFrame(frame)
	if s.lent != nil {
		<-s.lent
	}
}

// Start implements route.Network.
func (d *driver) Start(call *route.Call) route.Stream {
	ctx, cancel := context.WithCancel(d.ctx)
	s := &stream{cancel: cancel}
	if call.Method == protocol.MethodScan {
		s.lent = make(chan struct{}, framesAhead)
	}
	// If the client has closed, step ends the operation.
	d.client.spawn(func() {
		if err := d.read(ctx, call, s); err != nil {
			d.post(event{call: call, err: err})
		}
	})
	return s
}

func (d *driver) read(ctx context.Context, call *route.Call, s *stream) error {
	reply, err := d.client.pool.Call(ctx, call.Addr, call.Method, call.Request)
	if err != nil {
		return err
	}
	defer reply.Close()
	for {
		frame, err := reply.Recv()
		if err != nil {
			return err
		}
		frame = copyFrame(frame)
		if s.lent == nil {
			reply.Close() // so that the next call finds the connection free
			d.post(event{call: call, at: d.client.now(), frame: frame})
			return nil
		}
		select {
		case s.lent <- struct{}{}:
			d.post(event{call: call, at: d.client.now(), frame: frame})
		case <-ctx.Done():
			return ctx.Err()
		case <-d.client.closed.Done():
			return ErrClosed
		}
	}
}

func (d *driver) post(e event) {
	select {
	case d.events <- e:
		return
	default:
	}
	select {
	case d.events <- e:
	case <-d.ended:
	case <-d.client.closed.Done():
	}
}

var errCutShort = errors.New("the reply was cut short")

func (e event) deliver() {
	switch {
	case e.err == nil:
		e.call.Deliver(e.at, e.frame)
	case errors.Is(e.err, transport.ErrDenied):
		e.call.Fail(route.Denied, e.err)
	case errors.Is(e.err, transport.ErrNotSent):
		e.call.Fail(route.NotSent, e.err)
	case errors.Is(e.err, io.EOF):
		e.call.Fail(route.Broken, errCutShort)
	default:
		e.call.Fail(route.Broken, e.err)
	}
}

// step waits until the operation has something to do or interrupt is closed, and then steps it.
func (d *driver) step(op route.Operation, interrupt <-chan struct{}) {
	if pause := op.Wake() - d.client.now(); pause > 0 && len(d.events) == 0 {
		if d.timer == nil {
			d.timer = time.NewTimer(pause)
		} else {
			d.timer.Reset(pause)
		}
		select {
		case e := <-d.events:
			e.deliver()
		case <-d.timer.C:
		case <-interrupt:
			return
		}
	}
	if d.client.closed.Err() != nil {
		op.Close(ErrClosed)
		return
	}
	for len(d.events) > 0 {
		(<-d.events).deliver()
	}
	op.Step(d.client.now())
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
	close(d.ended)
	if d.timer != nil {
		d.timer.Stop()
	}
	d.client.probe()
}

// frames has a pool of buffers for each power of two.
var frames [bits.UintSize]sync.Pool

// smallFrame is the size up to which allocating is as cheap as pooling.
const smallFrame = 1024

// copyFrame frees the connection to receive the next frame while this one is decoded.
func copyFrame(frame []byte) []byte {
	if len(frame) <= smallFrame {
		return append(make([]byte, 0, len(frame)), frame...)
	}
	class := bits.Len(uint(len(frame) - 1))
	if buffer, ok := frames[class].Get().(*[]byte); ok {
		return append((*buffer)[:0], frame...)
	}
	return append(make([]byte, 0, 1<<class), frame...)
}

func releaseFrame(frame []byte) {
	if cap(frame) > smallFrame {
		buffer := frame
		frames[bits.Len(uint(cap(frame)-1))].Put(&buffer)
	}
}

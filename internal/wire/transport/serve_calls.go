package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
)

// requestReadTimeout bounds how long a sender can hold request memory without filling it.
const requestReadTimeout = 30 * time.Second

// Handler answers one call, on a goroutine of its own. The request and reply are valid until it
// returns. ctx ends when the caller cancels or goes away, or the call's deadline passes.
// Returning nil ends the stream cleanly; the caller is shown an error's text.
type Handler func(ctx context.Context, method uint8, request []byte, reply *Reply) error

// Intake is for the calls that are too many to have a goroutine each. Its methods must not wait.
type Intake interface {
	// Admit is asked about every call before its request is read. It says whether the call is for
	// Take and not for the Handler, or else returns a time after which to try again.
	Admit(method uint8, class flow.Class, age time.Duration) (take bool, retryAfter time.Duration)
	// Take is given the calls that arrived together, and must end each. It may not keep the slice.
	Take(calls []*Reply)
}

// callServer is the server's end of a session.
type callServer struct {
	server *Server
	access Access
	frames frameReader
	out    outbox
	// The batch so far has these calls for the Intake, and perhaps refusals to flush.
	taken   []*Reply
	refused bool

	handlers sync.WaitGroup
	mu       sync.Mutex
	cancels  map[uint32]context.CancelFunc
	// open has the Intake's calls that are worth cancelling.
	open map[uint32]*Reply
	gone atomic.Bool
	// reserved is the memory of its calls, which is given back whole when it closes.
	reserved, reservedByWrites int64
	closed                     bool
	// unhurried counts the unanswered calls of that kind. holding means that a timer will flush.
	unhurried int
	holding   bool
}

// serveCalls reads calls until the connection fails.
func serveCalls(ctx context.Context, server *Server, conn *wire, access Access, takesFarewell bool) {
	c := &callServer{
		server: server, access: access, frames: newFrameReader(conn),
		out: outbox{wire: conn, total: &server.memory}, cancels: map[uint32]context.CancelFunc{}, open: map[uint32]*Reply{},
	}
	server.sessions.Add(1)
	defer server.sessions.Add(-1)
	if takesFarewell {
		defer context.AfterFunc(server.ending, c.sayFarewell)()
	}
	ctx, cancel := context.WithCancel(ctx)
	// A batch ends with what has arrived, or at a size that keeps a flood from holding the core.
	const maxBatch = 128
	for frames := 1; c.serveFrame(ctx) == nil; frames++ {
		if frames%maxBatch == 0 || !c.frames.more() {
			c.endBatch()
		}
	}
	cancel()
	c.gone.Store(true)
	c.out.close()
	c.handlers.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	server.memory.Add(-c.reserved)
	server.writeMemory.Add(-c.reservedByWrites)
	c.closed = true
}

func (c *callServer) sayFarewell() {
	_ = c.out.add(header{kind: kindFarewell}) // it fails only if the client has gone
	c.out.Flush()
}

func (c *callServer) endBatch() {
	if len(c.taken) > 0 {
		c.server.config.Intake.Take(c.taken)
		clear(c.taken)
		c.taken = c.taken[:0]
	}
	if c.refused {
		c.refused = false
		c.out.Flush()
	}
}

func (c *callServer) serveFrame(ctx context.Context) error {
	h, err := c.frames.next()
	switch {
	case err != nil || h.kind == kindPing:
		return err
	case h.kind == kindCall:
		return c.serveCall(ctx, h)
	case h.kind != kindCancel:
		return fmt.Errorf("unknown frame kind %d", h.kind)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if cancel := c.cancels[h.id]; cancel != nil {
		cancel()
	} else if r := c.open[h.id]; r != nil {
		r.cancelled.Store(true)
	}
	return nil
}

func (c *callServer) serveCall(ctx context.Context, h header) error {
	if c.out.wire.stale() || c.server.ending.Err() != nil {
		return c.refuse(header{kind: kindStale, id: h.id}, "")
	}
	if err := c.access.MayCall(h.method); err != nil {
		return c.refuse(header{kind: kindDenied, id: h.id}, err.Error())
	}
	var take bool
	var retryAfter time.Duration
	if intake := c.server.config.Intake; intake != nil {
		take, retryAfter = intake.Admit(h.method, h.class, h.wait)
	}
	r := &Reply{Method: h.method, Class: h.class, session: c, id: h.id, deadline: h.clock, unhurried: h.unhurried}
	if r.reserved = int64(h.length + callOverheadBytes); retryAfter == 0 && !c.reserve(r) {
		retryAfter = flow.Late
	}
	if retryAfter > 0 {
		return c.refuse(header{kind: kindBusy, id: h.id, wait: retryAfter}, "")
	}
	if h.length > largeRequestBytes {
		c.endBatch()
		_ = c.out.wire.SetReadDeadline(time.Now().Add(requestReadTimeout))
		defer c.out.wire.SetReadDeadline(time.Time{}) //nolint:errcheck // the next read fails too
	}
	var err error
	if r.Request, err = c.frames.body(); err != nil {
		return err
	}
	switch r.arrived = now(); {
	case r.DropIfExpired():
		c.refused = true
	case take:
		c.taken = append(c.taken, r)
	default:
		c.startHandler(ctx, r)
	}
	return nil
}

func (c *callServer) refuse(h header, message string) error {
	h.clock, c.refused = now(), true
	// A client that sends and never reads must not fill the memory with refusals.
	if c.out.length() > 64*fullOutboxBytes {
		return errors.New("the client reads nothing")
	}
	return c.out.add(h, []byte(message))
}

// callOverheadBytes is about what a call holds while it waits, besides its request.
const callOverheadBytes = 2 << 10

func (c *callServer) reserve(r *Reply) bool {
	memory := &c.server.memory
	// Small calls have room beyond the limit, so that large ones cannot shut them out.
	limit := c.server.config.MaxCallMemory
	if r.Class == flow.Small && r.reserved < 2*callOverheadBytes {
		limit += limit / 4
	}
	// Replies that nobody reads may fill the memory, and writes still have a quarter.
	r.writes = r.Class == flow.Write
	inOwnShare := r.writes && c.server.writeMemory.Load()+r.reserved <= limit/4
	if memory.Add(r.reserved) > limit && !inOwnShare {
		memory.Add(-r.reserved)
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reserved += r.reserved; r.unhurried {
		c.unhurried++
	}
	if r.Class != flow.Small {
		c.open[r.id] = r
	}
	if r.writes {
		c.reservedByWrites += r.reserved
		c.server.writeMemory.Add(r.reserved)
	}
	return true
}

func (c *callServer) release(r *Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.reserved -= r.reserved
		c.server.memory.Add(-r.reserved)
	}
	if delete(c.open, r.id); r.writes && !c.closed {
		c.reservedByWrites -= r.reserved
		c.server.writeMemory.Add(-r.reserved)
	}
	if r.unhurried {
		c.unhurried--
	}
}

// flushUnhurried waits a little for the replies to other unhurried calls, if any are due.
func (c *callServer) flushUnhurried() {
	c.mu.Lock()
	hold := c.unhurried > 0
	if hold && !c.holding {
		c.holding = true
		time.AfterFunc(flow.Late/2, func() {
			c.mu.Lock()
			c.holding = false
			c.mu.Unlock()
			c.out.Flush()
		})
	}
	c.mu.Unlock()
	if !hold {
		c.out.Flush()
	}
}

func (c *callServer) startHandler(ctx context.Context, r *Reply) {
	var cancel context.CancelFunc
	if deadline, ok := r.Deadline(); ok {
		r.ctx, cancel = context.WithDeadline(ctx, deadline)
	} else {
		r.ctx, cancel = context.WithCancel(ctx)
	}
	c.mu.Lock()
	c.cancels[r.id] = cancel
	c.mu.Unlock()
	c.handlers.Go(func() {
		defer cancel()
		r.End(c.server.config.Calls(r.ctx, r.Method, r.Request, r))
		r.Flusher().Flush()
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.cancels, r.id)
	})
}

package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

// Call is one request, for Pool.Start. Its fields must not change after that.
type Call struct {
	Addr    string
	Method  uint8
	Class   flow.Class
	Request []byte
	// Deadline, unless zero, is when the node should no longer begin on it.
	Deadline time.Time
	// Age is how long ago the request that it is part of was let in. A busy node prefers the older.
	Age time.Duration
	// Unhurried lets the request and its reply wait for others of their kind, so that they share packets.
	Unhurried bool
	Receiver  Receiver

	session atomic.Pointer[session]
	// id may be read for a session that the call is just leaving.
	id atomic.Uint32
	// The session's lock guards the rest.
	queuedAt, sentAt time.Duration
	// mayRepeat is set while a broken connection would only show that it was old.
	mayRepeat, repeated bool
	// mayHaveRun means that it was sent on a connection that broke.
	mayHaveRun atomic.Bool
}

// Receiver hears of a call's reply, on a goroutine that it must not hold up.
type Receiver interface {
	// Frame is given the next frame, which it may pass to Release when done.
	Frame(frame []byte, report flow.Report)
	// End comes last, once. The error is io.EOF only if the handler ended the reply cleanly.
	End(err error)
}

// largeRequestBytes is about what a small call should have to wait behind.
const largeRequestBytes = 64 << 10

func (c *Call) large() bool {
	return c.Class == flow.Scan || c.Class == flow.Bulk || len(c.Request) > largeRequestBytes
}

// end never wraps io.EOF, as a broken handshake would, since that means a clean end.
func (c *Call) end(err error) {
	switch {
	case err == nil:
		c.Receiver.End(io.EOF)
	case c.mayHaveRun.Load() && errors.Is(err, ErrNotSent):
		c.Receiver.End(fmt.Errorf("node %s: %s", c.Addr, err.Error()))
	default:
		c.Receiver.End(fmt.Errorf("node %s: %w", c.Addr, unexpectedEOF(err)))
	}
}

// Withdraw takes back a request that has not been sent, and reports whether it did. Its Receiver
// then hears nothing. One that has gone runs to its end.
func (c *Call) Withdraw() (unsent bool) {
	s := c.session.Load()
	return s != nil && s.withdraw(c, false)
}

// Cancel is Withdraw, and also tells the node to spend no more on a request that has gone.
func (c *Call) Cancel() {
	if s := c.session.Load(); s != nil && !s.withdraw(c, true) {
		s.Flush()
	}
}

// repeatable says whether a call may run twice without its caller knowing.
// A session may lead to a process that is gone, and such a call then goes again.
func repeatable(method uint8) bool {
	switch method {
	case protocol.MethodHello, protocol.MethodLocate, protocol.MethodScan, protocol.MethodLookUp, protocol.MethodPin, protocol.MethodFollow, protocol.MethodCopy, protocol.MethodStatus:
		return true
	}
	return false
}

// remoteError returns what a call's last frame says went wrong, if anything.
func remoteError(h header, message []byte) error {
	switch h.kind {
	case kindLast, kindEnd:
		return nil
	case kindDenied:
		return notSent{fmt.Errorf("%w: %s", ErrDenied, message)}
	case kindBusy:
		return BusyError{h.wait}
	case kindExpired:
		return notSent{context.DeadlineExceeded}
	case kindStale:
		return notSent{errors.New("the node has begun to stop, or joined a cluster, or that has a new version, since this connection was made")}
	case kindTimedOut:
		return context.DeadlineExceeded
	}
	return errors.New(string(message))
}

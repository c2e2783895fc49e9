// Package route finds ranges and paces the calls to their nodes. Packages scan, read, write and gather build their operations on it.
// None of them does I/O or reads a clock, so the client and the simulator run the same code.
//
// A driver makes an Operation, calls Step whenever one of its calls has news
// or the time given by Wake has come, and ends with Close. One goroutine at a
// time may use an operation and its calls; any number may share a Router.
package route

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// The ways in which operations fail. A failed write is ErrRefused or
// ErrUnknown, and wraps its cause as well.
var (
	ErrInvalid     = errors.New("invalid request")
	ErrUnavailable = errors.New("unavailable")
	ErrDenied      = errors.New("permission denied")
	ErrRefused     = errors.New("write refused, nothing was saved")
	ErrUnknown     = errors.New("outcome unknown, some or all points may be saved")
)

// Invalid returns an error, unless it is nil, as ErrInvalid.
func Invalid(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// Operation is work that makes calls, such as a query, a write or a Find.
type Operation interface {
	Step(now time.Duration)
	// Wake is when to call Step if no call has news before. It may be past.
	Wake() time.Duration
	Done() bool
	// Close ends all calls. An unfinished operation fails with the given cause.
	Close(cause error)
	Err() error
}

// Lease is an Operation that keeps something on the nodes, which would outlast a client that closes.
type Lease interface {
	Operation
	// GiveBack returns a brief operation that lets go of it, or nil if that has been tried.
	GiveBack(Network) Operation
}

// Network carries the calls of one operation.
type Network interface {
	// Open prepares a call, and sends nothing. Its outcome arrives through Call.Deliver and
	// Call.Fail, never from inside a method of the Network or the Stream.
	Open(*Call) Stream
	// Wake asks for a step soon. Any goroutine may call it, and it must not block.
	Wake()
}

// Stream is the network's side of a call.
type Stream interface {
	// Send sends the request by the end of this step.
	Send()
	// SendAfter is for a call that had to wait, or goes again. Any goroutine may call it.
	SendAfter(pause time.Duration)
	// Withdraw stops the request from being sent, and reports whether no node has it.
	Withdraw() (unsent bool)
	// Release gives back a delivered frame, perhaps after Close.
	Release(frame []byte)
	// Close says that nothing more is to be sent, and no more frames are wanted.
	Close()
}

// Failure says what a failed call proves.
type Failure uint8

// The kinds of failure.
const (
	// Broken: the node may or may not have acted on the request.
	Broken Failure = iota
	// NotSent: the request reached no handler.
	NotSent
	// Denied: the node turned down the credentials, and did not act.
	Denied
	// Busy: the node, or the line for it, had no room in time. It did not act.
	Busy
)

// Call is one request and what has come of it so far.
type Call struct {
	Addr   string
	Method protocol.Method
	// Request is never changed or reused.
	Request []byte
	Class   flow.Class
	// Unhurried marks one of a wide write's many calls, which may wait to share packets with others.
	Unhurried bool

	// ForMany marks a carried wave's, or a copy's. To refuse it would fail nearly all of the cluster's writes, or send many queries the plain way.
	ForMany bool
	// ForEntries marks a parcel that waits only for the directory.
	ForEntries bool
	// ForRange is zero unless the call is for one.
	ForRange cluster.RangeID
	env      *Env
	Stream   Stream
	Started  time.Duration
	paced
	// AnsweredAt is when the first frame came, or zero.
	AnsweredAt time.Duration
	closed     bool
	Frames     [][]byte
	Err        error
	Failure    Failure
}

// Deliver hands over the next reply frame, which must stay intact until released.
func (c *Call) Deliver(now time.Duration, frame []byte) {
	if c.closed {
		c.Stream.Release(frame)
		return
	}
	if c.AnsweredAt == 0 {
		c.AnsweredAt = now
		c.Heard(now, flow.Report{})
	}
	c.Frames = append(c.Frames, frame)
}

// Fail says that no more frames will come. It is harmless after the last one.
func (c *Call) Fail(failure Failure, err error) {
	if c.Err == nil {
		c.Failure, c.Err = failure, err
	}
}

// Take returns the oldest unread frame.
func (c *Call) Take() ([]byte, bool) {
	if len(c.Frames) == 0 {
		return nil, false
	}
	frame := c.Frames[0]
	c.Frames = c.Frames[1:]
	return frame, true
}

// HasOutcome reports whether a call with one reply frame has its outcome.
func (c *Call) HasOutcome() bool { return len(c.Frames) > 0 || c.Err != nil }

// ReaskAfter is when a node that is silent on a read may be asked again, in case it has lost the call.
const ReaskAfter = 750 * time.Millisecond

// Awaited reports whether the call is for addr, and has yet to leave or left less than limit ago.
func (c *Call) Awaited(addr string, now, limit time.Duration) bool {
	if c.Addr != addr || now < c.Started+limit {
		return c.Addr == addr
	}
	sentAt, _ := c.env.Router.Progress(c)
	return sentAt == 0 || now < sentAt+limit
}

// blamesNode reports whether the call failed, and not by the caller's own doing.
func (c *Call) blamesNode() bool {
	return c.Err != nil && c.Failure != Busy && !errors.Is(c.Err, context.Canceled) && !errors.Is(c.Err, context.DeadlineExceeded)
}

type decoder interface {
	UnmarshalMsg([]byte) ([]byte, error)
}

// Decode reads the one reply of an ended call. A reply that makes no sense fails the call.
func (c *Call) Decode(reply decoder) bool {
	frame, ok := c.Take()
	if !ok {
		return false
	}
	_, err := reply.UnmarshalMsg(frame)
	c.Stream.Release(frame)
	c.Failure, c.Err = Broken, err
	return err == nil
}

var errNeverSent = errors.New("busy or out of reach, so the points were never sent")

// Withdraw fails a call that has yet to be sent, and reports whether it was one.
func (c *Call) Withdraw() (unsent bool) {
	if unsent = c.Stream.Withdraw(); unsent {
		c.Fail(Busy, errNeverSent)
	}
	return unsent
}

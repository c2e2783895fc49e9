package transport

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/netip"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

var (
	errReplyEnded = errors.New("the reply has already ended")
	errStale      = errors.New("the session has gone stale")
)

// Reply is one call on the server, for one goroutine at a time. Its methods keep no part
// once they return. Parts may be mapped from files: a memory fault fails this call alone.
//
// A Handler uses Send and Finish. An Intake, which may not wait, uses Queue and End,
// and then the Flusher. The client takes in a whole reply at once, so keep it to a few MiB.
type Reply struct {
	Method uint8
	Class  flow.Class
	// Request may be passed to Release by an Intake that has done with it.
	Request []byte
	// Congested asks the client to slow down.
	Congested bool
	// Pause is as in flow.Report.
	Pause time.Duration

	session   *callServer
	ctx       context.Context // only for a Handler
	id        uint32
	unhurried bool
	reserved  int64
	// writes means that its memory counts as the writes'.
	writes    bool
	cancelled atomic.Bool
	// arrived is put off by any time that the call has waited for its client to read.
	arrived, deadline time.Duration
	begun, ended      bool
	broken            error
}

// Send sends the parts, joined, as one frame. It waits while the client is not reading.
func (r *Reply) Send(parts ...[]byte) error {
	room := make(chan struct{})
	if r.DeferIfFull(func() { close(room) }) {
		<-room
	}
	if err := r.ctx.Err(); err != nil {
		return err
	}
	defer r.Flusher().Flush()
	return r.Queue(false, parts...)
}

// Finish sends a last frame. It goes out even after a cancellation, as it may tell a caller what became of its write.
func (r *Reply) Finish(parts ...[]byte) error {
	defer r.Flusher().Flush()
	return r.Queue(true, parts...)
}

// Queue adds a frame to those that the Flusher will send. After an error, End must follow.
func (r *Reply) Queue(last bool, parts ...[]byte) error {
	if r.ended || r.broken != nil {
		return cmp.Or(r.broken, errReplyEnded)
	}
	// A keeper that was behind may hear of a new version through this very read check. Its caller must hear too, before it acts on the answer.
	if !r.begun && (r.Method == protocol.MethodScan || r.Method == protocol.MethodLookUp) && r.session.out.wire.stale() {
		_ = r.add(kindStale) // it fails only if the caller has gone
		r.broken = errStale
		return r.broken
	}
	r.begun = true
	k := kindData
	if last {
		k = kindLast
	}
	r.broken = r.add(k, parts...)
	return r.broken
}

// End ends a reply that has had no last frame. The caller is shown the error's text.
func (r *Reply) End(err error) {
	const maxMessageBytes = 2 << 10
	switch err = cmp.Or(r.broken, err); {
	case r.ended:
	case err == nil:
		_ = r.add(kindEnd)
	case errors.Is(err, context.DeadlineExceeded):
		_ = r.add(kindTimedOut)
	default:
		message := err.Error()
		_ = r.add(kindFailed, []byte(message[:min(len(message), maxMessageBytes)]))
	}
}

// Deny ends a call that nothing has been done for, since its caller lacks the right to what it asks.
func (r *Reply) Deny(reason error) {
	_ = r.add(kindDenied, []byte(reason.Error())) // it fails only if the caller has gone
}

// GivenUp reports whether the caller has cancelled the call, hung up, or reached its deadline.
func (r *Reply) GivenUp() bool {
	return r.cancelled.Load() || r.session.gone.Load() || r.deadline != noDeadline && r.deadline <= now()
}

// DropIfExpired ends a call that nothing has been done for, if its caller has given up by now.
func (r *Reply) DropIfExpired() bool {
	expired := r.GivenUp()
	if expired {
		_ = r.add(kindExpired)
	}
	return expired
}

func (r *Reply) add(k kind, parts ...[]byte) error {
	clock := now()
	pause := uint8(min(r.Pause/pauseUnit, math.MaxUint8))
	err := r.session.out.add(header{kind: k, method: pause, id: r.id, congested: r.Congested, wait: clock - r.arrived, clock: clock}, parts...)
	if k != kindData && (err == nil || k != kindLast) {
		r.ended = true
		r.session.release(r)
	}
	return err
}

// Host returns the caller's address.
func (r *Reply) Host() netip.Addr { return r.session.out.wire.socket.holding.addr }

// Deadline returns when the caller gives up, if it has said.
func (r *Reply) Deadline() (time.Time, bool) {
	return processStart.Add(r.deadline), r.deadline != noDeadline
}

// DeferIfFull reports whether the client is behind with its reading, and if so calls then,
// which must not block, once it has caught up or gone. The wait is not put down to this node.
func (r *Reply) DeferIfFull(then func()) bool {
	began := now()
	return r.session.out.deferIfFull(func() {
		r.arrived += now() - began
		then()
	})
}

// Flusher returns what sends the queued frames. Those of one session's calls are equal.
func (r *Reply) Flusher() Flusher {
	if r.unhurried {
		return (*unhurriedFlusher)(r.session)
	}
	return &r.session.out
}

type unhurriedFlusher callServer

func (f *unhurriedFlusher) Flush() { (*callServer)(f).flushUnhurried() }

package remote

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/wire/transport"
)

// stream joins an operation's call to a session. A busy node may make it take several tries.
type stream struct {
	driver *Driver
	call   *route.Call
	// answered is for the session's reader.
	answered bool
	ended    atomic.Bool

	mu sync.Mutex
	// try is nil while nothing is with a session.
	try    *transport.Call
	closed bool
}

// Send implements route.Stream.
func (s *stream) Send() {
	if session := s.start(); session != nil {
		s.driver.flushLater(session)
	}
}

// SendAfter implements route.Stream.
func (s *stream) SendAfter(pause time.Duration) {
	if pause > 0 {
		time.AfterFunc(pause, func() { s.SendAfter(0) })
	} else if session := s.start(); session != nil {
		session.Flush()
	}
}

func (s *stream) start() transport.Flusher {
	c := s.call
	try := &transport.Call{Addr: c.Addr, Method: c.Method, Class: c.Class, Age: c.Age(s.driver.client.Now()), Request: c.Request, Unhurried: c.Unhurried, Receiver: s}
	try.Deadline = s.driver.deadline()
	s.mu.Lock()
	closed := s.closed
	if !closed {
		s.try = try
	}
	s.mu.Unlock()
	if closed {
		return nil
	}
	return s.driver.client.Pool.Start(try)
}

// Withdraw implements route.Stream.
func (s *stream) Withdraw() (unsent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	return s.try == nil || s.try.Withdraw()
}

// Close implements route.Stream.
func (s *stream) Close() {
	s.mu.Lock()
	try := s.try
	s.closed = true
	s.mu.Unlock()
	switch {
	case try == nil || s.ended.Load():
	case try.Class == flow.Small:
		try.Withdraw() // a packet would cost the node as much as the call
	default:
		try.Cancel()
	}
}

// Release implements route.Stream.
func (s *stream) Release(frame []byte) { transport.Release(frame) }

// Frame implements transport.Receiver.
func (s *stream) Frame(frame []byte, report flow.Report) {
	now := s.driver.client.Now()
	if !s.answered {
		s.answered = true
		s.call.Heard(now, report)
	}
	s.driver.post(event{call: s.call, at: now, frame: frame})
}

var errNoReply = errors.New("the reply was empty")

// End implements transport.Receiver.
func (s *stream) End(err error) {
	if errors.Is(err, io.EOF) {
		if s.ended.Store(true); s.answered {
			return // a reply marks its own last frame
		}
		err = errNoReply
	}
	now := s.driver.client.Now()
	if busy, ok := errors.AsType[transport.BusyError](err); ok {
		s.mu.Lock()
		s.try = nil
		s.mu.Unlock()
		if s.call.Busy(now, busy.RetryAfter) {
			return
		}
	}
	s.call.Ended(now)
	s.driver.post(event{call: s.call, at: now, err: err})
}

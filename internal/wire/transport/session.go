package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
)

// session is the client's end of a connection that carries many calls at once.
type session struct {
	pool      *Pool
	addr      string
	connected atomic.Bool
	// large counts its large calls.
	large atomic.Int32
	// out, and the token that it was admitted by, are set before connected.
	out   *outbox
	token string

	mu    sync.Mutex
	clock remoteClock
	// held calls wait for the dial, or for the answers to earlier unhurried ones.
	held    []*Call
	pending map[uint32]*Call
	lastID  uint32
	// unhurried counts those in pending, of which the latest left at unhurriedAt.
	unhurried   int
	unhurriedAt time.Duration
	holdTimer   *time.Timer
	// usedAt is the start of the latest call, and quietFrom when an answer or a ping last passed or began to be owed.
	usedAt, quietFrom time.Duration
	// pings counts those since the latest answer.
	pings int
	// retired means that it takes no more calls, and ends with those that it has.
	retired bool
}

// run dials, hands out replies until the connection fails, and ends what is left.
func (s *session) run() {
	security := s.pool.security.inForce()
	conn, server, err := s.pool.connect(s.addr, security)
	if err == nil {
		s.out, s.token = &outbox{wire: conn, total: &s.pool.unsent}, security.Token
		defer s.out.close()
		defer context.AfterFunc(s.pool.ctx, func() { _ = conn.Close() })()
		s.mu.Lock()
		s.clock = server.clock
		s.connected.Store(true)
		s.unlockAndSendHeld()
		err = conn.socket.cause(s.receive(newFrameReader(conn)))
	}
	if s.pool.ctx.Err() != nil {
		err = ErrClosed
	}
	s.pool.retire(s)
	s.mu.Lock()
	held, pending := s.held, s.pending
	s.held, s.pending, s.retired = nil, nil, true
	s.mu.Unlock()
	for _, c := range held {
		c.end(notSent{unexpectedEOF(err)})
	}
	for _, c := range pending {
		if c.mayHaveRun.Store(true); c.mayRepeat {
			s.repeat(c, err)
		} else {
			c.end(err)
		}
	}
}

// repeat makes a call again on a new session, once.
func (s *session) repeat(c *Call, cause error) {
	if c.repeated || s.pool.ctx.Err() != nil {
		c.end(cause)
		return
	}
	c.repeated = true
	s.pool.Start(c).Flush()
}

// start reports false if the session takes no more calls.
func (s *session) start(c *Call) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	connected := s.connected.Load()
	// With nothing owed, only a close can have arrived. Once a write is sent, nobody can tell whether it ran.
	if s.retired || connected && (s.out.wire.stale() || !repeatable(c.Method) && len(s.pending) == 0 && s.out.wire.socket.readable()) {
		s.retired = true
		s.closeIfDone()
		return false
	}
	s.usedAt = now()
	c.queuedAt, c.sentAt, c.mayRepeat = s.usedAt, 0, connected && repeatable(c.Method)
	if c.session.Store(s); c.large() {
		s.large.Add(1)
	}
	if wait := s.unhurriedAt + flow.Silence - s.usedAt; connected && (!c.Unhurried || s.unhurried == 0 || wait <= 0) {
		s.send(c)
	} else if s.held = append(s.held, c); connected && len(s.held) == 1 {
		// One stuck range must not hold up the writes to the others.
		if s.holdTimer == nil {
			s.holdTimer = time.AfterFunc(wait, func() { s.mu.Lock(); s.unlockAndSendHeld() })
		} else {
			s.holdTimer.Reset(wait)
		}
	}
	return true
}

func (s *session) send(c *Call) {
	s.lastID++
	c.id.Store(s.lastID)
	if c.sentAt = now(); len(s.pending) == 0 {
		s.quietFrom, s.pings = c.sentAt, 0
	}
	if s.pending[s.lastID] = c; c.Unhurried {
		s.unhurried, s.unhurriedAt = s.unhurried+1, c.sentAt
	}
	h := header{kind: kindCall, method: c.Method, class: c.Class, unhurried: c.Unhurried, id: s.lastID, wait: c.Age + c.sentAt - c.queuedAt}
	if !c.Deadline.IsZero() {
		h.clock = s.clock.translate(c.Deadline, c.sentAt)
		s.out.wantUntil(c.Deadline)
	}
	_ = s.out.add(h, c.Request) // fails only once closed, which ends the pending calls
}

func (s *session) unlockAndSendHeld() {
	held := s.held
	for _, c := range held {
		s.send(c)
	}
	s.held = nil
	s.mu.Unlock()
	if len(held) > 0 {
		s.out.Flush()
	}
}

// Flush implements Flusher.
func (s *session) Flush() {
	if s.connected.Load() {
		s.out.Flush()
	}
}

// withdraw takes a call back if it is still held. Otherwise it stays pending until the node ends it, which cancel asks for.
func (s *session) withdraw(c *Call, cancel bool) (unsent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := slices.Index(s.held, c); at >= 0 {
		if s.held = slices.Delete(s.held, at, at+1); c.large() {
			s.large.Add(-1)
		}
		return !c.mayHaveRun.Load()
	}
	if id := c.id.Load(); cancel && s.pending[id] == c {
		c.mayRepeat = false
		_ = s.out.add(header{kind: kindCancel, id: id})
	}
	return false
}

func (s *session) receive(frames frameReader) error {
	for {
		h, err := frames.next()
		if err != nil {
			return err
		}
		if h.kind == kindFarewell {
			s.mu.Lock()
			s.retired = true
			s.closeIfDone()
			s.mu.Unlock()
			continue
		}
		if h.kind < kindData || h.kind > kindStale {
			return fmt.Errorf("unknown frame kind %d", h.kind)
		}
		body, err := frames.body()
		if err != nil {
			return err
		}
		c := s.match(h)
		if c == nil {
			return errors.New("a reply to no call")
		}
		if h.kind == kindData || h.kind == kindLast {
			c.Receiver.Frame(body, flow.Report{Explained: h.wait + c.sentAt - c.queuedAt, Congested: h.congested, Pause: time.Duration(h.method) * pauseUnit})
		}
		switch h.kind {
		case kindData:
		case kindStale:
			s.repeat(c, remoteError(h, nil))
		default:
			c.end(remoteError(h, body))
		}
	}
}

// match returns the call that a frame answers, and forgets it if that is its last.
func (s *session) match(h header) (c *Call) {
	s.mu.Lock()
	if c = s.pending[h.id]; c == nil {
		s.mu.Unlock()
		return nil
	}
	s.quietFrom, s.pings, c.mayRepeat = now(), 0, false
	if h.kind == kindData {
		s.mu.Unlock()
		return c
	}
	s.clock.observe(h.clock, c.sentAt, s.quietFrom)
	if delete(s.pending, h.id); c.large() {
		s.large.Add(-1)
	}
	s.retired = s.retired || h.kind == kindStale
	s.closeIfDone()
	if c.Unhurried {
		s.unhurried--
	}
	if c.Unhurried && s.unhurried == 0 {
		s.unlockAndSendHeld()
	} else {
		s.mu.Unlock()
	}
	return c
}

func (s *session) closeIfDone() {
	if s.retired && len(s.pending)+len(s.held) == 0 && s.connected.Load() {
		_ = s.out.wire.Close()
	}
}

// watch closes an idle session, and pings a quiet one. The ping needs no answer: if
// the machine is gone, nothing acknowledges it, and the kernel breaks the connection.
// A far end that acknowledges all and answers nothing, not even at a deadline, is given up after maxPings.
func (s *session) watch(at time.Duration) {
	s.mu.Lock()
	ping := s.connected.Load() && len(s.pending) > 0 && at-s.quietFrom >= watchEvery
	if ping {
		s.quietFrom = at
		_ = s.out.add(header{kind: kindPing})
		if s.pings++; s.pings >= maxPings && s.hasOverdueCall() {
			_ = s.out.wire.Close()
		}
	} else if at-s.usedAt >= idleTimeout {
		s.retired = true
		s.closeIfDone()
	}
	s.mu.Unlock()
	if ping {
		s.Flush()
	}
}

// retireUnless keeps new calls from having the rights of a token that has been replaced.
func (s *session) retireUnless(token string) {
	if s.connected.Load() && s.token != token {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.retired = true
		s.closeIfDone()
	}
}

func (s *session) hasOverdueCall() bool {
	for _, c := range s.pending {
		if !c.Deadline.IsZero() && time.Since(c.Deadline) > watchEvery {
			return true
		}
	}
	return false
}

package transport

import (
	"sync"
	"time"
)

const (
	maxBriefRequestBytes = 1 << 10
	// maxBriefCalls bounds the unanswered calls of a shared connection.
	maxBriefCalls = 512
	// sharedBufferBytes is the client's read buffer, which takes many replies at once.
	sharedBufferBytes = 16 << 10

	// A node starts its read checks in waves, so a request sent while it owes a
	// reply would mostly wait there. Once more than holdAbove calls are out, new
	// ones wait here instead, for its next reply or for maxHold, and share a write.
	holdAbove = 4
	maxHold   = time.Millisecond
	// A node that has owed a reply for doubtAfter gets ordinary calls, in case it is only this connection that has died.
	doubtAfter = 500 * time.Millisecond
)

// BriefCaller hears how a brief call ended, once, on a goroutine that it must not hold up.
type BriefCaller interface {
	// Answered is given the reply, which it may pass to Release when done.
	Answered(frame []byte)
	// Declined says that no reply will come. An ordinary call will get one, or the reason.
	Declined()
}

// Shared is the connection that carries all of a pool's brief calls to one node.
// Every reply is small and is read at once, so no caller can hold up another,
// and neither flow control nor cancellation is needed.
type Shared struct {
	conn *clientConn
	out  outbox

	mu      sync.Mutex
	pending map[callID]briefCall
	lastID  callID
	usedAt  time.Duration
	// owedSince is the time of the first write since the node was last heard, or zero.
	owedSince time.Duration
	held      bool
	holdTimer *time.Timer
	timerSet  bool
	closed    bool
}

type briefCall struct {
	caller BriefCaller
	queued time.Duration
}

// QueueBrief queues a repeatable call whose reply is one small frame, and keeps
// no part of the request. The caller must then Push the result, which it can leave
// until it has queued its other calls. If that is nil, it must make an ordinary call.
func (p *Pool) QueueBrief(addr string, method uint8, request []byte, caller BriefCaller) *Shared {
	if len(request) > maxBriefRequestBytes {
		return nil
	}
	s := p.sharedWith(addr)
	if s == nil || !s.queue(method, request, caller) {
		return nil
	}
	return s
}

// sharedWith never dials. It takes over a connection that ordinary calls have
// opened, so that only they have to deal with refusals and older nodes.
func (p *Pool) sharedWith(addr string) *Shared {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.hosts[addr]
	if h == nil || p.ctx.Err() != nil {
		return nil
	}
	if h.shared == nil {
		h.wantsShared = true
		if last := len(h.idle) - 1; last >= 0 && p.share(h.idle[last]) {
			h.idle[last], h.idle = nil, h.idle[:last]
		}
	}
	return h.shared
}

// share makes a free connection its host's shared one, if that is wanted and possible. p.mu must be held.
func (p *Pool) share(conn *clientConn) bool {
	h := conn.host
	if !h.wantsShared || !conn.takesBriefs {
		return false
	}
	s := &Shared{conn: conn, out: outbox{wire: conn.wire}, pending: map[callID]briefCall{}, usedAt: now()}
	conn.frames = newFrameReader(conn.wire, sharedBufferBytes)
	h.shared, h.wantsShared = s, false
	p.workers.Go(func() {
		s.receive()
		p.mu.Lock()
		h.shared = nil
		h.close(conn)
		p.mu.Unlock()
		s.close()
	})
	return true
}

func (s *Shared) queue(method uint8, request []byte, caller BriefCaller) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.usedAt = now()
	if s.owedSince != 0 && s.usedAt-s.owedSince > doubtAfter {
		if s.usedAt-s.owedSince > callSilence {
			_ = s.conn.Close()
		}
		return false
	}
	s.lastID++
	h := s.lastID.header(kindBrief)
	h.method = method
	if s.closed || len(s.pending) == maxBriefCalls || !s.out.add(h, request) {
		return false
	}
	s.pending[s.lastID] = briefCall{caller, s.usedAt}
	return true
}

// Push gets the queued calls on their way. It never blocks.
func (s *Shared) Push() {
	s.mu.Lock()
	if s.owedSince == 0 || len(s.pending) <= holdAbove {
		s.unlockAndSend()
		return
	}
	defer s.mu.Unlock()
	s.held = true
	// The timer is left running, since moving it can wake a thread.
	switch {
	case s.holdTimer == nil:
		s.holdTimer = time.AfterFunc(maxHold, s.endHold)
	case !s.timerSet:
		s.holdTimer.Reset(maxHold)
	}
	s.timerSet = true
}

func (s *Shared) unlockAndSend() {
	if s.held = false; s.owedSince == 0 && len(s.pending) > 0 {
		s.owedSince = now()
	}
	s.mu.Unlock()
	s.out.flush()
}

func (s *Shared) unlockAndSendHeld() {
	if s.held {
		s.unlockAndSend()
	} else {
		s.mu.Unlock()
	}
}

func (s *Shared) endHold() {
	s.mu.Lock()
	s.timerSet = false
	s.unlockAndSendHeld()
}

// receive hands out replies until the connection fails or breaks the format.
func (s *Shared) receive() {
	for frames := &s.conn.frames; ; {
		h, err := frames.next()
		if err != nil || h.kind != kindLast && h.kind != kindDeclined {
			return
		}
		frame, err := frames.takeBody()
		if err != nil {
			return
		}
		s.mu.Lock()
		call, known := s.pending[h.callID()]
		delete(s.pending, h.callID())
		if frames.in.Buffered() == 0 {
			s.owedSince = 0
			s.unlockAndSendHeld()
		} else {
			s.mu.Unlock()
		}
		switch {
		case !known:
			return
		case h.kind == kindLast:
			call.caller.Answered(frame)
		default:
			call.caller.Declined()
		}
	}
}

// closeIfStale ends a connection that has been unused since before, or has
// owed a reply since then. A node drops its calls when its disk fails.
func (s *Shared) closeIfStale(before time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := s.usedAt
	for _, call := range s.pending {
		oldest = min(oldest, call.queued)
	}
	if oldest <= before {
		_ = s.conn.Close()
	}
}

func (s *Shared) close() {
	s.mu.Lock()
	pending := s.pending
	s.pending, s.closed = nil, true
	s.mu.Unlock()
	s.out.close()
	for _, call := range pending {
		call.caller.Declined()
	}
}

package transport

import "time"

// A client that falls behind finds every node slow, and its calls pile up at all
// of them. Limits for each address would then let its handshakes grow with the
// cluster, and take the time that it needs to catch up. So connections beyond a
// node's first two are paced over the whole pool, and nodes take turns.
const (
	// plainConnections is the shared one, and one for other calls.
	plainConnections = 2
	spareBurst       = 128
	spareEvery       = 20 * time.Millisecond
)

// spares is that pace. Pool.mu guards it.
type spares struct {
	// paidUntil is when the dials so far would all be paid for, at one in spareEvery.
	paidUntil time.Duration
	// line has the hosts that wait for a turn. A timer is set while it is not empty.
	line []*host
}

func (s *spares) wait() time.Duration { return s.paidUntil - (spareBurst-1)*spareEvery - now() }

func (s *spares) pay() { s.paidUntil = max(s.paidUntil, now()) + spareEvery }

// mayDial reports whether the host may have another connection now, or else puts it in line.
func (p *Pool) mayDial(h *host) bool {
	s := &p.spares
	switch {
	case len(h.open)+h.dials < plainConnections:
		return true
	case len(s.line) == 0 && s.wait() <= 0:
		s.pay()
		return true
	case !h.inLine:
		if len(s.line) == 0 {
			time.AfterFunc(s.wait(), p.giveTurn)
		}
		h.inLine, s.line = true, append(s.line, h)
	}
	return false
}

// giveTurn dials for the first host in line that still has calls waiting.
func (p *Pool) giveTurn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.spares
	for len(s.line) > 0 && s.wait() <= 0 {
		h := s.line[0]
		h.inLine, s.line = false, s.line[1:]
		if h.wantsDial() {
			s.pay()
			p.startDial(h)
		}
		if h.wantsDial() {
			h.inLine, s.line = true, append(s.line, h)
		}
	}
	if len(s.line) > 0 && p.ctx.Err() == nil {
		time.AfterFunc(s.wait(), p.giveTurn)
	}
}

package route

import (
	"cmp"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

// spacing keeps a client's scans, or its calls for copies, as far apart as a node has asked. See flow.Throng and flow.Crowd.
type spacing struct {
	pause time.Duration
	// lastAt is when the latest call left, or is due to. owedSince is the first such time after the node's last answer, or zero.
	lastAt, owedSince time.Duration
}

// longestPause is for a node that answers nothing.
const longestPause = 2 * flow.Memory

func (s *spacing) openAt() time.Duration { return s.lastAt + s.pause }

// called lengthens the pause of a node that owes answers, since one that is far behind cannot ask for that.
func (s *spacing) called(now, at time.Duration) {
	if at > s.openAt()+longestPause {
		*s = spacing{}
	}
	if s.lastAt, s.owedSince = at, cmp.Or(s.owedSince, at); now > s.owedSince+flow.Late {
		s.pause = max(s.pause, min(now-s.owedSince, longestPause))
	}
}

func (s *spacing) answered(pause time.Duration) { s.pause, s.owedSince = pause, 0 }

// isSpaced is false until some node has asked for a pause. A few clients' windows bound them well enough.
func (c *Call) isSpaced(now time.Duration) bool {
	return c.Method == protocol.MethodScan && !c.ofWrite && now < c.env.router.throngedUntil
}

func (c *Call) turnIn(now time.Duration) time.Duration {
	// A copy's scan will spare the node many.
	if s := &c.node.spacing; c.isSpaced(now) && s.pause > 0 && (c.ticket.Stage != flow.Owed || s.owedSince > 0) {
		return max(s.openAt()-now, 0)
	}
	return 0
}

// takeTurn returns when the call is to leave.
func (c *Call) takeTurn(now time.Duration) time.Duration {
	at := now + c.turnIn(now)
	if c.isSpaced(now) {
		c.node.spacing.called(now, at)
		c.turnAt.set(at)
	}
	return at
}

func (c *Call) notePause(now, pause time.Duration) {
	if c.pause = pause; c.Method != protocol.MethodScan {
		return
	}
	if c.node.spacing.answered(pause); pause > 0 {
		c.env.router.throngedUntil = now + 5*longestPause
	}
}

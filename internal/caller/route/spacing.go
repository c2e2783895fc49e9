package route

import (
	"cmp"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

// Spacing keeps a client's scans, or its calls for copies, as far apart as a node has asked. See flow.Throng and flow.Crowd.
type Spacing struct {
	Pause time.Duration
	// lastAt is when the latest call left, or is due to. owedSince is the first such time after the node's last answer, or zero.
	lastAt, owedSince time.Duration
}

// longestPause is for a node that answers nothing.
const longestPause = 2 * flow.Memory

// OpenAt is when the next call may leave.
func (s *Spacing) OpenAt() time.Duration { return s.lastAt + s.Pause }

// Called lengthens the pause of a node that owes answers, since one that is far behind cannot ask for that.
func (s *Spacing) Called(now, at time.Duration) {
	if at > s.OpenAt()+longestPause {
		*s = Spacing{}
	}
	if s.lastAt, s.owedSince = at, cmp.Or(s.owedSince, at); now > s.owedSince+flow.Late {
		s.Pause = max(s.Pause, min(now-s.owedSince, longestPause))
	}
}

// Answered takes the pause that an answer has asked for.
func (s *Spacing) Answered(pause time.Duration) { s.Pause, s.owedSince = pause, 0 }

// isSpaced is false until some node has asked for a pause. A few clients' windows bound them well enough.
func (c *Call) isSpaced(now time.Duration) bool {
	return c.Method == protocol.MethodScan && !c.ofWrite && now < c.env.Router.throngedUntil
}

func (c *Call) turnIn(now time.Duration) time.Duration {
	// A copy's scan will spare the node many.
	if s := &c.node.spacing; c.isSpaced(now) && s.Pause > 0 && (c.ticket.Stage != flow.Owed || s.owedSince > 0) {
		return max(s.OpenAt()-now, 0)
	}
	return 0
}

// takeTurn returns when the call is to leave.
func (c *Call) takeTurn(now time.Duration) time.Duration {
	at := now + c.turnIn(now)
	if c.isSpaced(now) {
		c.node.spacing.Called(now, at)
		c.TurnAt.set(at)
	}
	return at
}

func (c *Call) notePause(now, pause time.Duration) {
	if c.Pause = pause; c.Method != protocol.MethodScan {
		return
	}
	if c.node.spacing.Answered(pause); pause > 0 {
		c.env.Router.throngedUntil = now + 5*longestPause
	}
}

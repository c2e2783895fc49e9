package route

import (
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

// spacing keeps a client's scans as far apart as a node has asked. See flow.Throng. Router.mu guards it.
type spacing struct {
	// pause is heeded before until.
	pause, until time.Duration
	// lastAt is when the latest scan left, or is due to.
	lastAt time.Duration
}

func (s *spacing) wait(now time.Duration) time.Duration {
	if now >= s.until || s.pause == 0 {
		return 0
	}
	return max(s.lastAt+s.pause-now, 0)
}

// isSpaced leaves out the scans of writes, and those of copies, which are few and will spare the node many.
func (c *Call) isSpaced() bool { return c.Method == protocol.MethodScan && c.ticket.Stage != flow.Owed }

func (c *Call) turnIn(now time.Duration) time.Duration {
	if !c.isSpaced() {
		return 0
	}
	return c.node.spacing.wait(now)
}

// takeTurn returns when the call is to leave.
func (c *Call) takeTurn(now time.Duration) time.Duration {
	at := now + c.turnIn(now)
	if c.isSpaced() {
		c.node.spacing.lastAt = at
	}
	return at
}

func (c *Call) notePause(now, pause time.Duration) {
	if c.pause = pause; c.Method == protocol.MethodScan {
		c.node.spacing.pause, c.node.spacing.until = pause, now+4*flow.Memory
	}
}

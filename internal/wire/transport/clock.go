package transport

import "time"

var processStart = time.Now()

// now reads this process's monotonic clock.
func now() time.Duration { return time.Since(processStart) }

// Two monotonic clocks are taken to drift apart by at most one part in driftRatio.
const driftRatio = 2000

// remoteClock translates deadlines to a server's monotonic clock.
//
// A time-out sent as a duration would start only when a paused server wakes
// and reads it. So the server stamps its replies, and the client keeps a lower
// bound on how far the server's clock is ahead: deadlines err on the early side.
type remoteClock struct {
	ahead   time.Duration
	learned time.Duration // local time at which ahead held
}

func newRemoteClock(stamp, received time.Duration) remoteClock {
	return remoteClock{ahead: stamp - received, learned: received}
}

func (c remoteClock) aheadAt(local time.Duration) time.Duration {
	return c.ahead - (local-c.learned)/driftRatio
}

// observe takes a stamp that the server made between local times sent and
// received. A reply that was read late gives a poor bound, so the old one is
// kept if it is better, unless the stamp disproves it, as after a suspension.
func (c *remoteClock) observe(stamp, sent, received time.Duration) {
	if old := c.aheadAt(received); old < stamp-received || old > stamp-sent {
		*c = newRemoteClock(stamp, received)
	}
}

// translate returns the server's time for a deadline. It is never noDeadline.
func (c remoteClock) translate(deadline time.Time, local time.Duration) time.Duration {
	const farthest = 100 * 365 * 24 * time.Hour // keeps the sum from overflowing
	return max(min(deadline.Sub(processStart), farthest)+c.aheadAt(local), noDeadline+1)
}

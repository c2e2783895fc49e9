package client

import "time"

// AsIfSuspended leaves the client as a suspension does, in which only the time of day moves on.
func (c *Client) AsIfSuspended(length time.Duration) {
	last := *c.clock.last.Load()
	last.epoch, last.ownEpoch = last.epoch-int64(length), last.ownEpoch-int64(length)
	c.clock.last.Store(&last)
}

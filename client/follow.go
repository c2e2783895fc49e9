package client

import (
	"runtime"
	"time"

	"meterline/internal/caller/route"
)

// DefaultFollowBytes is the default for Config.FollowBytes.
const DefaultFollowBytes = 256 << 20

// followReach is how far back a window that is followed may begin.
const followReach = 2*time.Hour + time.Minute

// recent reports whether all points from the window's start on are not many more than the window's.
func (q *Query) recent() bool {
	now := time.Now()
	return now.Sub(q.From) <= followReach && (q.To.IsZero() || now.Sub(q.To) <= q.To.Sub(q.From))
}

func (c *Client) follow(bytes int64) {
	d := c.newDriver(c.closed)
	c.follower = c.router.Follow(d, route.Following{Bytes: bytes, Cores: runtime.GOMAXPROCS(0)})
	c.spawn(func() {
		for !c.follower.Done() {
			d.step(c.follower, nil)
		}
		d.end()
	})
}

// Following says what a client keeps of the feeders that it is often asked for.
type Following struct {
	// Feeders and Bytes are what is kept now.
	Feeders int
	Bytes   int64
	// Answers counts the queries that a copy has answered, and Fills the copies fetched.
	Answers, Fills int64
}

// Following is all zeros if Config.NoFollow is set.
func (c *Client) Following() Following {
	if c.follower == nil {
		return Following{}
	}
	return Following(c.follower.Stats())
}

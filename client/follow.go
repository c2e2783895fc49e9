package client

import (
	"runtime"
	"runtime/metrics"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
)

// DefaultFollowBytes is the default for Config.FollowBytes where the machine's memory is unknown.
const DefaultFollowBytes = 256 << 20

// usualFollowBytes is a sixteenth of the memory that the program may use. Copies take it only while they are in demand.
func usualFollowBytes() int64 {
	const share, most = 16, 4 << 30
	memory, known := admission.MachineMemory()
	if !known {
		memory = share * DefaultFollowBytes
	}
	limit := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(limit)
	return min(memory/share, int64(limit[0].Value.Uint64()/share), most)
}

func (c *Client) follow(bytes int64) {
	d := c.remote.NewDriver(c.remote.Closed)
	c.follower = c.remote.Router().Follow(d, route.Following{Bytes: bytes, Cores: runtime.GOMAXPROCS(0)})
	c.remote.Spawn(func() {
		for !c.follower.Done() {
			d.Step(c.follower, nil)
		}
		d.End()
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

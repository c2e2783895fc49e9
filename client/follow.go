package client

import (
	"runtime"
	"runtime/metrics"

	"meterline/internal/base/admission"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
)

// DefaultFollowBytes is the default for Config.FollowBytes where the machine's memory is unknown.
const DefaultFollowBytes = 256 << 20

func usualFollowBytes() int64 {
	limit := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(limit)
	bytes := followBytesOf(int64(limit[0].Value.Uint64()))
	if memory, known := admission.MachineMemory(); known {
		return min(bytes, followBytesOf(memory))
	}
	return min(bytes, DefaultFollowBytes)
}

// followBytesOf gives copies a sixteenth of the memory, which they take only while they are in demand.
// A small machine gives up to a sixth, since each feeder of an outage that does not fit costs the cluster far more.
func followBytesOf(memory int64) int64 {
	const largeOutage, most = 768 << 20, 4 << 30
	return min(max(memory/16, min(memory/6, largeOutage)), most)
}

func (c *Client) follow(bytes int64) {
	c.start(func(network route.Network) route.Operation {
		c.follower = c.remote.Router().Follow(network, read.Following{Bytes: bytes, Cores: runtime.GOMAXPROCS(0), Start: c.start})
		return c.follower
	})
}

// start runs an operation in the background, until it ends or the client is closed.
func (c *Client) start(prepare func(route.Network) route.Operation) {
	d := c.remote.NewDriver(c.remote.Closed)
	op := prepare(d)
	c.remote.Spawn(func() {
		for !op.Done() {
			d.Step(op, nil)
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
	// Detours counts the queries that waited for a copy in vain, and Lapses the copies that could not be kept current.
	Detours, Lapses int64
}

// Following is all zeros if Config.NoFollow is set.
func (c *Client) Following() Following {
	if c.follower == nil {
		return Following{}
	}
	return Following(c.follower.Stats())
}

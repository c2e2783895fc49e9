package node

import (
	"time"

	"meterline/internal/wire/protocol"
)

// FollowPause has the node heed `balance pause`. It calls ask, which must not block, whenever it needs the setting read.
func (n *Node) FollowPause(ask func()) { n.balancer.FollowPause(ask) }

// NoteBalanceSetting gives the result of a read that began at askedAt. Version zero means that it failed.
func (n *Node) NoteBalanceSetting(askedAt time.Duration, version int64, paused bool) {
	n.balancer.NoteSetting(askedAt, version, paused)
}

func (n *Node) balancing(version int64) protocol.Balancing {
	if version == 0 {
		return protocol.Balancing{}
	}
	return n.balancer.Progress(version, n.Seats.Led(n.now))
}

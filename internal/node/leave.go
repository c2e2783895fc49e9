package node

import (
	"slices"
	"strings"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

const (
	// leaveQuiet is how long nobody must have needed a leaving node before it may go.
	leaveQuiet = 2 * time.Second
	// blankQuiet takes its place for a node that has had no seat since it started. It may be wiped
	// and cut off, and must wait until its status would show that it hears of no range.
	blankQuiet = 20 * time.Second
	// countLag is how long a node that has just been added, or has stopped leaving, may take to show.
	countLag = 4 * time.Second
)

// departure is a node's way out of the cluster. Five nodes must remain, so it first
// tells the tree that it would leave, and begins once it hears that all who would can.
type departure struct {
	stage     stage
	wasSeated bool
	// neededAt is when a leaving node was last found to be of use.
	neededAt, refusedAt time.Duration
}

type stage uint8

const (
	staying stage = iota
	asking
	leaving
)

// spares returns how many nodes may leave. One that has no seat may if it is alone in that.
func (n *Node) spares() int {
	spares := n.Status().Status.Nodes - cluster.Voters
	if len(n.Seats.Ranges()) == 0 {
		return max(spares, 1)
	}
	return spares
}

// claimSpare settles whether a node that has asked may leave. The leavers are ranked
// alike everywhere, those that have begun first, so the same ones give way.
func (n *Node) claimSpare() {
	if n.departure.stage != asking {
		return
	}
	count, first := n.index.Leavers()
	rank := slices.Index(first, n.Self.Name)
	if rank < 0 && len(first) == count {
		return // the tree has yet to hear of it
	}
	if rank < 0 {
		rank = count - 1
	}
	if count <= n.spares() {
		n.departure.stage = leaving
		n.Seats.SetDraining(true)
	} else if rank >= n.spares() {
		n.departure.stage = staying
	}
}

// refuseLeave says why the node cannot ask to leave, if it cannot.
func (n *Node) refuseLeave() (refusal protocol.Fault) {
	count, first := n.index.Leavers()
	others := slices.DeleteFunc(slices.Clone(first), func(name string) bool { return name == n.Self.Name })
	if count-(len(first)-len(others)) < n.spares() {
		return refusal
	}
	refusal = n.fault(protocol.Unavailable, "cannot leave until there are five other nodes; add one")
	if len(others) > 0 {
		refusal = n.fault(protocol.Unavailable, "cannot leave until there are five other nodes that are staying; "+
			"add one, or restart "+strings.Join(others, " or ")+" to cancel its leave")
	}
	if d := &n.departure; d.refusedAt == 0 || n.now-d.refusedAt > 2*countLag {
		d.refusedAt = n.now
	} else if n.now-d.refusedAt > countLag {
		refusal.Code = protocol.Invalid
	}
	return refusal
}

// Leave starts handing over all seats, and reports the progress. It lasts until the node stops.
func (n *Node) Leave() protocol.LeaveReply {
	d, reply := &n.departure, protocol.LeaveReply{Seats: len(n.Seats.Ranges())}
	if slices.ContainsFunc(n.Stores.All(), (*store.Store).IsWrittenOff) {
		reply.Fault = n.fault(protocol.Invalid, "holds points that a loss set aside; export or discard them first; see `meterline aside list`")
		return reply
	}
	if d.stage == staying {
		if reply.Fault = n.refuseLeave(); reply.Fault.Code != protocol.OK {
			return reply
		}
		d.stage, n.describeAt = asking, 0
	}
	for _, st := range n.Stores.All() {
		reply.Stores++
		reply.Bytes += st.Status().Bytes
	}
	// Holding nothing is not enough: a wiped node has seats that it has yet to
	// hear of, and a range that has just dropped it may not have synced that.
	status := n.Status()
	sure := d.stage == leaving && status.Fault.Code == protocol.OK && status.Status.RangesUnavailable == 0 &&
		!slices.Contains(status.Status.SilentNodes, n.Self.Name)
	if reply.Seats > 0 || reply.Stores > 0 || n.peers.Wanted() || !sure || d.neededAt == 0 {
		d.neededAt = n.now
	}
	d.neededAt = max(d.neededAt, n.Seats.AskedIfCleanAt()) // or `purge` would list it for good
	quiet := blankQuiet
	if d.wasSeated {
		quiet = leaveQuiet
	}
	// Time spent paused shows nothing, and is noticed only at the next tick.
	reply.Done = min(n.now, n.balanceAt)-d.neededAt >= quiet
	return reply
}

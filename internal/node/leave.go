package node

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

const (
	// leaveQuiet is how long nobody must have needed a leaving node before it may go.
	leaveQuiet = 2 * time.Second
	// blankQuiet takes its place for a node that has had no seat since it started. It may be wiped
	// and cut off, and must wait until its status would show that it hears of no range.
	blankQuiet = 20 * time.Second
	// cleanPatience is how long a node that nobody needs tries to wipe its log on a disk that takes nothing. It then goes, and `purge` lists it.
	cleanPatience = 30 * time.Second
	// countLag is how long a node that has just been added, or has stopped leaving, may take to show.
	countLag = 4 * time.Second
)

// departure is a node's way out of the cluster. Five nodes must remain, so it first
// tells the tree that it would leave, and begins once it hears that all who would can.
type departure struct {
	stage     stage
	wasSeated bool
	cancels   int
	// neededAt is when a leaving node was last found to be of use, and downAt when any range was last down.
	neededAt, downAt, refusedAt time.Duration
	// writableAt is when its disk was last found neither full nor stalled.
	writableAt time.Duration
}

// drain keeps a leave that has begun across restarts, as an empty file. The loop only sets what is wanted, since the disk may be why the node is leaving.
type drain struct {
	wanted atomic.Bool
	lock   sync.Mutex
	stored bool
}

func (n *Node) setStage(to stage) {
	n.departure.stage = to
	n.drain.wanted.Store(to == leaving)
	n.Seats.SetDraining(to == leaving)
}

// resumeDrain is for a start.
func (n *Node) resumeDrain() {
	if _, err := n.disk.Stat(leavingFile); err == nil {
		if n.drain.stored = true; n.settings.ID != "" {
			n.setStage(leaving)
		}
	}
}

// SaveDrain stores whether the node is leaving, if that has changed. Any goroutine may call it.
func (n *Node) SaveDrain() (err error) {
	d := &n.drain
	d.lock.Lock()
	defer d.lock.Unlock()
	switch d.wanted.Load() {
	case d.stored:
		return nil
	case true:
		err = vfs.WriteAtomic(n.disk, leavingFile, nil)
	default:
		if err = n.disk.Remove(leavingFile); err == nil || errors.Is(err, fs.ErrNotExist) {
			err = n.disk.SyncDir(".")
		}
	}
	if err == nil {
		d.stored = !d.stored
	}
	return err
}

// AnswerLeave is for a caller that knows the node only by its address.
func (n *Node) AnswerLeave(request *protocol.LeaveRequest) protocol.LeaveReply {
	switch {
	case request.Name != n.Self.Name:
		return protocol.LeaveReply{Fault: n.fault(protocol.Unavailable, "is now at the address of "+request.Name)}
	case request.Cancels != nil && *request.Cancels < n.departure.cancels:
		return protocol.LeaveReply{Fault: n.fault(protocol.Invalid, "stays, since its leave was cancelled")}
	case !request.Cancel:
		return n.Leave()
	case n.departure.stage != staying:
		n.departure.cancels++
		n.setStage(staying)
	}
	return protocol.LeaveReply{Done: true}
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
		n.setStage(leaving)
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
			"add one, or run `meterline node leave --cancel` for "+strings.Join(others, " or ")+" to cancel its leave")
	}
	if d := &n.departure; d.refusedAt == 0 || n.now-d.refusedAt > 2*countLag {
		d.refusedAt = n.now
	} else if n.now-d.refusedAt > countLag {
		refusal.Code = protocol.Invalid
	}
	return refusal
}

// Leave starts handing over all seats, and reports the progress. It lasts until it is cancelled.
func (n *Node) Leave() protocol.LeaveReply {
	d, reply := &n.departure, protocol.LeaveReply{Seats: len(n.Seats.Ranges()), Cancels: n.departure.cancels}
	if slices.ContainsFunc(n.Stores.All(), (*store.Store).IsWrittenOff) {
		reply.Fault = n.fault(protocol.Invalid, "holds points that a loss set aside; export or discard them first; see `meterline aside list`")
		return reply
	}
	if d.stage == staying {
		if reply.Fault = n.refuseLeave(); reply.Fault.Code != protocol.OK {
			return reply
		}
		d.stage, d.neededAt, n.describeAt = asking, 0, 0
	}
	for _, st := range n.Stores.All() {
		reply.Stores++
		reply.Bytes += st.Status().Bytes
	}
	// A slow reader must not keep the machine on. Its answer has other keepers' pins, or else reads on without any.
	if d.stage == leaving && reply.Seats == 0 && reply.Stores == 0 {
		n.Pins.GiveUpAll("has given up the query's pins, since it is leaving the cluster; ask again")
	}
	// Holding nothing is not enough: a wiped node has seats that it has yet to
	// hear of, and a range that has just dropped it may not have synced that.
	status := n.Status()
	sure := d.stage == leaving && status.Fault.Code == protocol.OK && !slices.Contains(status.Status.SilentNodes, n.Self.Name)
	if reply.Seats > 0 || reply.Stores > 0 || n.peers.Wanted() || !sure || d.neededAt == 0 {
		d.neededAt = n.now
	}
	// In a large cluster some range is often down for a moment, so the long wait does not begin again for that.
	if status.Status.RangesUnavailable > 0 {
		d.downAt = n.now
	}
	if !n.full && !n.gauges.Stalled {
		d.writableAt = n.now
	}
	neededAt := d.neededAt
	if n.now < max(neededAt, d.writableAt)+cleanPatience {
		neededAt = max(neededAt, n.Seats.AskedIfCleanAt()) // or `purge` would list it for good
	}
	quiet := blankQuiet
	if d.wasSeated {
		quiet = leaveQuiet
	}
	// Time spent paused shows nothing, and is noticed only at the next tick.
	reply.Done = min(n.now, n.balanceAt) >= max(neededAt+quiet, d.downAt+leaveQuiet)
	return reply
}

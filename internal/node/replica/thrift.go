package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meterline/internal/cluster"
)

// Three disks commit an entry, so while the keepers are prompt the witnesses' syncs are spare.
// Witnesses get every entry at once, but are told that it can wait for a sync that they make anyway,
// or for a tick. If the keepers turn out late, the leader hurries them. They acknowledge nothing
// before it is synced, so all of this only delays a sync. Their acknowledgements are as spare, and ride.

// unhurried is the Nonce of such an append.
const unhurried = 1

// hurryMargin is how much longer than two commits the keepers may take.
const hurryMargin = 2 * time.Millisecond

// hurry is when a leader gives up waiting for its keepers to commit an index.
type hurry struct {
	seat  *seat
	index uint64
	at    time.Duration
}

// canSpare reports whether an append goes to a witness whose sync should not be needed.
func (s *seat) canSpare(m *pb.Message) bool {
	l, d, h := s.leader, &s.state.Descriptor, s.host
	if to, _ := d.Seat(cluster.SeatID(m.GetTo())); l == nil || to.Keeper || len(m.GetEntries()) == 0 || h.now-l.changeAt <= changeHaste {
		return false
	}
	prompt := func(other cluster.Seat) bool {
		return other.Keeper && s.canSync(other) && !h.Peers.Slow(other.Node.Name) &&
			(other.ID == s.id || l.progressOf(other.ID).notice.acked >= m.GetIndex())
	}
	if !d.Majority(prompt) {
		return false
	}
	next := hurry{s, m.GetIndex() + uint64(len(m.GetEntries())), h.now + 2*h.pacer.CommitTime() + hurryMargin}
	if !slices.Contains(h.hurries, next) {
		h.hurries = append(h.hurries, next)
	}
	return true
}

func (h *Host) hurryWitnesses() {
	h.hurries = slices.DeleteFunc(h.hurries, func(next hurry) bool {
		s := next.seat
		if s.leader == nil || s.log.HardState().Commit >= next.index {
			return true
		}
		for _, other := range s.state.Descriptor.Seats {
			if !other.Keeper && h.now >= next.at {
				s.sendTo(other, Message{Kind: KindHurry, Nonce: next.index})
			}
		}
		return h.now >= next.at
	})
}

func (s *seat) hurried(leader cluster.Seat, index uint64) {
	s.acksAreSpare, s.hurriedTo = false, index
	s.syncHeld()
	s.host.hasten(leader.Node)
}

// spareChecks is how many checks for lagging followers a spare acknowledgement may take: a sync at a tick, and a ride.
const spareChecks = int((2*TickInterval+RideWait)/busyBeat) + 1

// owesSpareAck reports whether a follower that is behind is a witness which nobody waits for yet.
func (s *seat) owesSpareAck(known *progress) bool {
	return known.spared && known.stuckChecks <= spareChecks && known.report != nil && !known.report.Backlogged &&
		s.log.HardState().Commit >= s.leader.lastAtCheck
}

// syncHeld ends any wait of the seat's for a sync.
func (s *seat) syncHeld() {
	if s.canWait = false; len(s.held) > 0 {
		s.host.needed = max(s.host.needed, s.barrier)
	}
}

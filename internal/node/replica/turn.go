package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"meterline/internal/node/replica/rangestate"
)

// turn bounds the points that one Flush puts into the stores, which is most of its time. Megabytes
// can commit at once, as after a slow sync, and heartbeats must not wait for them all.
type turn struct {
	// fed counts the bytes of log that have gone into the stores. The turn is over at endsAt.
	fed, endsAt int
	// deletes counts this turn's. Each costs far more than its bytes, so deletesPerTurn end it too.
	deletes int
	// unfinished seats go on in the next turn.
	unfinished []*seat
}

const deletesPerTurn = 8

// Room returns how many bytes of entries the next turn of the loop should take in.
func (h *Host) Room() int {
	if len(h.turn.unfinished) > 0 {
		return 0
	}
	return h.Tuning.MessageBytes
}

// FedBytes counts the log that has gone into the stores.
func (h *Host) FedBytes() int { return h.turn.fed }

func (h *Host) beginTurn() {
	t := &h.turn
	for _, s := range t.unfinished {
		s.touch()
	}
	t.endsAt, t.deletes, t.unfinished = t.fed+h.Tuning.MessageBytes, 0, nil
}

// advance feeds or applies some of what is committed, if the turn has room, and reports whether it did.
func (s *seat) advance() bool {
	t := &s.host.turn
	if (t.fed >= t.endsAt || t.deletes >= deletesPerTurn) && s.isKeeper() && (len(s.committed) > 0 || s.behindOnFeed()) {
		t.unfinished = append(t.unfinished, s)
		return false
	}
	// A split would have to feed the whole backlog in one go, so it waits for that.
	if len(s.committed) == 0 || s.behindOnFeed() && slices.ContainsFunc(s.committed[0].GetEntries(), isSplit) {
		return s.feed()
	}
	node, next := s.raft, s.committed[0]
	s.committed[0], s.committed = nil, s.committed[1:]
	for _, e := range next.GetEntries() {
		if s.apply(storedEntry(e)); s.raft != node {
			return true
		}
	}
	// At once, or a campaign would scan applied entries, of which raftLog may give none.
	s.deliver(next.GetResponses())
	s.feed() // at once, since reads wait while a store is behind
	return true
}

func isSplit(e *pb.Entry) bool {
	command, _ := decodeEntry(storedEntry(e))
	return command.Change != nil && command.Change.Action == rangestate.Split
}

// retainUnapplied spares Raft a read of the disk, except while there is no bound on how long they wait.
func (s *seat) retainUnapplied() {
	if s.behindOnFeed() && len(s.committed) > 0 {
		s.log.Retain(0)
	} else {
		s.log.Retain(s.state.Applied.Index + 1)
	}
}

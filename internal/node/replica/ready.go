package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meterline/internal/cluster"
	"meterline/internal/storage/wal"
)

const (
	// maxInflight bounds unacknowledged appends to one follower.
	maxInflight = 64
	// transferBeats is how many heartbeats a transfer of leadership may take.
	transferBeats = 5
)

// durability holds back what a seat may say only once its log is synced.
type durability struct {
	// clearedTicket is that of the log that the seat recovered. Until it is synced, the disk is as old or empty as it was.
	clearedTicket uint64
	// barrier is the log ticket of the seat's latest entries, term or vote.
	barrier uint64
	held    []heldMessages
	// durable is the last position that this seat may have acknowledged.
	durable cluster.Position
	// acknowledged is the last position that it synced while in that entry's term.
	acknowledged cluster.Position
	isSyncing    bool
	// canWait means that the latest append was unhurried, and nothing has come since that is not.
	canWait bool
	// committed is what Raft has handed over to be applied.
	committed []*pb.Message
}

type heldMessages struct {
	ticket   uint64
	since    time.Duration
	last     cluster.Position
	term     uint64
	messages []*pb.Message
}

// startRaft builds the Raft node, as a follower, from what the log holds.
func (s *seat) startRaft() {
	s.dropRaft()
	s.applyCommitted()
	if s.retired {
		return
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:      uint64(s.id),
		Storage: raftLog{s},
		Applied: s.state.Applied.Index,
		// Only leaders are ticked. Elections are timed in election.go, from a seeded source.
		HeartbeatTick:             1,
		ElectionTick:              transferBeats,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             uint64(s.host.Tuning.MessageBytes),
		MaxCommittedSizePerReady:  uint64(s.host.Tuning.MessageBytes),
		MaxInflightMsgs:           maxInflight,
		MaxInflightBytes:          uint64(s.host.Tuning.window()),
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{s.logger},
	})
	if err != nil {
		panic(err)
	}
	s.raft = node
	s.raiseBarrier()
	s.touch()
}

func (s *seat) dropRaft() {
	s.stepDown()
	s.raft, s.held, s.committed, s.echoes = nil, nil, nil, echoes{}
	s.setLead(0)
}

func (s *seat) raiseBarrier() {
	s.barrier = s.host.Log.Seal()
	s.host.needed = s.barrier
}

func (s *seat) stepRaft(sender cluster.Seat, message *Message) {
	m, err := decodeRaft(message.Data)
	if s.raft == nil || err != nil || m.GetFrom() != uint64(sender.ID) || m.GetTo() != uint64(s.id) {
		return
	}
	s.noteContact(sender.ID, sender.Node)
	switch m.GetType() {
	case pb.MsgPreVote:
		if m.GetTerm() > s.log.HardState().Term {
			s.leadsNoLonger(sender.ID)
		}
		if s.hasLiveLeader() {
			return
		}
	case pb.MsgPreVoteResp:
		if s.yielded && !m.GetReject() {
			return
		}
	case pb.MsgApp:
		if len(m.GetEntries()) == 0 {
			break
		}
		if m.GetCommit() > s.log.Last().Index+farBehind {
			s.host.behindAt = s.host.now
		}
		if s.host.backlogged() && slices.ContainsFunc(m.GetEntries(), hasPoints) {
			return // the leader sends it again
		}
		s.canWait, s.acksAreSpare = true, message.Nonce == unhurried && m.GetIndex() >= s.hurriedTo // a hurry may overtake its append
		if !s.acksAreSpare {
			s.syncHeld()
		}
		s.host.pacer.HearEntries(s.host.now)
		s.keepIfAhead(m)
	case pb.MsgAppResp:
		s.noteAck(m)
	case pb.MsgHeartbeat:
		s.lastAck = acknowledgement{} // the leader may have missed it
		s.acksAreSpare, s.ahead = false, nil
	case pb.MsgSnap:
		return
	}
	_ = s.raft.Step(m) // fails only for a sender that is no longer a member
	s.heardRaft(sender, m, message.Version)
}

func hasPoints(e *pb.Entry) bool { return holdsPoints(storedEntry(e)) }

func holdsPoints(e wal.Entry) bool {
	command, _ := decodeEntry(e)
	return len(command.Writes) > 0
}

func (s *seat) handleReady() {
	ready := s.raft.Ready()
	if ready.SoftState != nil {
		s.roleChanged(ready.SoftState)
	}
	for _, m := range ready.Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			s.persist(&ready, m.GetResponses())
		case raft.LocalApplyThread:
			s.committed = append(s.committed, m)
		default:
			s.sendRaft(m)
		}
	}
	s.takeAhead()
}

// persist adds a Ready's entries and hard state to the shared log, and holds
// the responses until all that they vouch for is synced. Both go in one unit: after a crash, a seat
// that had a change of voters without the commit of the one before could campaign among too old a set.
func (s *seat) persist(ready *raft.Ready, responses []*pb.Message) {
	if len(ready.Entries) > 0 {
		entries := make([]wal.Entry, len(ready.Entries))
		for i, e := range ready.Entries {
			entries[i] = storedEntry(e)
		}
		s.log.Append(entries)
		s.host.odometer.advance(s.host.WallClock)
	}
	voteStands := true
	if hard := s.log.HardState(); !raft.IsEmptyHardState(ready.HardState) {
		voteStands = hard.Term == ready.GetTerm() && hard.Vote == ready.GetVote()
		s.log.SetHardState(wal.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()})
	}
	if ready.MustSync && s.canWait && voteStands && s.leader == nil {
		s.barrier = s.host.Log.Seal()
	} else if ready.MustSync {
		s.raiseBarrier()
	}
	s.held = append(s.held, heldMessages{ticket: s.barrier, since: s.host.now, last: s.log.Last(), term: s.log.HardState().Term, messages: responses})
	s.releaseHeld()
	if len(s.held) > 0 && !s.isSyncing {
		s.isSyncing = true
		s.host.syncing = append(s.host.syncing, s)
	}
}

func (s *seat) releaseHeld() {
	for len(s.held) > 0 && s.held[0].ticket <= s.host.synced {
		next := s.held[0]
		s.held[0] = heldMessages{}
		if s.held, s.durable = s.held[1:], next.last; next.last.Term == next.term {
			s.acknowledged = next.last
		}
		s.deliver(next.messages)
	}
}

func (s *seat) deliver(messages []*pb.Message) {
	for _, m := range messages {
		if m.GetTo() != uint64(s.id) {
			s.sendRaft(m)
			continue
		}
		_ = s.raft.Step(m) // fails only if this seat has just been removed
		s.touch()
	}
}

func (s *seat) sendRaft(m *pb.Message) {
	to := cluster.SeatID(m.GetTo())
	if m.GetType() == pb.MsgSnap {
		s.send(to, Message{Kind: KindExcerpt, Excerpt: &Excerpt{Snapshot: s.log.Snapshot()}})
		// If it is lost, the next probe is rejected and brings another.
		s.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		return
	}
	if pace := s.paceOfAck(m); !s.repeatsAck(m) && !s.holdsNotice(m) {
		s.transmit(m, pace)
	}
}

func (s *seat) transmit(m *pb.Message, pace Pace) {
	h, kind := s.host, KindRaft
	if m.GetType() == pb.MsgApp && !s.overtakesNothing(m) {
		kind = KindAppend
	}
	start := len(h.raftBytes)
	h.raftBytes = appendRaft(h.raftBytes, m)
	message := Message{Kind: kind, Data: h.raftBytes[start:]}
	if kind == KindAppend && s.canSpare(m) {
		message.Nonce = unhurried
	}
	if s.leader != nil && len(m.GetEntries()) > 0 {
		s.leader.progressOf(cluster.SeatID(m.GetTo())).spared = message.Nonce == unhurried
	}
	at := len(h.outbox)
	if s.send(cluster.SeatID(m.GetTo()), message); len(h.outbox) > at && kind == KindRaft {
		h.outbox[at].Pace = pace
	}
}

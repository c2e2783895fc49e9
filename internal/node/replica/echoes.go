package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meterline/internal/cluster"
)

// Raft follows each commit with an empty append to every follower, which answers
// by repeating its last acknowledgement. That is half of all messages. The repeat
// is dropped. The notice of a commit is held back, since the next entry will carry
// it, unless the follower has readers. If none comes, it rides on a heartbeat. To Raft these are loss and delay.
const (
	// noticeDelay is how long a notice is held, to the next tick.
	noticeDelay = TickInterval
	// readerMemory is how long a seat is told of commits at once after a read has waited on it.
	readerMemory = 10 * time.Second
	// changeHaste is how long all seats are, after an entry other than point writes.
	changeHaste = 200 * time.Millisecond
)

// echoes is what a follower has lately told its leader, and heard from it.
type echoes struct {
	lastAck acknowledgement
	// acksAreSpare means that the latest append was unhurried, and that the leader has not asked since.
	acksAreSpare bool
	// hurriedTo is the index in the latest KindHurry.
	hurriedTo uint64
	// askAt is when it may ask for commits again.
	askAt time.Duration
	// ahead are the appends that began beyond its log, by index.
	ahead []*pb.Message
}

type acknowledgement struct{ to, term, index uint64 }

// commitNotice is what a leader has yet to tell one follower.
type commitNotice struct {
	held        *pb.Message
	heldAt      time.Duration
	commit      uint64 // in the latest append, held or sent
	acked       uint64 // the latest index that it has acknowledged
	promptUntil time.Duration
}

// paceOfAck lets an acknowledgement ride if it is spare, or answers a notice that later entries have overtaken.
func (s *seat) paceOfAck(m *pb.Message) Pace {
	overtaken := s.lastAck.to == m.GetTo() && s.lastAck.term == m.GetTerm() && s.lastAck.index > m.GetIndex()
	if m.GetType() == pb.MsgAppResp && !m.GetReject() && (s.acksAreSpare || overtaken) {
		return Riding
	}
	return AtOnce
}

func (h *Host) hasten(to cluster.Node) { h.outbox = append(h.outbox, Outgoing{To: to, Pace: Hasten}) }

// repeatsAck reports whether m tells the leader nothing new. A heartbeat
// makes the seat forget, so an acknowledgement that was lost does go again.
func (s *seat) repeatsAck(m *pb.Message) bool {
	if m.GetType() != pb.MsgAppResp {
		return false
	}
	before := s.lastAck
	if s.lastAck = (acknowledgement{m.GetTo(), m.GetTerm(), m.GetIndex()}); m.GetReject() {
		s.lastAck = acknowledgement{}
		return false
	}
	return s.lastAck == before
}

// holdsNotice keeps m for later if it only gives word of a commit that nobody waits for.
func (s *seat) holdsNotice(m *pb.Message) bool {
	l, now := s.leader, s.host.now
	if l == nil || m.GetType() != pb.MsgApp {
		return false
	}
	n := &l.progressOf(cluster.SeatID(m.GetTo())).notice
	hold := len(m.GetEntries()) == 0 && m.GetCommit() > n.commit &&
		now >= n.promptUntil && l.changing == 0 && now-l.changeAt > changeHaste
	if n.held == nil {
		n.heldAt = now
	}
	if n.held, n.commit = nil, m.GetCommit(); hold {
		n.held = m
	}
	return hold
}

func (s *seat) noteAck(m *pb.Message) {
	if l := s.leader; l != nil && m.GetTerm() == l.term && !m.GetReject() {
		l.progressOf(cluster.SeatID(m.GetFrom())).notice.acked = m.GetIndex()
	}
}

// overtakesNothing reports whether an append is only a notice, to a follower that has all the entries
// before it. It then need not keep its place among the others, and goes as control.
func (s *seat) overtakesNothing(m *pb.Message) bool {
	return s.leader != nil && len(m.GetEntries()) == 0 && s.leader.progressOf(cluster.SeatID(m.GetTo())).notice.acked == m.GetIndex()
}

func (s *seat) sendNotice(n *commitNotice, pace Pace) {
	if n.held != nil {
		s.transmit(n.held, pace)
		n.held = nil
	}
}

func (s *seat) sendOldNotices() {
	delay := noticeDelay + s.host.pacer.WidePace(s.host.now)
	for _, other := range s.state.Descriptor.Seats {
		p := s.leader.progress[other.ID]
		if p == nil || p.notice.held == nil {
			continue
		}
		due := p.notice.heldAt + delay
		if p.spared && !s.overtakesNothing(p.notice.held) {
			due += 2 * RideWait // for the acknowledgement, without which it needs an envelope in the bulk lane
		}
		if s.host.now >= due {
			s.sendNotice(&p.notice, Riding)
		}
	}
}

// askForCommits goes out together with the read check, so that a first read waits no longer.
func (s *seat) askForCommits() {
	if s.reads.Waiting() == 0 || s.raft == nil || s.leader != nil || s.lead == 0 || s.host.now < s.askAt {
		return
	}
	if s.state.Applied != s.log.Last() || s.reads.AwaitLog() {
		s.askAt = s.host.now + busyBeat
		s.send(s.lead, Message{Kind: KindAwaiting})
	}
}

func (s *seat) promptSeat(other cluster.Seat) {
	if s.leader != nil {
		n := &s.leader.progressOf(other.ID).notice
		n.promptUntil = s.host.now + readerMemory
		s.sendNotice(n, AtOnce)
		s.host.hasten(other.Node)
	}
}

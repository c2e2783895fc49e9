package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meterline/internal/cluster"
)

// follower is what a seat knows of its leader.
type follower struct {
	loyalty
	// The seat stands at campaignAt, plus an election's two round trips for each
	// turn before its own. campaignAt is zero while the leader is trusted.
	campaignAt time.Duration
	turn       int
	// elections counts those that the seat has taken part in since it last had a leader.
	elections int
	// yielded means that it has given up its latest pre-vote to a rival.
	yielded bool
	// ledAt is when the seat last had a live leader.
	ledAt, auditAt time.Duration
	// hearsay is a descriptor entry that another seat has applied.
	hearsay cluster.Position
	// recoveriesEndBy is when a seat that is known to have been recovering will have finished, or asked again.
	recoveriesEndBy time.Duration
	// hindrance is why another seat says that it cannot be cleared.
	hindrance string

	reported   Report
	reportedAt time.Duration
	pressed    bool
}

func (s *seat) setLead(lead cluster.SeatID) {
	if lead == s.lead {
		return
	}
	s.lead, s.reportedAt = lead, -leaderExpiry
	s.host.Index.Changed(s.rangeID)
}

func (s *seat) roleChanged(soft *raft.SoftState) {
	s.setLead(cluster.SeatID(soft.Lead))
	// Raft may have lost and regained the lead between two Readys, so start afresh.
	s.stepDown()
	switch soft.RaftState {
	case raft.StateLeader:
		s.takeLead()
	case raft.StateCandidate:
		s.elections++
		s.postponeCampaign()
	}
}

// heardRaft notes a message that Raft has just taken.
func (s *seat) heardRaft(sender cluster.Seat, m *pb.Message, version cluster.Position) {
	switch m.GetType() {
	case pb.MsgApp:
		s.renewLoyalty(sender, m.GetTerm(), version)
	case pb.MsgHeartbeat:
		s.renewLoyalty(sender, m.GetTerm(), version)
		s.reportIfDue(idleBeat / 2) // shares an envelope with the answer
	case pb.MsgPreVote:
		s.heardRival(m)
	case pb.MsgVote:
		s.elections++
		s.postponeCampaign()
	case pb.MsgTimeoutNow:
		s.postponeCampaign()
	}
}

// heardRival lets only the best go on of seats that stand at once. They would all win their pre-votes, and split the vote.
func (s *seat) heardRival(preVote *pb.Message) {
	theirs, own := cluster.Position{Term: preVote.GetLogTerm(), Index: preVote.GetIndex()}, s.log.Last()
	s.yielded = s.yielded || own.Less(theirs) || own == theirs && preVote.GetFrom() < preVote.GetTo()
	switch soon := s.host.now + 2*TickInterval; {
	case s.campaignAt == 0:
	case !theirs.Less(own):
		s.campaignAt = max(s.campaignAt, soon) // it is about to ask for votes
	case s.elections == 0:
		s.campaignAt = min(s.campaignAt, soon) // its log is older, so it may be unable to win
	}
}

func (s *seat) hasLiveMajority() bool {
	return s.known().Majority(func(other cluster.Seat) bool { return s.host.Peers.Alive(other.Node.Name) })
}

// roundTrip returns that to the nearest majority. Timeouts allow for it, so that
// a slow network or busy machines slow things down and stop nothing.
func (s *seat) roundTrip() time.Duration {
	trips := make([]time.Duration, 0, cluster.Voters+1)
	for _, other := range s.known().Seats {
		if s.host.Peers.Alive(other.Node.Name) {
			trips = append(trips, s.host.Peers.Trip(other.Node.Name))
		}
	}
	if slices.Sort(trips); len(trips) < cluster.Quorum {
		return 0
	}
	return trips[cluster.Quorum-1]
}

func (s *seat) tickFollower() {
	now := s.host.now
	switch {
	case s.hasLiveLeader():
		s.campaignAt = 0
	case s.campaignAt == 0:
		s.turn = s.drawTurn()
		s.campaignAt = now + time.Duration(s.turn)*2*TickInterval + 1
		s.host.Index.Changed(s.rangeID)
	case len(s.held) > 0 && s.elections > 0:
		s.postponeCampaign() // votes are still on their way to the disk, here and so perhaps elsewhere
	case now >= s.campaignAt+time.Duration(min(s.turn, cluster.Copies))*2*s.roundTrip():
		if s.lead != 0 {
			s.host.counts.LeadersLost++
		}
		s.campaign()
	}
}

// drawTurn staggers the seats so that votes rarely split, keepers first.
// Witnesses stand too, since one may be alone in holding the newest entries.
func (s *seat) drawTurn() int {
	h := s.host
	turn := 0
	if !s.isKeeper() || s.shunsLead() || h.Peers.Stalled(h.Self.Name) {
		turn = cluster.Copies + h.Rand.IntN(cluster.Copies)
	}
	for _, other := range s.known().Seats {
		if other.Keeper && s.precedes(other.ID, s.id) && other.ID != s.lead && h.Peers.Alive(other.Node.Name) {
			turn++
		}
	}
	return turn
}

func (s *seat) shunsLead() bool {
	return s.host.draining || s.host.now < s.host.jammedUntil || s.host.Peers.Slow(s.host.Self.Name)
}

func (s *seat) postponeCampaign() {
	// A vote waits for a sync, so on slow disks an election needs longer.
	wait := resendAfter << min(max(s.elections-1, 0), 1)
	s.campaignAt, s.turn = s.host.now+wait+time.Duration(s.host.Rand.Int64N(int64(2*wait))), 1+s.host.Rand.IntN(cluster.Copies)
}

func (s *seat) campaign() {
	s.logger.Debug("campaigning", "last", s.log.Last())
	s.postponeCampaign()
	s.yielded = false
	_ = s.raft.Campaign() // a learner, or a seat with unapplied seat changes, declines
	s.touch()
}

// audit searches the tree when a seat has long had no leader: all the seats
// that it knows may have moved on while it was away.
func (s *seat) audit() {
	h := s.host
	if s.hasLiveLeader() {
		if s.ledAt, s.elections = h.now, 0; s.leader == nil {
			s.hindrance = "" // a leader may have outlived its majority
		}
	} else if h.Peers.NoteWork(h.now); h.now >= max(s.ledAt, s.auditAt)+auditAfter {
		s.auditAt = h.now
		h.Index.Find(s.known().Span.Start)
	}
}

// commitOnHearsay commits up to a descriptor entry that another seat has
// applied. Without this, a move followed by two losses could stick for ever:
// the seats that do not know of the move look for a majority among the old voters.
func (s *seat) commitOnHearsay() {
	at := s.hearsay
	s.hearsay = cluster.Position{}
	if at.Index <= s.log.HardState().Commit || !s.holds(at) {
		return
	}
	if s.raft != nil && s.raft.HasReady() {
		s.hearsay = at // Raft may have changed its log since it was last stored
		return
	}
	if s.raft != nil && s.leader == nil {
		// A follower takes it as a heartbeat, and so keeps its leader.
		if status := s.raft.BasicStatus(); status.Lead != raft.None && status.RaftState == raft.StateFollower {
			_ = s.raft.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &status.Lead, To: &status.ID, Term: status.Term, Commit: &at.Index})
			s.touch()
			return
		}
	}
	standing := s.raft != nil && s.raft.BasicStatus().RaftState == raft.StateCandidate
	// The new Raft node is a follower, and those who voted for the old one would wait for it in vain.
	if s.changeLog(func() { s.raiseCommit(at) }); standing && s.raft != nil {
		s.campaign()
	}
}

// changeLog alters the log behind Raft's back, and rebuilds the Raft node if one was running.
func (s *seat) changeLog(change func()) {
	running := s.raft != nil
	s.dropRaft()
	change()
	if s.applyCommitted(); running && !s.retired {
		s.startRaft()
	}
	s.touch()
}

package replica

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
)

// A leader that stops has usually sent its last entry to all of its followers,
// and not yet told them that it is committed. Reads would wait for an election to
// decide it. But the followers can apply the leader's own rule: an entry is
// committed once a majority have synced it while in its term. So a keeper whose
// reads are kept waiting takes a census, and counts the answers as the leader
// counts acknowledgements.
type census map[cluster.SeatID]cluster.Position

func (s *seat) takeCensus() {
	// A survey asks only voters, so no other seat would hear that one it counted has lost its disk.
	if self, seated := s.state.Descriptor.Seat(s.id); !seated || self.Standing == cluster.Learner {
		return
	}
	s.census = census{}
	s.broadcast(Message{Kind: KindCensus})
}

func (s *seat) answerCensus(sender cluster.Seat) {
	if s.leader != nil {
		s.leader.woken = true // the asker may only have missed word of the commit
	}
	if s.syncHeld(); s.raft != nil {
		s.sendTo(sender, Message{Kind: KindCounted, Position: s.acknowledged})
	}
}

func (s *seat) counted(from cluster.SeatID, at cluster.Position) {
	votes := s.census
	if votes == nil || s.raft == nil || s.leader != nil {
		return
	}
	votes[from], votes[s.id] = at, s.acknowledged
	var best cluster.Position
	for _, candidate := range votes {
		acknowledged := func(other cluster.Seat) bool {
			return votes[other.ID].Term == candidate.Term && votes[other.ID].Index >= candidate.Index
		}
		if best.Less(candidate) && s.state.Descriptor.Majority(acknowledged) {
			best = candidate
		}
	}
	// Past a change of seats, a majority means something else.
	if best.Index > s.state.Applied.Index && s.holds(best) &&
		!slices.ContainsFunc(s.unappliedChanges(best.Index), (*rangestate.Change).AltersVoters) {
		s.noteVersion(best)
		s.commitOnHearsay()
	}
}

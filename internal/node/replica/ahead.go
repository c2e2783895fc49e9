package replica

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft turns down an append that has overtaken another, and the leader sends all from the gap on again once the refusal comes,
// which waits for a sync. A seat that is catching up on a path that reorders would gain only a few entries for each sync.
// So it keeps such appends until the leader's next heartbeat, and takes them again if the gap closes. To Raft that is duplication.

// keepIfAhead is for an append with entries.
func (s *seat) keepIfAhead(m *pb.Message) {
	if m.GetIndex() <= s.log.Last().Index || len(s.ahead) == maxInflight {
		return
	}
	at, kept := slices.BinarySearchFunc(s.ahead, m.GetIndex(), func(other *pb.Message, index uint64) int { return cmp.Compare(other.GetIndex(), index) })
	if !kept {
		s.ahead = slices.Insert(s.ahead, at, m)
	}
}

// takeAhead is for when the log has grown.
func (s *seat) takeAhead() {
	last, reached := s.log.Last().Index, 0
	for ; reached < len(s.ahead) && s.ahead[reached].GetIndex() <= last; reached++ {
		m := s.ahead[reached]
		end := m.GetIndex() + uint64(len(m.GetEntries()))
		if end > last && m.GetTerm() == s.log.HardState().Term && m.GetFrom() == uint64(s.lead) && !s.isFenced(s.lead) {
			last, _ = end, s.raft.Step(m) // fails only for a sender that is no longer a member
		}
	}
	s.ahead = slices.Delete(s.ahead, 0, reached)
}

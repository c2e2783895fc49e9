package replica

import (
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/replica/rangestate"
)

// rootPulse is the longest that the root range goes without an entry. Its index is how
// every node knows that the cluster has gone on past the point where a copy was taken.
const rootPulse = 5 * time.Second

// branching keeps a seat to one history of its range. See package lineage.
type branching struct {
	herald lineage.Herald
	// owed means that the seat was cleared with no leader, as each seat of a copy is, and has followed none since.
	owed bool
	// replacesRoot means that the range is to found the root range again.
	replacesRoot bool
	// appliedAt is when the latest entry was applied.
	appliedAt time.Duration
}

// Lineage returns the way to the last entry that this machine has applied in a range.
// It leaves out a rewind until a branch follows, since one seat writes that alone and a power cut may undo it.
func (h *Host) Lineage(id cluster.RangeID) (line lineage.Line) {
	if s := h.seats[id]; s != nil {
		line = s.line()
	}
	if last := len(line.Branches) - 1; last >= 0 && line.Branches[last].Rewound {
		return lineage.Line{}
	}
	return line
}

// Rooted reports whether the root range is known to have run, on the branch that the node has heard of, since this start.
func (h *Host) Rooted() bool {
	if s := h.seats[cluster.RootRange]; !h.rooted && s != nil {
		h.rooted = s.raft != nil && !s.branching.owed
	}
	return h.rooted
}

// NoteRooted takes a peer's word for Rooted.
func (h *Host) NoteRooted() { h.rooted = true }

// awaitsRoot keeps a seat that has moved from recovering before the root range has. A clone of whole disks
// without that range would otherwise go its own way, under the lineage of its original.
func (s *seat) awaitsRoot() bool {
	own, listed := s.known().Seat(s.id)
	return listed && own.Node.Addr != s.host.Self.Addr && s.rangeID != cluster.RootRange && !s.host.Rooted() && !s.branching.replacesRoot
}

func (s *seat) line() lineage.Line {
	if s.state == nil {
		return lineage.Line{}
	}
	return lineage.Line{Branches: s.state.Branches, At: s.state.Applied.Index}
}

// Unbranched is no branch's id. It stands for one that may be about to begin, whose first indexes another history has too.
const Unbranched = 2

func (s *seat) branch() uint64 {
	if s.branching.owed {
		return Unbranched
	}
	return s.line().Head()
}

func (s *seat) mark() lineage.Mark { return s.branching.herald.Mark(s.host.now, s.line()) }

// isKin reports whether a message comes from this history of the range. Terms and indexes
// repeat across histories, so Raft would take the other's log for its own.
func (s *seat) isKin(from cluster.Node, m *Message) bool {
	h := s.host
	switch verdict := s.branching.herald.Judge(h.now, s.line(), m.Lineage); {
	case s.isWrittenOff(m.Lineage):
		s.startOver()
	case verdict == lineage.Unknown || s.line().WritesOff(m.Lineage):
		s.sendNews(cluster.Seat{ID: m.From, Node: from})
		return false
	case verdict == lineage.Diverged:
		s.logger.Error("turning away a node of another copy of this cluster; "+lineage.Advice, "node", from.Name, "address", from.Addr)
		h.Peers.Shun(from.Name)
		h.Index.Changed(s.rangeID) // so that the node is sought where the range has it
		return false
	}
	return true
}

// isReplaced reports whether a message comes from a process whose seat was, or may have been, admitted elsewhere since.
// Three such would otherwise be a majority that never recovered, and so began no branch.
// A report passes, since a leader records a sound seat's new address by it.
func (s *seat) isReplaced(sender cluster.Seat, m *Message) bool {
	clearedAt := m.Rejoin
	if s.state == nil || clearedAt == 0 || m.Kind == KindSurvey || m.Kind == KindReport {
		return false
	}
	listed, seated := s.state.Descriptor.Seat(sender.ID)
	return seated && listed.Node.Addr != sender.Node.Addr && clearedAt < max(s.admissions[sender.ID].at.Index, s.log.Base().Index)
}

// wasAdmittedHere reports whether a running seat's own log has it at the node's address, whatever it has heard since.
func (s *seat) wasAdmittedHere() bool {
	if s.state == nil {
		return false
	}
	own, _ := s.state.Descriptor.Seat(s.id)
	return own.Node.Is(s.host.Self)
}

// oweBranch must follow every clearing that no leader has vouched for.
func (s *seat) oweBranch() { s.branching.owed = true }

// branchIfOwed is a new leader's first proposal.
func (s *seat) branchIfOwed() {
	if s.branching.owed {
		s.propose(&rangestate.Change{Action: rangestate.Branch, Number: s.host.Rand.Uint64() | 1})
	}
}

// noteApplied ends the debt at a leader's proposal, which comes after any branch that it owed.
func (s *seat) noteApplied(index uint64, command *rangestate.Command) {
	if s.raft != nil && index > s.clearedAt && (command.Change != nil || len(command.Writes) > 0) {
		s.branching.owed = false
	}
	s.branching.appliedAt = s.host.now
}

func (s *seat) pulseIfDue() {
	if s.host.diskFull && s.host.Log.OnReserve() {
		return // pulses would use it up within the hour
	}
	if s.rangeID == cluster.RootRange && s.host.now-s.branching.appliedAt >= rootPulse && s.state.Applied == s.log.Last() {
		s.touch()
		_ = s.raft.Propose(nil) // if it is dropped, the next tick tries again
	}
}

package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
)

// A survey skips a forgotten seat, which may be running after all, and counting
// on what the asker has lost. So every seat that reports first fences it off: it
// ignores that seat until shown that it has stopped since the report.
type fences struct {
	// gone are the fenced seats that an operator has told this process to forget.
	gone []cluster.SeatID
	// fence is drawn anew at each mark and each report, so that no older message can lift a mark.
	fence   uint64
	fenceAt time.Duration
	// fenceTicket is the log ticket of the latest mark.
	fenceTicket uint64
	// challenge is drawn whenever the seat is cleared. A fence that returns it has stood since then.
	challenge uint64
	// obeyed are the latest fences of other seats for which this one has stopped.
	obeyed []uint64
}

func (s *seat) isFenced(id cluster.SeatID) bool { return slices.Contains(s.meta.Fenced, id) }

// fencesAny reports whether any of the range's present seats is fenced off here.
func (s *seat) fencesAny() bool {
	return slices.ContainsFunc(s.known().Seats, func(other cluster.Seat) bool { return s.isFenced(other.ID) })
}

// fenceOff marks seats, and drops the marks of others that have left the range.
func (s *seat) fenceOff(seats ...cluster.SeatID) {
	for _, id := range seats {
		if id == 0 || id == s.id || s.isFenced(id) {
			continue
		}
		s.unmark(func(old cluster.SeatID) bool {
			_, listed := s.nodeOf(old)
			return !listed && !slices.Contains(seats, old)
		})
		s.meta.Fenced = append(s.meta.Fenced, id)
		s.saveMeta()
		s.raiseFence()
	}
}

// unmark makes new lists, since messages on their way out share the old ones.
func (s *seat) unmark(lifted func(cluster.SeatID) bool) {
	s.meta.Fenced = slices.DeleteFunc(slices.Clone(s.meta.Fenced), lifted)
	s.gone = slices.DeleteFunc(slices.Clone(s.gone), lifted)
}

// raiseFence follows the saving of a mark. No report vouches for it until it is synced.
func (s *seat) raiseFence() {
	s.raiseBarrier()
	s.fence, s.fenceTicket = s.host.Rand.Uint64(), s.barrier
}

// hearFenced takes a message from a seat that is fenced off.
func (s *seat) hearFenced(sender cluster.Seat, m *Message) {
	if m.Kind == KindStopped && m.Nonce == s.fence {
		s.unmark(func(id cluster.SeatID) bool { return id == sender.ID })
		s.saveMeta()
	} else {
		s.sendTo(sender, Message{Kind: KindFenced, Nonce: s.fence, Challenge: m.Challenge})
	}
}

// isBack reports whether a seat that another holds to be forgotten is live and in good standing here.
// It must be in the other's descriptor, since only then does that one press its fence and get an answer.
func (s *seat) isBack(id cluster.SeatID, theirs *cluster.Route) bool {
	other, listed := theirs.Seat(id)
	return listed && s.host.Peers.Alive(other.Node.Name) && !s.isFenced(id)
}

// answerFence stops the seat, once for each fence however often its message comes.
// A running seat first asks whether the fence still stands.
func (s *seat) answerFence(sender cluster.Seat, fence, challenge uint64) {
	if !slices.Contains(s.obeyed, fence) {
		if s.recovery == nil && challenge != s.challenge {
			s.sendTo(sender, Message{Kind: KindChallenge, Challenge: s.challenge})
			return
		}
		s.obeyed = append(s.obeyed[max(0, len(s.obeyed)+1-2*cluster.Voters):], fence)
		s.recoverAgain()
	}
	s.sendTo(sender, Message{Kind: KindStopped, Nonce: fence})
}

// pressFence has a forgotten seat that is running after all recover now, and not
// at the next election, when the range may need its vote.
func (s *seat) pressFence() {
	if len(s.meta.Fenced) == 0 || s.host.now < s.fenceAt {
		return
	}
	s.fenceAt = s.host.now + resendAfter
	for _, other := range s.known().Seats {
		if s.isFenced(other.ID) && s.host.Peers.Alive(other.Node.Name) {
			s.sendTo(other, Message{Kind: KindFenced, Nonce: s.fence})
		}
	}
}

// recoverAgain sends a running seat back through recovery.
func (s *seat) recoverAgain() {
	if s.recovery == nil {
		s.stop()
		s.census = nil // surveys have passed this seat by
		s.beginRecovery()
	}
}

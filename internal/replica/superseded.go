package replica

import (
	"meterline/internal/cluster"
	"meterline/internal/replica/rangestate"
)

// A frozen process may wake after another has rejoined in its seat and acknowledged entries. Peers
// that have restarted cannot tell it from a later start, but its log can: a start that was cleared
// after an admission holds that entry. So every message to a seat names any admission of another
// start, and a seat that lacks it recovers before it acts on the message.
//
// An entry that commits late, for a start that has ended, stops no seat that helped to commit it.
// If it commits without the seat, the others are a majority, and the seat can rejoin.

// otherAdmission returns a seat's latest admission, unless that was of its node's current start.
func (s *seat) otherAdmission(of cluster.Seat) *rangestate.Admission {
	for i := range s.state.Admissions {
		if a := &s.state.Admissions[i]; a.Seat == of.ID && a.Start != uint64(s.host.Peers.Incarnation(of.Node.Name)) {
			return a
		}
	}
	return nil
}

// yieldTo sends a running seat back through recovery if another start has been admitted behind its back.
func (s *seat) yieldTo(a *rangestate.Admission) {
	if a == nil || s.recovery != nil || a.Start == uint64(s.host.Peers.Incarnation(s.host.Self.Name)) {
		return
	}
	// A sender that has yet to meet a fork may name an entry that is written off.
	if last := s.log.Last(); a.At.Index <= s.log.HardState().Commit || s.holds(a.At) || !a.At.SameFork(last) && a.At.Less(last) {
		return
	}
	s.logger.Warn("another process has had this node's name; catching up with what it did")
	s.recoverAgain()
}

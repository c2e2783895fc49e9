package replica

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A range that has lost more than the promises cover stops until an operator
// consents. It then goes on only by a log entry that marks the keys at risk, so
// no read check can pass without meeting the mark. A lost write may have had any
// time, so the mark is on keys alone.

// consentLasts ties the acceptance of a loss to the incident that it was given for.
const consentLasts = time.Minute

func (s *seat) consent() time.Duration { return max(0, s.consentUntil-s.host.now) }

// shareConsent spreads an operator's consent to new seats, and ends it when the leader has found no need for it.
func (s *seat) shareConsent(m *Message) {
	if m.Consent > 0 && (s.leader == nil || s.wholeKeepers(0) == 0) {
		s.takeConsent(m.Consent, m.Spared)
	} else if m.Consent == 0 && m.From == s.lead {
		s.consentUntil = 0
	}
}

func (s *seat) takeConsent(consent time.Duration, spared *keys.Span) {
	if s.awaitsRoot() || s.holdsCopy() {
		return // it may be a copy, and would bring the consent to its original; the command repeats it
	}
	if s.consent() == 0 {
		s.spared = nil
	}
	// Passed from seat to seat it must shrink, though messages are delayed and clocks differ.
	if consent > s.consent()+consentLasts/4 {
		s.consentUntil = s.host.now + consent
		s.rouse()
		s.host.Index.Changed(s.rangeID) // the former keepers become partners
	}
	if s.spare(spared); s.consent() > 0 && !s.survivorsCanVote() {
		s.recoverAgain() // only a survey can give the range new seats
	}
}

func (s *seat) survivorsCanVote() bool {
	return s.known().Majority(func(other cluster.Seat) bool { return !s.isFenced(other.ID) })
}

// reseat gives a range that has lost its majority for good new seats on spare nodes.
func (s *seat) reseat(own, best *Holding, g *goal) bool {
	h := s.host
	seats := slices.DeleteFunc(slices.Clone(s.surveyed()), func(other cluster.Seat) bool { return s.isGone(other.ID) })
	if s.consent() == 0 {
		return false
	}
	if len(seats) > cluster.Voters {
		seats = slices.DeleteFunc(seats, func(other cluster.Seat) bool { return other.Standing == cluster.Outgoing })
	}
	for _, node := range h.Index.Spares() {
		taken := slices.ContainsFunc(seats, func(other cluster.Seat) bool { return other.Node.Name == node.Name })
		if len(seats) < cluster.Voters && !taken {
			seats = append(seats, cluster.Seat{ID: h.NewSeatID(), Node: node})
		}
	}
	if len(seats) != cluster.Voters {
		return false
	}
	for i := range seats {
		seats[i].Standing = cluster.Voter
	}
	return s.rewrite(own, best, g, &rangestate.Change{Action: rangestate.Reseat, Seats: seats, Level: rangestate.KeepsFormer})
}

// rewrite commits a change that marks the whole range, by an entry that no majority
// has seen. Only the surviving voter with the best log does so. The others then
// find that log to be the best, and install it.
func (s *seat) rewrite(own, best *Holding, g *goal, change *rangestate.Change) bool {
	outranked := slices.ContainsFunc(s.surveyed(), func(other cluster.Seat) bool {
		held := s.recovery.survey.holdings[other.Node.Name]
		return held != nil && held.Last == own.Last && !held.Tombstone && other.ID < s.id
	})
	voter := slices.ContainsFunc(s.surveyed(), func(other cluster.Seat) bool { return other.ID == s.id })
	if own.Last != best.Last || outranked || !voter {
		return false
	}
	s.excuse(change.Seats)
	entries := s.forkEntries(change, g.term)
	last := entries[len(entries)-1]
	s.logger.Warn("going on after the loss of a majority", "keys", change.Span.String(), "new seats", nodeNames(change.Seats))
	s.changeLog(func() {
		s.log.Append(entries)
		s.raiseCommit(cluster.Position{Term: last.Term, Index: last.Index})
	})
	s.beginRecovery()
	return true
}

// excuse notes the starts whose empty disks a fork accounts for. Until one is cleared it acknowledges
// nothing, so it can have lost nothing since. Any other empty disk may belong to a later loss.
func (s *seat) excuse(reseated []cluster.Seat) {
	for _, other := range slices.Concat(s.surveyed(), reseated) {
		if held := s.holdingOf(other); held == nil || held.Suspect {
			s.excused = append(s.excused, uint64(s.host.Peers.Incarnation(other.Node.Name)))
		}
	}
}

// unmarked returns the lost disks that no fork accounts for.
func (s *seat) unmarked(lost []cluster.Seat) (rest []cluster.Seat) {
	excused := slices.Clone(s.excused)
	for _, held := range s.recovery.survey.holdings {
		excused = append(excused, held.Excused...)
	}
	for _, other := range lost {
		// A forgotten seat may have run since, unheard.
		if s.holdingOf(other) == nil || !slices.Contains(excused, uint64(s.host.Peers.Incarnation(other.Node.Name))) {
			rest = append(rest, other)
		}
	}
	return rest
}

func (h *Host) filed(id cluster.RangeID) cluster.Position {
	if st := h.Stores.Store(id); st != nil {
		return cluster.Position{Term: cluster.FirstTerm(st.Epoch()), Index: st.Through()}
	}
	return cluster.Position{}
}

// filedPast returns the surveyed seats whose stores are ahead of the best log. Only committed entries
// reach a store, so that proves a loss, even where old disks pass for sound ones.
func (s *seat) filedPast(best cluster.Position) []cluster.Seat {
	return slices.DeleteFunc(slices.Clone(s.surveyed()), func(other cluster.Seat) bool {
		held := s.holdingOf(other)
		return held == nil || !held.Filed.SameFork(best) || held.Filed.Index <= best.Index
	})
}

func aheadProblem(ahead []cluster.Seat) string {
	if len(ahead) == 0 {
		return ""
	}
	return fmt.Sprintf("the files of %s have writes that no log has, so three of its disks are old or have lost their logs; "+
		"bring one back with its data, or run `meterline node forget --accept-loss %s`", nodeNames(ahead), ahead[0].Node.Name)
}

// Losses returns the marks that this machine's seats have applied.
func (h *Host) Losses() (losses []protocol.Loss) {
	for _, s := range h.ordered {
		if s.state == nil {
			continue
		}
		if span, marked := s.state.Loss(); marked {
			losses = append(losses, protocol.Loss{Range: s.rangeID, Span: span, Accepted: s.state.LastMarked(), Epoch: s.state.Descriptor.Epoch})
		}
	}
	return losses
}

// Resent has the ranges that this machine leads lift their marks. The caller repeats it until they are gone.
func (h *Host) Resent(now time.Duration, request *protocol.ResentRequest) {
	h.now = now
	var only keys.Span
	if request.OnlySettings {
		only = rangestate.MarkedSettings
	}
	for _, loss := range request.Losses {
		// A split since the operator looked has only narrowed the range, so the word still covers it.
		if s := h.seats[loss.Range]; s != nil && s.leader != nil && s.state.Descriptor.Epoch == loss.Epoch {
			if _, busy := s.gleaner(); busy {
				continue // it changes only what is marked
			}
			s.proposeChange(&rangestate.Change{Action: rangestate.Resent, Number: loss.Accepted, Span: only})
		}
	}
}

// LatestRetention returns the latest version of the setting that this machine's seats have applied.
func (h *Host) LatestRetention() (latest protocol.Retention) {
	for _, s := range h.ordered {
		if s.state != nil && s.state.Erased.Retention.Version > latest.Version {
			latest = protocol.Retention{Version: s.state.Erased.Retention.Version, Period: time.Duration(s.state.Erased.Retention.Period)}
		}
	}
	return latest
}

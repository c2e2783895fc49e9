package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meterline/internal/cluster"
	"meterline/internal/protocol"
	"meterline/internal/replica/rangestate"
	"meterline/internal/wal"
)

// consentLasts ties the acceptance of a loss to the incident that it was given for.
const consentLasts = time.Minute

// Forget records an operator's word that seats are gone for good. A forgotten
// seat counts as an empty disk in a survey, and is replaced at once. Should it
// turn out to be running, it is ignored until it has been through recovery.
func (h *Host) Forget(now time.Duration, request *protocol.ForgetRequest) {
	h.now = now
	var consent time.Duration
	if request.AcceptLoss {
		consent = consentLasts
	}
	for _, gone := range request.Seats {
		if s := h.seats[gone.Range]; s != nil {
			s.forget(gone.Seat)
			s.takeConsent(consent)
		}
	}
}

// forget lets this process do without a seat. Only the fence is stored: a backup
// would bring an order back long after the seat had returned, and counted again.
func (s *seat) forget(id cluster.SeatID) {
	if id == 0 || id == s.id || s.isGone(id) {
		return
	}
	s.fenceOff(id)
	s.gone = append(slices.Clone(s.gone), id)
	if s.recovery != nil && s.recovery.goal == nil {
		// The others must have fenced it before their reports can count.
		s.recovery.survey.restart(s.host.Rand.Uint64())
	}
}

func (s *seat) isGone(id cluster.SeatID) bool { return slices.Contains(s.gone, id) }

// recallOrders forgets the silent seats for which a survey shows that an order stands:
// another process has it, or more disks hold its fence than can be old.
func (s *seat) recallOrders() {
	for _, silent := range s.unheard() {
		fences, ordered := 0, false
		if s.isFenced(silent.ID) {
			fences++
		}
		for _, held := range s.recovery.survey.holdings {
			if slices.Contains(held.Fenced, silent.ID) {
				fences++
			}
			ordered = ordered || slices.Contains(held.Gone, silent.ID)
		}
		if (ordered || fences > maxLostDisks) && !s.host.Peers.Alive(silent.Node.Name) {
			s.forget(silent.ID)
		}
	}
}

func (s *seat) consent() time.Duration { return max(0, s.consentUntil-s.host.now) }

// shareConsent spreads an operator's consent to new seats, and ends it when the leader has found no need for it.
func (s *seat) shareConsent(m *Message) {
	if m.Consent > 0 && (s.leader == nil || s.wholeKeepers(0) == 0) {
		s.takeConsent(m.Consent)
	} else if m.Consent == 0 && m.From == s.lead {
		s.consentUntil = 0
	}
}

func (s *seat) takeConsent(consent time.Duration) {
	// Passed from seat to seat it must shrink, though messages are delayed and clocks differ.
	if consent > s.consent()+consentLasts/4 {
		s.consentUntil = s.host.now + consent
		s.host.Index.Changed(s.rangeID) // the former keepers become partners
	}
	if s.consent() > 0 && !s.survivorsCanVote() {
		s.recoverAgain() // only a survey can give the range new seats
	}
}

func (s *seat) survivorsCanVote() bool {
	return s.known().Majority(func(other cluster.Seat) bool { return !s.isFenced(other.ID) })
}

// reseat gives a range that has lost its majority for good new seats on spare
// nodes, by an entry that no majority has seen. Only the survivor with the best
// log does so, and only once an operator has accepted the loss. The others then
// find that log to be the best, and install it.
func (s *seat) reseat(own, best *Holding, g *goal) bool {
	h := s.host
	outranked := slices.ContainsFunc(s.surveyed(), func(other cluster.Seat) bool {
		held := s.recovery.survey.holdings[other.Node.Name]
		return held != nil && held.Last == own.Last && other.ID < s.id
	})
	seats := slices.DeleteFunc(slices.Clone(s.surveyed()), func(other cluster.Seat) bool { return s.isGone(other.ID) })
	voter := slices.ContainsFunc(seats, func(other cluster.Seat) bool { return other.ID == s.id })
	if s.consent() == 0 || own.Last != best.Last || outranked || !voter {
		return false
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
	command := rangestate.Command{Change: &rangestate.Change{Action: rangestate.Reseat, Seats: seats}}
	at := cluster.Position{Term: g.term + 1, Index: own.Last.Index + 1}
	s.logger.Warn("giving the range new seats after a loss", "seats", nodeNames(seats))
	s.changeLog(func() {
		s.log.Append([]wal.Entry{{Term: at.Term, Index: at.Index, Kind: uint8(pb.EntryNormal), Data: command.Encode()}})
		s.raiseCommit(at)
	})
	s.beginRecovery()
	return true
}

// salvage writes off the history that no keeper holds, once an operator has accepted the loss.
func (s *seat) salvage() {
	if s.consent() > 0 && s.wholeKeepers(0) > 0 {
		s.consentUntil, s.leader.woken = 0, true
	}
	if s.consent() == 0 || len(s.liveFormer()) > 0 {
		return
	}
	for _, node := range s.state.Descriptor.Former {
		if !s.host.Peers.Alive(node.Name) && s.host.Peers.Silence(node.Name) < auditAfter {
			return // it is not yet known to be down
		}
	}
	var fullest cluster.Seat
	bytes := int64(-1)
	for _, other := range s.state.Descriptor.Seats {
		report := s.reportOf(other)
		switch {
		case report == nil && !s.isGone(other.ID):
			return // it may hold the history
		case report == nil || !other.Keeper:
		case report.Whole || other.ID == s.state.Salvager:
			return
		case report.Bytes > bytes:
			fullest, bytes = other, report.Bytes
		}
	}
	if bytes >= 0 && s.proposeChange(&rangestate.Change{Action: rangestate.Salvage, Seat: fullest}) {
		s.logger.Warn("writing off history that no keeper holds")
	}
}

// liveFormer returns the former keepers that answer, and so may still supply history.
func (s *seat) liveFormer() []string {
	var names []string
	for _, node := range s.state.Descriptor.Former {
		if s.host.Peers.Alive(node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// NewSeatID draws a seat id that Raft does not reserve.
func (h *Host) NewSeatID() cluster.SeatID { return cluster.SeatID(h.Rand.Uint64()>>1 | 1) }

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

// fences keep a forgotten seat that is still running from acting on what it knew.
type fences struct {
	// fence is drawn anew whenever a seat is forgotten, so that no older message can lift the mark.
	fence   uint64
	fenceAt time.Duration
	// fenceTicket is the log ticket of the latest mark.
	fenceTicket uint64
	// challenge is drawn whenever the seat is cleared. A fence that returns it has stood since then.
	challenge uint64
	// obeyed are the latest fences of other seats for which this one has stopped.
	obeyed []uint64
}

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
			s.forget([]cluster.SeatID{gone.Seat}, consent)
		}
	}
}

func (s *seat) consent() time.Duration { return max(0, s.consentUntil-s.host.now) }

// shareConsent spreads an operator's consent to new seats, and ends it when the leader has found no need for it.
func (s *seat) shareConsent(m *Message) {
	if m.Consent > 0 && (s.leader == nil || s.wholeKeepers(0) == 0) {
		s.forget(nil, m.Consent)
	} else if m.Consent == 0 && m.From == s.lead {
		s.consentUntil = 0
	}
}

func (s *seat) forget(seats []cluster.SeatID, consent time.Duration) {
	// Passed from seat to seat it must shrink, though messages are delayed and clocks differ.
	if consent > s.consent()+consentLasts/4 {
		s.consentUntil = s.host.now + consent
		s.host.Index.Changed(s.rangeID) // the former keepers become partners
	}
	for _, id := range seats {
		if id == 0 || id == s.id || slices.Contains(s.meta.Forgotten, id) {
			continue
		}
		s.meta.Forgotten = append(slices.DeleteFunc(slices.Clone(s.meta.Forgotten), func(old cluster.SeatID) bool {
			_, listed := s.nodeOf(old)
			return !listed && !slices.Contains(seats, old)
		}), id)
		s.saveMeta()
		s.raiseFence()
		if s.recovery != nil && s.recovery.goal == nil {
			// The others must have fenced it before their reports can count.
			s.recovery.survey.restart(s.host.Rand.Uint64())
		}
	}
	if s.consent() > 0 && !s.survivorsCanVote() {
		s.fenced() // only a survey can give the range new seats
	}
}

// raiseFence follows the saving of a mark. No report vouches for it until it is synced.
func (s *seat) raiseFence() {
	s.raiseBarrier()
	s.fence, s.fenceTicket = s.host.Rand.Uint64(), s.barrier
}

// unforget notes that a forgotten seat has been in recovery since it was forgotten.
func (s *seat) unforget(id cluster.SeatID) {
	if at := slices.Index(s.meta.Forgotten, id); at >= 0 {
		s.meta.Forgotten = slices.Delete(slices.Clone(s.meta.Forgotten), at, at+1)
		s.saveMeta()
	}
}

// isBack reports whether a seat that another holds to be forgotten is live and in good standing here.
// It must be in the other's descriptor, since only then does that one press its fence and get an answer.
func (s *seat) isBack(id cluster.SeatID, theirs *cluster.Route) bool {
	other, listed := theirs.Seat(id)
	return listed && s.host.Peers.Alive(other.Node.Name) && !slices.Contains(s.meta.Forgotten, id)
}

// answerFence stops the seat, once for each fence however often its message comes.
// A running seat first asks whether the fence still stands.
func (s *seat) answerFence(sender cluster.Seat, fence, challenge uint64) {
	if !slices.Contains(s.obeyed, fence) {
		if s.recovery == nil && challenge != s.challenge {
			s.sendTo(sender, Message{Kind: KindChallenge, Nonce: s.challenge})
			return
		}
		s.obeyed = append(s.obeyed[max(0, len(s.obeyed)+1-2*cluster.Voters):], fence)
		s.fenced()
	}
	s.sendTo(sender, Message{Kind: KindStopped, Nonce: fence})
}

// pressFence has a forgotten seat that is running after all recover now, and not
// at the next election, when the range may need its vote.
func (s *seat) pressFence() {
	if len(s.meta.Forgotten) == 0 || s.host.now < s.fenceAt {
		return
	}
	s.fenceAt = s.host.now + resendAfter
	for _, other := range s.known().Seats {
		if slices.Contains(s.meta.Forgotten, other.ID) && s.host.Peers.Alive(other.Node.Name) {
			s.sendTo(other, Message{Kind: KindFenced, Nonce: s.fence})
		}
	}
}

// fenced sends a running seat back through recovery.
func (s *seat) fenced() {
	if s.recovery == nil {
		s.stop()
		s.reads.census = nil // surveys have passed this seat by
		s.beginRecovery()
	}
}

func (s *seat) survivorsCanVote() bool {
	return s.known().Majority(func(other cluster.Seat) bool { return !slices.Contains(s.meta.Forgotten, other.ID) })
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
	seats := slices.DeleteFunc(slices.Clone(s.surveyed()), func(other cluster.Seat) bool { return slices.Contains(s.meta.Forgotten, other.ID) })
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
		case report == nil && !slices.Contains(s.meta.Forgotten, other.ID):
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

package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/peers"
)

// A seat whose disk is full or stalled grants a rank from memory. If such processes all end, a later start
// may claim a lower rank, and nothing would then stop this one. So until two other disks have its rank, a seat
// runs on trust: it counts only with the processes that granted it. Any later survey hears of a rank that two have,
// since the disk of a process that was replaced while it ran is one of the two that may be lost.
type granted struct {
	// grants are the answers to the seat's latest claim.
	grants   []grant
	recordAt time.Duration
}

type grant struct {
	by       cluster.Seat
	start    peers.Incarnation
	recorded bool
}

func (s *seat) isOnTrust() bool {
	recorded := 0
	for _, g := range s.grants {
		if g.recorded {
			recorded++
		}
	}
	return len(s.grants) > 0 && recorded < maxLostDisks
}

func (s *seat) grantBy(node cluster.Node) *grant {
	if at := slices.IndexFunc(s.grants, func(g grant) bool { return g.by.Node.Name == node.Name }); at >= 0 {
		return &s.grants[at]
	}
	return nil
}

func (s *seat) noteGrant(sender cluster.Seat, round uint64, held *Holding) {
	if r := s.recovery; r == nil || !r.claimed || r.goal != nil || round != r.survey.round || held == nil {
		return
	}
	latest := grant{sender, s.host.Peers.Incarnation(sender.Node.Name), held.Recorded}
	if old := s.grantBy(sender.Node); old != nil {
		*old = latest
	} else {
		s.grants = append(s.grants, latest)
	}
}

// countsWith reports whether to heed a message. A voter that runs, and has not granted the rank, sends a seat on trust back into recovery.
func (s *seat) countsWith(sender cluster.Seat, kind Kind) bool {
	if s.recovery != nil || !s.isOnTrust() || s.isFenced(sender.ID) {
		return true
	}
	switch kind {
	case KindSurvey, KindHolding, KindRejoin, KindFetch, KindNews, KindNoSeat:
		return true // a seat that is recovering relies on no other's rank
	}
	if g := s.grantBy(sender.Node); g != nil && g.start == s.host.Peers.Incarnation(sender.Node.Name) {
		return true
	}
	// No survey asks the others, so recovering would win nothing from them.
	if other, listed := s.known().Seat(sender.ID); listed && other.Standing != cluster.Learner {
		s.logger.Warn("recovering again, as a node has restarted before the disks could record this one's last recovery", "node", sender.Node.Name)
		s.recoverAgain()
	}
	return false
}

func (s *seat) askForRecords() {
	if s.recovery != nil || s.host.now < s.recordAt {
		return
	}
	if !s.isOnTrust() {
		s.grants = nil
	}
	s.recordAt = s.host.now + resendAfter
	for _, g := range s.grants {
		if name := g.by.Node.Name; !g.recorded && s.host.Peers.Alive(name) && g.start == s.host.Peers.Incarnation(name) {
			s.sendTo(g.by, Message{Kind: KindRecordAsk, Nonce: s.challenge})
		}
	}
}

func (s *seat) answerRecordAsk(sender cluster.Seat, nonce uint64) {
	if recorded, _ := s.recordRank(sender.ID); recorded {
		s.sendTo(sender, Message{Kind: KindRecorded, Nonce: nonce})
	}
}

// noteRecorded takes no later process's word, which may have had the rank from this seat alone, and too late.
func (s *seat) noteRecorded(sender cluster.Seat, nonce uint64) {
	if g := s.grantBy(sender.Node); g != nil && s.recovery == nil && nonce == s.challenge && g.start == s.host.Peers.Incarnation(sender.Node.Name) {
		g.recorded = true
	}
}

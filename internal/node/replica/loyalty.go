package replica

import (
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/peers"
)

// A follower that is loyal to its leader neither stands nor helps another to, so a seat
// that has merely been cut off or paused unseats nobody. Loyalty decides only when elections
// are held. It begins with a leader's Raft message, and lasts while hasLiveLeader holds.
type loyalty struct {
	lead cluster.SeatID
	// leadStart is the leader's incarnation when it last spoke, at leadHeardAt. It is zero once it has resigned.
	leadStart   peers.Incarnation
	leadHeardAt time.Duration
	leadVersion cluster.Position
	// Until doubtUntil, late messages of doubtedTerm renew nothing.
	doubtedTerm uint64
	doubtUntil  time.Duration
}

// resignationLasts is long enough to hold an election.
const resignationLasts = 4 * resendAfter

func (s *seat) renewLoyalty(sender cluster.Seat, term uint64, version cluster.Position) {
	if s.raft.BasicStatus().Lead == uint64(sender.ID) && (term != s.doubtedTerm || s.host.now >= s.doubtUntil) {
		s.leadHeardAt, s.leadVersion, s.campaignAt = s.host.now, version, 0
		s.leadStart = s.host.Peers.Incarnation(sender.Node.Name)
	}
}

// leadsNoLonger takes a seat's word that it does not lead: it has sent a route
// that does not name it as leader, or it is standing for a later term.
func (s *seat) leadsNoLonger(id cluster.SeatID) {
	if id == s.lead {
		s.leadStart, s.doubtedTerm, s.doubtUntil = 0, s.log.HardState().Term, s.host.now+resignationLasts
	}
}

// hasLiveLeader is a guess, used only to time elections and to give hints.
func (s *seat) hasLiveLeader() bool {
	if s.leader != nil {
		return s.hasLiveMajority()
	}
	node, known := s.nodeOf(s.lead)
	_, seated := s.known().Seat(s.lead)
	removedItself := !seated && s.leadVersion.Index <= s.known().Changed.Index
	return known && !removedItself && s.host.now-s.leadHeardAt < leaderExpiry &&
		s.host.Peers.Alive(node.Name) && s.host.Peers.Incarnation(node.Name) == s.leadStart
}

package replica

import (
	"maps"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// Forget records an operator's word that seats are gone for good. A forgotten
// seat counts as an empty disk in a survey, and is replaced at once. Should it
// turn out to be running, it is ignored until it has been through recovery.
func (h *Host) Forget(now time.Duration, request *protocol.ForgetRequest) {
	h.now = now
	if request.Refound != nil {
		h.refound(request.Refound)
	}
	for _, name := range request.Nodes {
		h.ordersUntil[name] = now + orderSpreads
	}
	var consent time.Duration
	if request.AcceptLoss {
		consent = consentLasts
	}
	for _, gone := range request.Seats {
		if s := h.seats[gone.Range]; s != nil {
			s.forget(gone.Seat)
			s.takeConsent(consent, s.livingWithin(request.Living))
		}
	}
}

// orderSpreads is how long an order goes on reaching the seats that recovery brings to light, unless the node is heard from.
// A machine that lags learns of splits and moves only as it catches up, which is after the order that lets it.
const orderSpreads = time.Minute

func (h *Host) expireOrders() {
	maps.DeleteFunc(h.ordersUntil, func(name string, until time.Duration) bool { return h.now >= until || h.Peers.Alive(name) })
}

// obeyOrders forgets the seats that a survey waits for in vain, if their nodes have just been forgotten.
func (s *seat) obeyOrders() {
	for _, other := range s.unheard() {
		if _, ordered := s.host.ordersUntil[other.Node.Name]; ordered && s.host.Peers.Silence(other.Node.Name) >= reportGrace {
			s.forget(other.ID)
		}
	}
}

// forget lets this process do without a seat. Only the fence is stored, and no process takes an order from another:
// a backup, or a node that was away, would bring it back long after the seat had returned, and counted again.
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

// Naming lists the seats of the chosen nodes in this machine's ranges, by every version of a range that a seat here goes by.
// A former keeper comes with no seat.
func (h *Host) Naming(chosen func(name string) bool) (named []protocol.NamedSeat) {
	for _, s := range h.ordered {
		seats := slices.Clone(s.known().Seats)
		if s.state != nil {
			seats = append(seats, s.state.Descriptor.Seats...)
		}
		if s.recovery != nil {
			seats = append(seats, s.surveyed()...)
		}
		for _, node := range s.known().Former {
			seats = append(seats, cluster.Seat{Node: node})
		}
		first := len(named)
		for _, other := range seats {
			each := protocol.NamedSeat{Range: s.rangeID, Seat: other.ID, Node: other.Node}
			if chosen(other.Node.Name) && !slices.Contains(named[first:], each) {
				named = append(named, each)
			}
		}
	}
	return named
}

// RecoveringLogs says how a survey would count each seat that has yet to run in this start.
func (h *Host) RecoveringLogs() (logs protocol.Logs) {
	for _, s := range h.ordered {
		switch {
		case s.clearedAt != 0:
		case s.isSuspect():
			logs.Lost = append(logs.Lost, s.rangeID)
		default:
			logs.Trusted = append(logs.Trusted, s.rangeID)
		}
	}
	return logs
}

// NewSeatID draws a seat id that Raft does not reserve.
func (h *Host) NewSeatID() cluster.SeatID { return cluster.SeatID(h.Rand.Uint64()>>1 | 1) }

package replica

import (
	"maps"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/store"
)

// A machine that returns after it was replaced still has nearly all of its ranges' history. If it deleted that, the balancer
// would fill it again from nothing. So it first offers each store to its range, and if it is seated, it copies only what it missed.

const (
	// offerLasts is how long a store waits for a seat, and so how much longer its files may stay.
	offerLasts = time.Minute
	// An offer is repeated about once a second, and a leader heeds it for offerHeardFor.
	offerHeardFor = 3 * time.Second
	// offerCalm is how long the machine must have kept up with its seats.
	offerCalm = time.Second
)

// Offer is a machine that has an earlier copy of a range's history, and does not keep it.
type Offer struct {
	Machine cluster.Machine
	Bytes   int64
	heardAt time.Duration
}

// offerStore follows the loss of a seat. A keeper that has seen its move begin was not away, and was moved for a reason.
func (s *seat) offerStore() {
	st := s.host.Stores.Store(s.rangeID)
	if !s.isKeeper() || s.state.Replaces == s.id || st == nil {
		return
	}
	if status := st.Status(); status.Whole && status.Bytes >= s.host.Tuning.LeastOffer {
		s.host.offersUntil[s.rangeID] = s.host.now + offerLasts
	}
}

func (h *Host) expireOffers() {
	maps.DeleteFunc(h.offersUntil, func(id cluster.RangeID, until time.Duration) bool {
		return h.now >= until || h.draining || h.diskFull || h.Stores.Store(id) == nil
	})
}

// Offered counts the stores that are on offer, and their bytes.
func (h *Host) Offered() (stores int, bytes int64) {
	for id := range h.offersUntil {
		if st := h.Stores.Store(id); st != nil {
			stores, bytes = stores+1, bytes+st.Status().Bytes
		}
	}
	return stores, bytes
}

// sendOffer reports whether a store is on offer, and repeats that to its range.
func (h *Host) sendOffer(st *store.Store, route *cluster.Route) bool {
	// A machine that is still catching up in other ranges could be given the lead, and refuse the writes.
	until, open := h.offersUntil[st.ID()]
	if !open || route.ID != st.ID() || h.backlogged() || h.now < max(h.behindAt, until-offerLasts)+offerCalm {
		return open
	}
	status := st.Status()
	for _, other := range route.Seats {
		if other.Node.Name != h.Self.Name {
			h.send(other.Node, Message{Kind: KindOffer, Range: route.ID, Position: cluster.Position{Term: st.FedIn(), Index: status.Through}, Nonce: uint64(status.Bytes)})
		}
	}
	return true
}

// hearOffer declines a store that has missed a delete or an accepted loss, since its keeper would set it aside.
func (s *seat) hearOffer(from cluster.Node, m *Message) {
	h, l := s.host, s.leader
	if m.Position.Term != s.state.Descriptor.Epoch || m.Position.Index < s.state.Erased.Deleted {
		h.reply(from, m, Message{Kind: KindOfferDeclined})
	} else if machine, known := h.Peers.Machine(from.Name); known {
		l.offers = slices.DeleteFunc(l.offers, func(o Offer) bool { return o.Machine.Node.Name == from.Name })
		l.offers = append(l.offers, Offer{Machine: machine, Bytes: int64(m.Nonce), heardAt: h.now})
	}
}

func (s *seat) freshOffers() []Offer {
	l := s.leader
	l.offers = slices.DeleteFunc(l.offers, func(o Offer) bool {
		seat, _ := s.state.Descriptor.SeatOn(o.Machine.Node.Name)
		return seat.Keeper || s.host.now-o.heardAt > offerHeardFor // an offer is taken only once
	})
	return l.offers
}

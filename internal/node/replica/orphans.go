package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
)

// An orphan is a store that no seat on this node feeds: a former keeper's, or one that is set aside. It still serves repairs.
//
// This file has the rule by which a node deletes points unasked: only once three whole copies hold them. Each range that now
// covers the store's span must have a floor at or above its last entry, and a leader that sees three whole keepers at this moment.
// If one of them has accepted a loss since the store was fed, its copies may lack those points, so the store is written off instead.
type orphanAudit struct {
	// cleared is how far along the span that has been shown.
	cleared keys.Key
	through uint64
	// nonce tells the answers that were given since the audit began.
	nonce         uint64
	findAt, askAt time.Duration
}

func (h *Host) isOrphan(id cluster.RangeID) bool {
	s := h.seats[id]
	return s == nil || s.recovery == nil && !s.isKeeper()
}

func (h *Host) auditOrphans() {
	audits := map[cluster.RangeID]*orphanAudit{}
	h.orphanIDs = nil
	for _, st := range h.Stores.All() {
		if !h.isOrphan(st.ID()) || st.IsWrittenOff() {
			continue
		}
		status, audit := st.Status(), h.orphans[st.ID()]
		if audit == nil || audit.through != status.Through {
			audit = &orphanAudit{cleared: status.Span.Start, through: status.Through, nonce: uint64(h.now)}
		}
		audits[st.ID()], h.orphanIDs = audit, append(h.orphanIDs, st.ID())
	}
	h.orphans = audits
	if len(audits) == 0 {
		return
	}
	for _, s := range h.ordered {
		h.checkOrphans(new(s.route()))
	}
	for _, st := range h.Stores.All() {
		if audit := h.orphans[st.ID()]; audit != nil && h.now >= audit.findAt {
			audit.findAt = h.now + time.Second
			h.Index.Find(audit.cleared)
		}
	}
}

// checkOrphans asks a range about the orphans that it seems to have no more need of.
func (h *Host) checkOrphans(route *cluster.Route) {
	if len(h.orphans) == 0 {
		return
	}
	h.tellNewAddress(route)
	for _, id := range h.orphanIDs {
		switch audit, st := h.orphans[id], h.Stores.Store(id); {
		case audit == nil, st == nil, h.sendOffer(st, route), !h.isLetGo(st, route):
		case route.Epoch > st.FedIn():
			h.Logger.Warn("setting aside files from before an accepted loss; see `meterline aside list`", "range", route.ID.String())
			h.Stores.WriteOff(st.ID())
		case route.Floor < audit.through:
		case h.seats[route.ID].seesAllCopies():
			h.clearOrphans(new(h.seats[route.ID].route()), audit.nonce)
		case h.now >= audit.askAt:
			audit.askAt = h.now + resendAfter
			for _, other := range route.Seats {
				if other.Node.Name != h.Self.Name {
					h.send(other.Node, Message{Kind: KindCopiesAsk, Range: route.ID, Nonce: audit.nonce})
				}
			}
		}
	}
}

// isLetGo reports whether a range is the next that an orphan's audit has to hear from, and neither feeds it nor copies from it.
func (h *Host) isLetGo(st *store.Store, route *cluster.Route) bool {
	if audit := h.orphans[st.ID()]; audit == nil || !route.Span.Contains(audit.cleared) || !h.isOrphan(st.ID()) {
		return false
	}
	if own, ok := h.Route(route.ID); ok && route.Generation() < own.Generation() {
		return false
	}
	self, _ := route.SeatOn(h.Self.Name)
	former := slices.ContainsFunc(route.Former, func(n cluster.Node) bool { return n.Name == h.Self.Name })
	return !former && (!self.Keeper || route.ID != st.ID())
}

// seesAllCopies reports whether the seat, which may be nil, leads three keepers that are whole and have read their files.
func (s *seat) seesAllCopies() bool {
	if s == nil || s.leader == nil || s.state.Applied.Term != s.leader.term {
		return false
	}
	copies := 0
	for _, other := range voters(&s.state.Descriptor) {
		if s.member(other).Whole && !s.reportOf(other).Unverified {
			copies++
		}
	}
	return copies >= cluster.Copies
}

// clearOrphans takes a leader's word that its range has three whole copies.
func (h *Host) clearOrphans(route *cluster.Route, nonce uint64) {
	for _, st := range h.Stores.All() {
		audit := h.orphans[st.ID()]
		if _, offered := h.offersUntil[st.ID()]; offered || !h.isLetGo(st, route) || audit.nonce != nonce || route.Epoch > st.FedIn() || route.Floor < st.Through() {
			continue
		}
		audit.cleared, audit.findAt, audit.askAt = route.Span.End, 0, 0
		if !audit.cleared.Less(st.Status().Span.End) {
			delete(h.orphans, st.ID())
			h.Stores.Drop(st.ID())
		}
	}
}

// Discard drops a store that is written off, on an operator's word. It reports whether there was one.
func (h *Host) Discard(id cluster.RangeID) bool {
	st := h.Stores.Store(id)
	if st == nil || !st.IsWrittenOff() {
		return false
	}
	h.Stores.Drop(id)
	return true
}

// stepAboutFiles takes the kinds of message that speak for a disk and not for a seat, and reports whether it was one.
func (h *Host) stepAboutFiles(from cluster.Node, m *Message) bool {
	s := h.seats[m.Range]
	switch m.Kind {
	case KindCopiesAsk:
		if s.seesAllCopies() {
			h.reply(from, m, Message{Kind: KindCopies, Nonce: m.Nonce, Route: new(s.route())})
		}
	case KindCopies:
		if m.Route != nil {
			h.clearOrphans(m.Route, m.Nonce)
		}
	case KindOffer:
		if s != nil && s.leader != nil {
			s.hearOffer(from, m)
		}
	case KindOfferDeclined:
		delete(h.offersUntil, m.Range)
	case KindCleanAsk:
		h.answerIfClean(from, m)
	case KindClean, KindUnclean:
		if s != nil && s.leader != nil {
			s.hearDeparted(from, m)
		}
	case KindInquiry:
		h.reply(from, m, Message{Kind: KindSupplies, Nonce: m.Nonce, Data: h.supplies(m.Data)})
	case KindSupplies:
		if s != nil {
			s.takeSupplies(from.Name, m)
		}
	default:
		return false
	}
	return true
}

// tellNewAddress lets a range's keepers hear from this node, if they would look for its files elsewhere.
func (h *Host) tellNewAddress(route *cluster.Route) {
	if !slices.ContainsFunc(route.Former, func(n cluster.Node) bool { return n.Name == h.Self.Name && n.Addr != h.Self.Addr }) {
		return
	}
	for _, other := range route.Seats {
		if other.Keeper && other.Node.Name != h.Self.Name {
			h.send(other.Node, Message{Kind: KindNews, Range: route.ID, To: other.ID})
		}
	}
}

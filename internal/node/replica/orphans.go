package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
)

// An orphan is a store that no seat on this node feeds. It still serves repairs,
// and is deleted only when every range that now covers its span has a floor at
// or above its last entry and no longer names this node as a keeper, present or
// former. Three other keepers then hold all that it has.
type orphanAudit struct {
	// cleared is how far along the span that has been shown.
	cleared keys.Key
	through uint64
	findAt  time.Duration
}

func (h *Host) isOrphan(id cluster.RangeID) bool {
	s := h.seats[id]
	return s == nil || s.recovery == nil && !s.isKeeper()
}

func (h *Host) auditOrphans() {
	audits := map[cluster.RangeID]*orphanAudit{}
	for _, st := range h.Stores.Stores() {
		if !h.isOrphan(st.ID()) {
			continue
		}
		status, audit := st.Status(), h.orphans[st.ID()]
		if audit == nil || audit.through != status.Through {
			audit = &orphanAudit{cleared: status.Span.Start, through: status.Through}
		}
		audits[st.ID()] = audit
	}
	h.orphans = audits
	if len(audits) == 0 {
		return
	}
	for _, s := range h.ordered {
		route := s.route()
		h.checkOrphans(&route)
	}
	for _, st := range h.Stores.Stores() {
		if audit := h.orphans[st.ID()]; audit != nil && h.now >= audit.findAt {
			audit.findAt = h.now + time.Second
			h.Index.Find(audit.cleared)
		}
	}
}

func (h *Host) checkOrphans(route *cluster.Route) {
	if len(h.orphans) == 0 {
		return
	}
	h.tellNewAddress(route)
	for _, st := range h.Stores.Stores() {
		if audit := h.orphans[st.ID()]; audit != nil && route.Span.Contains(audit.cleared) && h.supersedes(route, st) {
			audit.cleared, audit.findAt = route.Span.End, 0
			if !audit.cleared.Less(st.Status().Span.End) {
				delete(h.orphans, st.ID())
				h.Stores.Drop(st.ID())
			}
		}
	}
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

// supersedes reports whether a range has no more need of a store.
func (h *Host) supersedes(route *cluster.Route, st *store.Store) bool {
	through := st.Status().Through
	if route.Epoch >= cluster.ForkEpoch(st.Epoch()) {
		// What the store has past the fork is written off, and the descriptor is no older than the fork.
		through = min(through, route.Changed.Index)
	}
	if !h.isOrphan(st.ID()) || route.Floor < through {
		return false
	}
	if own, ok := h.Route(route.ID); ok && route.Generation() < own.Generation() {
		return false
	}
	self, _ := route.SeatOn(h.Self.Name)
	former := slices.ContainsFunc(route.Former, func(n cluster.Node) bool { return n.Name == h.Self.Name })
	return !former && (!self.Keeper || route.ID != st.ID())
}

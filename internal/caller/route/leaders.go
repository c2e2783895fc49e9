package route

import (
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

// HeardFromLeader notes a committed entry of a range, and who leads it if addr is one of its seats.
func (r *Router) HeardFromLeader(route *cluster.Route, addr string, index whereabouts.Stamp) {
	r.update(route, func(e *entry) { e.heardFromLeader(addr, index) })
}

// RenewIndex is heardFromLeader, for an index that is current.
func (r *Router) RenewIndex(now time.Duration, route *cluster.Route, addr string, index whereabouts.Stamp) {
	r.update(route, func(e *entry) {
		e.heardFromLeader(addr, index)
		e.StaleAt = now + r.IndexLife
	})
}

func (e *entry) heardFromLeader(addr string, index whereabouts.Stamp) {
	e.index = max(e.index, index)
	if seat, ok := SeatAt(e.Route, addr); ok && e.Route.Leader != seat.ID {
		led := *e.Route
		led.Leader = seat.ID
		e.Route = &led
	}
}

// Indexes returns a committed entry of each cached range in span that has a recent one.
func (r *Router) Indexes(now time.Duration, span keys.Span) map[cluster.RangeID]whereabouts.Stamp {
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	known := map[cluster.RangeID]whereabouts.Stamp{}
	for key := span.Start; key.Less(span.End) && key.Less(keys.Everything.End); {
		at := r.cache.lookup(key)
		if key = at.Span.End; at.Route != nil && (r.IndexLife == 0 || now < at.StaleAt) {
			known[at.Route.ID] = at.Committed()
		}
	}
	return known
}

// LeaderOf reports whether the node that leads a range, if one is known, has lately answered writes, and said that it is behind with them.
func (r *Router) LeaderOf(now time.Duration, route *cluster.Route) (answers, congested bool) {
	if route == nil {
		return false, false
	}
	leader, _ := route.Seat(route.Leader)
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.health.byAddr[leader.Node.Addr]
	if n == nil {
		return false, false
	}
	congested = n.windows[flow.Write].Congested(now) && now < n.heardAt+flow.Memory
	return congested || now < n.wroteAt+flow.Memory, congested
}

// MayDoubt reports whether a write may ask who leads a range. It says so once in each gap.
func (r *Router) MayDoubt(now time.Duration, route *cluster.Route, gap time.Duration) (due bool) {
	r.update(route, func(known *entry) {
		if due = now >= known.doubtAt; due {
			known.doubtAt = now + gap
		}
	})
	return due
}

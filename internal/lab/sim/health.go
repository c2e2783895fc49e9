package sim

import (
	"fmt"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// newestRoutes returns the latest descriptor of each range that a running machine knows, in key order.
func (w *world) newestRoutes() []cluster.Route {
	var routes []cluster.Route
	for _, m := range w.running() {
		for _, id := range m.node.Seats.Ranges() {
			route, _ := m.node.Seats.Route(id)
			if at := slices.IndexFunc(routes, func(r cluster.Route) bool { return r.ID == id }); at < 0 {
				routes = append(routes, route)
			} else if route.Generation() > routes[at].Generation() {
				routes[at] = route
			}
		}
	}
	slices.SortFunc(routes, func(a, b cluster.Route) int { return a.Span.Start.Compare(b.Span.Start) })
	return routes
}

// trouble returns why the cluster is not in full health, or nothing.
func (w *world) trouble() string {
	next := keys.Everything.Start
	for _, route := range w.newestRoutes() {
		if route.Span.Start != next {
			return fmt.Sprintf("no range begins at %s", next)
		}
		next = route.Span.End
		for _, m := range w.running() {
			// A keeper that is behind knows only an old floor. But a first range that was founded again has begun a new log.
			if own, _ := m.node.Seats.Route(route.ID); route.ID != cluster.RootRange || own.Epoch >= min(route.Epoch, w.rootEpoch) {
				route.Floor = max(route.Floor, own.Floor)
			}
		}
		if problem := w.rangeTrouble(&route); problem != "" {
			return fmt.Sprintf("range %s: %s", route.ID, problem)
		}
	}
	if next != keys.Everything.End {
		return fmt.Sprintf("no range begins at %s", next)
	}
	return ""
}

func (w *world) rangeTrouble(route *cluster.Route) string {
	whole, led := 0, false
	for _, seat := range route.Seats {
		m := w.byAddr[seat.Node.Addr]
		if seat.Standing == cluster.Learner {
			continue
		}
		if m.process == nil {
			return fmt.Sprint(m, " is down")
		}
		held, ok := m.node.Seats.Held(route.ID)
		if !ok || held.Recovering {
			return fmt.Sprint(m, " has no running seat: ", held.Stats.Problem)
		}
		version, _ := m.node.Seats.VersionOf(route.ID)
		led = led || held.Leading && version >= m.spoken().Earliest
		if seat.Keeper && seat.Standing != cluster.Outgoing && m.keepsWhole(route) {
			whole++
		}
	}
	if !led || whole < cluster.Copies {
		return fmt.Sprintf("led: %t, whole keepers: %d", led, whole)
	}
	return ""
}

func (m *machine) keepsWhole(route *cluster.Route) bool {
	st := m.node.Stores.Store(route.ID)
	return st != nil && st.Status().Whole && st.Status().Flushed >= route.Floor
}

// describe traces the state of every seat.
func (w *world) describe() {
	for _, m := range w.running() {
		for _, id := range m.node.Seats.Ranges() {
			held, _ := m.node.Seats.Held(id)
			log := m.node.Log.Group(id)
			var seats []string
			for _, seat := range held.Route.Seats {
				seats = append(seats, fmt.Sprintf("%s/%d/%t", seat.Node.Name, seat.Standing, seat.Keeper))
			}
			w.logf("%s %s base %v last %v commit %d floor %d version %v %v former %v leading %t: %s", m, id, log.Base(), log.Last(),
				log.HardState().Commit, held.Route.Floor, held.Route.Changed, seats, held.Route.Former, held.Leading, held.Stats.Problem)
		}
		w.logf("%s status %+v", m, m.node.Status())
		for _, st := range m.node.Stores.Stores() {
			w.logf("%s store %s %+v", m, st.ID(), st.Status())
		}
	}
}

package sim

import (
	"fmt"
	"slices"
	"strings"

	"meterline/internal/cluster"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/replica"
	"meterline/internal/replica/rangestate"
	"meterline/internal/store"
	"meterline/internal/wal"
)

// These checks look inside the machines, for promises that no answer can show.

func (w *world) running() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process == nil })
}

func (w *world) lostDisks() int {
	return len(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.lost }))
}

// checkCopies cuts the power to a copy of every disk at the moment of an
// acknowledgement, and counts the logs that still have the entry.
func (w *world) checkCopies(leader *machine, request *protocol.WriteRequest, reply *protocol.WriteReply) {
	at := w.rand.IntN(len(reply.Results))
	result, id := reply.Results[at], request.Pieces[at].Range
	held, _ := leader.node.Seats.Held(id)
	// An acknowledgement of a repeat can name an entry from before the range split off.
	if result.Fault.Code != protocol.OK || result.Index <= held.Route.Generation() || !w.chance(0.03) {
		return
	}
	term, ok := leader.node.Log.Group(id).Term(result.Index)
	if !ok {
		return
	}
	copies := 0
	for _, m := range w.machines {
		if m.lost || m.holdsDurably(id, cluster.Position{Term: term, Index: result.Index}) {
			copies++
		}
	}
	if w.counts["copies counted"]++; copies < cluster.Quorum {
		w.failf("a write was acknowledged with %d durable copies: range %s, entry %d", copies, id, result.Index)
	}
}

func (m *machine) holdsDurably(id cluster.RangeID, at cluster.Position) bool {
	disk := m.disk.Clone()
	disk.SetCapacity(1 << 40)
	disk.Crash(m.w.rand)
	log, err := wal.Open(disk, "log", m.w.shape.log)
	if err != nil {
		m.w.failf("%s: the log does not open after a power loss: %v", m, err)
	}
	defer log.Close()
	group := log.Group(id)
	term, _ := group.Term(at.Index)
	return term == at.Term || group.Base().Index > at.Index
}

// checkFloors requires that no log is trimmed above its floor, and that three
// disks hold every range's points up to it.
func (w *world) checkFloors() {
	for _, m := range w.running() {
		m.lookAtStores()
	}
	for _, m := range w.running() {
		for _, id := range m.node.Seats.Ranges() {
			route, _ := m.node.Seats.Route(id)
			log := m.node.Log.Group(id)
			floor := route.Floor
			if log.Base().Index > floor {
				// A snapshot is taken before the entry that raises the floor to it.
				if state, _ := rangestate.Restore(log.Snapshot()); state.LastSplit != log.Base().Index || state.Sibling != 0 {
					floor = log.Base().Index
				}
			}
			for _, key := range [...]keys.Key{route.Span.Start, justBefore(route.Span.End)} {
				if copies := w.filedCopies(key, floor); floor > replica.Genesis.Index && copies < cluster.Copies && !w.lossAccepted {
					w.failf("%s has range %s trimmed or floored at %d, which only %d disks hold for %s", m, id, floor, copies, key)
				}
			}
		}
	}
}

// justBefore returns a key close below a range's end.
func justBefore(end keys.Key) keys.Key {
	if end.Time != keys.MinTime {
		return keys.Key{Series: end.Series, Time: end.Time - 1}
	}
	series := []byte(strings.TrimRight(end.Series, "\x00"))
	series[len(series)-1]--
	return keys.First(string(series) + "\xff\xff")
}

func (w *world) filedCopies(key keys.Key, through uint64) (copies int) {
	for _, m := range w.machines {
		holds := func(s store.Status) bool {
			holed := slices.ContainsFunc(s.Holes, func(h store.Hole) bool { return h.Span.Contains(key) && h.Since < through })
			// The right half of a split that is not yet durable is still in the left half's files.
			return s.Span.Contains(key) && (s.Flushed >= through || s.Flushed == 0 && s.Through >= through) && !holed
		}
		if m.lost || slices.ContainsFunc(m.stores, holds) {
			copies++
		}
	}
	return copies
}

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
		led = led || held.Leading
		if st := m.node.Stores.Store(route.ID); seat.Keeper && st != nil && st.Status().Whole && st.Status().Flushed >= route.Floor {
			whole++
		}
	}
	if !led || whole < cluster.Copies {
		return fmt.Sprintf("led: %t, whole keepers: %d", led, whole)
	}
	return ""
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

package sim

import (
	"math"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/storage/wal"
)

// premise is the state in which service was judged to be owed. A lull begins no
// fault, but one that is already set can still take a third seat of a range.
// Service is tried all the same, and a failure must be shown to come from that.
type premise struct {
	routes []cluster.Route
	down   map[place]bool
	// doomed machines were running, with a disk error or a trap set to stop them.
	doomed []*machine
}

type place struct {
	on *machine
	in cluster.RangeID
}

func (w *world) notePremise() *premise {
	p := &premise{routes: w.newestRoutes(), down: map[place]bool{}}
	for _, route := range p.routes {
		for _, seat := range route.Seats {
			m := w.byAddr[seat.Node.Addr]
			p.down[place{m, route.ID}] = !m.serves(route.ID)
		}
	}
	p.doomed = slices.DeleteFunc(w.running(), func(m *machine) bool { return !m.failing && m.trap == nil })
	return p
}

// splitsIn returns the right halves that a stretch of a log makes.
func splitsIn(log *wal.Group, from, through uint64) (rights []cluster.RangeID) {
	if from > through {
		return nil
	}
	entries, _ := log.Entries(from, through+1, math.MaxInt32)
	for _, e := range entries {
		if command, err := rangestate.DecodeCommand(e.Data); err == nil && command.Change != nil && command.Change.Action == rangestate.Split {
			rights = append(rights, cluster.RangeID(command.Change.Number))
		}
	}
	return rights
}

// lateLoss names the fault that has since taken a seat down, if any has. The range was part of parent.
func (p *premise) lateLoss(m *machine, parent *cluster.Route) string {
	if _, seated := parent.SeatOn(m.self.Name); !seated && m.process == nil && slices.Contains(p.doomed, m) {
		return "third seat down: moved to a failing machine"
	}
	return ""
}

// stoppedBy names the late loss that has cost a range its majority. All else that is down must have been so before.
func (p *premise) stoppedBy(w *world, route *cluster.Route) (cause string) {
	for set := range w.connectedSets(route) {
		if route.Majority(inSet(route, set)) {
			return ""
		}
	}
	parent := &p.routes[slices.IndexFunc(p.routes, func(r cluster.Route) bool { return r.Span.Contains(route.Span.Start) })]
	for _, seat := range route.Seats {
		m := w.byAddr[seat.Node.Addr]
		if seat.Standing == cluster.Learner || m.serves(route.ID) || p.down[place{m, parent.ID}] {
			continue
		}
		if cause = p.lateLoss(m, parent); cause == "" {
			break
		}
	}
	return cause
}

// requireThirdSeatDown accepts a failure of service only from a range that a late
// loss has stopped, and requires the points of all other ranges to be read.
func (w *world) requireThirdSeatDown(p *premise, failure error) {
	rest, points, explained := everything, keys.Space(keys.SpacePoints), false
	rest.Spans = nil
	for _, route := range w.newestRoutes() {
		if cause := p.stoppedBy(w, &route); cause != "" {
			w.note(cause)
			explained = explained || says(failure, "range "+route.ID.String()+":")
		} else if route.Span.Overlaps(points) {
			rest.Spans = append(rest.Spans, route.Span.Intersect(points))
		}
	}
	if !explained {
		w.complain(failure)
	}
	if len(rest.Spans) == 0 {
		return
	}
	if err := w.await(func(then func(error)) { w.newClient().query(rest, then) }); err != nil {
		w.failf("no service in the storm: read of the ranges that have a majority: %v", err)
	}
}

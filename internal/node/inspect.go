package node

import (
	"meterline/internal/cluster"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/tree"
)

// maxInspectSteps bounds the time that one side of an Inspect takes from the loop.
const maxInspectSteps = 256

// Inspect describes this machine's seat in a range, and the ranges beside it.
func (n *Node) Inspect(request *protocol.InspectRequest) protocol.InspectReply {
	n.index.publish()
	held, ok := n.Seats.Held(request.Range)
	if !ok {
		fault := n.fault(protocol.Moved, "has no seat in range "+request.Range.String())
		fault.Routes = n.index.Locate(request.Start).Routes
		return protocol.InspectReply{Fault: fault}
	}
	return protocol.InspectReply{
		Route: held.Route, Leading: held.Leading, Stats: held.Stats,
		Near: Near(n.index.Tree, held.Route.Span.Start, request.Level),
	}
}

// Near returns the closest known ranges of at least the given level, on both
// sides of the range that begins at start. A seat of that level links to them.
func Near(t *tree.Tree, start keys.Key, level uint8) []cluster.Route {
	var near []cluster.Route
	for _, side := range []int{-1, +1} {
		for at, found, steps := start, 0, 0; found < tree.Neighbours && steps < maxInspectSteps; steps++ {
			next := beside(t, at, side)
			if next == nil {
				break
			}
			if at = next.Span.Start; next.Level >= level {
				near, found = append(near, *next), found+1
			}
		}
	}
	return near
}

// beside relies on Locate naming the known ranges next to a key.
func beside(t *tree.Tree, start keys.Key, side int) (closest *cluster.Route) {
	routes := t.Locate(start).Routes
	for i := range routes {
		other := routes[i].Span.Start
		if other.Compare(start) == side && (closest == nil || closest.Span.Start.Compare(other) == side) {
			closest = &routes[i]
		}
	}
	return closest
}

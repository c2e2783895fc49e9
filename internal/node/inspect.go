package node

import (
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/tree"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// maxInspectSteps bounds the time that one side of an Inspect takes from the loop.
const maxInspectSteps = 256

// Inspect describes this machine's seat in a range, and the ranges beside it.
func (n *Node) Inspect(request *protocol.InspectRequest) protocol.InspectReply {
	if n.alone {
		return protocol.InspectReply{Fault: n.fault(protocol.Unavailable, n.CopyProblem())}
	}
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

// Roster gives this machine's part of what an operator asks of all.
func (n *Node) Roster(request *protocol.RosterRequest) protocol.RosterReply {
	var extents []protocol.Extent
	var line lineage.Line
	if request.Extents {
		extents, line = n.Seats.Extents(), n.Lineage()
	}
	seats := n.Seats.Naming(func(name string) bool {
		return slices.Contains(request.Names, name) || request.Silent && !n.peers.Alive(name)
	})
	reply := protocol.RosterReply{
		Node: n.Self, Heard: n.peers.Partners(), Linked: n.index.Relays(), Losses: n.Seats.Losses(), Extents: extents,
		Balancing: n.balancing(request.BalanceVersion), Replaced: n.Seats.DepartedAmong(request.Names),
		Condition: protocol.Condition{
			Ready: n.Ready(), Leaving: n.departure.stage == leaving, Full: n.full, Seats: n.machine.Seats,
			Stored: n.machine.Bytes, Free: n.gauges.Free, Total: n.gauges.Total, Unsound: n.unsound(),
		},
		Upgrade: n.upgradeProgress(),
		Seats:   seats, KeptApart: n.keptApart(), Start: n.start(), Lineage: line.Mark(), CopyProblem: n.CopyProblem(),
	}
	if request.Disk {
		reply.Disk = protocol.DiskState{
			Odometer: n.Seats.Odometer(), Old: n.Seats.IsOld(), Partners: len(reply.Heard) + len(n.peers.Missing()), Seen: n.listSightings(),
		}
		format.Put(&reply.Disk.Logs, n.Seats.RecoveringLogs())
	}
	if !request.Load.IsZero() {
		format.Put(&reply.Load, protocol.Load{Share: n.machine.Load, Cores: n.machine.Cores, Leads: n.machine.Leads, Busiest: n.Seats.Busiest()})
	}
	if span, asked := request.LeadsTo.Get(); asked {
		_ = reply.Leads.Set(n, protocol.Leads{Seeds: n.seeds.addrs, Left: n.Seats.LeftIn(span)}) // one that has yet to join has left no range
	}
	if n.alone { // the caller would go on to the original
		reply.Linked = nil
		for i := range seats {
			seats[i].Node.Addr = ""
		}
	}
	return reply
}

func (n *Node) start() uint64 { return uint64(n.peers.Incarnation(n.Self.Name)) }

// Forget takes an operator's word that seats, or whole ranges, are gone for good.
func (n *Node) Forget(now time.Duration, request *protocol.ForgetRequest) {
	if n.alone {
		return // it would take the order to its original
	}
	if n.now = now; n.Seats.Lacks(request.Seen) {
		n.Seats.WriteOffUncleared(request.Seen)
	}
	if n.Seats.Forget(now, request); request.Refound != nil && request.Refound.Start == n.start() {
		n.Seats.RefoundRoot(request.Refound, n.settings.SkipsDirectory)
	}
}

// Near returns the closest known ranges of at least the given level, on both
// sides of the range that begins at start. A seat of that level links to them.
func Near(t *tree.Tree, start keys.Key, level uint8) []cluster.Route {
	var near []cluster.Route
	for _, side := range []int{-1, +1} {
		for at, found, steps := start, 0, 0; found < tree.Neighbours && steps < maxInspectSteps; steps++ {
			next, ok := stride(t, at, side, level)
			if !ok {
				break
			}
			if at = next.Span.Start; next.Level >= level {
				near, found = append(near, next), found+1
			}
		}
	}
	return near
}

// stride goes as far to one side as it can without passing a range of the level.
// Locate names the adjacent ranges, and then only ranges higher than all between.
func stride(t *tree.Tree, from keys.Key, side int, level uint8) (cluster.Route, bool) {
	routes := slices.DeleteFunc(t.Locate(from).Routes, func(r cluster.Route) bool { return r.Span.Start.Compare(from) != side })
	slices.SortFunc(routes, func(a, b cluster.Route) int { return side * a.Span.Start.Compare(b.Span.Start) })
	for i, r := range routes {
		if r.Level >= level || i == len(routes)-1 {
			return r, true
		}
	}
	return cluster.Route{}, false
}

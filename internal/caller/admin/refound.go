package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meterline/internal/caller/remote"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/wire/protocol"
)

// refoundLostRanges has new ranges take the keys of those that have no log left, if the order names one of their seats.
// It fails while there are any, so the caller repeats it.
//
// Every seat's node must answer. No survivor is left to tell a silent one of the loss, so those could later serve the range among themselves.
func (c *Client) refoundLostRanges(ctx context.Context, names []string) (unfinished error) {
	nodes, err := c.roster(ctx, protocol.RosterRequest{Extents: true})
	if err != nil {
		return err
	}
	for _, gap := range protocol.Gaps(nodes.extents()) {
		hosts := nodes.hosting(gap.Sponsor.Range)
		lost := c.lastRouteAt(ctx, gap, hosts)
		if lost == nil { // the sponsor is new itself, or there is none
			lost = c.lastRouteAt(ctx, gap, slices.Collect(maps.Keys(nodes)))
		}
		if lost == nil || !slices.ContainsFunc(lost.Seats, func(seat cluster.Seat) bool { return slices.Contains(names, seat.Node.Name) }) {
			continue
		}
		if silent := nodes.silentIn(lost); len(silent) > 0 {
			unfinished = remote.Unavailable(fmt.Sprintf("range %s cannot be given up while %s may still hold it; start them with their data, "+
				"or wipe their disks and start nodes of those names with empty folders, on any machines", lost.ID, strings.Join(silent, ", ")))
			continue
		}
		request := &protocol.ForgetRequest{Refound: new(gap.Refounding(&lost.Descriptor))}
		if len(hosts) == 0 {
			founder := nodes.chooseFounder(request.Refound, lost)
			if err := nodes.awaitNews(founder); err != nil {
				return err
			}
			hosts = []string{founder}
		}
		requests := map[string]*protocol.ForgetRequest{}
		for _, addr := range hosts {
			requests[addr] = request
		}
		if err := tell(ctx, c, protocol.MethodForget, requests); err != nil {
			return err
		}
		unfinished = cmp.Or[error](unfinished, remote.Unavailable(fmt.Sprintf("range %s has no log left, and range %s must be up to replace it", lost.ID, cmp.Or(gap.Sponsor.Range, lost.ID))))
	}
	return unfinished
}

// chooseFounder gives an order that has no sponsor the lost range's nodes, which have all answered.
// It returns the address of the first, so that two commands choose alike.
func (r roster) chooseFounder(order *protocol.Refounding, lost *cluster.Route) (founder string) {
	for _, seat := range lost.Seats {
		for addr, reply := range r {
			if reply.Node.Name != seat.Node.Name || seat.Standing == cluster.Learner || seat.Standing == cluster.Outgoing {
				continue
			}
			if seat.Node = reply.Node; founder == "" {
				founder, order.Start = addr, reply.Start
			}
			order.Seats = append(order.Seats, seat)
			break
		}
	}
	return founder
}

// awaitNews fails while some node knows of a later history than the one at an address, which would then found a rival to it.
func (r roster) awaitNews(addr string) error {
	for _, reply := range r {
		if r[addr].Lineage.Line().Judge(reply.Lineage) != lineage.Kin {
			return remote.Unavailable(fmt.Sprintf("node %s is to start the first range again, but has yet to hear from node %s", r[addr].Node.Name, reply.Node.Name))
		}
	}
	return nil
}

func (r roster) extents() (all []protocol.Extent) {
	for _, reply := range r {
		all = append(all, reply.Extents...)
	}
	return all
}

// hosting returns the addresses of a range's voters.
func (r roster) hosting(id cluster.RangeID) (addrs []string) {
	for addr, reply := range r {
		if slices.ContainsFunc(reply.Extents, func(e protocol.Extent) bool { return e.Range == id }) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// silentIn names the nodes of a range that have not answered.
func (r roster) silentIn(lost *cluster.Route) (names []string) {
	answered := r.answered()
	for _, seat := range lost.Seats {
		if !answered[seat.Node.Name] {
			names = append(names, seat.Node.Name)
		}
	}
	return names
}

// lastRouteAt returns the newest route that the given nodes have to the range at the start of a gap, or nil.
func (c *Client) lastRouteAt(ctx context.Context, gap protocol.Gap, addrs []string) (last *cluster.Route) {
	for _, addr := range addrs {
		var reply protocol.LocateReply
		if c.remote.Ask(ctx, addr, remote.QuickAnswer, protocol.MethodLocate, &protocol.LocateRequest{Key: gap.Span.Start}, &reply) != nil {
			continue
		}
		for _, route := range reply.Routes {
			if route.Span.Start == gap.Span.Start && (last == nil || route.Generation() > last.Generation()) {
				last = &route
			}
		}
	}
	return last
}

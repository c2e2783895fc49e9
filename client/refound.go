package client

import (
	"context"
	"fmt"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/protocol"
)

// refoundLostRanges has new ranges take the keys of those that have no log left, if the order gives up all their seats.
// It fails while there are any, so the caller repeats it.
func (c *Client) refoundLostRanges(ctx context.Context, names []string) error {
	nodes, err := c.roster(ctx, protocol.RosterRequest{Extents: true})
	if err != nil {
		return err
	}
	for _, gap := range protocol.Gaps(nodes.extents()) {
		hosts := nodes.hosting(gap.Sponsor.Range)
		lost := c.lastRouteAt(ctx, gap, hosts)
		if lost == nil || !nodes.givesUp(names, lost) {
			continue
		}
		request := &protocol.ForgetRequest{Refound: new(gap.Refounding(&lost.Descriptor))}
		requests := map[string]*protocol.ForgetRequest{}
		for _, addr := range hosts {
			requests[addr] = request
		}
		if err = tell(ctx, c, protocol.MethodForget, requests); err != nil {
			return err
		}
		err = unavailable(fmt.Sprintf("range %s has no log left, and range %s must be up to replace it", lost.ID, gap.Sponsor.Range))
	}
	return err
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

// givesUp reports whether one of a range's seats is named, and every other is named or has answered.
func (r roster) givesUp(names []string, lost *cluster.Route) (someNamed bool) {
	answered := map[string]bool{}
	for _, reply := range r {
		answered[reply.Node.Name] = true
	}
	for _, seat := range lost.Seats {
		named := slices.Contains(names, seat.Node.Name)
		if !named && !answered[seat.Node.Name] {
			return false
		}
		someNamed = someNamed || named
	}
	return someNamed
}

// lastRouteAt returns the newest route that the given nodes have to the range at the start of a gap, or nil.
func (c *Client) lastRouteAt(ctx context.Context, gap protocol.Gap, addrs []string) (last *cluster.Route) {
	for _, addr := range addrs {
		var reply protocol.LocateReply
		if c.ask(ctx, addr, quickAnswer, protocol.MethodLocate, &protocol.LocateRequest{Key: gap.Span.Start}, &reply) != nil {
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

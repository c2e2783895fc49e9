package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meterline/internal/caller/remote"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// refoundLostRanges has new ranges take the keys of those that have no log left, if the order names one of their seats.
// It fails while there are any, so the caller repeats it.
//
// Every seat's node must answer. No survivor is left to tell a silent one of the loss, so those could later serve the range among themselves.
// The last route that is known may not be the range's last, so every other node of which there is word must answer too, or be named.
func (c *Client) refoundLostRanges(ctx context.Context, names []string, ordered time.Time) (unfinished error) {
	nodes, err := c.roster(ctx, protocol.RosterRequest{Extents: true, Silent: true})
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
			if len(hosts) == 0 || len(names) < cluster.Voters {
				continue
			} else if time.Since(ordered) < routesReturnWithin {
				unfinished = cmp.Or[error](unfinished, remote.Unavailable(fmt.Sprintf("no node has a log of %s, or knows which nodes had", gap.Span)))
				continue
			}
			lost = c.unknownRangeAt(ctx, gap, nodes, nodes.namedHolders(names))
		}
		if silent := nodes.silentIn(lost); len(silent) > 0 {
			unfinished = remote.Unavailable(fmt.Sprintf("%s cannot be given up while %s may still hold it; start them with their data, "+
				"or wipe their disks and start nodes of those names with empty folders, on any machines", nameOfLost(lost), strings.Join(silent, ", ")))
			continue
		}
		leads, err := c.leadsTo(ctx, gap.Span)
		if err != nil {
			return err
		}
		if late := c.mayBeLate(ctx, leads, nodes, lost, names); len(late) > 0 {
			unfinished = remote.Unavailable(fmt.Sprintf("%s cannot be given up, since it may have moved to a machine that is silent and was not named: %s; "+
				"start each, or name it too if it is gone for good", nameOfLost(lost), strings.Join(late, ", ")))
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
		unfinished = cmp.Or[error](unfinished, remote.Unavailable(fmt.Sprintf("%s has no log left, and range %s must be up to replace it", nameOfLost(lost), cmp.Or(gap.Sponsor.Range, lost.ID))))
	}
	return unfinished
}

// routesReturnWithin outlasts the time that the tree takes to heal after a blackout, and so to lead to every node that runs.
const routesReturnWithin = 15 * time.Second

// unknownRangeAt stands for the ranges of a gap whose routes are lost too. Nodes save routes only now and then, and not all of them, so a blackout can take those.
// It has no id, and a seat on each node that may have held any of the keys: the named, the silent, and those of every route that overlaps them.
func (c *Client) unknownRangeAt(ctx context.Context, gap protocol.Gap, nodes roster, names []string) *cluster.Route {
	lost := &cluster.Route{Descriptor: cluster.Descriptor{Span: gap.Span, Epoch: gap.Sponsor.Epoch}}
	if points := keys.Space(keys.SpacePoints).Start; gap.Span.Start.Less(points) && points.Less(gap.Span.End) {
		lost.Span.End = points
	}
	if gap.Span.Start == keys.Everything.Start {
		lost.Level = cluster.RootLevel
	}
	holders := slices.AppendSeq(slices.Clone(names), maps.Keys(nodes.passedOver()))
	for addr, reply := range nodes {
		for _, seat := range reply.Seats {
			holders = append(holders, seat.Node.Name)
		}
		for _, route := range c.routesFrom(ctx, addr, lost.Span) {
			if route.Span.Overlaps(lost.Span) {
				lost.Epoch = max(lost.Epoch, route.Epoch)
				for _, seat := range route.Seats {
					holders = append(holders, seat.Node.Name)
				}
			}
		}
	}
	slices.Sort(holders)
	for _, name := range slices.Compact(holders) {
		lost.Seats = append(lost.Seats, cluster.Seat{Node: cluster.Node{Name: name}})
	}
	return lost
}

func nameOfLost(r *cluster.Route) string {
	if r.ID == 0 {
		return "the range of " + r.Span.String()
	}
	return "range " + r.ID.String()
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
		for _, route := range c.routesFrom(ctx, addr, gap.Span) {
			if route.Span.Start == gap.Span.Start && (last == nil || route.Generation() > last.Generation()) {
				last = &route
			}
		}
	}
	return last
}

// routesFrom returns what a node knows of the ranges in and around a span, or nothing if it does not answer.
func (c *Client) routesFrom(ctx context.Context, addr string, span keys.Span) []cluster.Route {
	var reply protocol.LocateReply
	if c.remote.Ask(ctx, addr, remote.QuickAnswer, protocol.MethodLocate, &protocol.LocateRequest{Key: span.Start, Until: span.End}, &reply) != nil {
		return nil
	}
	return append(reply.Routes, reply.Between...)
}

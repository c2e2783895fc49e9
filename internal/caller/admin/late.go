package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A blackout can take the routes of a range's last move. If its new keeper shares no range with a running node, no partner misses it.
// What still leads to it is the record of a node that left the range, and the addresses in --join.

// leads is what all nodes have of that kind.
type leads struct {
	// seeds has, for each address at which the roster met nobody, a node that joins by it.
	seeds map[string]string
	// left has the latest record of each range.
	left map[cluster.RangeID]cluster.Descriptor
}

// leadsTo finds none before version 7.
func (c *Client) leadsTo(ctx context.Context, span keys.Span) (leads, error) {
	found, request := leads{map[string]string{}, map[cluster.RangeID]cluster.Descriptor{}}, protocol.RosterRequest{}
	if request.LeadsTo.Set(c.remote.Router(), span) != nil {
		return found, nil
	}
	nodes, err := c.roster(ctx, request)
	for _, addr := range slices.Sorted(maps.Keys(nodes)) {
		own, _ := nodes[addr].Leads.Get()
		for _, seed := range own.Seeds {
			if nodes[seed] == nil {
				found.seeds[seed] = nodes[addr].Node.Name
			}
		}
		for _, d := range own.Left {
			if latest, known := found.left[d.ID]; !known || d.Generation() > latest.Generation() {
				found.left[d.ID] = d
			}
		}
	}
	return found, err
}

// namedHolders returns the names that stand for the nodes of a range with no route.
// Once five of them answer, the silent rest are taken to be gone for good, since mayBeLate asks for just such names.
func (r roster) namedHolders(names []string) []string {
	answered := r.answered()
	running := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !answered[name] })
	if len(running) < cluster.Voters {
		return names
	}
	return running
}

// mayBeLate describes, in order, the silent machines that could hold a lost range, and that the operator has not given up.
func (c *Client) mayBeLate(ctx context.Context, l leads, nodes roster, lost *cluster.Route, names []string) (late []string) {
	known := slices.Collect(maps.Values(nodes.passedOver()))
	for _, reply := range nodes {
		for _, seat := range reply.Seats {
			known = append(known, seat.Node)
		}
	}
	ranges := []cluster.Descriptor{lost.Descriptor}
	for _, d := range l.left {
		if d.Span.Overlaps(lost.Span) && (lost.ID == 0 || d.Generation() > lost.Generation()) {
			ranges = append(ranges, d)
		}
	}
	for _, d := range ranges {
		for _, seat := range d.Seats {
			known = append(known, seat.Node)
		}
	}
	answered := nodes.answered()
	for _, node := range known {
		if !answered[node.Name] && !slices.Contains(names, node.Name) {
			late = append(late, node.Name)
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(l.seeds)) {
		if slices.Contains(names, addr) || slices.ContainsFunc(known, func(node cluster.Node) bool { return node.Addr == addr }) {
			continue
		}
		// It may be another address of a node that has answered.
		if hello, err := c.remote.Hello(ctx, addr); err != nil || !answered[hello.Node.Name] && hello.Settings.ID != "" {
			late = append(late, fmt.Sprintf("%s (in the --join of %s)", addr, l.seeds[addr]))
		}
	}
	slices.Sort(late)
	return slices.Compact(late)
}

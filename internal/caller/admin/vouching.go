package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// leastVouchers is how many partners it takes to vouch for a disk. A few may all have been cut off from it, or rolled back with it.
const leastVouchers = 8

// Vouching sorts the running nodes that have seats by what their partners know of their disks. Each list has names, in order.
type Vouching struct {
	// Vouched have eight partners or more that answer, which are most of their partners, and none has seen a later state of the disk.
	Vouched []string
	// Old have been seen in a later state. Each counts as a lost disk until it has caught up.
	Old []string
	// Unvouched have too few partners that answer. They are taken to be current.
	Unvouched []string
}

// vouch has every old disk count as lost. Its partners tell it so themselves, but one may be unable to reach it.
func (c *Client) vouch(ctx context.Context, nodes roster) (Vouching, error) {
	seen, _ := nodes.sightings()
	// A busy node's reply is older than some of its partners', so only the node itself can compare.
	behind := map[string]*protocol.ForgetRequest{}
	for addr, reply := range nodes {
		if reading := seen[reply.Node.Name]; reading > reply.Disk.Odometer && reply.CopyProblem == "" {
			behind[addr] = &protocol.ForgetRequest{Seen: reading}
		}
	}
	if len(behind) == 0 {
		return nodes.vouching(), nil
	}
	if err := tell(ctx, c, protocol.MethodForget, behind); err != nil {
		return Vouching{}, err
	}
	nodes, err := c.roster(ctx, protocol.RosterRequest{Disk: true})
	if err != nil {
		return Vouching{}, err
	}
	for addr, request := range behind {
		if reply := nodes[addr]; reply != nil && reply.Disk.Odometer < request.Seen {
			return Vouching{}, fmt.Errorf("%w: node %s has an old disk, and could not be told so; nothing is forgotten, so run this again", route.ErrUnavailable, reply.Node.Name)
		}
	}
	return nodes.vouching(), nil
}

// byName drops the second reply of a node that answered at two addresses.
func (r roster) byName() map[string]*protocol.RosterReply {
	replies := map[string]*protocol.RosterReply{}
	for _, reply := range r {
		replies[reply.Node.Name] = reply
	}
	return replies
}

// sightings returns the highest reading of each node's odometer, and how many partners have one.
func (r roster) sightings() (seen map[string]uint64, partners map[string]int) {
	seen, partners = map[string]uint64{}, map[string]int{}
	for _, reply := range r.byName() {
		for _, each := range reply.Disk.Seen {
			if seen[each.Name] = max(seen[each.Name], each.Odometer); !reply.Disk.Old && reply.CopyProblem == "" {
				partners[each.Name]++
			}
		}
	}
	return seen, partners
}

func (r roster) vouching() (v Vouching) {
	_, partners := r.sightings()
	replies := r.byName()
	for _, name := range slices.Sorted(maps.Keys(replies)) {
		switch reply := replies[name]; {
		case reply.Disk.Old:
			v.Old = append(v.Old, name)
		case reply.Disk.Partners == 0 || reply.CopyProblem != "": // it has no seat, or counts as lost already
		case partners[name] >= leastVouchers && 2*partners[name] > reply.Disk.Partners:
			v.Vouched = append(v.Vouched, name)
		default:
			v.Unvouched = append(v.Unvouched, name)
		}
	}
	return v
}

package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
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

// exposeOldDisks has every old disk count as lost, and returns the nodes as they then are. Its partners tell it so themselves, but one may be unable to reach it.
func (c *Client) exposeOldDisks(ctx context.Context, nodes roster) (roster, error) {
	seen, _ := nodes.sightings()
	// A busy node's reply is older than some of its partners', so only the node itself can compare.
	behind := map[string]*protocol.ForgetRequest{}
	for addr, reply := range nodes {
		if reading := seen[reply.Node.Name]; reading > reply.Disk.Odometer && reply.CopyProblem == "" {
			behind[addr] = &protocol.ForgetRequest{Seen: reading}
		}
	}
	if len(behind) == 0 {
		return nodes, nil
	}
	if err := tell(ctx, c, protocol.MethodForget, behind); err != nil {
		return nil, err
	}
	nodes, err := c.patientRoster(ctx, protocol.RosterRequest{Extents: true, Disk: true})
	if err != nil {
		return nil, err
	}
	for addr, request := range behind {
		if reply := nodes[addr]; reply != nil && reply.Disk.Odometer < request.Seen {
			return nil, fmt.Errorf("%w: node %s has an old disk, and could not be told so; nothing is forgotten, so run this again", route.ErrUnavailable, reply.Node.Name)
		}
	}
	return nodes, nil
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

// rangesOf returns those in which some nodes have seats, in order.
func (r roster) rangesOf(names []string) (ids []cluster.RangeID) {
	for _, reply := range r {
		for _, seat := range reply.Seats {
			if seat.Seat != 0 && slices.Contains(names, seat.Node.Name) {
				ids = append(ids, seat.Range)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// soundLog is a range's log on a disk that does not count as lost.
type soundLog struct {
	protocol.Extent
	node string
	// onTrust means that nothing would show it if the disk had been rolled back.
	onTrust bool
}

func (a soundLog) compare(b soundLog) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Changed, b.Changed))
}

func (r roster) soundLogs() map[cluster.RangeID][]soundLog {
	logs, unvouched := map[cluster.RangeID][]soundLog{}, r.vouching().Unvouched
	for name, reply := range r.byName() {
		recovering, _ := reply.Disk.Logs.Get()
		for _, e := range reply.Extents {
			if !slices.Contains(recovering.Lost, e.Range) {
				logs[e.Range] = append(logs[e.Range], soundLog{e, name, slices.Contains(recovering.Trusted, e.Range) && slices.Contains(unvouched, name)})
			}
		}
	}
	return logs
}

// requireVouched fails if rolled-back disks could cost any of some ranges a write with no mark: that is, if a majority
// could have been made of seats that are gone or on trust. With fewer than three logs, the range stays down or is marked.
func (r roster) requireVouched(ranges []cluster.RangeID) error {
	var doubted []string
	all := r.soundLogs()
	for _, id := range ranges {
		logs := all[id]
		if len(logs) < cluster.Quorum || slices.ContainsFunc(logs, func(l soundLog) bool { return l.Led }) {
			continue
		}
		// A log with an earlier descriptor may be that of a seat which has been replaced.
		latest := slices.MaxFunc(logs, soundLog.compare)
		sure := slices.DeleteFunc(slices.Clone(logs), func(l soundLog) bool { return l.onTrust || l.compare(latest) < 0 })
		if len(sure) >= cluster.Quorum {
			continue
		}
		for _, l := range logs {
			if l.onTrust {
				doubted = append(doubted, l.node)
			}
		}
	}
	if slices.Sort(doubted); len(doubted) == 0 {
		return nil
	}
	return route.Invalid(fmt.Errorf("nothing is forgotten, since a range would rest on disks that have restarted, and too few partners answer to vouch for %s. "+
		"If none of those was rolled back to a snapshot, add --disks-are-current. Otherwise saved writes could be missing with no mark: "+
		"stop each such node, run `meterline node moved --old --dir DIR`, and start it again", strings.Join(slices.Compact(doubted), ", ")))
}

package admin

import (
	"fmt"
	"slices"
	"strings"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
)

// Three seats that are only cut off go on serving their range, and cannot know that their loss has
// been accepted. A cut that hides them from all looks like their death. Any other can be seen.

// divided fails if a named node runs out of this client's reach, or a majority of some range out of another seat's.
func (r roster) divided(names []string) error {
	refusal := func(evidence string) error {
		return fmt.Errorf("%w: no loss is accepted, since %s; nodes that are only cut off go on serving, "+
			"and the writes that they take would be lost, so mend the network or switch them off", route.ErrInvalid, evidence)
	}
	answered, hearers := r.answered(), r.hearers()
	for _, name := range names {
		if !answered[name] && hearers[name] != "" {
			return refusal(fmt.Sprintf("node %s still hears %s", hearers[name], name))
		}
	}
	type log struct {
		node string
		of   cluster.RangeID
	}
	logs := map[log]bool{}
	for _, reply := range r {
		for _, extent := range reply.Extents {
			logs[log{reply.Node.Name, extent.Range}] = true
		}
	}
	for _, reply := range r {
		beyond := map[cluster.RangeID][]string{}
		for _, seat := range reply.Seats {
			name := seat.Node.Name
			runs := logs[log{name, seat.Range}] || !answered[name] && hearers[name] != ""
			inReach := name == reply.Node.Name || slices.ContainsFunc(reply.Heard, func(n cluster.Node) bool { return n.Name == name })
			if seat.Seat == 0 || !runs || inReach || slices.Contains(beyond[seat.Range], name) {
				continue
			}
			if beyond[seat.Range] = append(beyond[seat.Range], name); len(beyond[seat.Range]) == cluster.Quorum {
				return refusal(fmt.Sprintf("%s run range %s out of reach of node %s", strings.Join(beyond[seat.Range], ", "), seat.Range, reply.Node.Name))
			}
		}
	}
	return nil
}

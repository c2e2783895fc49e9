package routetest

import (
	"slices"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// pinned is the cluster as one node has pinned it for a query. The model holds nothing up, and its pins never lapse.
type pinned struct {
	*Cluster
	addr  string
	query protocol.PinID
}

// pin answers from one log for all ranges, in which each removal is a stir.
func (c *Cluster) pin(addr string, request *protocol.PinRequest) *protocol.PinReply {
	reply, spans := new(protocol.PinReply), keys.Spans(request.Spans)
	if request.Step == protocol.PinKeep {
		for id, p := range c.pins {
			if p.addr != addr || p.query != request.Query {
				continue
			}
			if p.shards = slices.DeleteFunc(p.shards, func(s *shard) bool { return len(spans.Near(s.route.Span)) == 0 }); len(p.shards) == 0 {
				delete(c.pins, id)
			}
		}
		return reply
	}
	var kept []*shard
	for _, s := range c.shards {
		seat, seated := s.seatAt(addr)
		if !seated || len(spans.Near(s.route.Span)) == 0 {
			continue
		}
		answer := protocol.PinnedRange{ID: s.route.ID, Span: s.route.Span, Order: seat.Order, Stamp: whereabouts.Stamp(c.lastRemoval()), Pinned: whereabouts.Stamp(c.lastChange()), Ready: true}
		if request.Step == protocol.PinMark {
			answer.Stamp = answer.Pinned
			for _, other := range s.route.Seats {
				reply.Partners = append(reply.Partners, other.Node.Addr)
			}
		} else if !seat.Keeper {
			continue
		}
		reply.Node, reply.Ranges, kept = seat.Node.Name, append(reply.Ranges, answer), append(kept, &shard{route: s.route})
	}
	slices.Sort(reply.Partners)
	if reply.Partners = slices.Compact(reply.Partners); request.Step == protocol.PinTake {
		c.lastPin++
		reply.Pins = c.lastPin
		c.pins[reply.Pins] = pinned{c.snapshot(kept), addr, request.Query}
	}
	return reply
}

// snapshot returns a cluster of some ranges, with their present points.
func (c *Cluster) snapshot(shards []*shard) *Cluster {
	copied := &Cluster{BlockPoints: c.BlockPoints, FrameBytes: c.FrameBytes, IDs: c.IDs, IDsAt: c.IDsAt, shards: shards, removed: c.removed, record: c.record}
	for _, s := range shards {
		at, _ := c.find(s.route.Span.Start.Series)
		for ; at < len(c.series) && c.series[at].key <= s.route.Span.End.Series; at++ {
			if each, last := c.series[at], len(copied.series)-1; last < 0 || copied.series[last].key != each.key {
				copied.series = append(copied.series, &series{each.key, slices.Clone(each.times), slices.Clone(each.values)})
			}
		}
	}
	return copied
}

// scanned returns the frames of a scan of blocks, from its pins if it names any.
func (c *Cluster) scanned(addr string, request *protocol.ScanRequest) [][]byte {
	id, isPinned := request.Pins.Get()
	if !isPinned {
		return c.scan(addr, request)
	}
	if p := c.pins[id]; p.addr == addr {
		if at := p.holder(request.Selection.Span.Start); at >= 0 {
			byKey := *request
			byKey.Range = p.shards[at].route.ID
			return p.scan(addr, &byKey)
		}
	}
	return [][]byte{Encode(&protocol.ScanFrame{Last: true, Fault: protocol.Fault{Code: protocol.Unavailable, Message: "has no such pin"}})}
}

// Pinned returns how many ranges are, each once for every keeper and query.
func (c *Cluster) Pinned() (ranges int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.pins {
		ranges += len(p.shards)
	}
	return ranges
}

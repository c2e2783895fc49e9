package peers

import (
	"time"

	"meterline/internal/cluster"
)

// twinPatience is how long two starts of one name must both be heard. A restart and late envelopes look the same for less.
const twinPatience = 2 * time.Second

// twin is a start other than the current one that has been heard under a peer's name.
type twin struct {
	incarnation Incarnation
	addr        string
	// It was first heard at heardAt, in an envelope that it sent at firstSent by its own clock.
	heardAt, firstSent time.Duration
	shown              bool
}

func (p *peer) noteTwin(now time.Duration, h *Header) {
	switch t := &p.twin; {
	case h.Incarnation == p.current || h.From.Addr == p.node.Addr:
	case h.Incarnation != t.incarnation:
		*t = twin{incarnation: h.Incarnation, addr: h.From.Addr, heardAt: now, firstSent: h.Sent}
	default:
		t.shown = h.Sent-t.firstSent > twinPatience && p.confirmed-t.heardAt > twinPatience
	}
}

// Twin is a node whose name a second process is using, at Addr.
type Twin struct {
	Of   cluster.Node
	Addr string
}

// Twins returns those that have been heard since the last call.
func (t *Table) Twins() (twins []Twin) {
	for _, p := range t.sorted {
		if p.twin.shown {
			twins, p.twin.shown = append(twins, Twin{p.node, p.twin.addr}), false
		}
	}
	return twins
}

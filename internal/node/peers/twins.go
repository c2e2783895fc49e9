package peers

import (
	"slices"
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

// Ignores reports whether a header comes from a start that is over or shunned, or from a second process while the first still answers.
func (t *Table) Ignores(h *Header) bool {
	p := t.byName[h.From.Name]
	return p != nil && p.ignores(h)
}

func (p *peer) ignores(h *Header) bool {
	return h.Incarnation != p.current && (p.answers && h.From.Addr != p.node.Addr || slices.Contains(p.retired, h.Incarnation))
}

// Displaced reports whether a header comes from a start whose place was taken by another process, which is silent now.
// Only a new start can take it back, since the other may have voted in its name.
func (t *Table) Displaced(h *Header) bool {
	p := t.byName[h.From.Name]
	return p != nil && p.current != 0 && !p.answers && slices.Contains(p.retired, h.Incarnation)
}

// Shun ends all dealings with a node's current start, and frees its name for another.
func (t *Table) Shun(name string) {
	if p := t.byName[name]; p != nil {
		t.Down(t.now, p.node.Addr)
		p.adopt(0, t.now)
	}
}

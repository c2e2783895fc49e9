package peers

import (
	"maps"
	"slices"
	"time"
)

// toldWithin is how long partners take to say whom they miss.
const toldWithin = 2 * time.Second

// hearsay dates the silence of a peer that was gone before this node began to watch it.
type hearsay struct {
	// told has, by the teller's name, how much longer the silence is than this node has seen.
	told map[string]time.Duration
	// earlier is their lower median, since one teller may only have had a broken link.
	earlier time.Duration
	// excused is the part of the silence that this node has seen in which the peer was not yet missed.
	excused time.Duration
}

// seenAway is the silence that counts, as far as this node has seen it.
func (p *peer) seenAway() time.Duration { return max(p.quiet-p.excused, 0) }

// Excuse leaves the silence so far out of Away, for each peer that this start has neither met nor been told of, and that is not missed yet.
// After a shutdown, the first machine to start would otherwise report all others as long gone.
func (t *Table) Excuse(isMissed func(name string) bool) {
	for _, p := range t.sorted {
		if p.watched && !p.answers && !p.met && p.told == nil && !isMissed(p.node.Name) {
			p.excused = p.quiet
		}
	}
}

// HearAway takes one node's word on how long another has been silent, and reports whether that was news.
// Only each teller's first word counts. Its later ones may echo this node's own, less the time on the way.
func (t *Table) HearAway(teller, name string, away time.Duration) bool {
	p := t.byName[name]
	if p == nil || !p.watched || p.met || p.answers {
		return false
	}
	if _, again := p.told[teller]; again {
		return false
	}
	if p.told == nil {
		p.told = map[string]time.Duration{}
	}
	p.told[teller] = max(away-p.seenAway(), 0)
	p.earlier = slices.Sorted(maps.Values(p.told))[(len(p.told)-1)/2]
	return true
}

// Away is Silence, with the part that only others have seen, and without any that is excused.
func (t *Table) Away(name string) time.Duration {
	if p := t.byName[name]; p != nil && !p.answers {
		return p.seenAway() + p.earlier
	}
	return 0
}

// IsDated reports whether Away is worth telling. Just after a start it would only shorten what others have been told.
func (t *Table) IsDated(name string) bool {
	p := t.byName[name]
	return p != nil && (p.met || p.told != nil || p.seenAway() >= toldWithin)
}

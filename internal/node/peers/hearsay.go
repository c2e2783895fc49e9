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
	p.told[teller] = max(away-p.quiet, 0)
	p.earlier = slices.Sorted(maps.Values(p.told))[(len(p.told)-1)/2]
	return true
}

// Away is Silence, with the part that only others have seen.
func (t *Table) Away(name string) time.Duration {
	if p := t.byName[name]; p != nil && !p.answers {
		return p.quiet + p.earlier
	}
	return 0
}

// IsDated reports whether Away is worth telling. Just after a start it would only shorten what others have been told.
func (t *Table) IsDated(name string) bool {
	p := t.byName[name]
	return p != nil && (p.met || p.told != nil || p.quiet >= toldWithin)
}

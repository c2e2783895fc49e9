package head

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

const (
	maxLeaf = 128
	// orderBytes is about what one series takes in an order.
	orderBytes = 17
)

// order holds a table's ids in key order, in non-empty leaves. Each id lies
// beside the start of its key, so a search seldom has to fetch a name.
type order struct {
	leaves []*leaf
	firsts []entry // of each leaf, as it was made
	finger place   // just after the last insertion
}

type leaf struct{ entries []entry }

type entry struct {
	high, low uint32 // the key's prefix, in halves so that an entry takes 12 bytes
	id        id
}

// place is a position in an order, valid while the lock is held.
type place struct{ leaf, at int }

// prefixOf returns a number that never falls as keys rise.
func prefixOf(series []byte) uint64 {
	if len(series) >= 8 {
		return binary.BigEndian.Uint64(series)
	}
	var padded [8]byte
	copy(padded[:], series)
	return binary.BigEndian.Uint64(padded[:])
}

// below reports whether e's key is less than series, which has the given prefix.
func (t *table) below(e *entry, prefix uint64, series []byte) bool {
	if own := uint64(e.high)<<32 | uint64(e.low); own != prefix {
		return own < prefix
	}
	return bytes.Compare(t.name(e.id), series) < 0
}

func (t *table) countBelow(entries []entry, prefix uint64, series []byte) int {
	return sort.Search(len(entries), func(i int) bool { return !t.below(&entries[i], prefix, series) })
}

// seek returns the place of the first name that is at least series.
func (t *table) seek(series []byte) place {
	o, prefix := &t.order, prefixOf(series)
	if len(o.leaves) == 0 {
		return place{}
	}
	i := t.countBelow(o.firsts[1:], prefix, series)
	return place{i, t.countBelow(o.leaves[i].entries, prefix, series)}
}

// entryAt returns the entry at p, or nil at the end, moving p off the end of a leaf.
func (o *order) entryAt(p *place) *entry {
	if p.leaf < len(o.leaves) && p.at == len(o.leaves[p.leaf].entries) {
		*p = place{p.leaf + 1, 0}
	}
	if p.leaf == len(o.leaves) {
		return nil
	}
	return &o.leaves[p.leaf].entries[p.at]
}

func (t *table) addInOrder(i id) {
	o, series := &t.order, t.name(i)
	prefix := prefixOf(series)
	added := entry{uint32(prefix >> 32), uint32(prefix), i}
	if len(o.leaves) == 0 {
		*o = order{[]*leaf{{[]entry{added}}}, []entry{added}, place{0, 1}}
		return
	}
	p := o.finger
	following := o.entryAt(&place{p.leaf, p.at})
	if following != nil && t.below(following, prefix, series) || !t.below(&o.leaves[p.leaf].entries[p.at-1], prefix, series) {
		p = t.seek(series)
	}
	l := o.leaves[p.leaf]
	l.entries, o.finger = slices.Insert(l.entries, p.at, added), place{p.leaf, p.at + 1}
	if half := maxLeaf / 2; len(l.entries) == maxLeaf {
		lower := slices.Clone(l.entries[:half])
		upper := l.entries[:copy(l.entries, l.entries[half:])]
		l.entries = lower
		o.leaves, o.firsts = slices.Insert(o.leaves, p.leaf+1, &leaf{upper}), slices.Insert(o.firsts, p.leaf+1, upper[0])
		if p.at >= half {
			o.finger = place{p.leaf + 1, p.at + 1 - half}
		}
	}
}

package head

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"meterline/internal/storage/store/prefetch"
)

const (
	maxLeaf = 128
	// orderBytes is about what one series takes in an order.
	orderBytes = 23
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
	high uint64 // the key's first 12 bytes
	low  uint32
	id   id
}

// place is a position in an order, valid while the lock is held.
type place struct{ leaf, at int }

// A target is a key to compare entries with.
type target struct {
	entry
	series []byte
}

func targetOf(series []byte) target {
	var padded [12]byte
	copy(padded[:], series)
	return target{entry{high: binary.BigEndian.Uint64(padded[:]), low: binary.BigEndian.Uint32(padded[8:])}, series}
}

// below reports whether e's key is less than the target.
func (t *table) below(e *entry, key *target) bool {
	switch {
	case e.high != key.high:
		return e.high < key.high
	case e.low != key.low:
		return e.low < key.low
	}
	return bytes.Compare(t.name(e.id), key.series) < 0
}

func (t *table) countBelow(entries []entry, key *target) int {
	return sort.Search(len(entries), func(i int) bool { return !t.below(&entries[i], key) })
}

// seek returns the place of the first name that is at least series.
func (t *table) seek(series []byte) place {
	o, key := &t.order, targetOf(series)
	if len(o.leaves) == 0 {
		return place{}
	}
	i := t.countBelow(o.firsts[1:], &key)
	prefetch.Slice(o.leaves[i].entries)
	return place{i, t.countBelow(o.leaves[i].entries, &key)}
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
	key := targetOf(series)
	added := entry{key.high, key.low, i}
	if len(o.leaves) == 0 {
		*o = order{[]*leaf{{[]entry{added}}}, []entry{added}, place{0, 1}}
		return
	}
	p := o.finger
	following := o.entryAt(&place{p.leaf, p.at})
	if following != nil && t.below(following, &key) || !t.below(&o.leaves[p.leaf].entries[p.at-1], &key) {
		p = t.seek(series)
	}
	l := o.leaves[p.leaf]
	if len(l.entries) == maxLeaf {
		// Series that arrive in order leave full leaves behind them.
		cut := maxLeaf / 2
		if p == o.finger && p.at > cut {
			cut = p.at
		}
		upper := &leaf{append(make([]entry, 0, maxLeaf), l.entries[cut:]...)}
		first := added
		if l.entries = l.entries[:cut]; p.at != cut {
			first = upper.entries[0]
		}
		o.leaves, o.firsts = slices.Insert(o.leaves, p.leaf+1, upper), slices.Insert(o.firsts, p.leaf+1, first)
		if p.at >= cut {
			l, p = upper, place{p.leaf + 1, p.at - cut}
		}
	}
	l.entries, o.finger = slices.Insert(l.entries, p.at, added), place{p.leaf, p.at + 1}
}

package head

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sort"
	"sync"
)

// id numbers a table's series in order of arrival. A collector sends the same
// meters every time, so its batches walk the ids, and memory, nearly in sequence.
type id = uint32

const (
	none    = ^id(0)
	maxLeaf = 512
	// maxGuesses lets find step over a meter that has not reported.
	maxGuesses = 2
	patience   = 4
	retryEvery = 16
)

// table names series. It only grows, and successive heads share it so that a
// checkpoint does not mean hashing and sorting every live series again.
type table struct {
	// mu guards the table and the points of all heads over it. Readers hold it
	// for a few microseconds at a time.
	mu sync.RWMutex

	names arena
	rows  []row
	// slots is an open-addressed hash table of hash<<32 | id+1. Nothing
	// iterates over it, so its random seed decides no order.
	slots []uint64
	seed  maphash.Seed
	// leaves holds all ids in key order, in non-empty pieces.
	leaves [][]id
	finger place // just after the last insertion
}

type row struct {
	name ref
	// next is the series that usually follows this one in a batch. It changes
	// only when wrong twice running, so one missing or late reading does not spoil it.
	next   id
	length uint16
	missed bool
}

// place is a position in table.leaves, valid while the lock is held.
type place struct{ leaf, at int }

func newTable() *table { return &table{seed: maphash.MakeSeed()} }

func (t *table) name(i id) []byte {
	r := &t.rows[i]
	return t.names.at(r.name)[:r.length:r.length]
}

func (t *table) bytes() int64 {
	return t.names.bytes + int64(12*cap(t.rows)+8*len(t.slots)+6*len(t.rows))
}

// walk is one pass over a batch.
type walk struct {
	previous id
	misses   int // guesses that failed in a row
}

// find returns the id of the next series of a walk, or none.
func (t *table) find(series []byte, w *walk) id {
	// A wrong guess costs cache misses, so a batch in no familiar order gets few.
	if w.misses < patience || w.misses%retryEvery == 0 {
		for guess, tries := w.previous, 0; guess != none && tries < maxGuesses; tries++ {
			if guess = t.rows[guess].next; guess != none && bytes.Equal(t.name(guess), series) {
				*w = walk{previous: guess}
				return guess
			}
		}
	}
	w.misses++
	w.previous = t.lookUp(series)
	return w.previous
}

func (t *table) lookUp(series []byte) id {
	if len(t.slots) == 0 {
		return none
	}
	hash, mask := t.hash(series), uint32(len(t.slots)-1)
	for i := hash & mask; t.slots[i] != 0; i = (i + 1) & mask {
		if slot := t.slots[i]; uint32(slot>>32) == hash && bytes.Equal(t.name(id(slot)-1), series) {
			return id(slot) - 1
		}
	}
	return none
}

func (t *table) hash(series []byte) uint32 { return uint32(maphash.Bytes(t.seed, series)) }

// intern is find that adds a missing series, and remembers the succession.
func (t *table) intern(series []byte, w *walk) id {
	previous := w.previous
	if t.find(series, w) == none {
		w.previous = t.add(series)
	}
	i := w.previous
	if previous != none {
		r := &t.rows[previous]
		if r.missed || r.next == none {
			r.next = i
		}
		r.missed = r.next != i
	}
	return i
}

func (t *table) add(series []byte) id {
	i := id(len(t.rows))
	name, room := t.names.alloc(len(series))
	copy(room, series)
	t.rows = append(t.rows, row{name: name, next: none, length: uint16(len(series))})
	if 4*len(t.rows) > 3*len(t.slots) {
		old := t.slots
		t.slots = make([]uint64, max(2*len(old), 16))
		for _, slot := range old {
			if slot != 0 {
				t.addSlot(slot)
			}
		}
	}
	t.addSlot(uint64(t.hash(series))<<32 | uint64(i+1))
	t.addInOrder(series, i)
	return i
}

func (t *table) addSlot(slot uint64) {
	mask := uint32(len(t.slots) - 1)
	i := uint32(slot>>32) & mask
	for t.slots[i] != 0 {
		i = (i + 1) & mask
	}
	t.slots[i] = slot
}

func (t *table) addInOrder(series []byte, i id) {
	if len(t.leaves) == 0 {
		t.leaves, t.finger = [][]id{{i}}, place{0, 1}
		return
	}
	p := t.finger
	following := t.idAt(&place{p.leaf, p.at})
	if bytes.Compare(t.name(t.leaves[p.leaf][p.at-1]), series) > 0 || following != none && bytes.Compare(t.name(following), series) < 0 {
		p = t.seek(series)
	}
	leaf := slices.Insert(t.leaves[p.leaf], p.at, i)
	t.leaves[p.leaf], t.finger = leaf, place{p.leaf, p.at + 1}
	if half := maxLeaf / 2; len(leaf) == maxLeaf {
		t.leaves = slices.Insert(t.leaves, p.leaf+1, leaf)
		t.leaves[p.leaf], t.leaves[p.leaf+1] = slices.Clone(leaf[:half]), leaf[:copy(leaf, leaf[half:])]
		if p.at >= half {
			t.finger = place{p.leaf + 1, p.at + 1 - half}
		}
	}
}

// seek returns the place of the first name that is at least series.
func (t *table) seek(series []byte) place {
	if len(t.leaves) == 0 {
		return place{}
	}
	leaf := sort.Search(len(t.leaves)-1, func(i int) bool { return bytes.Compare(t.name(t.leaves[i+1][0]), series) > 0 })
	ids := t.leaves[leaf]
	return place{leaf, sort.Search(len(ids), func(i int) bool { return bytes.Compare(t.name(ids[i]), series) >= 0 })}
}

// idAt returns the id at p, or none at the end, moving p off the end of a leaf.
func (t *table) idAt(p *place) id {
	if p.leaf < len(t.leaves) && p.at == len(t.leaves[p.leaf]) {
		*p = place{p.leaf + 1, 0}
	}
	if p.leaf == len(t.leaves) {
		return none
	}
	return t.leaves[p.leaf][p.at]
}

package wal

import (
	"slices"
	"sort"

	"meterline/internal/cluster"
)

// location finds and checks an entry's payload: its kind byte, then its data.
type location struct {
	position int64
	dataSize uint32
	checksum uint32
}

// locate describes the payload that ends both buf and, at position end, the log.
func locate(buf []byte, end int64, dataSize int) location {
	payload := buf[len(buf)-dataSize-1:]
	return location{end - int64(len(payload)), uint32(dataSize), checksum(payload)}
}

func (at location) size() int64 { return 1 + int64(at.dataSize) }
func (at location) end() int64  { return at.position + at.size() }
func (at location) cost() int64 { return recordOverhead + int64(at.dataSize) }

// index is all that memory must hold about a group's entries: 16 bytes each.
type index struct {
	base      cluster.Position
	locations []location         // of the entries from base.Index+1 on
	terms     []cluster.Position // where each run of one term starts; the first may start at or below base
	bytes     int64              // of data

	// The last answer of costBelow, which is good until an entry is dropped or moved.
	below struct{ boundary, cost int64 }
}

func (x *index) last() uint64 { return x.base.Index + uint64(len(x.locations)) }

// offset returns where in locations an entry is.
func (x *index) offset(index uint64) int { return int(index - x.base.Index - 1) }

// runsThrough counts the runs that start at or below index.
func (x *index) runsThrough(index uint64) int {
	return sort.Search(len(x.terms), func(i int) bool { return x.terms[i].Index > index })
}

func (x *index) term(index uint64) (uint64, bool) {
	switch {
	case index < x.base.Index || index > x.last():
		return 0, false
	case index == x.base.Index:
		return x.base.Term, true
	}
	return x.terms[x.runsThrough(index)-1].Term, true
}

func (x *index) push(term uint64, at location) {
	x.locations = append(x.locations, at)
	x.bytes += int64(at.dataSize)
	if n := len(x.terms); n == 0 || x.terms[n-1].Term != term {
		x.terms = append(x.terms, cluster.Position{Term: term, Index: x.last()})
	}
}

func (x *index) move(index uint64, to location) {
	x.locations[x.offset(index)] = to
	x.below.boundary = 0
}

func (x *index) dropFrom(index uint64) {
	if index > x.last() {
		return
	}
	n := x.offset(index)
	x.forget(x.locations[n:])
	x.locations, x.terms = x.locations[:n], x.terms[:x.runsThrough(index-1)]
}

func (x *index) dropThrough(base cluster.Position) {
	if base.Index >= x.last() {
		*x = index{base: base}
		return
	}
	n := x.offset(base.Index + 1)
	x.forget(x.locations[:n])
	if x.locations = x.locations[n:]; n > len(x.locations) {
		x.locations = slices.Clone(x.locations) // Frees the larger, dropped part.
	}
	x.base, x.terms = base, x.terms[x.runsThrough(base.Index+1)-1:]
}

func (x *index) forget(dropped []location) {
	for _, at := range dropped {
		x.bytes -= int64(at.dataSize)
	}
	x.below.boundary = 0
}

// cost estimates the bytes of logging all entries again.
func (x *index) cost() int64 { return x.bytes + recordOverhead*int64(len(x.locations)) }

// costBelow is cost for the entries below a position that is already written.
func (x *index) costBelow(boundary int64) int64 {
	if x.below.boundary != boundary {
		x.below.boundary, x.below.cost = boundary, 0
		for _, at := range x.locations {
			if at.position < boundary {
				x.below.cost += at.cost()
			}
		}
	}
	return x.below.cost
}

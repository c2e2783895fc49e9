package plan

import (
	"math"
	"slices"
)

// tally counts how often each value has come. Meters have few digits, so a feeder's million voltages have a few hundred values.
type tally struct {
	// slots is a hash table with linear probing, until sorted packs its values at the start.
	slots  []slot
	used   int
	packed bool
	// bytes is the account of its memory.
	bytes *int
}

// slot is free if its count is zero.
type slot struct {
	value float64
	count int64
}

const (
	leastSlots, slotBytes = 16, 16
	// Up to sparseSlots, which fit the processor's cache, only an eighth are used. A second probe is a branch that is guessed wrong.
	sparseSlots = 8192
	tallyBytes  = 64
)

func (t *tally) reset(bytes *int) {
	t.slots, t.used, t.packed, t.bytes = append(t.slots[:0], make([]slot, leastSlots)...), 0, false, bytes
	*bytes += tallyBytes + cap(t.slots)*slotBytes
}

func (t *tally) home(value float64) uint64 {
	pattern := math.Float64bits(value)
	return (pattern ^ pattern>>29) * 0x9e3779b97f4a7c15 >> 32
}

// find returns the slot of a value, or the free one that it is due.
func (t *tally) find(value float64) *slot {
	for at := t.home(value); ; at++ {
		if s := &t.slots[at&uint64(len(t.slots)-1)]; s.count == 0 || math.Float64bits(s.value) == math.Float64bits(value) {
			return s
		}
	}
}

func (t *tally) add(value float64, count int64) {
	s := t.find(value)
	if s.value, s.count = value, s.count+count; s.count > count {
		return
	}
	if t.used++; 2*t.used > len(t.slots) || 8*t.used > len(t.slots) && 4*leastSlots < len(t.slots) && len(t.slots) < sparseSlots {
		old := t.slots
		t.slots, *t.bytes = make([]slot, 2*len(old)), *t.bytes+len(old)*slotBytes
		for _, each := range old {
			if each.count > 0 {
				*t.find(each.value) = each
			}
		}
	}
}

func (t *tally) addAll(values []float64) {
	for _, value := range values {
		if s := &t.slots[t.home(value)&uint64(len(t.slots)-1)]; s.count > 0 && math.Float64bits(s.value) == math.Float64bits(value) {
			s.count++
		} else {
			t.add(value, 1)
		}
	}
}

// sorted returns the values in order. No more can be added afterwards.
func (t *tally) sorted() []slot {
	if !t.packed {
		t.slots, t.packed = slices.DeleteFunc(t.slots, func(s slot) bool { return s.count == 0 }), true
		slices.SortFunc(t.slots, func(a, b slot) int { return Compare(a.value, b.value) })
	}
	return t.slots
}

// percentile is PostgreSQL's percentile_disc, or its percentile_cont.
func (t *tally) percentile(fraction float64, continuous bool) float64 {
	var total int64
	for _, s := range t.sorted() {
		total += s.count
	}
	switch {
	case total == 0:
		return Null()
	case !continuous:
		return t.nth(int64(math.Ceil(fraction*float64(total))) - 1)
	}
	whole, part := math.Modf(fraction * float64(total-1))
	low := t.nth(int64(whole))
	if part == 0 {
		return low
	}
	return NotNull(low + float64(part*(t.nth(int64(whole)+1)-low))) // the conversion keeps the two from being fused
}

// nth counts from 0.
func (t *tally) nth(n int64) (value float64) {
	for _, s := range t.sorted() {
		if value, n = s.value, n-s.count; n < 0 {
			break
		}
	}
	return NotNull(value)
}

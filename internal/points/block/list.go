package block

import (
	"math"
	"slices"

	"meterline/internal/points/block/kernel"
)

// A list is 32-bit numbers whose count the reader knows. They are folded into
// codes that are mostly small, and the codes are packed in tiers: the first
// holds a few bits of every code, the second some more bits of those that did
// not fit, and so on. That is a prefix code, close to Huffman's in size, but
// laid out so that each tier has one width and unpacks 16 codes at a time.
//
// A prefix code spends at least a bit on each code. So where most are zero, the
// list is sparse instead: the places of the others, and then those codes.
const (
	listTiers     = 0x0f // how many; none means that every code is zero
	listSparse    = 0x10
	listZigzag    = 0x20
	listHasCenter = 0x40
	maxTiers      = listTiers

	// A list is sparse if at most one code in sparseShare is not zero.
	sparseShare = 4
	// Below this length a sparse list's headers cost more than it saves.
	minSparse = 48
)

// list appends numbers, using e.codes and e.places.
func (e *encoder) list(numbers []int32, fold kernel.Fold) {
	codes := e.codes[:len(numbers)]
	greatest, nonzero := kernel.Codes(codes, numbers, fold)
	if nonzero == 0 || len(codes) < minSparse || nonzero*sparseShare > len(codes) {
		e.dense(codes, greatest, fold)
		return
	}
	e.listHead(listSparse, fold)
	places := e.places[:kernel.Gather(e.places[:], codes)]
	e.placeList(places)
	e.plainList(codes[:len(places)])
}

func (e *encoder) listHead(head byte, fold kernel.Fold) {
	head |= byte(fold.Zigzag) * listZigzag
	if fold.Center == 0 {
		e.byte(head)
		return
	}
	e.byte(head | listHasCenter)
	e.varint(int64(fold.Center))
}

// placeList appends a count and that many ascending places, which it overwrites.
func (e *encoder) placeList(places []uint32) {
	e.uvarint(uint64(len(places)))
	for i := len(places) - 1; i > 0; i-- {
		places[i] -= places[i-1] + 1
	}
	e.plainList(places)
}

// plainList appends a dense list that counts up from its least number. It overwrites numbers.
func (e *encoder) plainList(numbers []uint32) {
	least, _, _ := kernel.Reduce(signed(numbers))
	fold := kernel.Fold{Center: max(0, least)}
	greatest, _ := kernel.Codes(numbers, signed(numbers), fold)
	e.dense(numbers, greatest, fold)
}

// dense packs codes in tiers. It overwrites them.
func (e *encoder) dense(codes []uint32, greatest uint32, fold kernel.Fold) {
	tiers := e.planner.plan(codes, greatest)
	e.listHead(byte(len(tiers)), fold)
	for _, tier := range tiers {
		e.byte(byte((tier.Width-1)<<4 | (tier.Width - tier.Keep)))
		start, size := len(e.out), tier.Size(len(codes))
		e.out = slices.Grow(e.out, size+kernel.Slack)[:start+size]
		codes = codes[:kernel.Pack(e.out[start:], codes, tier)]
		if !tier.Last {
			e.uvarint(uint64(len(codes)))
		}
	}
}

// A list, as read, has either all its codes or the places of those that are not zero.
type list struct {
	fold   kernel.Fold
	codes  []uint32
	places []uint32
	sparse bool
}

// list reads n > 0 numbers. What it holds is valid until the next list is read.
func (d *decoder) list(l *list, buffer []uint32, n int) {
	head, fold := d.listHead()
	l.fold, l.sparse = fold, isSparse(head)
	switch {
	case head&listSparse != 0:
		l.places = d.placeList(d.places[:], n)
		l.codes = d.plainList(d.sparse[:], len(l.places))
	case l.sparse:
		l.places, l.codes = nil, nil
	default:
		l.codes = buffer[:n]
		d.dense(l.codes, head)
	}
}

func isSparse(head byte) bool { return head&listSparse != 0 || head&listTiers == 0 }

// sparseAhead reports whether the next list is sparse, and so needs no buffer.
func (d *decoder) sparseAhead() bool { return d.at < len(d.data) && isSparse(d.data[d.at]) }

// spread returns all n codes, given the buffer that the list was read with.
func (l *list) spread(buffer []uint32, n int) []uint32 {
	if l.sparse {
		clear(buffer[:n])
		for i, place := range l.places {
			buffer[place] = l.codes[i]
		}
	}
	return buffer[:n]
}

func (d *decoder) listHead() (head byte, fold kernel.Fold) {
	head = d.byte()
	fold.Zigzag = uint32(head / listZigzag & 1)
	if head&listHasCenter != 0 {
		fold.Center = int32(d.varint())
	}
	return head, fold
}

// placeList reads ascending places below limit.
func (d *decoder) placeList(buffer []uint32, limit int) []uint32 {
	runs, least := d.denseList(buffer, d.count(limit))
	// With no run above the limit the sums cannot wrap, so checking the last checks all.
	shortest, longest, _ := kernel.Reduce(signed(runs))
	if d.require(least <= MaxPoints && shortest >= 0 && longest <= MaxPoints); d.bad {
		return nil
	}
	runs[0]--
	kernel.Accumulate(signed(runs), runs, kernel.Fold{Center: int32(least) + 1})
	if d.require(runs[len(runs)-1] < uint32(limit)); d.bad {
		return nil
	}
	return runs
}

func (d *decoder) plainList(buffer []uint32, n int) []uint32 {
	numbers, least := d.denseList(buffer, n)
	if least != 0 {
		kernel.Codes(numbers, signed(numbers), kernel.Fold{Center: -int32(least)})
	}
	return numbers
}

// denseList reads a list whose numbers are its codes plus least.
func (d *decoder) denseList(buffer []uint32, n int) (codes []uint32, least uint32) {
	head, fold := d.listHead()
	d.require(n > 0 && head&(listSparse|listZigzag) == 0)
	d.dense(buffer[:n], head)
	return buffer[:n], uint32(fold.Center)
}

// packedTiers says where a dense list's tiers lie.
type packedTiers [maxTiers]struct {
	start uint32
	count uint16
	shape byte
}

// tiers passes over a dense list of count codes.
func (c *cursor) tiers(tiers *packedTiers, head byte, count int) (depth int) {
	depth = int(head & listTiers)
	for i := range depth {
		t := &tiers[i]
		t.shape = c.byte()
		t.start, t.count = uint32(c.at), uint16(count)
		c.bytes((count*int(t.shape>>4+1) + 7) / 8)
		if i < depth-1 {
			count = c.count(count)
			c.require(count > 0 && t.shape&15 <= t.shape>>4+1)
		}
	}
	return depth
}

// skipDense passes over a dense list, and returns the greatest code that its shape allows.
func (c *cursor) skipDense(head byte, count int) (greatest int64) {
	var tiers packedTiers
	for _, t := range slices.Backward(tiers[:c.tiers(&tiers, head, count)]) {
		width := t.shape>>4 + 1
		greatest = min(1<<width-1+greatest<<((width-t.shape&15)&31), math.MaxUint32)
	}
	return greatest
}

// skipList passes over a list of n numbers, and returns a size that none exceeds.
func (d *decoder) skipList(n int) int64 {
	head, fold := d.listHead()
	var least kernel.Fold
	if head&listSparse != 0 {
		n = d.count(n)
		head, _ = d.listHead()
		d.skipDense(head, n)
		head, least = d.listHead()
	}
	code := int64(uint32(least.Center)) + d.skipDense(head, n)
	return int64(magnitude(int64(fold.Center))) + (code+int64(fold.Zigzag))>>fold.Zigzag
}

// dense unpacks the deepest tier first. Each lands at the end of codes, where
// the tier above takes it from while filling the space before it.
func (d *decoder) dense(codes []uint32, head byte) {
	var tiers packedTiers
	depth := d.tiers(&tiers, head, len(codes))
	if depth == 0 || d.bad {
		clear(codes)
		return
	}
	deeper := 0
	for i := depth - 1; i >= 0; i-- {
		t := &tiers[i]
		width, count := uint32(t.shape>>4+1), int(t.count)
		tier := kernel.Tier{Width: width, Keep: (width - uint32(t.shape&15)) & 31, Last: deeper == 0}
		packed := d.data[t.start:][:tier.Size(count)]
		if cap(packed)-len(packed) < kernel.Slack {
			packed = append(d.padded[:0], packed...)
		}
		d.require(kernel.Unpack(codes[len(codes)-count:], deeper, packed, tier))
		deeper = count
	}
}

// wideList appends 64-bit codes as two lists, of their low and high halves.
func (e *encoder) wideList(codes []int64) {
	halves := signed(e.high[:len(codes)])
	for _, shift := range [...]uint{0, 32} {
		for i, code := range codes {
			halves[i] = int32(code >> shift)
		}
		least, _, _ := kernel.Reduce(halves)
		e.list(halves, kernel.Fold{Center: max(0, least)})
	}
}

// wideList reads len(codes) > 0 codes.
func (d *decoder) wideList(codes []int64) {
	var l list
	d.list(&l, d.codes[:], len(codes))
	low, lowFold := l.spread(d.codes[:], len(codes)), l.fold
	d.list(&l, d.high[:], len(codes))
	high, highFold := l.spread(d.high[:], len(codes)), l.fold
	d.require(lowFold.Zigzag|highFold.Zigzag == 0)
	low, high = low[:len(codes)], high[:len(codes)]
	for i := range codes {
		codes[i] = int64(low[i]+uint32(lowFold.Center)) | int64(high[i]+uint32(highFold.Center))<<32
	}
}

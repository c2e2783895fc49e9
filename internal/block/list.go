package block

import (
	"math/bits"
	"slices"

	"meterline/internal/block/kernel"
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

// list reads the codes of n > 0 numbers into buffer.
func (d *decoder) list(buffer *listRoom, n int) ([]uint32, kernel.Fold) {
	head, fold := d.listHead()
	codes := buffer[:n]
	if head&listSparse == 0 {
		d.dense(codes, head)
		return codes, fold
	}
	clear(codes)
	runs, skip := d.placeList(n)
	others, least := d.plainList(&d.sparse, len(runs))
	others = others[:len(runs)]
	place := uint(1<<32 - 1)
	for i, run := range runs {
		if place = uint(uint32(place) + run + skip); place >= uint(len(codes)) {
			d.require(false)
			break
		}
		codes[place] = others[i] + least
	}
	return codes, fold
}

func (d *decoder) listHead() (head byte, fold kernel.Fold) {
	head = d.byte()
	fold.Zigzag = uint32(head / listZigzag & 1)
	if head&listHasCenter != 0 {
		fold.Center = int32(d.varint())
	}
	return head, fold
}

// placeList reads up to limit places. Each lies run + skip after the one before, starting from -1.
func (d *decoder) placeList(limit int) (runs []uint32, skip uint32) {
	runs, least := d.plainList(&d.runs, d.count(limit))
	return runs, least + 1
}

// plainList reads a dense list, whose numbers are its codes plus least.
func (d *decoder) plainList(buffer *listRoom, n int) (codes []uint32, least uint32) {
	head, fold := d.listHead()
	d.require(n > 0 && head&(listSparse|listZigzag) == 0)
	d.dense(buffer[:n], head)
	return buffer[:n], uint32(fold.Center)
}

// dense unpacks the deepest tier first. Each lands at the end of codes, where
// the tier above takes it from while filling the space before it.
func (d *decoder) dense(codes []uint32, head byte) {
	var tiers [maxTiers]struct {
		start uint32
		count uint16
		shape byte
	}
	depth, count := int(head&listTiers), len(codes)
	for i := range depth {
		t := &tiers[i]
		t.shape = d.byte()
		t.start, t.count = uint32(d.at), uint16(count)
		d.bytes((count*int(t.shape>>4+1) + 7) / 8)
		if i < depth-1 {
			count = d.count(count)
			d.require(count > 0 && t.shape&15 <= t.shape>>4+1)
		}
	}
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
	low, lowFold := d.list(&d.codes, len(codes))
	high, highFold := d.list(&d.high, len(codes))
	d.require(lowFold.Zigzag|highFold.Zigzag == 0)
	low, high = low[:len(codes)], high[:len(codes)]
	for i := range codes {
		codes[i] = int64(low[i]+uint32(lowFold.Center)) | int64(high[i]+uint32(highFold.Center))<<32
	}
}

// sampleSize is how many numbers are looked at to find the middle of a list.
const sampleSize = 15

// sample returns evenly spaced numbers, sorted.
func sample[T int32 | int64](room *[sampleSize]T, numbers []T) []T {
	n := min(sampleSize, len(numbers))
	stride := len(numbers) / n
	if stride > 2 {
		stride = (stride - 1) | 1 // an even stride would see one side of a series that alternates
	}
	// Moving a number through the sorted ones by min and max takes no branch.
	for i := range n {
		number := numbers[i*stride]
		for j, other := range room[:i] {
			room[j], number = min(other, number), max(other, number)
		}
		room[i] = number
	}
	return room[:n]
}

// chooseFold centers the codes on the usual number, or counts up from the least
// if that is close below it.
func chooseFold(numbers []int32) kernel.Fold {
	least, greatest, _ := kernel.Reduce(numbers)
	if int64(greatest)-int64(least) <= 1 {
		return pairFold(numbers, least, greatest)
	}
	var room [sampleSize]int32
	sorted := sample(&room, numbers)
	up, around := kernel.Fold{Center: least}, kernel.Fold{Center: sorted[len(sorted)/2], Zigzag: 1}
	if roughBits(sorted, up) <= roughBits(sorted, around) {
		return up
	}
	// A median of few is unsteady, and steps that go both ways nearly always center on zero.
	if sorted[len(sorted)/4] < 0 && sorted[len(sorted)*3/4] > 0 {
		around.Center = 0
	}
	return around
}

// pairFold gives code 0 to the commoner of two neighbouring numbers.
func pairFold(numbers []int32, least, greatest int32) kernel.Fold {
	if least != greatest {
		if _, _, sum := kernel.Reduce(numbers); 2*(sum-int64(least)*int64(len(numbers))) > int64(len(numbers)) {
			return kernel.Fold{Center: greatest, Zigzag: 1}
		}
	}
	return kernel.Fold{Center: least}
}

func roughBits(numbers []int32, fold kernel.Fold) (sum int) {
	for _, number := range numbers {
		sum += bits.Len32(fold.Code(number))
	}
	return sum
}

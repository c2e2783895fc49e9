package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"meterline/internal/points/block/kernel"
)

// Planning a block costs as much as packing a few hundred points. A quick block
// is an ordinary one that had no plan: each column is differences of one width,
// counted up from the least. It is written and read with no working memory.

// QuickPoints is the count below which Append writes a quick block if it can.
// Such blocks are soon merged into longer ones, so time matters more than size.
const QuickPoints = 64

// maxQuickDelta keeps the sum of a block's differences within 32 bits.
const maxQuickDelta = 1 << 18

// QuickRoom returns the spare capacity with which AppendQuick does not allocate.
func QuickRoom(points int) int { return 80 + 4*points }

// AppendQuick appends a quick block of the values that digits stand for, which
// must be within kernel.MaxDigits. If the points are too irregular for one, it
// appends nothing and returns false.
func AppendQuick(dst []byte, times, digits []int64, d kernel.Decimal) ([]byte, bool) {
	n, start := len(times), len(dst)
	first, last := times[0], times[n-1]
	if n == 1 && first == 0 && digits[0] == 0 {
		return append(dst, origin...), true
	}
	shortest, longest := deltaRange(times)
	least, greatest := deltaRange(digits[:n])
	if n > 1 && (shortest <= 0 || longest >= 1<<50 || first >= last) ||
		least < -maxQuickDelta || greatest > maxQuickDelta || greatest-least >= 1<<kernel.MaxWidth {
		return dst, false
	}
	clock, scale := evenClock, coarsestScale(first, uint64(last-first))
	if shortest != longest {
		clock, scale = columnClock, min(scale, coarsestScale(shortest, uint64(longest)))
	}
	unit := &quickUnits[scale]
	span := unit.quotient(last - first)
	if clock == columnClock && (span > math.MaxInt32 || unit.quotient(longest-shortest) >= 1<<kernel.MaxWidth) {
		return dst, false
	}

	dst = append(slices.Grow(dst, QuickRoom(n)), version<<versionShift|byte(clock)<<clockShift|scale, 0)
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(n)), first/scales[scale])
	if n > 1 {
		dst = binary.AppendUvarint(dst, span)
	}
	dst = binary.AppendVarint(append(dst, d.Exponent|byte(d.Rounding)<<roundingShift), digits[0])
	if n > 1 {
		dst, _ = appendQuickColumn(dst, digits[:n], least, greatest, &quickUnits[0])
	}
	if clock == columnClock {
		var ok bool
		if dst, ok = appendQuickColumn(dst, times, shortest, longest, unit); !ok {
			return dst[:start], false
		}
	}
	if length := len(dst) - start - 2 + checksumSize; length < 0x80 {
		dst[start+1] = byte(length)
	} else {
		var room [binary.MaxVarintLen64]byte
		dst = slices.Replace(dst, start+1, start+2, binary.AppendUvarint(room[:0], uint64(length))...)
	}
	return seal(dst, start), true
}

// A quickUnit divides by one of scales without a division.
type quickUnit struct {
	inverse uint64 // of the odd part, modulo 2^64
	twos    int
}

var quickUnits = func() (units [len(scales)]quickUnit) {
	for i, scale := range scales {
		twos := bits.TrailingZeros64(uint64(scale))
		odd := uint64(scale) >> twos
		inverse := odd
		for range 5 {
			inverse *= 2 - odd*inverse
		}
		units[i] = quickUnit{inverse, twos}
	}
	return units
}()

// quotient is exact for a multiple of the unit, and above 2^34 for any other number.
func (u *quickUnit) quotient(number int64) uint64 {
	return bits.RotateLeft64(uint64(number)*u.inverse, -u.twos)
}

// Inlined, deltaRange is compiled to branches, which readings mispredict.
//
//go:noinline
func deltaRange(integers []int64) (least, greatest int64) {
	if len(integers) < 2 {
		return 0, 0
	}
	least, greatest = math.MaxInt64, math.MinInt64
	previous := integers[0]
	for _, integer := range integers[1:] {
		least, greatest, previous = min(least, integer-previous), max(greatest, integer-previous), integer
	}
	return least, greatest
}

const quickColumnHead = byte(deltaLayout) | 1<<layoutBits

// appendQuickColumn reports false if the unit does not divide every difference. dst must have room.
func appendQuickColumn(dst []byte, integers []int64, least, greatest int64, unit *quickUnit) ([]byte, bool) {
	width := uint(bits.Len64(unit.quotient(greatest - least)))
	dst = append(dst, quickColumnHead, listHasCenter|byte(min(width, 1)))
	if dst = binary.AppendVarint(dst, int64(unit.quotient(least))); width == 0 {
		return dst, true
	}
	dst = append(dst, byte(width-1)<<4)
	size, all := packDeltas(dst[len(dst):cap(dst)], integers, least, width, *unit)
	return dst[:len(dst)+size], all>>width == 0
}

// packDeltas returns the bytes written and the union of the codes' bits. It packs two codes at a time.
func packDeltas(out []byte, integers []int64, least int64, width uint, unit quickUnit) (size int, all uint64) {
	var pending uint64
	var filled uint
	for ; len(integers) > 2; integers = integers[2:] {
		a, b := unit.quotient(integers[1]-integers[0]-least), unit.quotient(integers[2]-integers[1]-least)
		all, pending, filled = all|a|b, pending|(a|b<<(width&63))<<(filled&7), filled+2*width
		binary.LittleEndian.PutUint64(out[size:size+8], pending)
		size, pending, filled = size+int(filled>>3), pending>>(filled&56), filled&7
	}
	if len(integers) == 2 {
		a := unit.quotient(integers[1] - integers[0] - least)
		all, pending, filled = all|a, pending|a<<(filled&7), filled+width
	}
	binary.LittleEndian.PutUint64(out[size:], pending)
	return size + int(filled+7)>>3, all
}

// quickColumn reads the column of n differences at b[at:]. It returns where that ends, or 0 if it is of another kind.
// b has a checksum after the column.
func quickColumn(q *kernel.Deltas, b []byte, at, n int) (end int) {
	if at+3+checksumSize > len(b) {
		return 0
	}
	// Every column has a byte before it, so that one load can take in all of its head.
	word := binary.LittleEndian.Uint64(b[at-1:]) >> 8
	center, size := wordUvarint(word>>16 | 0x80808080<<32)
	if uint16(word)&^0x100 != uint16(quickColumnHead)|listHasCenter<<8 || size > 4 {
		return 0
	}
	tiers := word >> 8 & 1
	width := (word>>((20+8*size)&63)&15 + 1) * tiers
	end = at + 2 + int(size) + int(tiers)
	q.Packed, q.Center, q.Width = b[end:], int32(unzigzag(center)), uint32(width)
	return end + (n*int(width)+7)>>3
}

// readQuick reports whether b, whose values start at b[at], is a quick block.
func readQuick(s *kernel.Short, b Block, h *header, at int) bool {
	end := len(b) - checksumSize
	if at+2 > end {
		return false
	}
	form := b[at]
	if form&(formPatched|formSummary) != 0 || form>>roundingShift == rawBits {
		return false
	}
	code, size := wordUvarint(uint64(binary.LittleEndian.Uint32(b[at+1:])) | 0x80808080<<32)
	if size > 4 {
		long, width := binary.Uvarint(b[at+1 : end])
		if code, size = long, uint(width); width <= 0 {
			return false
		}
	}
	s.Decimal = kernel.Decimal{Exponent: form & kernel.MaxExponent, Rounding: kernel.Rounding(form >> roundingShift)}
	s.FirstDigits, s.FirstTime = unzigzag(code), h.first
	if at += 1 + int(size); h.count > 1 {
		at = quickColumn(&s.Digits, b, at, h.count-1)
	}
	if h.clock == columnClock && at > 0 {
		s.Unit, at = scales[h.scale&3], quickColumn(&s.Moves, b, at, h.count-1)
	} else {
		s.Unit, s.Even = int64(h.span()/uint64(max(1, h.count-1))), true
	}
	return at == end
}

package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"meterline/internal/points/block/kernel"
)

// Hours holds a Summary for each hour of UTC that a block spans, so that buckets
// of whole hours need not read it. It is stored apart from the block, and has no
// checksum of its own. Digests carry it as it is, so a new version needs a new digest version.
// docs/internals/formats/block.md gives every byte.
type Hours []byte

// Hour is in nanoseconds.
const Hour = 3_600_000_000_000

const (
	// Shorter blocks belong to recent files, which are soon rewritten.
	minHours = 4
	// An hour takes about 10 bytes, which fewer points would not repay.
	minHourPoints = 128
	hoursVersion  = 1
	// hoursPadding lets the last field be read by one load.
	hoursPadding = 7
)

// maxHours bounds the hours of a block that has Hours.
const maxHours = MaxPoints/minHourPoints + 1

// hoursAround returns the hours from first's to last's, or none if they are too many or an edge would overflow.
func hoursAround(first, last int64) (start int64, n int) {
	if first < math.MinInt64+Hour || last > math.MaxInt64-Hour || uint64(last-first) > (maxHours-1)*Hour {
		return 0, 0
	}
	start = first - (first%Hour+Hour)%Hour
	return start, int((last-start)/Hour) + 1
}

// RepaysHours reports whether a block is long and dense enough to be worth describing hour by hour.
func (b Block) RepaysHours() bool {
	var r reader
	if !r.readHeader(b) || !r.header.repaysHours() {
		return false
	}
	_, n := hoursAround(r.header.first, r.header.last)
	return n > 0
}

func (h *header) repaysHours() bool {
	return h.span() >= minHours*Hour && h.span()/Hour < uint64(h.count/minHourPoints)
}

// AppendHours appends the Hours of a verified block, or nothing if they would not pay.
func (b Block) AppendHours(dst []byte) []byte {
	var r reader
	if !r.readHeader(b) || !r.header.repaysHours() {
		return dst
	}
	var edges [maxHours + 1]int64
	start, n := hoursAround(r.header.first, r.header.last)
	for i := range n + 1 {
		edges[i] = start + int64(i)*Hour
	}
	var v valueColumn
	d := r.decoder()
	defer d.close()
	cuts := d.cutValues(&v, edges[:n+1])
	if len(cuts) < 2 || !v.ordered() {
		return dst
	}
	base, top, _ := kernel.Reduce(v.steps)
	var most int32
	for i, cut := range cuts[1:] {
		most = max(most, cut-cuts[i])
	}
	extent := uint64(int64(top) - int64(base))
	countWidth, stepWidth, sumWidth := bits.Len32(uint32(most)), bits.Len64(extent), bits.Len64(extent*uint64(most))
	h := &r.header
	dst = h.appendFields(append(dst, hoursVersion<<versionShift|h.scale))
	dst = append(dst, v.decimal.Exponent|byte(v.decimal.Rounding)<<roundingShift, byte(countWidth), byte(stepWidth), byte(sumWidth))
	dst = binary.AppendVarint(binary.AppendVarint(dst, v.first+v.unit*int64(base)), v.unit)

	out := bitWriter{data: dst}
	for i, to := range cuts[1:] {
		steps := v.steps[cuts[i]:to]
		if out.put(uint64(len(steps)), countWidth); len(steps) == 0 {
			continue
		}
		least, greatest, sum := kernel.Reduce(steps)
		for _, step := range [...]int32{least, greatest, steps[0], steps[len(steps)-1]} {
			out.put(uint64(int64(step)-int64(base)), stepWidth)
		}
		if v.exact() {
			out.put(uint64(sum-int64(base)*int64(len(steps))), sumWidth)
		} else {
			pattern := math.Float64bits(SumOf(d.plain[cuts[i]:to]))
			out.put(pattern&math.MaxUint32, 32)
			out.put(pattern>>32, 32)
		}
	}
	return append(out.data, make([]byte, hoursPadding)...)
}

// Extent returns the block's count of points, and its first and last time. The count is 0 if h is unreadable.
func (h Hours) Extent() (count int, first, last int64) {
	c := cursor{data: h}
	return c.extent()
}

func (c *cursor) extent() (count int, first, last int64) {
	tag := c.byte()
	scale := scales[tag&3]
	count, first = c.count(MaxPoints), c.varint()*scale
	last = first + int64(c.uvarint())*scale
	if c.require(tag>>versionShift == hoursVersion && first < last); c.bad {
		return 0, 0, 0
	}
	return count, first, last
}

// Append appends a Summary for each hour, and returns when the first begins. It appends nothing if h is unreadable.
func (h Hours) Append(dst []Summary) (_ []Summary, start int64) {
	c := cursor{data: h}
	_, first, last := c.extent()
	start, n := hoursAround(first, last)
	hours := slices.Grow(dst, n)[:len(dst)+n]
	form, countWidth, stepWidth, sumWidth := c.byte(), c.byte(), c.byte(), c.byte()
	decimal := kernel.Decimal{Exponent: form & kernel.MaxExponent, Rounding: kernel.Rounding(form >> roundingShift & 3)}
	base, unit, power := c.varint(), c.varint(), decimal.Power()
	in := bitReader{data: h[c.at:]}
	for i := len(dst); i < len(hours); i++ {
		s := &hours[i]
		if s.Count = int(in.take(countWidth)); s.Count == 0 {
			*s = Summary{}
			continue
		}
		s.Min = decimal.Float(base + unit*in.take(stepWidth))
		s.Max = decimal.Float(base + unit*in.take(stepWidth))
		s.First = decimal.Float(base + unit*in.take(stepWidth))
		s.Last = decimal.Float(base + unit*in.take(stepWidth))
		if decimal.Rounding == kernel.Single {
			s.Sum = math.Float64frombits(uint64(in.take(32) | in.take(32)<<32))
		} else {
			s.Sum = float64(base*int64(s.Count)+unit*in.take(sumWidth)) / power
		}
	}
	if c.bad || int(in.bit+7)/8+hoursPadding != len(in.data) {
		return dst, 0
	}
	return hours, start
}

// bitWriter appends fields of up to 56 bits, lowest bit first.
type bitWriter struct {
	data []byte
	// free is how many bits of the last byte are unused.
	free int
}

func (w *bitWriter) put(field uint64, width int) {
	for width > 0 {
		if w.free == 0 {
			w.data, w.free = append(w.data, 0), 8
		}
		taken := min(w.free, width)
		w.data[len(w.data)-1] |= byte(field << (8 - w.free))
		field, w.free, width = field>>taken, w.free-taken, width-taken
	}
}

// bitReader yields zeros beyond its data, so that callers need check only once, at the end.
type bitReader struct {
	data []byte
	bit  uint
}

func (r *bitReader) take(width byte) (field int64) {
	if at := r.bit / 8; at+8 <= uint(len(r.data)) {
		field = int64(binary.LittleEndian.Uint64(r.data[at:]) >> (r.bit % 8) & (1<<(width&63) - 1))
	}
	r.bit += uint(width)
	return field
}

package block

import (
	"encoding/binary"
	"math"
	"math/bits"

	"meterline/internal/block/kernel"
)

// Hours holds a Summary for each hour of UTC that a block spans, so that buckets
// of whole hours need not unpack it. It is stored apart from the block, is never
// sent, and has no checksum of its own. docs/formats/block.md gives every byte.
type Hours []byte

const (
	hour = 3_600_000_000_000
	// Shorter blocks belong to recent files, which are soon rewritten.
	minHours = 4
	// An hour takes about 10 bytes, which fewer points would not repay.
	minHourPoints = 128
	hoursVersion  = 1
	// hoursPadding lets the last field be read by one load.
	hoursPadding = 7
)

// hourEdges appends the edges of the hours from first's to last's, unless they are too many or would overflow.
func hourEdges(dst []int64, first, last int64) []int64 {
	if first < math.MinInt64+hour || last > math.MaxInt64-hour || uint64(last-first) > MaxPoints/minHourPoints*hour {
		return dst
	}
	edge := first - (first%hour+hour)%hour
	for ; edge <= last; edge += hour {
		dst = append(dst, edge)
	}
	return append(dst, edge)
}

// hoursRoom holds the edges of any block that has Hours.
type hoursRoom [MaxPoints/minHourPoints + 2]int64

// AppendHours appends the Hours of a verified block, or nothing if they would not pay.
func (b Block) AppendHours(dst []byte) []byte {
	var r reader
	if h := &r.header; !r.readHeader(b) || h.span() < minHours*hour || h.span()/hour >= uint64(h.count/minHourPoints) {
		return dst
	}
	var room hoursRoom
	var v valueColumn
	d := r.decoder()
	defer d.close()
	cuts := d.cutValues(&v, hourEdges(room[:0], r.header.first, r.header.last))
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
	dst = append(dst, hoursVersion, v.decimal.Exponent|byte(v.decimal.Rounding)<<roundingShift, byte(countWidth), byte(stepWidth), byte(sumWidth))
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
			pattern := math.Float64bits(sumOf(d.plain[cuts[i]:to]))
			out.put(pattern&math.MaxUint32, 32)
			out.put(pattern>>32, 32)
		}
	}
	return append(out.data, make([]byte, hoursPadding)...)
}

// Summarize is Block.Summarize for the block whose times run from first to last.
// It does nothing and reports false if h is unreadable, or an edge cuts one of its hours.
func (h Hours) Summarize(first, last int64, edges []int64, buckets []Summary) bool {
	for _, edge := range edges {
		if first < edge && edge <= last && edge%hour != 0 {
			return false
		}
	}
	var edgeRoom hoursRoom
	var room [len(edgeRoom)]Summary
	starts := hourEdges(edgeRoom[:0], first, last)
	if len(starts) == 0 || !h.read(room[:len(starts)-1]) {
		return false
	}
	starts[0] = first
	after := 0 // the first edge after the hour's start
	for i, start := range starts[:len(starts)-1] {
		for after < len(edges) && edges[after] <= start {
			after++
		}
		if 0 < after && after < len(edges) {
			buckets[after-1].Merge(room[i])
		}
	}
	return true
}

func (h Hours) read(hours []Summary) bool {
	c := cursor{data: h}
	c.require(c.byte() == hoursVersion)
	form, countWidth, stepWidth, sumWidth := c.byte(), c.byte(), c.byte(), c.byte()
	decimal := kernel.Decimal{Exponent: form & kernel.MaxExponent, Rounding: kernel.Rounding(form >> roundingShift & 3)}
	base, unit, power := c.varint(), c.varint(), decimal.Power()
	in := bitReader{data: h[c.at:]}
	for i := range hours {
		s := &hours[i]
		if s.Count = int(in.take(countWidth)); s.Count == 0 {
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
	return !c.bad && int(in.bit+7)/8+hoursPadding == len(in.data)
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

package block

import (
	"encoding/binary"
	"math/bits"
)

// A block starts with a tag: its version, how its times are stored, and their scale.
const (
	version      = 1
	versionShift = 4
	clockShift   = 2
	tagOrigin    = version<<versionShift | byte(originClock)<<clockShift
)

// clock says how a block's times are stored.
type clock byte

const (
	evenClock   clock = iota // evenly spaced, so the header says it all
	columnClock              // a column after the values
	originClock              // one point, (0, 0), and no other field
)

// scales are the units of the header's times, in nanoseconds.
var scales = [4]int64{1, 1e3, 1e6, 1e9}

type header struct {
	clock       clock
	scale       byte // index into scales
	count       int
	first, last int64
}

// coarsestScale returns the scale of the largest unit that divides both.
func coarsestScale(first int64, unit uint64) byte {
	switch {
	case first%1e9 == 0 && unit%1e9 == 0:
		return 3
	case first%1e6 == 0 && unit%1e6 == 0:
		return 2
	case first%1e3 == 0 && unit%1e3 == 0:
		return 1
	}
	return 0
}

// span is unsigned because times may lie at both ends of int64.
func (h *header) span() uint64 { return uint64(h.last - h.first) }

// append appends all of a block but its checksum.
func (h *header) append(dst, body []byte) []byte {
	var room [3 * binary.MaxVarintLen64]byte
	fields := h.appendFields(room[:0])
	dst = append(dst, version<<versionShift|byte(h.clock)<<clockShift|h.scale)
	dst = binary.AppendUvarint(dst, uint64(len(fields)+len(body)+checksumSize))
	return append(append(dst, fields...), body...)
}

func (h *header) appendFields(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(h.count)), h.first/scales[h.scale])
	if h.count > 1 {
		dst = binary.AppendUvarint(dst, h.span()/uint64(scales[h.scale]))
	}
	return dst
}

// A reader is a block's header and the bytes after it, less the checksum.
type reader struct {
	header header
	cursor
}

// readCount points a zero reader at b and reads as far as the count, which is 0 if unreadable.
func (r *reader) readCount(b Block) int {
	h := &r.header
	r.data = b[:max(0, len(b)-checksumSize)]
	tag := r.byte()
	h.clock, h.scale, h.count = clock(tag>>clockShift&3), tag&3, 1
	if tag != tagOrigin {
		r.uvarint()
		h.count = r.count(MaxPoints)
		r.require(tag>>versionShift == version && h.count > 0 && (h.clock == evenClock || h.clock == columnClock && h.count > 1))
	}
	if r.bad {
		h.count = 0
	}
	return h.count
}

// usualHeaderRoom covers every load from a usual header, and a checksum after the fields.
const usualHeaderRoom = 21 + checksumSize

// usualCount reads as far as the count of a block that is not tiny, without a
// branch on the size of a field. The count is 0 if the long way must be taken.
func usualCount(b Block) (count int, at uint) {
	if len(b) < usualHeaderRoom {
		return 0, 0
	}
	word := binary.LittleEndian.Uint64(b)
	long := uint(word >> 15 & 1)
	fields := word >> (16 + 8*long)
	many := uint(fields >> 7 & 1)
	count = int(uint(fields&0x7f) | uint(fields&0xff00)>>1&-many)
	if byte(word)>>(clockShift+1) != version<<(versionShift-clockShift-1) || uint(word>>23)&long != 0 || count < 2 || count > MaxPoints {
		return 0, 0
	}
	return count, 3 + long + many
}

// wordUvarint reads the number at the low end of word. Its size is 9 if it does not end there.
func wordUvarint(word uint64) (number uint64, size uint) {
	stops := ^word & 0x8080808080808080
	word &= stops ^ (stops - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x0fffffff | word&0x0fffffff00000000>>4, uint(bits.TrailingZeros64(stops))/8 + 1
}

// usualTimes goes on from usualCount. It returns where the values start, or 0 if the long way must be taken.
func usualTimes(b Block, at uint) (first, last int64, end uint) {
	if at == 0 {
		return 0, 0, 0
	}
	scale := scales[b[0]&3]
	code, firstSize := wordUvarint(binary.LittleEndian.Uint64(b[at:]))
	span, spanSize := wordUvarint(binary.LittleEndian.Uint64(b[at+firstSize:]))
	first = unzigzag(code) * scale
	if last = first + int64(span)*scale; firstSize > 8 || spanSize > 8 || last <= first {
		return 0, 0, 0
	}
	return first, last, at + firstSize + spanSize
}

// readHeader leaves a zero reader at b's values.
func (r *reader) readHeader(b Block) bool {
	h := &r.header
	count, at := usualCount(b)
	if first, last, end := usualTimes(b, at); end > 0 {
		h.clock, h.scale, h.count, h.first, h.last = clock(b[0]>>clockShift&3), b[0]&3, count, first, last
		r.data, r.at = b[:len(b)-checksumSize], int(end)
		return true
	}
	if r.readCount(b) > 0 && h.clock != originClock {
		h.first = r.varint() * scales[h.scale&3]
		h.last = h.first
		if h.count > 1 {
			h.last += int64(r.uvarint()) * scales[h.scale&3]
			r.require(h.last > h.first)
		}
	}
	return !r.bad
}

// A cursor reads fields in turn. After the first fault it is bad and yields
// zeros, so that callers need check only once, at the end.
type cursor struct {
	data []byte
	at   int
	bad  bool
}

func (c *cursor) require(ok bool) {
	if !ok {
		c.at, c.bad = len(c.data), true
	}
}

func (c *cursor) finished() bool { return !c.bad && c.at == len(c.data) }

func (c *cursor) byte() byte {
	if c.at >= len(c.data) {
		c.bad = true
		return 0
	}
	c.at++
	return c.data[c.at-1]
}

// bytes keeps the spare capacity after what it returns.
func (c *cursor) bytes(n int) []byte {
	if c.require(n <= len(c.data)-c.at); c.bad {
		return nil
	}
	c.at += n
	return c.data[c.at-n : c.at]
}

func (c *cursor) uvarint() (number uint64) {
	for at, shift := c.at, uint(0); at < len(c.data) && shift < 64; at, shift = at+1, shift+7 {
		number |= uint64(c.data[at]&0x7f) << shift
		if c.data[at] < 0x80 {
			c.at = at + 1
			return number
		}
	}
	c.require(false)
	return 0
}

func (c *cursor) varint() int64 { return unzigzag(c.uvarint()) }

func (c *cursor) count(limit int) int {
	n := c.uvarint()
	if c.require(n <= uint64(limit)); c.bad {
		return 0
	}
	return int(n)
}

func zigzag(number int64) uint64 { return uint64(number<<1 ^ number>>63) }
func unzigzag(code uint64) int64 { return int64(code>>1) ^ -int64(code&1) }

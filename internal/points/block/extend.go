package block

import (
	"encoding/binary"
	"math"

	"meterline/internal/points/block/kernel"
)

// Extend appends a block that has the points of the verified block b and a later one, at a fraction of the cost of
// decoding and encoding them. It reports false, and appends nothing, unless b is quick and the point fits its widths.
func Extend(dst []byte, b Block, time int64, value float64) ([]byte, bool) {
	var r reader
	var s kernel.Short
	h := &r.header
	if !r.readHeader(b) || h.count < 2 || h.count+1 >= QuickPoints || time <= h.last || !readQuick(&s, b, h, r.at) {
		return dst, false
	}
	n, digits, step := h.count-1, s.Decimal.Digits(value), time-h.last
	h.count, h.last = h.count+1, time
	if math.Float64bits(s.Decimal.Float(digits)) != math.Float64bits(value) || step <= 0 || step%scales[h.scale] != 0 || h.span() >= 1<<62 {
		return dst, false
	}
	// Under QuickPoints, a body takes up to two bytes a point in each column.
	var room [2*2*QuickPoints + 64]byte
	body, rest, ok := extendColumn(room[:0], b[r.at:], &s.Digits, n, digits-s.FirstDigits, s.Digits.Sum(n))
	if s.Even {
		ok = ok && step == s.Unit
	} else if ok {
		total := int64(h.span()) / s.Unit
		body, _, ok = extendColumn(body, rest, &s.Moves, n, total, total-step/s.Unit)
	}
	if !ok {
		return dst, false
	}
	return seal(h.append(dst, body), len(dst)), true
}

// extendColumn copies from as far as the end of q's n codes, whose sum is before, and adds the one that makes it total. It returns what follows them.
func extendColumn(dst, from []byte, q *kernel.Deltas, n int, total, before int64) (out, rest []byte, ok bool) {
	code, bits := uint64(total-before-int64(q.Center)), n*int(q.Width)
	if code>>q.Width != 0 || total != int64(int32(total)) {
		return dst, nil, false
	}
	start := len(from) - len(q.Packed)
	dst = append(dst, from[:start+bits/8]...)
	last := uint32(q.Packed[bits/8]) & (1<<(bits%8) - 1)
	size := len(dst) + (bits%8+int(q.Width)+7)/8
	return binary.LittleEndian.AppendUint32(dst, last|uint32(code)<<(bits%8))[:size], q.Packed[(bits+7)/8:], true
}

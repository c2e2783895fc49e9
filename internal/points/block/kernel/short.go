package kernel

import (
	"encoding/binary"
	"unsafe"
)

// Deltas is differences of one width, counted up from Center. Its loops do in one pass and with
// no working memory what Unpack, Accumulate and Widen or Floats do, which pays on short columns.
type Deltas struct {
	// Packed has room to load 4 bytes at any code.
	Packed []byte
	Width  uint32 // 0 to MaxWidth
	Center int32
}

// FewDeltas is the count from which Unpack and the rest are faster on this machine.
func FewDeltas() int {
	if level == AVX512 {
		return 320
	}
	return 24
}

// Integers sets dst[i] to first + unit times the sum of i differences.
func (q *Deltas) Integers(dst []int64, first, unit int64) {
	dst[0], dst = first, dst[1:]
	if len(dst) > 0 && level == AVX512 {
		sumIntegersVector(dst, q, first, unit)
		return
	}
	packed, width, mask, center := q.Packed, uint(q.Width), uint32(1)<<(q.Width&31)-1, q.Center
	var step int32
	var bit uint
	for i := range dst {
		at := bit >> 3
		step += int32(binary.LittleEndian.Uint32(packed[at:at+4:at+4])>>(bit&7)&mask) + center
		dst[i], bit = first+unit*int64(step), bit+width
	}
}

// Floats sets dst[i] to d.Float(first + the sum of i differences).
func (q *Deltas) Floats(dst []float64, first int64, d Decimal) {
	if len(dst) > 1 && level == AVX512 && -MaxDigits <= first && first <= MaxDigits {
		dst[0] = d.Float(first)
		sumFloatsVector(dst[1:], q, first, d)
		return
	}
	digits := unsafe.Slice((*int64)(unsafe.Pointer(&dst[0])), len(dst))
	q.Integers(digits, first, 1)
	d.Floats(dst, digits)
}

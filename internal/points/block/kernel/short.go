package kernel

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// Deltas is differences of one width, counted up from Center.
type Deltas struct {
	// Packed has room to load 4 bytes at any code.
	Packed []byte
	Width  uint32 // 0 to MaxWidth
	Center int32
}

// FewDeltas is the count from which Unpack and the rest are faster on this machine.
func FewDeltas() int { return fewDeltas[level] }

const fewForAVX2 = 64

var fewDeltas = [...]int{Plain: 24, AVX2: fewForAVX2, AVX512: 320}

// integers sets dst[i] to first + unit times the sum of i differences.
func (q *Deltas) integers(dst []int64, first, unit int64) {
	dst[0], dst = first, dst[1:]
	packed, width, mask, center := q.Packed, uint(q.Width), uint32(1)<<(q.Width&31)-1, q.Center
	var step int32
	var bit uint
	for i := range dst {
		at := bit >> 3
		step += int32(binary.LittleEndian.Uint32(packed[at:at+4:at+4])>>(bit&7)&mask) + center
		dst[i], bit = first+unit*int64(step), bit+width
	}
}

// Short is points whose times and digits are both Deltas. It does in one pass and with no working memory what
// Unpack, Accumulate, Widen and Floats do, which pays on short columns. The assembly knows where its fields lie.
type Short struct {
	Moves, Digits Deltas
	// A time is FirstTime plus Unit times the sum of the moves before it.
	FirstTime, Unit, FirstDigits int64
	Decimal                      Decimal
	// Even stands for Moves that are all one.
	Even bool
}

// Decode fills the columns, which have one length above zero, and may write to their spare capacity.
// It counts the times before from, if they ascend.
func (s *Short) Decode(times []int64, values []float64, from int64) (before int) {
	var counted uint32
	var among int
	var done bool
	if level > Plain && len(times) > 1 && uint64(s.FirstDigits+MaxDigits) <= 2*MaxDigits {
		if counted, among, done = shortVector(times, values, s, from); int(counted) < among {
			return int(counted)
		}
	}
	if !done {
		s.decode(times, values)
	}
	return Before(times, from)
}

func (s *Short) decode(times []int64, values []float64) {
	digits := unsafe.Slice((*int64)(unsafe.Pointer(&values[0])), len(values))
	s.Digits.integers(digits, s.FirstDigits, 1)
	s.Decimal.Floats(values, digits)
	if s.Even {
		Ramp(times, s.FirstTime, s.Unit)
	} else {
		s.Moves.integers(times, s.FirstTime, s.Unit)
	}
}

// Before counts the times before a limit. There is at least one, and they ascend.
func Before(times []int64, limit int64) (count int) {
	if times[0] < limit {
		count, _ = slices.BinarySearch(times, limit)
	}
	return count
}

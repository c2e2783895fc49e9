package kernel

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Quantize sets digits[i] to d.Digits(values[i]). It lists in misses, which
// needs Slack, the places where d.Float does not give the value back, and
// returns their number.
func Quantize(digits []int64, misses []uint32, values []float64, d Decimal) int {
	digits, misses = digits[:len(values)], misses[:len(values)+Slack]
	done, missed := quantizeVector(digits, misses, values, d)
	for i := done; i < len(values); i++ {
		digits[i] = d.Digits(values[i])
		if math.Float64bits(d.Float(digits[i])) != math.Float64bits(values[i]) {
			misses[missed] = uint32(i)
			missed++
		}
	}
	return missed
}

// A Divisor divides multiples of a unit by it, with one multiplication.
type Divisor struct {
	shift, inverse uint64
	limit          uint64 // of a quotient's size; a non-multiple lands outside it
}

// NewDivisor returns the Divisor for a unit above zero.
func NewDivisor(unit uint64) Divisor {
	shift := bits.TrailingZeros64(unit)
	odd := unit >> shift
	inverse := 3*odd ^ 2 // right to 5 bits, and each of Newton's steps doubles that
	for range 4 {
		inverse *= 2 - odd*inverse
	}
	return Divisor{uint64(shift), inverse, min(1<<30, uint64(1)<<62>>bits.Len64(unit))}
}

// Quotient divides a multiple of the unit.
func (d Divisor) Quotient(multiple int64) int64 { return multiple >> (d.shift & 63) * int64(d.inverse) }

// Narrow undoes Widen. It returns the first place where the distance from first
// is no multiple of the unit or is too large, or else len(wide).
func Narrow(steps []int32, wide []int64, first int64, d Divisor) int {
	steps = steps[:len(wide)]
	low := int64(1)<<d.shift - 1
	for i := narrowVector(steps, wide, first, d); i < len(wide); i++ {
		distance := wide[i] - first
		quotient := d.Quotient(distance)
		if distance&low != 0 || uint64(quotient)+d.limit > 2*d.limit {
			return i
		}
		steps[i] = int32(quotient)
	}
	return len(wide)
}

// Differences sets dst[i] to numbers[i+1] - numbers[i].
func Differences(dst, numbers []int32) {
	dst = dst[:len(numbers)-1]
	for i := differencesVector(dst, numbers); i < len(dst); i++ {
		dst[i] = numbers[i+1] - numbers[i]
	}
}

// Codes sets codes[i] to f.Code(numbers[i]). It returns the greatest code and how many are not zero.
func Codes(codes []uint32, numbers []int32, f Fold) (greatest uint32, nonzero int) {
	codes = codes[:len(numbers)]
	done, greatest, nonzero := codesVector(codes, numbers, f)
	for i := done; i < len(numbers); i++ {
		code := f.Code(numbers[i])
		codes[i], greatest = code, max(greatest, code)
		nonzero += int((code | -code) >> 31)
	}
	return greatest, nonzero
}

// Gather moves the codes that are not zero to the front, lists their places,
// and returns their number. places needs Slack.
func Gather(places, codes []uint32) int {
	places = places[:len(codes)+Slack]
	done, found := gatherVector(places, codes)
	for i := done; i < len(codes); i++ {
		code := codes[i]
		codes[found], places[found] = code, uint32(i)
		found += int((code | -code) >> 31)
	}
	return found
}

// Pack undoes Unpack: it writes one tier to packed, which needs Slack, and moves
// the numbers of the next tier to the front. It returns how many those are.
func Pack(packed []byte, numbers []uint32, t Tier) int {
	packed = packed[:t.Size(len(numbers))+Slack]
	done, deeper := packVector(packed, numbers, t)
	width, escape, keep, low := uint(t.Width), t.Escape(), t.Keep&31, uint32(1)<<t.Keep-1
	at := uint(t.Size(done))
	var pending uint64
	var filled uint
	for _, number := range numbers[done:] {
		excess := number - escape
		numbers[deeper] = excess >> keep
		deeper += int((uint64(escape) - 1 - uint64(number)) >> 63)
		pending |= uint64(min(number, escape+excess&low)) << (filled & 63)
		binary.LittleEndian.PutUint32(packed[at:at+4], uint32(pending))
		filled += width
		at, pending, filled = at+filled/8, pending>>(filled&56), filled%8
	}
	return deeper
}

package kernel

import (
	"encoding/binary"
	"math"
)

// Unpack fills numbers from one tier, in place: the last `deeper` elements hold
// the numbers of the next tier. It reports whether the escapes used exactly
// those. packed needs Slack, and numbers needs Slack beyond twice its length.
func Unpack(numbers []uint32, deeper int, packed []byte, t Tier) bool {
	n := len(numbers)
	next := numbers[n-deeper : 2*n+Slack]
	packed = packed[:t.Size(n)+Slack]
	if level > Plain {
		return unpackVector(numbers, next, packed, t) == deeper
	}
	width, mask, escape, keep := uint(t.Width), uint32(1)<<t.Width-1, t.Escape(), t.Keep&31
	var bit, used uint
	for i := range numbers {
		code := binary.LittleEndian.Uint32(packed[bit/8:bit/8+4]) >> (bit % 8) & mask
		escaped := (escape - 1 - code) >> 31
		numbers[i] = code + next[used]<<keep&-escaped
		used += uint(escaped)
		bit += width
	}
	return int(used) == deeper
}

// Accumulate sets sums to the running total of the codes' numbers. Both need Slack.
func Accumulate(sums []int32, codes []uint32, f Fold) {
	if level > Plain {
		accumulateVector(sums[:len(codes)+Slack], codes[:len(codes)+Slack], len(codes), f)
		return
	}
	var sum int32
	sums = sums[:len(codes)]
	for i, code := range codes {
		sum += f.Number(code)
		sums[i] = sum
	}
}

// Offset adds unit times the codes' numbers to dst.
func Offset(dst []int64, codes []uint32, f Fold, unit int64) {
	dst = dst[:len(codes)]
	for i := offsetVector(dst, codes, f, unit); i < len(codes); i++ {
		dst[i] += unit * int64(f.Number(codes[i]))
	}
}

// Ramp sets dst[i] to first + step*i.
func Ramp(dst []int64, first, step int64) {
	if len(dst) >= 8 && level > Plain {
		rampVector(dst, first, step)
		return
	}
	for i := range dst {
		dst[i] = first
		first += step
	}
}

// Widen sets dst[i] to first + unit*steps[i].
func Widen(dst []int64, steps []int32, first, unit int64) {
	dst = dst[:len(steps)]
	for i := widenVector(dst, steps, first, unit); i < len(steps); i++ {
		dst[i] = first + unit*int64(steps[i])
	}
}

// Floats sets dst[i] to d.Float(first + unit*steps[i]).
func Floats(dst []float64, steps []int32, first, unit int64, d Decimal) {
	dst = dst[:len(steps)]
	for i := floatsVector(dst, steps, first, unit, d); i < len(steps); i++ {
		dst[i] = d.Float(first + unit*int64(steps[i]))
	}
}

// Reduce returns the least, the greatest and the sum of up to 65,535 numbers.
func Reduce(numbers []int32) (least, greatest int32, sum int64) {
	if len(numbers) >= 8 && level > Plain {
		return reduceVector(numbers)
	}
	least, greatest = math.MaxInt32, math.MinInt32
	for _, number := range numbers {
		least, greatest, sum = min(least, number), max(greatest, number), sum+int64(number)
	}
	return least, greatest, sum
}

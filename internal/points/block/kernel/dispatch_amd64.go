//go:build !purego

package kernel

import (
	"math"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// Decoding has AVX2 and AVX-512 forms, and encoding only AVX-512 ones. A
// function that returns `done` leaves the elements from there on to plain Go.

func detect() Level {
	x := &cpu.X86
	switch {
	case !x.HasAVX2 || !x.HasFMA || !x.HasBMI2 || !x.HasPOPCNT:
		return Plain
	case x.HasAVX512F && x.HasAVX512BW && x.HasAVX512DQ && x.HasAVX512VL && x.HasAVX512VBMI:
		return AVX512
	default:
		return AVX2
	}
}

// spreads[width] takes 16 packed codes to the low bits of 16 lanes.
var spreads = func() (table [MaxWidth + 1]struct {
	bytes  [64]byte
	shifts [16]uint32
}) {
	for width := range table {
		for i := range 64 {
			bit := i / 4 * width
			table[width].bytes[i], table[width].shifts[i/4] = byte(bit/8+i%4), uint32(bit%8)
		}
	}
	return table
}()

// expansions[mask] sends consecutive lanes to those set in mask, which AVX2 has no instruction for.
//
//nolint:unused // the assembly reads it
var expansions = func() (table [256][8]byte) {
	for mask := range table {
		for lane := range 8 {
			table[mask][lane] = byte(bits.OnesCount(uint(mask & (1<<lane - 1))))
		}
	}
	return table
}()

//nolint:unused // the assembly reads it
var laneNumbers = [16]uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

// Sixteen lanes from lastLanes[n] mask the last n.
//
//nolint:unused // the assembly reads it
var lastLanes = [32]int32{16: -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1}

func unpackVector(numbers, next []uint32, packed []byte, t Tier) int {
	unpack := unpackAVX2
	if level == AVX512 {
		unpack = unpackAVX512
	}
	return unpack(&numbers[0], &next[0], &packed[0], &spreads[t.Width].bytes[0], len(numbers), t.Width, t.Keep, t.Escape())
}

func accumulateVector(sums []int32, codes []uint32, n int, f Fold) {
	if level == AVX512 {
		accumulateAVX512(&sums[0], &codes[0], n, f.Center, f.Zigzag)
	} else {
		accumulateAVX2(&sums[0], &codes[0], n, f.Center, f.Zigzag)
	}
}

// shortVector counts the times before from, among the first so many. It has done nothing unless ok.
func shortVector(times []int64, values []float64, s *Short, from int64) (before uint32, among int, ok bool) {
	n, r, short, single := len(times), s.Decimal.reciprocal(), (*byte)(unsafe.Pointer(s)), s.Decimal.Rounding == Single
	if level == AVX512 {
		return shortAVX512(&times[0], &values[:n][0], n, short, r.high, r.low, from, s.Even, single), 16, true
	}
	if !s.Digits.hasSlack(n) || !s.Even && (!s.Moves.hasSlack(n) || s.Unit != int64(int32(s.Unit))) {
		return 0, 0, false
	}
	if room := (n + 7) &^ 7; room <= min(cap(times), cap(values)) {
		return shortAVX2(&times[0], &values[0], n, short, r.high, r.low, from, s.Even, single), room - 8, true
	}
	return shortAside(times, values, s, from)
}

func (q *Deltas) hasSlack(n int) bool { return n*int(q.Width)>>3+16 <= cap(q.Packed) }

// shortAside is for columns that have no room for a whole last vector.
func shortAside(times []int64, values []float64, s *Short, from int64) (before uint32, among int, ok bool) {
	var timeRoom [fewForAVX2]int64
	var valueRoom [fewForAVX2]float64
	if n := len(times); n <= fewForAVX2 {
		before, among, ok = shortVector(timeRoom[:n], valueRoom[:n], s, from)
		copy(times, timeRoom[:])
		copy(values, valueRoom[:])
	}
	return before, among, ok
}

func flatVector(times []int64, values []float64, words []uint32, f *Flat) {
	r, flat, shift, bias := f.Decimal.reciprocal(), (*byte)(unsafe.Pointer(f)), uint64(f.Shift&63), float64(1<<52-f.LeastDigits)
	if level == AVX512 {
		flatAVX512(&times[0], &values[0], &words[0], len(times), flat, shift, 1<<shift-1, bias, r.high, r.low, f.Words == 2, f.Decimal.Rounding == Single)
	} else {
		flatAVX2(&times[0], &values[0], &words[0], len(times), flat, shift, 1<<shift-1, bias, r.high, r.low, f.Words == 2, f.Decimal.Rounding == Single)
	}
}

// factor splits a unit for a 32-bit multiplication and a shift. Any whole number of seconds up to a thousand fits.
func factor(unit int64) (odd, shift uint64, ok bool) {
	shift = uint64(bits.TrailingZeros64(uint64(unit)))
	odd = uint64(unit) >> shift
	return odd, shift, odd <= math.MaxInt32 && level > Plain
}

func offsetVector(dst []int64, codes []uint32, f Fold, unit int64) (done int) {
	odd, shift, ok := factor(unit)
	if done = len(codes) &^ 15; done == 0 || !ok {
		return 0
	}
	if level == AVX512 {
		offsetAVX512(&dst[0], &codes[0], done, f.Center, f.Zigzag, odd, shift)
	} else {
		offsetAVX2(&dst[0], &codes[0], done, f.Center, f.Zigzag, odd, shift)
	}
	return done
}

func rampVector(dst []int64, first, step int64) {
	if level == AVX512 {
		rampAVX512(&dst[0], len(dst), first, step)
	} else {
		rampAVX2(&dst[0], len(dst), first, step)
	}
}

func widenVector(dst []int64, steps []int32, first, unit int64) (done int) {
	odd, shift, ok := factor(unit)
	if len(steps) < 8 || !ok {
		return 0
	}
	if level == AVX512 {
		widenAVX512(&dst[0], &steps[0], len(steps), first, odd, shift)
	} else {
		widenAVX2(&dst[0], &steps[0], len(steps), first, odd, shift)
	}
	return len(steps)
}

func floatsVector(dst []float64, steps []int32, first, unit int64, d Decimal) (done int) {
	// Within these bounds any step gives exact digits, so even a forged block decodes alike everywhere.
	if level == Plain || len(steps) < 8 || uint64(unit) > 1<<21 || first > MaxDigits || first < -MaxDigits {
		return 0
	}
	r := d.reciprocal()
	if level == AVX512 {
		floatsAVX512(&dst[0], &steps[0], len(steps), float64(first), float64(unit), r.high, r.low, d.Rounding == Single)
	} else {
		floatsAVX2(&dst[0], &steps[0], len(steps), float64(first), float64(unit), r.high, r.low, d.Rounding == Single)
	}
	return len(steps)
}

func reduceVector(numbers []int32) (least, greatest int32, sum int64) {
	var wrapped uint32
	var upper int32
	if level == AVX512 && len(numbers) >= 16 {
		least, greatest, wrapped, upper = reduceAVX512(&numbers[0], len(numbers))
	} else {
		least, greatest, wrapped, upper = reduceAVX2(&numbers[0], len(numbers))
	}
	return least, greatest, int64(upper)<<16 + int64(wrapped-uint32(upper)<<16)
}

// whole returns how many of n elements the AVX-512 encoding loops take.
func whole(n, lanes int) int {
	if level < AVX512 {
		return 0
	}
	return n &^ (lanes - 1)
}

func quantizeVector(digits []int64, misses []uint32, values []float64, d Decimal) (done, missed int) {
	if done = whole(len(values), 8); done > 0 {
		r := d.reciprocal()
		missed = quantizeAVX512(&digits[0], &misses[0], &values[0], done, r.power, MaxDigits, r.high, r.low, d.Rounding == Single)
	}
	return done, missed
}

func narrowVector(steps []int32, wide []int64, first int64, d Divisor) (done int) {
	if done = whole(len(wide), 8); done > 0 {
		done = narrowAVX512(&steps[0], &wide[0], done, first, d.shift, 1<<d.shift-1, d.inverse, d.limit)
	}
	return done
}

func differencesVector(dst, numbers []int32) (done int) {
	if done = whole(len(dst), 16); done > 0 {
		differencesAVX512(&dst[0], &numbers[0], done)
	}
	return done
}

func codesVector(codes []uint32, numbers []int32, f Fold) (done int, greatest uint32, nonzero int) {
	if done = whole(len(numbers), 16); done > 0 {
		greatest, nonzero = codesAVX512(&codes[0], &numbers[0], done, f.Center, f.Zigzag)
	}
	return done, greatest, nonzero
}

func gatherVector(places, codes []uint32) (done, found int) {
	if done = whole(len(codes), 16); done > 0 {
		found = gatherAVX512(&places[0], &codes[0], done)
	}
	return done, found
}

func packVector(packed []byte, numbers []uint32, t Tier) (done, deeper int) {
	if done = whole(len(numbers), 16); done == 0 || t.Width > 8 {
		return 0, 0
	}
	return done, packAVX512(&packed[0], &numbers[0], done, t.Width, t.Keep, t.Escape(), (1<<t.Width-1)*0x0101010101010101)
}

// Prefetch asks the processor for some words, at least one, which are soon to be read.
func Prefetch(words []uint32) { prefetchLines(&words[0], 4*len(words)) }

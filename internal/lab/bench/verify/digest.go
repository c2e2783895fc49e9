// Package verify checks answers against the generator and the record of writes.
//
// While a query is timed, its points are only folded into a count and a
// checksum for each series. Those at or after the query's horizon, whose writes
// may still be under way, are kept instead. The comparison comes afterwards.
package verify

import "math"

// digest is a count and a checksum. Digests add, so that of a window is the
// difference of two running totals. Order is checked apart.
type digest struct {
	count int64
	sum   uint64
}

func (d digest) plus(other digest) digest  { return digest{d.count + other.count, d.sum + other.sum} }
func (d digest) minus(other digest) digest { return digest{d.count - other.count, d.sum - other.sum} }

// precision says how values are compared.
type precision bool

// thousandths is for a store that keeps only about twelve digits. Otherwise every bit counts.
const thousandths precision = true

// Adding roundingTrick to a float64 leaves the nearest integer in its low bits.
// The bias moves the tie away from one half, where float32 values often lie.
const roundingBias, roundingTrick = -0.001, 3 << 51

func (p precision) of(value float64) uint64 {
	if p == thousandths {
		// The conversion forbids a fused multiply and add, which would round differently.
		value = float64(value*1000) + roundingBias + roundingTrick
	}
	return math.Float64bits(value)
}

// foldPlain digests points, and reports whether their times strictly ascend from after.
func (p precision) foldPlain(after int64, times []int64, values []float64) (d digest, ascending bool) {
	values, ascending = values[:len(times)], true
	for i, time := range times {
		x := uint64(time) ^ p.of(values[i])
		d.sum += x + (x>>32)*(x&math.MaxUint32)
		ascending, after = ascending && time > after, time
	}
	d.count = int64(len(times))
	return d, ascending
}

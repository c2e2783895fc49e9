// Package verify checks answers against the generator and the record of writes.
//
// While a query is timed, its points are only folded into a count and a
// checksum for each series. Those at or after the query's horizon, whose writes
// may still be under way, are kept instead. The comparison comes afterwards.
package verify

import (
	"math"
	"math/bits"
)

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

func (p precision) of(value float64) uint64 {
	if p == thousandths {
		// Just under a half, because float32 values often lie exactly on one.
		return uint64(int64(math.Floor(value*1000 + 0.499)))
	}
	return math.Float64bits(value)
}

func pointHash(time int64, value uint64) uint64 {
	hi, lo := bits.Mul64(uint64(time), ^value)
	return hi ^ lo
}

// fold digests points, and reports whether their times strictly ascend from after.
// It is the only work on each point inside the timed part of a query.
func (p precision) fold(after int64, times []int64, values []float64) (d digest, ascending bool) {
	values = values[:len(times)]
	var sum uint64
	if p == thousandths {
		for i, time := range times {
			if time <= after {
				return d, false
			}
			sum, after = sum+pointHash(time, thousandths.of(values[i])), time
		}
		return digest{int64(len(times)), sum}, true
	}
	// Four at a time takes a third less than the plain loop.
	i := 0
	for ; i+4 <= len(times); i += 4 {
		t, v := times[i:i+4:i+4], values[i:i+4:i+4]
		if t[0] <= after || t[1] <= t[0] || t[2] <= t[1] || t[3] <= t[2] {
			return d, false
		}
		sum += pointHash(t[0], math.Float64bits(v[0])) + pointHash(t[1], math.Float64bits(v[1])) +
			pointHash(t[2], math.Float64bits(v[2])) + pointHash(t[3], math.Float64bits(v[3]))
		after = t[3]
	}
	for ; i < len(times); i++ {
		if times[i] <= after {
			return d, false
		}
		sum, after = sum+pointHash(times[i], math.Float64bits(values[i])), times[i]
	}
	return digest{int64(len(times)), sum}, true
}

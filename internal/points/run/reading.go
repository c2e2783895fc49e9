package run

import (
	"iter"
	"math"

	"meterline/internal/points/block"
)

// Reading is one point of a series.
type Reading struct {
	Time  int64
	Value float64
}

// Finite reports whether a value is neither infinite nor NaN.
func Finite(value float64) bool { return math.Abs(value) <= math.MaxFloat64 }

// FiniteRuns gives the stretches of some points that have only finite values.
func FiniteRuns(times []int64, values []float64) iter.Seq[Points] {
	return func(yield func(Points) bool) {
		if len(times) > 1 && Finite(block.SumOf(values)) {
			yield(Points{Times: times, Values: values})
			return
		}
		for end := 0; end < len(times); end++ {
			first := end
			for end < len(times) && Finite(values[end]) {
				end++
			}
			if end > first && !yield(Points{Times: times[first:end], Values: values[first:end]}) {
				return
			}
		}
	}
}

// At returns point i.
func (p *Points) At(i int) Reading { return Reading{p.Times[i], p.Values[i]} }

// Cut returns the points from <= i < to, which share its memory.
func (p *Points) Cut(from, to int) Points {
	return Points{Times: p.Times[from:to], Values: p.Values[from:to]}
}

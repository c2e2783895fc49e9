package block

import (
	"math"
	"slices"

	"meterline/internal/block/kernel"
)

// Sums holds the count and the sum of each of some buckets, as Summarize would give them.
// It suits buckets of a few points, since each costs one subtraction of running totals.
type Sums struct {
	Counts, Sums []float64
	// Plain says that every sum is finite, and none is -0.
	Plain bool
}

// Reset empties s and keeps its memory.
func (s *Sums) Reset() { s.Counts, s.Sums, s.Plain = s.Counts[:0], s.Sums[:0], false }

// Set sums the points of a verified block between each of one or more edges and the next.
func (s *Sums) Set(b Block, edges []int64) error {
	s.Reset()
	var r reader
	if !r.readHeader(b) {
		return errUnreadable
	}
	d := r.decoder()
	defer d.close()
	var v valueColumn
	cuts := d.cutValues(&v, edges)
	if len(cuts) == 0 {
		return errUnreadable
	}
	n := len(cuts) - 1
	s.Counts, s.Sums, s.Plain = slices.Grow(s.Counts, n)[:n], slices.Grow(s.Sums, n)[:n], v.ordered()
	if start, end := cuts[0], cuts[n]; v.exact() && start < end {
		// Running totals wrap at 32 bits, so their differences are right only while the true ones fit.
		least, greatest, _ := kernel.Reduce(v.steps[start:end])
		if max(-int64(least), int64(greatest))*int64(end-start) <= math.MaxInt32 {
			running := signed(d.codes[stepsLead:])
			running[0] = 0
			kernel.Accumulate(running[1:], unsigned(v.steps[start:end]), kernel.Fold{})
			s.subtract(&v, cuts, running)
			return nil
		}
	}
	for i := range n {
		from, to := int(cuts[i]), int(cuts[i+1])
		switch s.Counts[i] = float64(to - from); {
		case from == to:
			s.Sums[i] = 0
		case v.ordered() && !v.exact():
			s.Sums[i] = sumOf(d.plain[from:to])
		default:
			s.Sums[i] = d.summarize(&v, from, to).Sum
		}
	}
	return nil
}

func (s *Sums) subtract(v *valueColumn, cuts, running []int32) {
	first, unit, power, start := v.first, v.unit, v.decimal.Power(), cuts[0]
	from, before, counts, sums := start, int32(0), s.Counts[:len(cuts)-1], s.Sums[:len(cuts)-1]
	for i, to := range cuts[1:] {
		count, through := int64(to-from), running[to-start]
		counts[i], sums[i] = float64(count), float64(first*count+unit*int64(through-before))/power
		from, before = to, through
	}
}

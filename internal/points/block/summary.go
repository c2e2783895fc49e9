package block

import (
	"slices"

	"meterline/internal/points/block/kernel"
)

// Summary describes a run of values. Min, Max, First and Last are among them,
// bit for bit, except that a NaN anywhere makes Min and Max NaN, as the built-in
// min and max do.
//
// Where a block holds plain decimals, Sum adds them exactly and rounds at the
// end, so 0.1 and 0.2 give 0.3. Otherwise it adds the floats.
// Either way it is within Count * 2^-52 * (the sum of the values' sizes) of the
// true sum, but its last bits can depend on how the points were cut into blocks.
type Summary struct {
	Count                      int
	Min, Max, Sum, First, Last float64
}

// Merge extends s by a run that comes after it. Either may be empty.
func (s *Summary) Merge(later Summary) {
	switch {
	case later.Count == 0:
	case s.Count == 0:
		*s = later
	default:
		s.Count, s.Sum, s.Last = s.Count+later.Count, s.Sum+later.Sum, later.Last
		s.Min, s.Max = min(s.Min, later.Min), max(s.Max, later.Max)
	}
}

// SummaryOf describes plain values.
func SummaryOf(values []float64) Summary {
	if len(values) == 0 {
		return Summary{}
	}
	least, greatest, sum := values[0], values[0], values[0]
	for _, value := range values[1:] {
		// Comparing first keeps the slow cases of min and max, NaN and zero, off the usual path.
		if !(value > least) {
			least = min(least, value)
		}
		if !(value < greatest) {
			greatest = max(greatest, value)
		}
		sum += value
	}
	return Summary{len(values), least, greatest, sum, values[0], values[len(values)-1]}
}

// Summary describes all values of a verified block. Long blocks of decimals
// store it; others are unpacked. Its Count is 0 if the block is unreadable.
func (b Block) Summary() Summary {
	var r reader
	if !r.readHeader(b) {
		return Summary{}
	}
	return r.summary()
}

func (r *reader) summary() Summary {
	var stored, v valueColumn
	if ahead := *r; ahead.valuesHead(&stored)&formSummary != 0 {
		if t := ahead.totals(); !ahead.bad {
			return stored.describe(r.header.count, t)
		}
	}
	d := r.decoder()
	defer d.close()
	if d.summable(&v); d.bad {
		return Summary{}
	}
	return d.summarize(&v, 0, d.header.count)
}

// Summarize merges the points of a verified block into buckets: buckets[i] gets
// those with edges[i] <= time < edges[i+1]. Edges ascend, and there is one more
// of them than of buckets. Call it on a series' blocks in time order. It is
// faster than Decode, as it turns only the results into floats.
func (b Block) Summarize(edges []int64, buckets []Summary) error {
	var r reader
	if !r.readHeader(b) {
		return errUnreadable
	}
	first, onEdge := slices.BinarySearch(edges, r.header.first)
	if !onEdge {
		first--
	}
	if 0 <= first && first+1 < len(edges) && r.header.last < edges[first+1] {
		s := r.summary()
		if s.Count == 0 {
			return errUnreadable
		}
		buckets[first].Merge(s)
		return nil
	}
	first = max(first, 0)
	after, _ := slices.BinarySearch(edges, r.header.last)
	d := r.decoder()
	defer d.close()
	var values valueColumn
	cuts := d.cutValues(&values, edges[first:min(after+2, len(edges))])
	for i := 1; i < len(cuts); i++ {
		if cuts[i] > cuts[i-1] {
			buckets[first+i-1].Merge(d.summarize(&values, int(cuts[i-1]), int(cuts[i])))
		}
	}
	return d.err()
}

// cutValues reads the rest of a block, and returns how many points lie before each edge. It returns nothing if d is bad.
func (d *decoder) cutValues(v *valueColumn, edges []int64) []int32 {
	d.summable(v)
	if d.counts = d.cuts(d.counts[:0], edges); !d.finished() {
		return nil
	}
	return d.counts
}

// summable reads the values, as far as summarize needs them.
func (d *decoder) summable(v *valueColumn) {
	if d.values(v); !v.exact() {
		d.floats(v, d.plain[:d.header.count])
	}
}

func (d *decoder) summarize(v *valueColumn, from, to int) Summary {
	if !v.ordered() {
		return SummaryOf(d.plain[from:to])
	}
	s := v.describe(to-from, v.reduce(from, to))
	if !v.exact() {
		s.Sum = SumOf(d.plain[from:to])
	}
	return s
}

// SumOf adds values in four lanes, so that each addition need not wait for the last.
func SumOf(values []float64) float64 {
	var a, b, c, d float64
	for ; len(values) >= 4; values = values[4:] {
		a, b, c, d = a+values[0], b+values[1], c+values[2], d+values[3]
	}
	for _, value := range values {
		a += value
	}
	return a + b + (c + d)
}

// totals are a summary in digits, counted from the column's first.
type totals struct{ least, greatest, sum, first, last int64 }

func (c *column) reduce(from, to int) totals {
	least, greatest, sum := kernel.Reduce(c.steps[from:to])
	return totals{c.unit * int64(least), c.unit * int64(greatest), c.unit * sum, c.unit * int64(c.steps[from]), c.unit * int64(c.steps[to-1])}
}

func (v *valueColumn) describe(count int, t totals) Summary {
	value := func(distance int64) float64 { return v.decimal.Float(v.first + distance) }
	return Summary{count, value(t.least), value(t.greatest), v.sum(count, t.sum), value(t.first), value(t.last)}
}

func (v *valueColumn) sum(count int, distances int64) float64 {
	return float64(v.first*int64(count)+distances) / v.decimal.Power()
}

func (e *encoder) summary(c column) {
	t := c.reduce(0, len(c.steps))
	for _, total := range [...]int64{t.least, t.greatest, t.sum, t.last} {
		e.varint(total)
	}
}

func (c *cursor) totals() totals {
	return totals{least: c.varint(), greatest: c.varint(), sum: c.varint(), last: c.varint()}
}

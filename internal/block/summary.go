package block

import (
	"slices"

	"meterline/internal/block/kernel"
)

// Summary describes a run of values. Min, Max, First and Last are among them,
// bit for bit, except that a NaN anywhere makes Min and Max NaN, as the built-in
// min and max do.
//
// Where a block holds plain decimals, Sum adds them exactly and rounds at the
// end, so 0.1 and 0.2 give 0.3. Otherwise it adds the floats in time order.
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
	i, onEdge := slices.BinarySearch(edges, r.header.first)
	if onEdge {
		i++
	}
	if 0 < i && i < len(edges) && r.header.last < edges[i] {
		s := r.summary()
		if s.Count == 0 {
			return errUnreadable
		}
		buckets[i-1].Merge(s)
		return nil
	}
	d := r.decoder()
	defer d.close()
	var values valueColumn
	d.summable(&values)
	times := d.wide[:d.header.count]
	if d.times(times); !d.finished() {
		return errUnreadable
	}
	for from, length := 0, 1; i < len(edges) && from < len(times); i++ {
		length = countBefore(times[from:], edges[i], max(1, length))
		if i > 0 && length > 0 {
			buckets[i-1].Merge(d.summarize(&values, from, from+length))
		}
		from += length
	}
	return nil
}

// countBefore counts the times before edge. Buckets tend to be alike, so it starts from a guess.
func countBefore(times []int64, edge int64, guess int) int {
	const reach = 4
	for tries := 0; tries < reach && 0 < guess && guess < len(times); tries++ {
		switch {
		case times[guess] < edge:
			guess++
		case times[guess-1] >= edge:
			guess--
		default:
			return guess
		}
	}
	count, _ := slices.BinarySearch(times, edge)
	return count
}

// summable reads the values, as far as summarize needs them.
func (d *decoder) summable(v *valueColumn) {
	if d.values(v); !v.exact() {
		d.floats(v, d.plain[:d.header.count])
	}
}

func (d *decoder) summarize(v *valueColumn, from, to int) Summary {
	if !v.exact() {
		return SummaryOf(d.plain[from:to])
	}
	return v.describe(to-from, v.reduce(from, to))
}

// totals are a summary in digits, counted from the column's first.
type totals struct{ least, greatest, sum, first, last int64 }

func (c *column) reduce(from, to int) totals {
	least, greatest, sum := kernel.Reduce(c.steps[from:to])
	return totals{c.unit * int64(least), c.unit * int64(greatest), c.unit * sum, c.unit * int64(c.steps[from]), c.unit * int64(c.steps[to-1])}
}

func (v *valueColumn) describe(count int, t totals) Summary {
	value := func(distance int64) float64 { return v.decimal.Float(v.first + distance) }
	sum := float64(v.first*int64(count)+t.sum) / v.decimal.Power()
	return Summary{count, value(t.least), value(t.greatest), sum, value(t.first), value(t.last)}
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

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
	d := openDecoder(b)
	defer d.close()
	if d.bad {
		return Summary{}
	}
	start := d.at
	var s Summary
	if v, form := d.valuesHead(); form&formSummary != 0 {
		s = d.summary(v)
	} else {
		d.at = start
		v = d.summable()
		s = d.summarize(&v, 0, d.header.count)
	}
	if d.bad {
		return Summary{}
	}
	return s
}

// Summarize merges the points of a verified block into buckets: buckets[i] gets
// those with edges[i] <= time < edges[i+1]. Edges ascend, and there is one more
// of them than of buckets. Call it on a series' blocks in time order. It is
// faster than Decode, as it turns only the results into floats.
func (b Block) Summarize(edges []int64, buckets []Summary) error {
	first, last := b.Times()
	i, onEdge := slices.BinarySearch(edges, first)
	if onEdge {
		i++
	}
	if 0 < i && i < len(edges) && last < edges[i] {
		s := b.Summary()
		if s.Count == 0 {
			return errUnreadable
		}
		buckets[i-1].Merge(s)
		return nil
	}
	d := openDecoder(b)
	defer d.close()
	if d.bad {
		return errUnreadable
	}
	values, times, n := d.summable(), d.times(), d.header.count
	if !d.finished() {
		return errUnreadable
	}
	for from, length := 0, 1; i < len(edges) && from < n; i++ {
		to := times.search(edges[i], from, n, length)
		if i > 0 && to > from {
			buckets[i-1].Merge(d.summarize(&values, from, to))
		}
		from, length = to, max(1, to-from)
	}
	return nil
}

// search returns the first place in [from, to] whose integer is at least edge.
// Buckets tend to be alike, so it first tries `hint` places on.
func (c *column) search(edge int64, from, to, hint int) int {
	if place := from + hint; place < to && c.at(place) >= edge && c.at(place-1) < edge {
		return place
	}
	for from < to {
		if middle := (from + to) / 2; c.at(middle) < edge {
			from = middle + 1
		} else {
			to = middle
		}
	}
	return from
}

// summable reads the values, as far as summarize needs them.
func (d *decoder) summable() valueColumn {
	v := d.values()
	if !v.exact() {
		d.floats(v, d.plain[:d.header.count])
	}
	return v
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

func (d *decoder) summary(v valueColumn) Summary {
	return v.describe(d.header.count, totals{least: d.varint(), greatest: d.varint(), sum: d.varint(), last: d.varint()})
}

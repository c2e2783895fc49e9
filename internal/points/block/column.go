package block

import (
	"math/bits"

	"meterline/internal/points/block/kernel"
)

// A column is integers: first + unit*step, where the first step is zero. All
// its arithmetic wraps, so any int64s can be stored.
type column struct {
	first, unit int64
	// One of these is set. Narrow steps are what the vector loops handle.
	steps []int32
	wide  []int64
}

// layout says how a column's steps are stored.
type layout byte

const (
	deltaLayout  layout = iota // a list of differences
	trendLayout                // a list of differences of differences, for registers
	offsetLayout               // differences along a grid, then each step's offset from it
	wideLayout                 // 64-bit differences
	layoutBits   = 2
)

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func magnitude(number int64) uint64 { return uint64(max(number, -number)) }

// narrow returns the column of two or more integers with the largest unit. It
// has no steps if they do not fit in 32 bits; the unit is then not settled.
func (e *encoder) narrow(integers []int64) column {
	c := column{first: integers[0], steps: e.steps[:len(integers)]}
	unit := magnitude(integers[1] - c.first)
	for i := 2; i < len(integers) && (unit == 0 || i < 5 && unit > 1); i++ {
		unit = gcd(magnitude(integers[i]-c.first), unit)
	}
	for unit = max(unit, 1); ; {
		stop := kernel.Narrow(c.steps, integers, c.first, kernel.NewDivisor(unit))
		if stop == len(integers) {
			c.unit = int64(unit)
			return c
		}
		smaller := gcd(magnitude(integers[stop]-c.first), unit)
		if smaller == unit {
			return column{first: c.first, unit: int64(unit), wide: integers}
		}
		unit = smaller
	}
}

// settle gives a wide column a unit that divides every difference.
func (c *column) settle() {
	unit := uint64(c.unit)
	for i := 1; i < len(c.wide) && unit > 1; i++ {
		unit = gcd(magnitude(c.wide[i]-c.wide[i-1]), unit)
	}
	c.unit = int64(unit)
}

func (e *encoder) differences(c column) []int32 {
	deltas := e.deltas[:len(c.steps)-1]
	kernel.Differences(deltas, c.steps)
	return deltas
}

// columnHead stores the unit in multiples of scale.
func (e *encoder) columnHead(l layout, unit, scale int64) {
	const large = 0xff >> layoutBits
	multiple := uint64(unit) / uint64(scale)
	if multiple < large {
		e.byte(byte(l) | byte(multiple)<<layoutBits)
		return
	}
	e.byte(byte(l))
	e.uvarint(multiple)
}

// wideColumn appends a settled wide column.
func (e *encoder) wideColumn(c column, scale int64) {
	e.columnHead(wideLayout, c.unit, scale)
	divisor := kernel.NewDivisor(uint64(c.unit))
	deltas := e.deltas64[:len(c.wide)-1]
	for i := range deltas {
		deltas[i] = divisor.Quotient(c.wide[i+1] - c.wide[i])
	}
	var room [sampleSize]int64
	sorted := sample(&room, deltas)
	center := sorted[len(sorted)/2]
	e.varint(center)
	for i, delta := range deltas {
		deltas[i] = int64(zigzag(delta - center))
	}
	e.wideList(deltas)
}

// valueColumn appends all of a column but its first integer.
func (e *encoder) valueColumn(c column) {
	if c.steps == nil {
		c.settle()
		e.wideColumn(c, 1)
		return
	}
	deltas, l := e.differences(c), deltaLayout
	fold := chooseFold(deltas)
	if hasTrend(deltas, fold) {
		second := e.spare[:len(deltas)]
		second[0] = deltas[0]
		kernel.Differences(second[1:], deltas)
		deltas, l, fold = second, trendLayout, chooseFold(second)
	}
	e.columnHead(l, c.unit, 1)
	e.list(deltas, fold)
}

// hasTrend reports whether a difference is better guessed by the one before than by the usual one.
func hasTrend(deltas []int32, fold kernel.Fold) bool {
	const looks = 64
	if len(deltas) < looks || fold.Center == 0 && fold.Zigzag == 1 {
		return false
	}
	gain := 0
	for i, stride := 1, len(deltas)/looks|1; i < len(deltas); i += stride {
		gain += bits.Len32(fold.Code(deltas[i])) - bits.Len32(kernel.Fold{Center: deltas[i-1], Zigzag: 1}.Code(deltas[i]))
	}
	return gain > looks/4
}

func (d *decoder) columnHead(scale int64) (l layout, unit int64) {
	head := d.byte()
	if unit = int64(head >> layoutBits); unit == 0 {
		unit = int64(d.uvarint())
	}
	return layout(head & (1<<layoutBits - 1)), unit * scale
}

func (d *decoder) wideColumn(dst []int64, first, unit int64) {
	center := d.varint()
	d.wideList(dst[1:])
	dst[0] = first
	for i, code := range dst[1:] {
		first += (unzigzag(uint64(code)) + center) * unit
		dst[i+1] = first
	}
}

// accumulate turns a list that was read into buffer[stepsLead+1:] into a
// column's steps. Working in place spares the first-level cache.
func (d *decoder) accumulate(deltas *list, buffer *listRoom) []int32 {
	steps := buffer[stepsLead : stepsLead+d.header.count]
	steps[0] = 0
	kernel.Accumulate(signed(steps[1:]), deltas.spread(steps[1:], len(steps)-1), deltas.fold)
	return signed(steps)
}

// valueColumn reads all of c but its first integer.
func (d *decoder) valueColumn(c *column) {
	n := d.header.count
	if n == 1 {
		c.unit, c.steps = 1, signed(append(d.valueSteps[:0], 0))
		return
	}
	var l layout
	if l, c.unit = d.columnHead(1); l == wideLayout {
		c.wide = d.wide[:n]
		d.wideColumn(c.wide, c.first, c.unit)
		return
	}
	d.require(l != offsetLayout)
	var deltas list
	d.list(&deltas, d.valueSteps[stepsLead+1:], n-1)
	if c.steps = d.accumulate(&deltas, &d.valueSteps); l == trendLayout {
		kernel.Accumulate(c.steps[1:], unsigned(c.steps[1:]), kernel.Fold{})
	}
}

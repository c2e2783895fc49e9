package block

import (
	"encoding/binary"
	"math"

	"meterline/internal/points/block/kernel"
)

// Values are a column of decimal digits where they can be, and else a column of
// their bit patterns. A value that its digits do not give back exactly, from
// float noise to a NaN, gets a patch: an amount to add to its bit pattern.
//
// They start with a form byte: the exponent in its low four bits, then these.
const (
	roundingShift = 4 // two bits: a kernel.Rounding, or rawBits
	rawBits       = 3
	formPatched   = 0x40
	formSummary   = 0x80

	// minSummarized is the least count at which a stored summary is worth its bytes.
	minSummarized = 512
)

// valueColumn is a block's values, short of turning them into floats.
type valueColumn struct {
	column
	decimal      kernel.Decimal
	raw, patched bool
}

func (e *encoder) rawValues(values []float64) {
	e.byte(rawBits << roundingShift)
	e.out = binary.LittleEndian.AppendUint64(e.out, math.Float64bits(values[0]))
	if len(values) > 1 {
		e.valueColumn(e.narrow(bitsOf(values)))
	}
}

// decimalValues appends values whose digits quantize has left in e.digits.
func (e *encoder) decimalValues(values []float64, decimal kernel.Decimal, misses []uint32) {
	digits, patches := e.digits[:len(values)], e.patches[:len(misses)]
	for i, place := range misses {
		if !isNear(decimal, values[place]) && place > 0 {
			digits[place] = digits[place-1] // an outlier must not disturb the differences
		}
		patches[i] = int64(zigzag(int64(math.Float64bits(values[place]) - math.Float64bits(decimal.Float(digits[place])))))
	}
	form := decimal.Exponent | byte(decimal.Rounding)<<roundingShift
	if len(misses) > 0 {
		form |= formPatched
	}
	var c column
	if len(values) > 1 {
		c = e.narrow(digits)
	}
	if v := (valueColumn{column: c, decimal: decimal, patched: len(misses) > 0}); v.exact() && len(values) >= minSummarized {
		form |= formSummary
	}
	e.byte(form)
	e.varint(digits[0])
	if form&formSummary != 0 {
		e.summary(c)
	}
	if len(values) > 1 {
		e.valueColumn(c)
	}
	if len(misses) > 0 {
		e.placeList(misses)
		e.wideList(patches)
	}
}

// ordered reports whether extremes can be taken over the steps alone.
func (v *valueColumn) ordered() bool { return v.steps != nil && !v.raw && !v.patched }

// exact reports whether sums can be, too.
func (v *valueColumn) exact() bool { return v.ordered() && v.decimal.Rounding != kernel.Single }

// values reads the values up to their patches, which floats reads.
func (d *decoder) values(v *valueColumn) {
	if d.valuesHead(v)&formSummary != 0 {
		d.totals()
	}
	d.valueColumn(&v.column)
}

// valuesHead fills in a zero v as far as its first integer.
func (r *reader) valuesHead(v *valueColumn) (form byte) {
	if r.header.clock == originClock {
		return 0
	}
	form = r.byte()
	v.decimal = kernel.Decimal{Exponent: form & kernel.MaxExponent, Rounding: kernel.Rounding(form >> roundingShift & 3)}
	v.raw, v.patched = form>>roundingShift&3 == rawBits, form&formPatched != 0
	if !v.raw {
		v.first = r.varint()
	} else if pattern := r.bytes(8); !r.bad {
		v.first = int64(binary.LittleEndian.Uint64(pattern))
	}
	return form
}

// floats writes out the values that d.values began to read.
func (d *decoder) floats(v *valueColumn, dst []float64) {
	patterns := bitsOf(dst)
	switch {
	case v.raw && v.steps != nil:
		kernel.Widen(patterns, v.steps, v.first, v.unit)
	case v.raw:
		copy(patterns, v.wide)
	case v.steps != nil:
		kernel.Floats(dst, v.steps, v.first, v.unit, v.decimal)
	default:
		for i, digits := range v.wide {
			dst[i] = v.decimal.Float(digits)
		}
	}
	if !v.patched {
		return
	}
	if places := d.placeList(d.patched[:], len(dst)); !d.bad {
		patches := d.wide[:len(places)]
		d.wideList(patches)
		for i, place := range places {
			patterns[place] += unzigzag(uint64(patches[i]))
		}
	}
}

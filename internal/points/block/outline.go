package block

import "slices"

// HasOnlyDecimals reports whether all values of a verified block are plain decimals, and so finite. It reads only the first bytes.
func (b Block) HasOnlyDecimals() bool {
	var r reader
	return r.readHeader(b) && r.onlyDecimals()
}

func (r *reader) onlyDecimals() bool {
	var v valueColumn
	r.valuesHead(&v)
	return !r.bad && !v.raw && !v.patched && r.header.clock != originClock
}

// AppendTimes appends the times of a verified block, without unpacking its values.
// It reports false, and appends nothing, unless the block HasOnlyDecimals that are easily passed over.
func (b Block) AppendTimes(times []int64) (_ []int64, ok bool) {
	var r reader
	if !r.readHeader(b) || !r.onlyDecimals() || r.header.count < 2 {
		return times, false
	}
	d := r.decoder()
	defer d.close()
	if l, _ := d.columnHead(1); l == wideLayout {
		return times, false
	}
	had, n := len(times), d.header.count
	d.skipList(n - 1)
	times = slices.Grow(times, n)
	if d.times(times[had : had+n]); !d.finished() {
		return times, false
	}
	return times[:had+n], true
}

// AppendValues is AppendTimes the other way round. It reports false, and appends nothing, unless the block HasOnlyDecimals.
func (b Block) AppendValues(values []float64) (_ []float64, ok bool) {
	var r reader
	if !r.readHeader(b) {
		return values, false
	} else if ahead := r; !ahead.onlyDecimals() {
		return values, false
	}
	d := r.decoder()
	defer d.close()
	var column valueColumn
	had, n := len(values), d.header.count
	values = slices.Grow(values, n)
	d.values(&column)
	if d.floats(&column, values[had:had+n]); d.bad {
		return values, false
	}
	return values[:had+n], true
}

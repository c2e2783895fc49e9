package batch

import (
	"bytes"
	"math"
	"slices"

	"meterline/internal/points/keys"
)

// Overlay is a batch whose values may be replaced by those that other batches have for the same keys.
type Overlay struct {
	original Batch
	span     keys.Span
	// points is decoded when first needed.
	points  Builder
	changed bool
}

// NewOverlay leaves b as it is.
func NewOverlay(b Batch) *Overlay {
	first, last := b.Bounds()
	last.Time++
	return &Overlay{original: b, span: keys.Span{Start: first, End: last}}
}

// Differs reports whether other has another value for any of its keys.
func (o *Overlay) Differs(other Batch) (differs bool) {
	if !o.changed {
		return differ(o.original, other)
	}
	o.eachDifference(other, func(*point, float64) { differs = true })
	return differs
}

// differ needs neither batch decoded in memory.
func differ(a, b Batch) bool {
	mine, theirs := a.Reader(), b.Reader()
	defer mine.finish()
	defer theirs.finish()
	for more := mine.Next() && theirs.Next(); more; {
		order := bytes.Compare(mine.Series(), theirs.Series())
		if order == 0 {
			times, values := mine.Points()
			otherTimes, otherValues := theirs.Points()
			for i, at := range times {
				if j, shared := slices.BinarySearch(otherTimes, at); shared && !sameBits(values[i], otherValues[j]) {
					return true
				}
			}
		}
		more = (order > 0 || mine.Next()) && (order < 0 || theirs.Next())
	}
	return false
}

// Adopt takes other's values for the keys that both have.
func (o *Overlay) Adopt(other Batch) {
	o.eachDifference(other, func(mine *point, theirs float64) { mine.value, o.changed = theirs, true })
}

// Changed reports whether it has adopted a value.
func (o *Overlay) Changed() bool { return o.changed }

// Batches returns all the points as they are now, and those that have their first values, or nil.
func (o *Overlay) Batches() (all, unchanged Batch) {
	var own Builder
	next := o.points.points
	for r := o.original.Reader(); r.Next(); {
		times, values := r.Points()
		for i, at := range times {
			if sameBits(next[i].value, values[i]) {
				own.Add(r.Series(), at, values[i])
			}
		}
		next = next[len(times):]
	}
	return o.points.encodeAll(), own.encodeAll()
}

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func (o *Overlay) eachDifference(other Batch, visit func(mine *point, theirs float64)) {
	if first, last := other.Bounds(); last.Less(o.span.Start) || !first.Less(o.span.End) {
		return
	}
	o.decode()
	mine := o.points.points
	for r := other.Reader(); r.Next(); {
		series := string(r.Series())
		for len(mine) > 0 && string(mine[0].series.of(o.points.names)) < series {
			mine = mine[1:]
		}
		times, values := r.Points()
		for len(mine) > 0 && len(times) > 0 && string(mine[0].series.of(o.points.names)) == series {
			switch {
			case times[0] < mine[0].time:
				times, values = times[1:], values[1:]
			case times[0] == mine[0].time && !sameBits(mine[0].value, values[0]):
				visit(&mine[0], values[0])
				fallthrough
			default:
				mine = mine[1:]
			}
		}
	}
}

func (o *Overlay) decode() {
	if o.points.Len() > 0 {
		return
	}
	for r := o.original.Reader(); r.Next(); {
		times, values := r.Points()
		for i, at := range times {
			o.points.Add(r.Series(), at, values[i])
		}
	}
}

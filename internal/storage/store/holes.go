package store

import (
	"slices"

	"meterline/internal/points/keys"
)

// Hole says that the writes with a log index in (Since, Through] are missing in Span.
type Hole struct {
	Span           keys.Span
	Since, Through uint64
}

// meets reports whether the hole may hide a selected point.
func (h Hole) meets(sel *keys.Selection) bool {
	part := *sel
	if part.Span = h.Span.Intersect(sel.Span); part.Span.Empty() {
		return false
	}
	if part.Span.Start.Series != part.Span.End.Series {
		return true
	}
	from, to := part.Window([]byte(part.Span.Start.Series))
	return from < to
}

// around returns the parts of the key space before and after span.
func around(span keys.Span) [2]keys.Span {
	return [2]keys.Span{{Start: keys.Everything.Start, End: span.Start}, {Start: span.End, End: keys.Everything.End}}
}

// within returns the part of h inside span.
func (h Hole) within(span keys.Span) Hole { return Hole{h.Span.Intersect(span), h.Since, h.Through} }

// addHole notes writes that no file here has.
func (v *view) addHole(h Hole) {
	v.missing = joinHole(v.missing, h)
	v.whole = false
	v.epoch++
}

func (v *view) joinHoles() {
	v.holes = slices.Clone(v.missing)
	for _, d := range v.doubted {
		v.holes = joinHole(v.holes, d.Hole)
	}
}

// joinHole adds h, joined with the holes that it touches and that lack the same writes.
func joinHole(holes []Hole, h Hole) []Hole {
	holes = slices.DeleteFunc(holes, func(other Hole) bool {
		if other.Since != h.Since || other.Through != h.Through || other.Span.End.Less(h.Span.Start) || h.Span.End.Less(other.Span.Start) {
			return false
		}
		h.Span = h.Span.Hull(other.Span)
		return true
	})
	return append(holes, h)
}

// closeHoles takes filled.Span out of the holes that lack nothing beyond filled's writes.
func (v *view) closeHoles(filled Hole) {
	v.cutHoles(func(h Hole) []keys.Span {
		if h.Since < filled.Since || h.Through > filled.Through {
			return []keys.Span{h.Span}
		}
		sides := around(filled.Span)
		return sides[:]
	})
}

// cutHoles leaves of each hole only the parts that lie in the spans which keep returns for it.
func (v *view) cutHoles(keep func(Hole) []keys.Span) {
	parts := func(h Hole) (left []Hole) {
		for _, span := range keep(h) {
			if part := h.within(span); !part.Span.Empty() {
				left = append(left, part)
			}
		}
		return left
	}
	wasMissing, wasDoubted := v.missing, v.doubted
	v.missing, v.doubted = nil, nil
	for _, h := range wasMissing {
		v.missing = append(v.missing, parts(h)...)
	}
	for _, d := range wasDoubted {
		for _, part := range parts(d.Hole) {
			v.doubted = append(v.doubted, doubted{d.file, part, d.asOf})
		}
	}
}

package store

import (
	"slices"

	"meterline/internal/points/keys"
)

// Hole says that the writes with a log index in (Since, Through] are missing in Span, at the times From <= t < To.
// It is a box in those three directions, so what one keeper lacks can be pieced together from several others.
type Hole struct {
	Span           keys.Span
	Since, Through uint64
	From, To       int64
}

// AtAnyTime returns the hole of some writes whose times are not known.
func AtAnyTime(span keys.Span, since, through uint64) Hole {
	return Hole{span, since, through, keys.MinTime, keys.MaxTime}
}

func (h Hole) empty() bool { return h.Since >= h.Through || h.From >= h.To || h.Span.Empty() }

func (h Hole) intersect(other Hole) Hole {
	return Hole{h.Span.Intersect(other.Span), max(h.Since, other.Since), min(h.Through, other.Through), max(h.From, other.From), min(h.To, other.To)}
}

func (h Hole) overlaps(other Hole) bool { return !h.intersect(other).empty() }

// without returns the rest of h, in order of first keys.
func (h Hole) without(other Hole) []Hole {
	both := h.intersect(other)
	if both.empty() {
		return []Hole{h}
	}
	sides := around(both.Span)
	return slices.DeleteFunc([]Hole{
		h.within(sides[0]),
		{both.Span, h.Since, h.Through, h.From, both.From},
		{both.Span, h.Since, h.Through, both.To, h.To},
		{both.Span, h.Since, both.Since, both.From, both.To},
		{both.Span, both.Through, h.Through, both.From, both.To},
		h.within(sides[1]),
	}, Hole.empty)
}

// meets reports whether the hole may hide a selected point. Its times do not count, since a scan sends whole blocks.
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

func (h Hole) selection() keys.Selection { return keys.Selection{Span: h.Span, From: h.From, To: h.To} }

// around returns the parts of the key space before and after span.
func around(span keys.Span) [2]keys.Span {
	return [2]keys.Span{{Start: keys.Everything.Start, End: span.Start}, {Start: span.End, End: keys.Everything.End}}
}

// within returns the part of h inside span.
func (h Hole) within(span keys.Span) Hole { return h.over(h.Span.Intersect(span)) }

// between returns the part of h at the times from <= t < to.
func (h Hole) between(from, to int64) Hole {
	h.From, h.To = max(h.From, from), min(h.To, to)
	return h
}

// over returns the same writes and times in other keys.
func (h Hole) over(span keys.Span) Hole {
	h.Span = span
	return h
}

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
		if other.over(h.Span) != h || other.Span.End.Less(h.Span.Start) || h.Span.End.Less(other.Span.Start) {
			return false
		}
		h.Span = h.Span.Hull(other.Span)
		return true
	})
	return append(holes, h)
}

// closeHoles cuts by time first, and joins by time, so that a copy in windows leaves one hole before its window and one inside.
func (v *view) closeHoles(filled Hole) {
	v.cutHoles(func(h Hole) []Hole {
		if !h.overlaps(filled) {
			return []Hole{h}
		}
		rest := append(h.between(filled.From, filled.To).without(filled), h.between(keys.MinTime, filled.From), h.between(filled.To, keys.MaxTime))
		return slices.DeleteFunc(rest, Hole.empty)
	})
	var joined []Hole
	for _, h := range v.missing {
		joined = joinInTime(joined, h)
	}
	v.missing = joined
}

// joinInTime adds h, joined with the holes of the same keys and writes that it touches.
func joinInTime(holes []Hole, h Hole) []Hole {
	holes = slices.DeleteFunc(holes, func(other Hole) bool {
		if other.Span != h.Span || other.Since != h.Since || other.Through != h.Through || other.To < h.From || h.To < other.From {
			return false
		}
		h.From, h.To = min(h.From, other.From), max(h.To, other.To)
		return true
	})
	return append(holes, h)
}

// cutHoles leaves of each hole only some parts.
func (v *view) cutHoles(parts func(Hole) []Hole) {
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

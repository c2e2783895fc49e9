package keys

import (
	"slices"
	"sort"
)

// Spans is a set of keys, in no order. Its methods never change it.
type Spans []Span

// Overlaps reports whether any of its keys are in span.
func (s Spans) Overlaps(span Span) bool { return slices.ContainsFunc(s, span.Overlaps) }

// Within returns its keys that are in span.
func (s Spans) Within(span Span) (parts Spans) {
	for _, own := range s {
		if part := own.Intersect(span); !part.Empty() {
			parts = append(parts, part)
		}
	}
	return parts
}

// Without returns its keys that are in none of holes.
func (s Spans) Without(holes ...Span) Spans {
	for _, hole := range holes {
		if s.Overlaps(hole) {
			s = append(s.Within(Span{Start: Everything.Start, End: hole.Start}), s.Within(Span{Start: hole.End, End: Everything.End})...)
		}
	}
	return s
}

// Hull returns the narrowest span that covers it.
func (s Spans) Hull() (hull Span) {
	for _, span := range s {
		hull = hull.Hull(span)
	}
	return hull
}

// Disjoint returns its keys in ascending spans that do not overlap.
func (s Spans) Disjoint() (joined Spans) {
	for _, span := range slices.SortedFunc(slices.Values(s), func(a, b Span) int { return a.Start.Compare(b.Start) }) {
		if last := len(joined) - 1; last >= 0 && joined[last].Overlaps(span) {
			joined[last] = joined[last].Hull(span)
		} else if !span.Empty() {
			joined = append(joined, span)
		}
	}
	return joined
}

// Near takes the result of Disjoint, and returns those of its spans that overlap span.
func (s Spans) Near(span Span) Spans {
	s = s[sort.Search(len(s), func(i int) bool { return span.Start.Less(s[i].End) }):]
	return s[:sort.Search(len(s), func(i int) bool { return !s[i].Start.Less(span.End) })]
}

// Divide takes the result of Disjoint, and returns the keys of ascending spans that are in it, and those that are not.
func (s Spans) Divide(spans []Span) (inside, outside Spans) {
	for _, span := range spans {
		for _, own := range s.Near(span) {
			if before := (Span{Start: span.Start, End: own.Start}); !before.Empty() {
				outside = append(outside, before)
			}
			inside, span.Start = append(inside, own.Intersect(span)), own.End
		}
		if !span.Empty() {
			outside = append(outside, span)
		}
	}
	return inside, outside
}

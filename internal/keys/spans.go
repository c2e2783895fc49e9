package keys

import "slices"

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

package store

import (
	"slices"

	"meterline/internal/keys"
	"meterline/internal/store/segment"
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

// addHole joins h with the holes that it touches and that lack the same writes.
func (v *view) addHole(h Hole) {
	v.holes = slices.DeleteFunc(v.holes, func(other Hole) bool {
		if other.Since != h.Since || other.Through != h.Through || other.Span.End.Less(h.Span.Start) || h.Span.End.Less(other.Span.Start) {
			return false
		}
		h.Span = hull(h.Span, other.Span)
		return true
	})
	v.holes = append(v.holes, h)
	v.whole = false
	v.epoch++
}

func hull(a, b keys.Span) keys.Span {
	if b.Start.Less(a.Start) {
		a.Start = b.Start
	}
	if a.End.Less(b.End) {
		a.End = b.End
	}
	return a
}

// closeHoles takes filled.Span out of the holes that lack nothing beyond filled's writes.
func (v *view) closeHoles(filled Hole) {
	var open []Hole
	for _, h := range v.holes {
		if h.Since < filled.Since || h.Through > filled.Through {
			open = append(open, h)
			continue
		}
		for _, side := range around(filled.Span) {
			if rest := h.Span.Intersect(side); !rest.Empty() {
				open = append(open, Hole{rest, h.Since, h.Through})
			}
		}
	}
	v.holes = open
}

// discard cuts damaged keys out of every layer over a file, and leaves holes in their place.
func (e *Engine) discard(damage *segment.DamageError) {
	e.mu.Lock()
	defer e.mu.Unlock()
	struck := func(l *layer) bool {
		return l.file != nil && l.file.index == damage.Index && l.span.Overlaps(damage.Span)
	}
	for _, s := range e.Stores() {
		old := s.view.Load()
		if !slices.ContainsFunc(old.layers, struck) {
			continue
		}
		v := old.edit()
		v.layers = v.layers[:0]
		for _, l := range old.layers {
			if !struck(l) {
				v.layers = append(v.layers, l)
				continue
			}
			for _, side := range around(damage.Span) {
				v.layers = appendClipped(v.layers, l, side)
			}
			v.addHole(Hole{l.span.Intersect(damage.Span), l.since, l.through})
		}
		s.change(v)
	}
	e.signal()
}

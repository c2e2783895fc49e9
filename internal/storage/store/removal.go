package store

import (
	"iter"
	"slices"
	"sort"

	"meterline/internal/points/keys"
)

// removal is the deletions of one log entry. It may have thousands, so they are searched and never gone through.
type removal struct {
	index uint64
	lazy  bool
	// parts are in order of their first keys, and may overlap. ends has, for each, the latest end so far.
	parts []keys.Selection
	ends  []keys.Key
	// bounds takes in all the parts, and also points that stay.
	bounds keys.Selection
	// erasure is nil if its points may stay on the disk.
	erasure *Erasure
}

// removalsOf groups the deletions of each entry, which must be adjacent.
func removalsOf(deletions []Deletion) (removals []*removal) {
	var r *removal
	for _, d := range deletions {
		if r == nil || r.index != d.Index || r.lazy || d.Lazy {
			r = &removal{index: d.Index, lazy: d.Lazy, bounds: keys.Selection{From: keys.MaxTime, To: keys.MinTime}}
			if removals = append(removals, r); !d.Lazy && !d.Dropped {
				r.erasure = &Erasure{At: d.At}
			}
		}
		// With its own times, a span within one series meets only the files that may hold them.
		part := d.Selection
		if span := part.Span; span.Start.Series == span.End.Series {
			part.From, part.To = max(part.From, span.Start.Time), min(part.To, span.End.Time)
		}
		if part.From < part.To {
			r.parts = append(r.parts, part)
		}
	}
	for _, r := range removals {
		slices.SortStableFunc(r.parts, func(a, b keys.Selection) int { return a.Span.Start.Compare(b.Span.Start) })
		all := &r.bounds
		for _, part := range r.parts {
			all.Span, all.From, all.To = all.Span.Hull(part.Span), min(all.From, part.From), max(all.To, part.To)
			r.ends = append(r.ends, all.Span.End)
		}
		if r.erasure != nil {
			r.erasure.Selection = r.bounds
		}
	}
	return removals
}

// near yields the parts that reach into the series of a span.
func (r *removal) near(span keys.Span) iter.Seq[*keys.Selection] {
	return func(yield func(*keys.Selection) bool) {
		i := sort.Search(len(r.ends), func(i int) bool { return span.Start.Series <= r.ends[i].Series })
		for ; i < len(r.parts) && r.parts[i].Span.Start.Series <= span.End.Series; i++ {
			if part := &r.parts[i]; span.Start.Series <= part.Span.End.Series && !yield(part) {
				return
			}
		}
	}
}

// covers reports whether one part selects all the points of a span between some times.
func (r *removal) covers(span keys.Span, times window) bool {
	covers := func(sel *keys.Selection) bool {
		return len(sel.Channels) == 0 && sel.From <= times.first && times.last < sel.To && sel.Span.Covers(span)
	}
	if !covers(&r.bounds) {
		return false
	}
	for part := range r.near(keys.Span{Start: span.Start, End: span.Start}) {
		if covers(part) {
			return true
		}
	}
	return false
}

// hides errs towards true.
func (r *removal) hides(l *layer) bool { return r.index > l.asOf && l.meets(&r.bounds) }

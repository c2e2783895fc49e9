package turns

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Version 4 could leave a correction on the empty feeder beside an older named value, and could leave the two the other way round.
// Nothing stored tells which is newer. So both ranges list such a reading, no survey drops it, and answers that have it are marked.

// maxDisputeBytes bounds what disputes add to a snapshot or an entry.
const maxDisputeBytes = 512 << 10

// Disputed returns the spans of the range's Disputes.
func (r *Record) Disputed() keys.Spans {
	disputes, _ := r.Disputes.Get()
	return disputes.Spans
}

// DisputedIn covers the disputed keys that a selection may have.
func (r *Record) DisputedIn(selection keys.Selection) (hull keys.Span) {
	for _, span := range r.Disputed().Near(selection.Span) {
		part := selection
		if part.Span = part.Span.Intersect(span); !part.Empty() {
			hull = hull.Hull(part.Span)
		}
	}
	return hull
}

func (r *Record) setDisputed(spans keys.Spans) {
	old, _ := r.Disputes.Get()
	r.setDisputes(Disputes{Added: old.Added}.With(spans))
}

func (r *Record) setDisputes(disputes Disputes) {
	if r.Disputes = (format.Field[format.V5, Disputes]{}); len(disputes.Spans) > 0 {
		format.Put(&r.Disputes, disputes)
	}
}

// review is for a job that began after the last survey was ordered. Named keys may have been disputed since, even by that job.
func (r *Record) review(review Review, began whereabouts.Stamp) {
	if disputes, _ := r.Disputes.Get(); began < disputes.Added {
		review.Span = review.Span.Intersect(keys.EmptyFeeder)
	}
	if still, _ := r.Disputed().Divide(review.Still.Spans); !review.Span.Empty() {
		r.setDisputed(slices.Concat(r.Disputed().Without(review.Span), still))
	}
}

// Disputing adds to the disputed keys, and has those of the empty feeder surveyed.
func (r *Record) Disputing(at whereabouts.Stamp, spans keys.Spans) *Record {
	if len(spans) == 0 || r.Rule.IDs == declared.IDsPerFeeder {
		return r
	}
	next := r.Resurveying(at, keys.All(spans.Hull())).edit()
	next.setDisputes(Disputes{r.Disputed(), at}.With(spans))
	return next
}

// With returns disputes that cover more spans too. If they are too many it joins neighbours, first those of one series.
func (d Disputes) With(more keys.Spans) Disputes {
	spans := slices.Concat(d.Spans, more).Disjoint()
	tooMany := func() bool {
		bytes := 0
		for _, span := range spans {
			bytes += rowBytes + len(span.Start.Series) + len(span.End.Series)
		}
		return bytes > maxDisputeBytes
	}
	for _, anySeries := range []bool{false, true} {
		for before := 0; before != len(spans) && tooMany(); {
			before, spans = len(spans), mergePairs(spans, keys.Span.Hull, func(a, b *keys.Span) bool { return anySeries || a.Start.Series == b.End.Series })
		}
	}
	return Disputes{spans, d.Added}
}

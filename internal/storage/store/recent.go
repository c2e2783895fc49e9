package store

import (
	"slices"

	"meterline/internal/points/keys"
)

const maxRecentDeletions = 128

// recentDeletions tell a reader of the empty feeder whether its points have had a deletion, even a retired one. They are kept only in memory.
type recentDeletions struct {
	list []*Deletion // replaced, never changed
	// forgotten is the index of the latest that may have taken anything.
	forgotten uint64
}

func (r recentDeletions) with(d Deletion) recentDeletions {
	if d.Selection.From >= d.Selection.To { // as for those that a skip passes over
		r.forgotten = max(r.forgotten, d.Index)
		return r
	}
	if !d.Selection.Span.Overlaps(keys.EmptyFeeder) {
		return r
	}
	r.list = append(slices.DeleteFunc(slices.Clone(r.list), func(old *Deletion) bool {
		return old.Index <= d.Index && d.covers(old.Selection.Span, window{old.Selection.From, old.Selection.To - 1})
	}), &d)
	if len(r.list) > maxRecentDeletions {
		r.forgotten, r.list = max(r.forgotten, r.list[0].Index), r.list[1:]
	}
	return r
}

// Deletions yields an index and some keys. Each deletion that may have taken points from a scan of the empty feeder
// is at or before one such index, and within its keys, or else is among the Expiries.
func (sc *Scan) Deletions(yield func(index uint64, span keys.Span) bool) {
	recent := &sc.view.recent
	if recent.forgotten > 0 && !yield(recent.forgotten, keys.Everything) {
		return
	}
	for _, d := range recent.list {
		if !d.Lazy && sc.meets(d) && !yield(d.Index, d.Selection.Span) {
			return
		}
	}
}

// Expiries yields the index and the horizon of steps of retention.
func (sc *Scan) Expiries(yield func(index uint64, horizon int64) bool) {
	for _, d := range sc.view.recent.list {
		if d.Lazy && sc.meets(d) && !yield(d.Index, d.Selection.To) {
			return
		}
	}
}

func (sc *Scan) meets(d *Deletion) bool {
	taken, sel := &d.Selection, &sc.reader.sel
	return taken.Span.Overlaps(sel.Span) && taken.From < sel.To && sel.From < taken.To
}

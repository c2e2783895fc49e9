package store

import (
	"slices"

	"meterline/internal/points/keys"
)

// Deletion removes the selected points that were written before the log entry at Index.
//
// It is a checkpoint, so no layer has writes from both sides of it. It hides points in the layers
// whose asOf is below it, until compaction has made those again without them. Then it is retired.
type Deletion struct {
	Selection keys.Selection
	Index     uint64
	// Lazy is for retention, whose edge keeps moving. A file goes at once if all of it is
	// selected, and is otherwise rewritten only when that frees 1/lazyShare of its time.
	Lazy bool
}

const lazyShare = 4

// Delete checkpoints at index, and applies deletions, whose Index it sets to that. Scans that begin
// later see none of their points. They are durable once Status.Flushed has reached index.
func (s *Store) Delete(index uint64, deletions ...Deletion) {
	s.restructure(index, func(v *view) *view {
		for _, d := range deletions {
			d.Index = index
			s.addDeletion(v, d)
		}
		v.barrier = v.checkpoint
		return v
	})
}

// addDeletion needs a view whose head is new.
func (s *Store) addDeletion(v *view, d Deletion) {
	v.lastDeletion = max(v.lastDeletion, d.Index)
	if d.Selection.From >= d.Selection.To {
		v.retired = max(v.retired, d.Index)
		return
	}
	if !d.Lazy {
		s.engine.files.taintReplaced(d.Selection.Span, v.files())
	}
	v.head = s.engine.newHead() // one that has inherited no name of a series that may now be empty
	v.deletions = slices.DeleteFunc(slices.Clone(v.deletions), func(old *Deletion) bool {
		sel := &old.Selection
		return old.Index <= d.Index && (old.Lazy || !d.Lazy) && d.covers(sel.Span, window{sel.From, sel.To - 1})
	})
	v.deletions = append(v.deletions, &d)
}

// taintReplaced marks the files that a store no longer uses, but that a slow scan may keep on the disk.
func (s *fileSet) taintReplaced(deleted keys.Span, used []*file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for f := range s.all {
		if f.replaced.Load() && f.index.Span.Overlaps(deleted) && !slices.Contains(used, f) {
			f.tainted.Store(true)
		}
	}
}

func (d *Deletion) covers(span keys.Span, times window) bool {
	sel := &d.Selection
	return len(sel.Channels) == 0 && sel.Span.Covers(span) && sel.From <= times.first && times.last < sel.To
}

func (d *Deletion) hides(l *layer) bool { return d.Index > l.asOf && l.meets(&d.Selection) }

// hidden returns the deletions that matter to a read of sel in l.
func hidden(deletions []*Deletion, l *layer, sel *keys.Selection) (sels []*keys.Selection) {
	for _, d := range deletions {
		// A block that sticks out of the selection is sent whole, so times do not count.
		if d.hides(l) && d.Selection.Span.Start.Series <= sel.Span.End.Series && sel.Span.Start.Series <= d.Selection.Span.End.Series {
			sels = append(sels, &d.Selection)
		}
	}
	return sels
}

// settleDeletions drops the file layers that are wholly deleted, and retires the deletions that have nothing left to hide.
func (v *view) settleDeletions() {
	if len(v.deletions) == 0 {
		return
	}
	before := len(v.layers)
	v.layers = slices.DeleteFunc(v.layers, func(l *layer) (gone bool) {
		for _, d := range v.deletions {
			if l.file != nil && d.hides(l) {
				gone = gone || d.covers(l.span, l.times)
				l.file.tainted.CompareAndSwap(false, !d.Lazy)
			}
		}
		return gone
	})
	if len(v.layers) < before {
		v.epoch++
	}
	// What fills a hole may be older than a deletion.
	if len(v.missing) > 0 || len(v.doubted) > 0 {
		return
	}
	v.deletions = slices.DeleteFunc(slices.Clone(v.deletions), func(d *Deletion) bool {
		done := !slices.ContainsFunc(v.layers, d.hides)
		if done {
			v.retired = max(v.retired, d.Index)
		}
		if done && !d.Lazy {
			v.purged = max(v.purged, d.Index)
		}
		return done
	})
}

// needsPurge reports whether a file layer is to be rewritten for what has been deleted from it, up to an index.
func (v *view) needsPurge(l *layer, due uint64) bool {
	return slices.ContainsFunc(v.deletions, func(d *Deletion) bool {
		return d.hides(l) && (!d.Lazy && d.Index <= due || d.Lazy && lazyShare*l.bytesBetween(d.Selection.From, d.Selection.To) >= float64(l.bytes))
	})
}

// purging returns the index of the first deletion that is not lazy and has yet to be retired, or 0.
func (v *view) purging() (index uint64) {
	for _, d := range v.deletions {
		if !d.Lazy && (index == 0 || d.Index < index) {
			index = d.Index
		}
	}
	return index
}

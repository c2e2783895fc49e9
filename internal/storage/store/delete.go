package store

import (
	"slices"
	"time"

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
	// Dropped says that the points are copies which have been replaced, so that pins may keep them. At is the feeder's time.
	// Neither is stored.
	Dropped bool
	At      time.Duration
}

const lazyShare = 4

// Delete checkpoints at index, and applies deletions, whose Index it sets to that. Scans that begin
// later see none of their points. They are durable once Status.Flushed has reached index.
func (s *Store) Delete(index uint64, deletions ...Deletion) {
	deletions = slices.Clone(deletions)
	for i := range deletions {
		deletions[i].Index = index
	}
	removals := removalsOf(deletions)
	s.restructure(index, func(v *view) *view {
		for _, d := range removals {
			s.addDeletion(v, d)
		}
		v.barrier = v.checkpoint
		return v
	})
}

// addDeletion needs a view whose head is new.
func (s *Store) addDeletion(v *view, d *removal) {
	v.lastDeletion = max(v.lastDeletion, d.index)
	if len(d.parts) == 0 {
		v.retired = max(v.retired, d.index)
		return
	}
	if !d.lazy {
		s.engine.files.taintReplaced(d.bounds.Span, v.files())
	}
	if d.erasure != nil {
		s.engine.erasePinned(d)
	}
	v.head = s.engine.newHead() // one that has inherited no name of a series that may now be empty
	v.deletions = slices.DeleteFunc(slices.Clone(v.deletions), func(old *removal) bool {
		sel := &old.bounds
		return old.index <= d.index && (old.lazy || !d.lazy) && d.covers(sel.Span, window{sel.From, sel.To - 1})
	})
	v.deletions = append(v.deletions, d)
}

// taintReplaced marks the files that a store no longer uses, but that a slow scan may keep on the disk.
func (s *fileSet) taintReplaced(deleted keys.Span, used []*file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for f := range s.all {
		if f.replaced.Load() && f.outline.Span.Overlaps(deleted) && !slices.Contains(used, f) {
			f.tainted.Store(true)
		}
	}
}

// hidden returns the deletions that matter to a read of sel in l.
func hidden(deletions []*removal, l *layer, sel *keys.Selection) (sels []*keys.Selection) {
	for _, d := range deletions {
		if !d.hides(l) {
			continue
		}
		// A block that sticks out of the selection is sent whole, so its times do not count.
		for part := range d.near(sel.Span) {
			if l.meets(part) {
				sels = append(sels, part)
			}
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
				l.file.tainted.CompareAndSwap(false, !d.lazy)
				l.file.erasure.CompareAndSwap(nil, d.erasure)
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
	v.deletions = slices.DeleteFunc(slices.Clone(v.deletions), func(d *removal) bool {
		done := !slices.ContainsFunc(v.layers, d.hides)
		if done {
			v.retired = max(v.retired, d.index)
		}
		if done && !d.lazy {
			v.purged = max(v.purged, d.index)
		}
		return done
	})
}

// needsPurge reports whether a file layer is to be rewritten for what has been deleted from it, up to an index.
func (v *view) needsPurge(l *layer, due uint64) bool {
	return slices.ContainsFunc(v.deletions, func(d *removal) bool {
		return d.hides(l) && (!d.lazy && d.index <= due || d.lazy && lazyShare*l.bytesBetween(d.bounds.From, d.bounds.To) >= float64(l.bytes))
	})
}

// purging returns the index of the first deletion that is not lazy and has yet to be retired, or 0.
func (v *view) purging() (index uint64) {
	for _, d := range v.deletions {
		if !d.lazy && (index == 0 || d.index < index) {
			index = d.index
		}
	}
	return index
}

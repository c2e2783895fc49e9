package store

import (
	"slices"

	"meterline/internal/points/keys"
)

// A file's bounds take in meters that it does not have: those that were installed later or removed earlier,
// and any that was on another feeder then. So before a file is rewritten for deletions alone, it is searched for their points.

// spare reports whether it has recorded that the deletions are carried out on a layer, since they select nothing in it.
func (s *Store) spare(v *view, l *layer) bool {
	e := s.engine
	hiding := slices.DeleteFunc(slices.Clone(v.deletions), func(d *removal) bool { return !d.hides(l) })
	// A file that another store uses, or once used, may be tainted for that one's deletions.
	isOwn := func() bool { return !l.clipped() && len(e.usesOf(l.file)) == 1 }
	if !l.file.tainted.Load() || l.file.frail.Load() || len(hiding) == 0 || !isOwn() ||
		slices.ContainsFunc(hiding, func(d *removal) bool { return e.mayHoldAny(l, d) }) {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	next := s.view.Load().edit()
	at := slices.Index(next.layers, l)
	if at < 0 || next.epoch != v.epoch || next.lastDeletion != v.lastDeletion || !isOwn() {
		return false
	}
	spared := *l
	spared.asOf = v.checkpoint
	next.layers[at] = &spared
	l.file.tainted.Store(false)
	l.file.erasure.Store(nil)
	s.change(next)
	return true
}

func (e *Engine) mayHoldAny(l *layer, d *removal) bool {
	for part := range d.near(l.span) {
		if l.meets(part) && e.mayHold(l, part) {
			return true
		}
	}
	return false
}

// mayHold errs towards true, since it goes by whole blocks, and leaves any error to the rewrite.
func (e *Engine) mayHold(l *layer, sel *keys.Selection) (found bool) {
	r := reader{engine: e, sel: *sel}
	defer r.close()
	if !r.hold(l) {
		return true
	}
	err := r.guard(func() error {
		found = r.runs.Next() != nil
		return r.runs.Err()
	})
	return found || err != nil
}

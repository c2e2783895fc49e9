package store

import (
	"slices"

	"meterline/internal/points/keys"
)

// use is the part of a file that one store's present view has. Its layer is nil if that part is doubted.
type use struct {
	store *Store
	layer *layer
	span  keys.Span
}

// moveUses has the files list next's uses of them in place of old's, which may be nil.
func (s *Store) moveUses(old, next *view) {
	e := s.engine
	e.usesMu.Lock()
	defer e.usesMu.Unlock()
	if old != nil {
		for _, f := range old.files() {
			f.uses = slices.DeleteFunc(f.uses, func(u use) bool { return u.store == s })
			// It may be letting go of its part of a file that others share.
			for _, other := range f.uses {
				other.store.tidy.Store(false)
			}
		}
	}
	for _, l := range next.layers {
		if l.file != nil {
			l.file.uses = append(l.file.uses, use{s, l, l.span})
		}
	}
	for _, d := range next.doubted {
		d.file.uses = append(d.file.uses, use{s, nil, d.Span})
	}
}

// usesOf returns a file's uses, in key order.
func (e *Engine) usesOf(f *file) []use {
	e.usesMu.Lock()
	uses := slices.Clone(f.uses)
	e.usesMu.Unlock()
	slices.SortStableFunc(uses, func(a, b use) int { return a.span.Start.Compare(b.span.Start) })
	return uses
}

// partlyDead reports whether l's file has keys that no store on this machine uses. A deletion would never reach those.
func (e *Engine) partlyDead(l *layer) bool {
	if !l.clipped() {
		return false
	}
	rest := l.file.outline.Span
	for _, u := range e.usesOf(l.file) {
		if u.span.Contains(rest.Start) {
			rest.Start = u.span.End
		}
	}
	return !rest.Empty()
}

func (l *layer) clipped() bool { return l.file != nil && l.span != l.file.outline.Span }

// firstUse returns the first layer over a file that has keys from a given one on.
// A split gives keys to its right half before it takes them from its left, so none is missed.
func (e *Engine) firstUse(f *file, from keys.Key) (*Store, *layer) {
	for _, u := range e.usesOf(f) {
		if u.layer != nil && u.store.id < firstAside && from.Less(u.span.End) {
			return u.store, u.layer
		}
	}
	return nil, nil
}

package store

import (
	"slices"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store/head"
)

// A pin is a store that takes no writes, and has another's points as they were at one index. It holds that view's files.
// Its head is a snapshot, which costs no file. If those take too much memory, the head is flushed instead,
// and the pin takes up the files as any store does.

// Pin returns such a store for some keys, which must be released by Unpin. It is for the feeder.
// Snapshots count in HeadBytes, and take no more than snapshotBytes in all.
func (s *Store) Pin(span keys.Span, snapshotBytes int64) *Store {
	e := s.engine
	s.catchUp(allListed)
	if h := s.view.Load().head; h.Series() > 0 && e.snapshotBytes.Load()+h.Bytes() > snapshotBytes {
		s.Checkpoint(s.Through())
	}
	frozen := e.newHead()
	if h := s.view.Load().head; h.Series() > 0 {
		frozen = h.Snapshot()
	}
	e.snapshotBytes.Add(frozen.Bytes())
	pin := &Store{engine: e, id: s.id, pinned: true}
	pin.through.Store(s.Through())
	e.mu.Lock()
	defer e.mu.Unlock()
	v := s.view.Load().edit()
	pin.show(v.narrowed(v.span.Intersect(span), frozen))
	e.pins = append(e.pins, pin)
	return pin
}

// show is publish for a pin, whose files are in no use that compaction or a manifest would heed.
func (s *Store) show(v *view) {
	v.total()
	v.joinHoles()
	v.hold()
	if old := s.view.Swap(v); old != nil {
		releaseFiles(old.files())
	}
}

// Unpin releases a pin. Its running scans finish.
func (s *Store) Unpin() {
	e := s.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	e.pins = slices.DeleteFunc(e.pins, func(pin *Store) bool { return pin == s })
	e.snapshotBytes.Add(-s.view.Load().head.Bytes())
	s.show(&view{head: e.newHead(), dropped: true})
}

// Erasure is a deletion whose points have to leave the machine.
type Erasure struct {
	// Selection takes in all its parts. It is empty if the machine has let go of the keys, and would not hear of one.
	Selection keys.Selection
	// At is that of the Deletion.
	At time.Duration
}

// erasePinned notes a deletion on the snapshots that have its points, and on the files that only pins still use. Engine.mu must be held.
func (e *Engine) erasePinned(d *removal) {
	for _, pin := range e.pins {
		v := pin.view.Load()
		if pin.snapshotErasure.Load() == nil && d.selectsFrom(v.head, v.span) {
			pin.snapshotErasure.Store(d.erasure)
		}
		for _, l := range v.layers {
			if l.file != nil && fileLayer(l.file, 0, 0, 0).meets(&d.bounds) && len(e.usesOf(l.file)) == 0 {
				l.file.tainted.Store(true)
				l.file.erasure.CompareAndSwap(nil, d.erasure)
			}
		}
	}
}

// selectsFrom errs towards true, since it goes by whole blocks.
func (r *removal) selectsFrom(h *head.Head, span keys.Span) bool {
	var cursor head.Cursor
	for part := range r.near(span) {
		within := *part
		if within.Span = part.Span.Intersect(span); within.Span.Empty() {
			continue
		}
		if cursor.Reset(h, within); cursor.Next() != nil || cursor.Err() != nil {
			return true
		}
	}
	return false
}

// Delays returns the earliest erasure whose points would have left the machine but for pins such as this, or nil.
func (s *Store) Delays(now time.Duration) *Erasure {
	e, v := s.engine, s.view.Load()
	var kept keys.Spans
	isHandedOn := func(span keys.Span) bool {
		if kept == nil {
			kept = e.spans()
		}
		_, strange := kept.Divide([]keys.Span{span})
		return len(strange) > 0
	}
	if v.head.Series() > 0 && isHandedOn(v.span) {
		s.snapshotErasure.CompareAndSwap(nil, &Erasure{At: now})
	}
	first := s.snapshotErasure.Load()
	for _, l := range v.layers {
		if l.file == nil || len(e.usesOf(l.file)) > 0 {
			continue
		}
		if isHandedOn(l.file.outline.Span) {
			l.file.tainted.Store(true)
			l.file.erasure.CompareAndSwap(nil, &Erasure{At: now})
		}
		if erasure := l.file.erasure.Load(); erasure != nil && (first == nil || erasure.At < first.At) {
			first = erasure
		}
	}
	return first
}

// spans returns the keys of the stores that are fed.
func (e *Engine) spans() (spans keys.Spans) {
	for _, s := range e.Stores() {
		spans = append(spans, s.view.Load().span)
	}
	return spans.Disjoint()
}

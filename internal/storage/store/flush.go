package store

import (
	"slices"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/storage/store/head"
)

// Flush writes the oldest frozen head to files, saves what has changed, and
// deletes unused files. It reports false if there was nothing to do. After
// a vfs.Shortage it may be called again; any other error is final.
func (e *Engine) Flush() (bool, error) {
	e.flushMu.Lock()
	defer e.flushMu.Unlock()
	if err := e.failed(); err != nil {
		return false, err
	}
	flushed, flushErr := e.flushOldest()
	// Saving goes on even if the disk was too full for the head: a drop may make room.
	saved, err := e.save()
	if err == nil {
		err = flushErr
	}
	return flushed || saved, err
}

func (e *Engine) flushOldest() (bool, error) {
	e.mu.Lock()
	if len(e.frozen) == 0 {
		e.mu.Unlock()
		return false, nil
	}
	h := e.frozen[0]
	var span keys.Span
	var owner *Store
	for _, s := range slices.Concat(e.All(), e.pins) {
		v := s.view.Load()
		if at := indexOfHead(v, h); at >= 0 && owner != nil {
			span = span.Hull(v.layers[at].span)
		} else if at >= 0 {
			span, owner = v.layers[at].span, s
		}
	}
	e.mu.Unlock()

	var files []*file
	if owner != nil {
		var err error
		if files, err = owner.writeHead(h, span); err != nil {
			return false, err
		}
		defer releaseFiles(files)
	}
	e.replaceHead(h, files)
	return true, nil
}

func indexOfHead(v *view, h *head.Head) int {
	return slices.IndexFunc(v.layers, func(l *layer) bool { return l.head == h })
}

// writeHead writes the points of h in span to synced files, which the caller then holds.
func (s *Store) writeHead(h *head.Head, span keys.Span) ([]*file, error) {
	if h.Series() == 0 {
		return nil, nil
	}
	e := s.engine
	// With no contents given, the files are not tiled: that is left to the merges that follow.
	p := e.newPacker(s.layout(s.view.Load().clock.after(h)), contents{})
	defer p.abandon()
	var cursor head.Cursor
	cursor.Reset(h, keys.All(span))
	runs := run.Clip(&cursor, span)
	for r := runs.Next(); r != nil; r = runs.Next() {
		if err := p.add(r); err != nil {
			return nil, e.check(err)
		}
	}
	if err := runs.Err(); err != nil {
		return nil, e.check(err)
	}
	files, err := p.finish()
	return files, e.check(err)
}

// after returns the clock once the points of h have been seen.
func (c clock) after(h *head.Head) clock {
	if h.Series() == 0 {
		return c
	}
	return c.observe(h.Present(), int64(h.Series()))
}

func (e *Engine) replaceHead(h *head.Head, files []*file) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.frozen = slices.Delete(e.frozen, 0, 1)
	e.headBytes.Add(-h.Bytes())
	for _, s := range slices.Concat(e.All(), e.pins) {
		at := indexOfHead(s.view.Load(), h)
		if at < 0 {
			continue
		}
		v := s.view.Load().edit()
		frozen := v.layers[at]
		v.layers = slices.Replace(v.layers, at, at+1, layersOf(files, frozen.writes(), frozen.asOf)...)
		if s.pinned {
			s.show(v)
			continue
		}
		if v.clock = v.clock.after(h); len(files) > 1 {
			s.arrangement.idleAges.Store(0)
		}
		s.change(v)
	}
}

// layersOf returns the layers of new files that answer for the given keys and indexes.
func layersOf(files []*file, writes Hole, asOf uint64) []*layer {
	var layers []*layer
	for _, f := range files {
		layers = appendClipped(layers, fileLayer(f, writes.Since, writes.Through, asOf), writes.Span)
	}
	return layers
}

func releaseFiles(files []*file) {
	for _, f := range files {
		f.release()
	}
}

// affordable returns next, which is to follow s's head, or else a head that knows no series.
// No flush frees what heads have inherited, so it has a bound of its own. The engine's lock must be held.
func (s *Store) affordable(next *head.Head) *head.Head {
	e := s.engine
	if e.inherited.Load()-s.view.Load().head.Inherited()+next.Inherited() > e.options.InheritedBytes+e.options.BorrowedBytes {
		return e.newHead()
	}
	return next
}

package store

import "meterline/internal/points/keys"

// A bad block is known only once something reads it. So a file that was found at the start,
// unless that follows a planned stop, is unverified, and its store counts as no copy, until all of it that is in use has been read.

// queueForVerify needs Engine.scrubMu, unless the engine is still being read.
func (e *Engine) queueForVerify(f *file) {
	if f.verifiedTo = keys.Everything.Start; !f.unverified.Swap(true) {
		e.unverified = append(e.unverified, f)
		e.suspicions.Add(1)
	}
}

// Verify is a step of Scrub for the unverified files. It returns about how many bytes it read, and false if no such file is left.
func (e *Engine) Verify() (bytes int, more bool, err error) {
	e.scrubMu.Lock()
	defer e.scrubMu.Unlock()
	if err := e.failed(); err != nil {
		return 0, false, err
	}
	for ; len(e.unverified) > 0; e.unverified = e.unverified[1:] {
		f := e.unverified[0]
		if s, l := e.firstUse(f, f.verifiedTo); l != nil {
			read, err := e.scrub(s, l, &f.verifiedTo)
			return read.bytes, true, err
		}
		f.unverified.Store(false)
	}
	e.unverified = nil
	return 0, false, nil
}

// markFrail reports whether f was not yet known to be.
func (s *Store) markFrail(f *file) bool {
	was := f.frail.Swap(true)
	s.engine.suspicions.Add(1)
	s.tidy.Store(false)
	return !was
}

// hasUnverified reports whether some file of v is unverified or frail. It looks at them only if one may have become so.
func (e *Engine) hasUnverified(v *view) bool {
	edition := e.suspicions.Load() + 1
	if v.soundAt.Load() == edition {
		return false
	}
	for _, l := range v.layers {
		if l.file != nil && (l.file.unverified.Load() || l.file.frail.Load()) {
			return true
		}
	}
	v.soundAt.Store(edition)
	return false
}

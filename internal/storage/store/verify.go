package store

import "meterline/internal/points/keys"

// A bad block is known only once something reads it. So a file that was found at the start
// is unverified, and its store counts as no copy, until all of it that is in use has been read.

// queueForVerify needs Engine.scrubMu, unless the engine is still being read.
func (e *Engine) queueForVerify(f *file) {
	if f.verifiedTo = keys.Everything.Start; !f.unverified.Swap(true) {
		e.unverified = append(e.unverified, f)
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

// firstUse returns the first layer over a file that has keys from a given one on.
func (e *Engine) firstUse(f *file, from keys.Key) (store *Store, first *layer) {
	e.mu.Lock() // or a split could take keys to a store that is not in the list
	defer e.mu.Unlock()
	for _, s := range e.Stores() {
		for _, l := range s.view.Load().layers {
			if l.file == f && from.Less(l.span.End) && (first == nil || l.span.Start.Less(first.span.Start)) {
				store, first = s, l
			}
		}
	}
	return store, first
}

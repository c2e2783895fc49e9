package store

import (
	"errors"

	"meterline/internal/cluster"
	"meterline/internal/keys"
)

// scrubPosition is the least store, file number and key not yet checked in this pass.
type scrubPosition struct {
	store cluster.RangeID
	file  uint64
	key   keys.Key
}

// Scrub checks the next few megabytes of the files against their checksums, and
// turns what is damaged into holes. It takes back what has become readable again.
// It reports false once at the end of each pass.
func (e *Engine) Scrub() (bool, error) {
	e.scrubMu.Lock()
	defer e.scrubMu.Unlock()
	if err := e.failed(); err != nil {
		return false, err
	}
	e.recheck()
	for _, s := range e.Stores() {
		if s.id < e.scrubbed.store {
			continue
		}
		if s.id > e.scrubbed.store {
			e.scrubbed = scrubPosition{store: s.id}
		}
		if l := e.scrubbed.next(s.view.Load()); l != nil {
			return true, e.scrub(s, l)
		}
	}
	e.scrubbed = scrubPosition{}
	return false, nil
}

func (p scrubPosition) next(v *view) *layer {
	var next *layer
	for _, l := range v.layers {
		if l.file == nil || l.file.number < p.file || l.file.number == p.file && !p.key.Less(l.span.End) {
			continue
		}
		if next == nil || l.file.number < next.file.number || l.file == next.file && l.span.Start.Less(next.span.Start) {
			next = l
		}
	}
	return next
}

func (e *Engine) scrub(s *Store, l *layer) error {
	p := &e.scrubbed
	r := reader{engine: e}
	defer r.close()
	if !r.hold(l) {
		return nil
	}
	if p.file != l.file.number {
		p.file, p.key = l.file.number, keys.Everything.Start
		if index, err := e.files.readIndex(p.file); lost(err) || err == nil && index.Sum != l.file.index.Sum {
			l.file.frail.Store(true)
			s.tidy.Store(false)
		}
	}
	r.sel = keys.All(keys.Span{Start: p.key, End: keys.Everything.End})
	err := r.guard(func() error {
		for spent := 0; ; {
			next := r.runs.Next()
			switch {
			case next == nil && r.runs.Err() != nil:
				return r.runs.Err()
			case next == nil:
				p.key = l.span.End
				return nil
			case spent >= e.options.StepPoints:
				p.key = next.Key()
				return nil
			}
			spent += runCost + next.Count()
		}
	})
	if errors.Is(err, ErrHole) || errors.Is(err, errFault) {
		return nil
	}
	return err
}

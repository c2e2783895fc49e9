package store

import (
	"errors"
	"slices"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store/segment"
)

// An error may pass, and may have struck the other keepers at the same moment. So what
// could not be read is only doubted: it makes a hole, but stays in the manifest and on the
// disk. The hole closes when a peer fills it, or when the file reads soundly again.

// recheckPoints is how much of a doubted layer must read soundly. Every later read is checked too.
const recheckPoints = 1 << 20

// doubt takes damaged keys out of use in every layer over a file.
func (e *Engine) doubt(damage *segment.DamageError) {
	var damaged *file
	defer func() {
		if damaged != nil && e.options.OnDamage != nil {
			e.options.OnDamage(e.files.name(damaged.number))
		}
	}()
	e.mu.Lock()
	defer e.mu.Unlock()
	struck := func(l *layer) bool {
		return l.file != nil && l.file.outline == damage.File && l.span.Overlaps(damage.Span)
	}
	for _, s := range e.All() {
		old := s.view.Load()
		if !slices.ContainsFunc(old.layers, struck) {
			continue
		}
		v := old.edit()
		v.layers = v.layers[:0]
		for _, l := range old.layers {
			if !struck(l) {
				v.layers = append(v.layers, l)
				continue
			}
			for _, side := range around(damage.Span) {
				v.layers = appendClipped(v.layers, l, side)
			}
			damaged = l.file
			v.addDoubted(l.file, l.writes().within(damage.Span), l.asOf)
		}
		s.change(v)
	}
	e.signal()
}

// doubted is the part of a file that answers for a hole's writes, and could not be read. The file may lack an outline.
type doubted struct {
	file *file
	Hole
	asOf uint64
}

func (v *view) addDoubted(f *file, writes Hole, asOf uint64) {
	f.suspect.Store(true)
	v.doubted = append(v.doubted, doubted{f, writes, asOf})
	v.whole = false
	v.epoch++
}

// recheck takes back the doubted layers that can now be read. Engine.scrubMu must be held.
func (e *Engine) recheck() {
	for _, s := range e.All() {
		for _, d := range s.view.Load().doubted {
			if d.file.tryHold() {
				if damaged, ok := e.reread(d); ok && !damaged.Covers(d.Span) {
					s.takeBack(d, damaged)
				}
				d.file.release()
			}
		}
	}
}

// reread returns the keys that are still damaged, if the file could be read at all.
func (e *Engine) reread(d doubted) (damaged keys.Span, ok bool) {
	f := d.file
	index, err := e.files.readIndex(f.number)
	if err != nil || index.Sum != f.sum {
		return damaged, false
	}
	if f.outline == nil {
		f.setOutline(index.Outline)
	}
	r := reader{engine: e, sel: keys.All(d.Span)}
	defer r.close()
	r.hold(fileLayer(f, d.Since, d.Through, d.asOf))
	err = r.guard(func() error {
		for spent := 0; spent < recheckPoints; {
			next := r.runs.Next()
			if next == nil {
				break
			}
			spent += runCost + next.Count()
		}
		return r.runs.Err()
	})
	if damage, found := errors.AsType[*segment.DamageError](err); found {
		return damage.Span, true
	}
	return keys.Span{Start: d.Span.End, End: d.Span.End}, err == nil
}

// takeBack returns d to use, but for its damaged keys. No merge has passed it meanwhile, since it was a hole.
func (s *Store) takeBack(d doubted, damaged keys.Span) {
	s.engine.mu.Lock()
	defer s.engine.mu.Unlock()
	v := s.view.Load().edit()
	at := slices.Index(v.doubted, d)
	if at < 0 {
		return
	}
	s.engine.queueForVerify(d.file)
	v.doubted = slices.Delete(v.doubted, at, at+1)
	for _, side := range around(damaged) {
		v.insert(layersOf([]*file{d.file}, d.within(side), d.asOf), d.Through)
	}
	if rest := d.within(damaged); !rest.Span.Empty() {
		v.doubted = append(v.doubted, doubted{d.file, rest, d.asOf})
	}
	s.change(v)
	s.engine.signal()
}

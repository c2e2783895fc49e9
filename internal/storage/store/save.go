package store

import (
	"errors"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/vfs"
)

// pendingSave is a store with the view that is on its way to the manifest.
type pendingSave struct {
	store *Store
	view  *view
}

// save writes every changed store that is in a state to be saved to the
// manifest, in one atomic edit, and then deletes the files that this frees.
func (e *Engine) save() (bool, error) {
	e.saveMu.Lock()
	defer e.saveMu.Unlock()
	if err := e.failed(); err != nil {
		return false, err
	}
	if err := e.keepLoose(); err != nil {
		return false, e.check(err)
	}
	saves, ties := e.takeSavable()
	var err error
	if len(saves) > 0 || e.manifest.Outdated() {
		err = e.manifest.Commit(e.editOf(saves))
		e.noteSavedNames(err)
		e.finishSaves(saves, ties, err)
	}
	swept, sweepErr := e.files.sweep()
	return swept || len(saves) > 0, errors.Join(e.check(err), e.check(sweepErr))
}

// saveOrLeaveToFlush is for the steps that are not repeated after a shortage. Until the manifest is saved, the files that they replaced stay.
func (e *Engine) saveOrLeaveToFlush() error {
	_, err := e.save()
	if err != nil {
		e.signal()
	}
	return err
}

// takeSavable takes the dirty stores, but for those that wait for a flush to
// complete a split, skip or deletion, and those tied to them.
func (e *Engine) takeSavable() (saves []pendingSave, ties [][2]cluster.RangeID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.outlinesDue {
		e.outlinesDue = false
		for _, s := range e.All() {
			e.markDirty(s)
		}
	}
	var waiting []cluster.RangeID
	for _, s := range e.dirty {
		if s.view.Load().behindBarrier() {
			waiting = append(waiting, s.id)
		}
	}
	for i := 0; i < len(waiting); i++ {
		for _, tie := range e.ties {
			if side := slices.Index(tie[:], waiting[i]); side >= 0 && !slices.Contains(waiting, tie[1-side]) {
				waiting = append(waiting, tie[1-side])
			}
		}
	}
	e.dirty = slices.DeleteFunc(e.dirty, func(s *Store) bool {
		if slices.Contains(waiting, s.id) {
			return false
		}
		v := s.view.Load()
		v.hold()
		saves = append(saves, pendingSave{s, v})
		return true
	})
	e.ties = slices.DeleteFunc(e.ties, func(tie [2]cluster.RangeID) bool {
		if slices.Contains(waiting, tie[0]) {
			return false
		}
		ties = append(ties, tie)
		return true
	})
	return saves, ties
}

func (e *Engine) editOf(saves []pendingSave) *manifest.Edit {
	edit := &manifest.Edit{}
	for _, p := range saves {
		v := p.view
		// Each edit has the first and last series of its files. A store that is dropped would not hear of a later delete.
		edit.Anew = edit.Anew || v.dropped || v.purged > p.store.savedPurged
		if v.dropped {
			edit.Dropped = append(edit.Dropped, p.store.id)
			continue
		}
		record := manifest.Store{
			ID: p.store.id, Span: v.span, Flushed: v.inFiles(), Clock: v.clock.now, Voters: v.clock.voters, LastDeletion: v.lastDeletion, Retired: v.retired,
			Epoch: v.fork, FedIn: v.fedIn, Of: v.of, WrittenOff: v.writtenOff,
		}
		for _, d := range v.deletions {
			for _, part := range d.parts {
				record.Deletions = append(record.Deletions, manifest.Deletion{Selection: part, Index: d.index, Lazy: d.lazy})
			}
		}
		var outlines manifest.Outlines
		for _, l := range v.layers {
			if l.file != nil {
				record.Layers = append(record.Layers, l.file.record(l.writes(), l.asOf))
				outlines = append(outlines, l.outlineRecord())
			}
		}
		if len(outlines) > 0 {
			format.Put(&record.Outlines, outlines)
		}
		for _, d := range v.doubted {
			record.Doubted = append(record.Doubted, d.file.record(d.Hole, d.asOf))
		}
		for _, h := range v.missing {
			record.Holes = append(record.Holes, manifest.Hole(h))
		}
		edit.Stores = append(edit.Stores, record)
	}
	return edit
}

func (f *file) record(writes Hole, asOf uint64) manifest.Layer {
	return manifest.Layer{File: f.number, Sum: f.sum, Span: writes.Span, Since: writes.Since, Through: writes.Through, AsOf: asOf, From: writes.From, To: writes.To}
}

func (e *Engine) finishSaves(saves []pendingSave, ties [][2]cluster.RangeID, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if err != nil {
		e.ties = append(e.ties, ties...)
	}
	for _, p := range saves {
		s, files := p.store, p.view.files()
		if err != nil {
			e.markDirty(s)
			// The edit may yet turn out to be on the disk, so both views' files must stay.
			s.saved = append(files, s.saved...)
			s.forgetDuplicateHolds()
			// On a full disk only deleting makes room for the edit that records a
			// drop. A crash before that edit brings the store back, with holes.
			if p.view.dropped && vfs.Full(err) && !e.isTied(s.id) {
				releaseFiles(s.saved)
				s.saved = nil
			}
			continue
		}
		releaseFiles(s.saved)
		s.saved, s.savedPurged = files, p.view.purged
		if v := s.view.Load().edit(); !v.dropped {
			v.flushed = p.view.inFiles()
			v.whole = v.whole || len(p.view.holes) == 0 && v.epoch == p.view.epoch
			s.publish(v)
		}
	}
}

func (e *Engine) isTied(id cluster.RangeID) bool {
	return slices.ContainsFunc(e.ties, func(tie [2]cluster.RangeID) bool { return tie[0] == id || tie[1] == id })
}

// forgetDuplicateHolds keeps s.saved from growing while commits fail.
func (s *Store) forgetDuplicateHolds() {
	held := map[*file]bool{}
	s.saved = slices.DeleteFunc(s.saved, func(f *file) bool {
		duplicate := held[f]
		if held[f] = true; duplicate {
			f.release()
		}
		return duplicate
	})
}

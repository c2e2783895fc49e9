package store

import (
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"strings"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// Points leave the disk in two ways only: by a Deletion, and by Drop. Whatever else takes them out of a range's
// store sets them aside, as a store of its own under a new id. That is neither fed nor merged, but it can be read.
// One that is written off may hold points that its range has given up, so no number of copies makes up for it.

// firstAside is above the ids of all ranges.
const firstAside cluster.RangeID = 1 << 63

// Aside describes a store that is set aside.
type Aside struct {
	ID cluster.RangeID
	// Range is zero for files that no manifest listed.
	Range      cluster.RangeID
	WrittenOff bool
	Span       keys.Span
	Bytes      int64
}

// Aside lists the stores that are set aside.
func (e *Engine) Aside() (all []Aside) {
	for _, s := range e.All() {
		if v := s.view.Load(); s.IsAside() && !v.dropped {
			status := s.Status()
			all = append(all, Aside{ID: s.id, Range: v.of, WrittenOff: v.writtenOff, Span: v.span, Bytes: status.Bytes + status.HeadBytes})
		}
	}
	return all
}

// IsAside reports whether the store is set aside.
func (s *Store) IsAside() bool { return s.id >= firstAside }

// IsWrittenOff reports whether it is set aside until an operator discards it.
func (s *Store) IsWrittenOff() bool { return s.view.Load().writtenOff }

// WriteOff sets a store aside, if there is one, until an operator discards it.
func (e *Engine) WriteOff(id cluster.RangeID) {
	if s := e.Store(id); s != nil {
		e.NoteLoss(s.view.Load().span)
		s.setAside(true)
	}
}

func (s *Store) setAside(writtenOff bool) {
	e := s.engine
	s.Checkpoint(0)
	e.mu.Lock()
	defer e.mu.Unlock()
	s.shelve(s.view.Load().edit(), writtenOff)
	e.drop(s.id)
	e.signal()
}

// Narrow writes off the keys outside span.
func (s *Store) Narrow(span keys.Span) {
	s.changes.restart(s.Through())
	s.restructure(0, func(v *view) *view {
		v.barrier = v.checkpoint
		return s.cutTo(v, span, true)
	})
	s.filter.Store(nil)
}

// cutTo returns the part in span of a view whose head is new, and sets the rest aside.
func (s *Store) cutTo(v *view, span keys.Span, writtenOff bool) *view {
	if span.Covers(v.span) {
		return v
	}
	for _, side := range around(span) {
		s.shelve(v.narrowed(v.span.Intersect(side), nil), writtenOff)
	}
	return v.narrowed(v.span.Intersect(span), s.engine.newHead())
}

// shelve sets aside the layers of a view that s is about to lose, in the same edit of the manifest. Engine.mu must be held.
func (s *Store) shelve(v *view, writtenOff bool) {
	if len(v.layers)+len(v.doubted) == 0 {
		return
	}
	if v.writtenOff = writtenOff; !s.IsAside() {
		v.of = s.id
	}
	s.engine.ties = append(s.engine.ties, [2]cluster.RangeID{s.id, s.engine.addAside(v)})
}

// addAside makes the id from what the store holds, so that a late order to discard another does not name it.
func (e *Engine) addAside(v *view) cluster.RangeID {
	id := firstAside | cluster.RangeID(crc32.ChecksumIEEE(fmt.Append(nil, v.of, v.fedIn, v.checkpoint, e.files.lastNumber.Load())))
	for e.Store(id) != nil {
		id++
	}
	v.head, v.barrier = e.newHead(), v.checkpoint
	e.markDirty(e.add(id, v))
	return id
}

// GiveUp closes holes with nothing. The files that could not be read for them are written off, as the error may pass.
// It waits for the disk.
func (s *Store) GiveUp(holes []Hole) error {
	e := s.engine
	names, err := e.files.list()
	if err != nil {
		return err
	}
	e.mu.Lock()
	if v := s.view.Load().edit(); !v.dropped {
		unread := &view{span: v.span, fedIn: v.fedIn, deletions: v.deletions}
		for _, d := range v.doubted {
			if slices.ContainsFunc(holes, d.overlaps) && slices.Contains(names, path.Base(e.files.name(d.file.number))) {
				unread.doubted = append(unread.doubted, d)
			}
		}
		s.shelve(unread, true)
		for _, h := range holes {
			v.closeHoles(h)
		}
		s.change(v)
	}
	e.mu.Unlock()
	return e.saveOrLeaveToFlush()
}

// NoteLoss says that a loss has been accepted in span. Loose files with such keys, which an error set
// aside and no manifest lists, may be the last copy. So they become a store that is written off.
func (e *Engine) NoteLoss(span keys.Span) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.bereft = append(e.bereft, span)
	e.signal()
}

// keepLoose does the disk work of NoteLoss, before the edit that records the loss. Engine.saveMu must be held.
func (e *Engine) keepLoose() error {
	e.mu.Lock()
	bereft := e.bereft
	e.mu.Unlock()
	if len(bereft) == 0 {
		return nil
	}
	v := &view{writtenOff: true}
	names, err := vfs.ListAside(e.files.fs, e.files.dir)
	for i := 0; i < len(names) && err == nil; i++ {
		if strings.Contains(path.Base(names[i]), segmentSuffix) {
			err = e.takeIn(v, names[i], bereft)
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if files := v.files(); len(files) > 0 {
		e.addAside(v)
		releaseFiles(files)
	}
	if err == nil {
		e.bereft = e.bereft[len(bereft):]
	}
	return err
}

// takeIn adds a loose file to v, unless it surely has none of the wanted keys. The caller then holds it.
func (e *Engine) takeIn(v *view, name string, wanted keys.Spans) error {
	index, err := e.files.readIndexOf(name)
	if err != nil && !lost(err) || err == nil && !wanted.Overlaps(index.Span) {
		return err
	}
	sound, number := err == nil, e.files.begin()
	if err := e.files.fs.Rename(name, e.files.name(number)); err != nil {
		return err
	}
	if sound {
		v.layers, v.span = append(v.layers, fileLayer(e.files.adopt(number, index), 0, 0, 0)), v.span.Hull(index.Span)
	} else {
		v.span = v.span.Hull(wanted.Hull())
		v.addDoubted(e.files.unread(number, 0), AtAnyTime(wanted.Hull(), 0, 0), 0)
	}
	return e.files.fs.SyncDir(e.files.dir)
}

// ScanWhatIsLeft starts a read of all that the store has from a key on, whatever it lacks.
func (s *Store) ScanWhatIsLeft(from keys.Key) (*Scan, error) {
	return s.ScanLayers(keys.Span{Start: from, End: keys.Everything.End}, everyLayer)
}

// ScanLayers is the same for a span, and for the head and the layers that are wanted.
func (s *Store) ScanLayers(span keys.Span, wanted func(since, through uint64) bool) (*Scan, error) {
	for {
		v := s.view.Load()
		if v.dropped {
			return nil, ErrNotCovered
		}
		if sc := s.startScan(v, keys.All(v.span.Intersect(span)), wanted); sc != nil {
			sc.store = nil
			return sc, nil
		}
	}
}

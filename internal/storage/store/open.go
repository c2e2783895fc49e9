package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meterline/internal/storage/store/head"
	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/store/segment"
	"meterline/internal/storage/vfs"
)

// Open is Read and then Settle.
func Open(disk vfs.FS, dir string, o Options) (*Engine, error) {
	e, err := Read(disk, dir, o)
	if err != nil {
		return nil, err
	}
	if err := e.Settle(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

// Read loads the stores in dir, each at its last saved checkpoint, and changes
// nothing on the disk. A file that is missing or found corrupt becomes a hole, and a
// corrupt manifest gives older stores or none. Settle must follow before any
// disk work, and before anyone is told what the stores hold.
func Read(disk vfs.FS, dir string, o Options) (*Engine, error) {
	o, err := o.withDefaults()
	if err != nil {
		return nil, err
	}
	e := &Engine{options: o, heads: head.NewFamily(o.BlockPoints), wake: make(chan struct{}, 1)}
	e.files = &fileSet{fs: disk, dir: dir, maxOpen: o.OpenFiles, onGarbage: e.signal, all: map[*file]bool{}, unfinished: map[uint64]bool{}}
	e.files.indexes.limit = o.IndexBytes
	e.stores.Store(new([]*Store))
	names, err := e.files.list()
	if err != nil {
		return nil, err
	}
	if e.manifest, err = manifest.Read(disk, dir); err != nil {
		return nil, err
	}
	if !e.manifest.Found() && slices.Contains(names, manifest.Name) {
		return nil, fmt.Errorf("the manifest in %s is listed, but cannot be opened", dir)
	}
	e.damaged, e.stopNoted = e.manifest.Damaged(), slices.Contains(names, stopName)
	e.noteSavedNames(nil)

	records, loaded := e.manifest.Stores(), map[uint64]*file{}
	outlines := e.outlinesOf(records, names)
	for _, record := range records {
		if err := e.load(record, outlines, loaded); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		number, ok := parseFileName(strings.TrimSuffix(name, vfs.AsideSuffix))
		if !ok {
			continue
		}
		if e.files.reserve(number); loaded[number] == nil && strings.HasSuffix(name, segmentSuffix) {
			e.strays = append(e.strays, number)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(loaded)) {
		e.queueForVerify(loaded[number])
		loaded[number].release()
	}
	return e, nil
}

// Settle makes the folder if it is missing, makes what Read found durable, and puts away the files that it does not use.
func (e *Engine) Settle() error {
	files := e.files
	if err := files.fs.Mkdir(files.dir); err != nil {
		return err
	}
	if err := e.manifest.Settle(); err != nil {
		return err
	}
	for _, number := range e.strays {
		// A crash leaves unfinished files. A finished one may have been listed by an edit that is lost.
		_, err := files.readIndex(number)
		_ = files.dispose(number, e.damaged || !errors.Is(err, segment.ErrCorrupt)) // Audit finds any that stays.
	}
	e.strays = nil
	return e.forgetStop()
}

func (s *fileSet) reserve(number uint64) { s.lastNumber.Store(max(s.lastNumber.Load(), number)) }

func (e *Engine) load(record manifest.Store, outlines map[uint64]listedOutline, loaded map[uint64]*file) error {
	v := &view{
		span: record.Span, head: e.newHead(), clock: clock{record.Clock, record.Voters},
		checkpoint: record.Flushed, flushed: record.Flushed, whole: len(record.Holes) == 0,
		lastDeletion: record.LastDeletion, retired: record.Retired, fork: record.Epoch,
		fedIn: max(record.FedIn, record.Epoch), of: record.Of, writtenOff: record.WrittenOff,
	}
	deletions := make([]Deletion, len(record.Deletions))
	for i, d := range record.Deletions {
		deletions[i] = Deletion{Selection: d.Selection, Index: d.Index, Lazy: d.Lazy}
	}
	v.deletions = removalsOf(deletions)
	for _, h := range record.Holes {
		v.missing = append(v.missing, Hole(h).orAnyTime())
		if h.From == h.To {
			// An earlier release did not count a deletion that it had skipped as retired.
			v.retired = max(v.retired, min(v.lastDeletion, h.Through))
		}
	}
	shares, _ := record.Outlines.Get()
	e.outlinesDue = e.outlinesDue || len(shares) < len(record.Layers)
	for i, l := range slices.Concat(record.Layers, record.Doubted) {
		f := loaded[l.File]
		if f == nil {
			var err error
			if f, err = e.files.find(l, outlines[l.File].outline); err != nil {
				return err
			}
			loaded[l.File] = f
		}
		if f.outline == nil || i >= len(record.Layers) {
			v.addDoubted(f, Hole{l.Span, l.Since, l.Through, l.From, l.To}.orAnyTime(), l.AsOf)
		} else {
			v.layers = appendClipped(v.layers, fileLayer(f, l.Since, l.Through, l.AsOf), l.Span)
			if last := len(v.layers) - 1; last >= 0 && v.layers[last].file == f && i < len(shares) {
				v.layers[last].bytes = shares[i].Share
			}
		}
	}
	v.hold()
	saved := v.files()
	s := e.add(record.ID, v)
	if s.saved = saved; slices.ContainsFunc(record.Layers, func(l manifest.Layer) bool { return l.From == l.To }) {
		e.markDirty(s) // so that the times are known before a file is lost
		e.signal()
	}
	return nil
}

// find returns a listed file with one holder, the caller. It reads the index unless it is given an outline.
func (s *fileSet) find(l manifest.Layer, outline *segment.Outline) (*file, error) {
	if s.reserve(l.File); outline != nil {
		f := s.unread(l.File, l.Sum)
		f.setOutline(outline)
		return f, nil
	}
	switch index, err := s.readIndex(l.File); {
	case err == nil && index.Sum == l.Sum:
		return s.adopt(l.File, index), nil
	case err == nil || lost(err):
		return s.unread(l.File, l.Sum), nil
	default:
		return nil, fmt.Errorf("%s: %w", s.name(l.File), err)
	}
}

// orAnyTime is for the records of earlier releases, which have no times.
func (h Hole) orAnyTime() Hole {
	if h.From == h.To {
		return AtAnyTime(h.Span, h.Since, h.Through)
	}
	return h
}

package store

import (
	"errors"
	"fmt"
	"io/fs"

	"meterline/internal/store/head"
	"meterline/internal/store/manifest"
	"meterline/internal/vfs"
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
// nothing on the disk. A file that is missing or corrupt becomes a hole, and a
// corrupt manifest gives older stores or none. Settle must follow before any
// disk work, and before anyone is told what the stores hold.
func Read(disk vfs.FS, dir string, o Options) (*Engine, error) {
	o, err := o.withDefaults()
	if err != nil {
		return nil, err
	}
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	e := &Engine{options: o, heads: head.NewFamily(o.BlockPoints), wake: make(chan struct{}, 1)}
	e.files = &fileSet{fs: disk, dir: dir, maxOpen: o.OpenFiles, onGarbage: e.signal}
	e.stores.Store(new([]*Store))
	if e.manifest, err = manifest.Read(disk, dir); err != nil {
		return nil, err
	}
	e.damaged = e.manifest.Damaged()

	loaded := map[uint64]*file{} // nil for a lost file
	for _, record := range e.manifest.Stores() {
		if err := e.load(record, loaded); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		number, ok := parseFileName(name)
		if !ok {
			continue
		}
		e.files.reserve(number)
		if f := loaded[number]; f != nil {
			f.release()
		} else {
			e.strays = append(e.strays, number)
		}
	}
	return e, nil
}

// Settle makes the folder if it is missing, makes what Read found durable, and deletes the files that it does not use.
func (e *Engine) Settle() error {
	files := e.files
	if err := files.fs.Mkdir(files.dir); err != nil {
		return err
	}
	if err := e.manifest.Settle(); err != nil {
		return err
	}
	for _, number := range e.strays {
		_ = files.fs.Remove(files.name(number)) // Only to free space; the next start tries again.
	}
	e.strays = nil
	return nil
}

func (s *fileSet) reserve(number uint64) { s.lastNumber.Store(max(s.lastNumber.Load(), number)) }

func (e *Engine) load(record manifest.Store, loaded map[uint64]*file) error {
	v := &view{
		span: record.Span, head: e.newHead(), clock: clock{record.Clock, record.Voters},
		checkpoint: record.Flushed, flushed: record.Flushed, whole: len(record.Holes) == 0,
	}
	for _, h := range record.Holes {
		v.holes = append(v.holes, Hole(h))
	}
	for _, l := range record.Layers {
		f, seen := loaded[l.File]
		if !seen {
			e.files.reserve(l.File)
			switch index, err := e.files.readIndex(l.File); {
			case err == nil && index.Sum == l.Sum:
				f = e.files.adopt(l.File, index)
			case err != nil && !lost(err):
				return fmt.Errorf("%s: %w", e.files.name(l.File), err)
			}
			loaded[l.File] = f
		}
		if f == nil {
			v.addHole(Hole{l.Span, l.Since, l.Through})
		} else {
			v.layers = appendClipped(v.layers, fileLayer(f, l.Since, l.Through), l.Span)
		}
	}
	s := e.add(record.ID, v)
	v.hold()
	s.saved = filesOnly(v)
	return nil
}

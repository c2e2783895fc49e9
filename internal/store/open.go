package store

import (
	"fmt"

	"meterline/internal/store/head"
	"meterline/internal/store/manifest"
	"meterline/internal/vfs"
)

// Open loads the stores in dir, each at its last saved checkpoint. A file that
// is missing or corrupt becomes a hole, and a corrupt manifest gives older
// stores or none. Files of a newer format are refused, and nothing is changed.
func Open(fs vfs.FS, dir string, o Options) (*Engine, error) {
	o, err := o.withDefaults()
	if err != nil {
		return nil, err
	}
	if err := fs.Mkdir(dir); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	e := &Engine{options: o, heads: head.NewFamily(o.BlockPoints), wake: make(chan struct{}, 1)}
	e.files = &fileSet{fs: fs, dir: dir, maxOpen: o.OpenFiles, onGarbage: e.signal}
	e.stores.Store(new([]*Store))
	if e.manifest, err = manifest.Open(fs, dir); err != nil {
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
			_ = fs.Remove(e.files.name(number)) // Only to free space; the next start tries again.
		}
	}
	return e, nil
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

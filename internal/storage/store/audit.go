package store

import (
	"path"
	"slices"

	"meterline/internal/storage/store/manifest"
)

// Audit looks for files that have been deleted from outside, or a manifest that has been replaced, and returns their names. A file
// that is open can still be read, so it is written again. Any other becomes a hole. It also sets strays aside.
func (e *Engine) Audit() (missing []string, err error) {
	e.saveMu.Lock() // which keeps files from being swept
	defer e.saveMu.Unlock()
	if err := e.failed(); err != nil {
		return nil, err
	}
	views := map[*Store]*view{}
	for _, s := range e.Stores() {
		views[s] = s.view.Load()
	}
	names, err := e.files.list()
	if err != nil {
		return nil, err
	}
	for _, number := range e.files.straysAmong(names) {
		// If it stays, it is found again.
		_ = e.files.dispose(number, true)
	}
	for s, v := range views {
		for _, l := range v.layers {
			if l.file == nil {
				continue
			}
			name := e.files.name(l.file.number)
			if _, found := slices.BinarySearch(names, path.Base(name)); !found {
				if s.markFrail(l.file) {
					missing = append(missing, name)
				}
			}
		}
	}
	slices.Sort(missing)
	if detached, err := e.manifest.Detached(); err != nil || !detached && slices.Contains(names, manifest.Name) || len(e.manifest.Stores()) == 0 {
		return missing, err
	}
	if err = e.files.fs.Mkdir(e.files.dir); err == nil {
		err = e.manifest.Rewrite()
	}
	return append(missing, path.Join(e.files.dir, manifest.Name)), e.check(err)
}

// HasStrays reports whether the folder may have a file of points that is of no store, such as one that was put back. Any goroutine may call it.
func (e *Engine) HasStrays() bool {
	e.saveMu.Lock() // which keeps files from being swept
	defer e.saveMu.Unlock()
	names, err := e.files.list()
	return err != nil || len(e.files.straysAmong(names)) > 0
}

package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

// Name is the manifest's file name.
const Name = "manifest"

// The file is rewritten once it is growthLimit times its first edit, plus growthSlack bytes.
const (
	growthLimit = 4
	growthSlack = 256 << 10
)

// Manifest is an open manifest. It is not safe for concurrent use.
type Manifest struct {
	fs     vfs.FS
	name   string
	stores map[cluster.RangeID]Store

	// file is nil after a failed write, and limit is zero after Read. Its
	// tail is unknown in both cases, so the next commit writes a new file.
	file        vfs.File
	size, limit int64
	sequence    uint64

	// unsettled is the file as Read found it, and unsure the copies of its last edit.
	unsettled []byte
	unsure    []placed
	damaged   bool
	outdated  bool
}

// Read reads the manifest in dir, and changes nothing. A corrupt file gives an
// earlier state, or an empty one. Settle must follow before anything relies on it.
func Read(disk vfs.FS, dir string) (*Manifest, error) {
	m := &Manifest{fs: disk, name: path.Join(dir, Name), stores: map[cluster.RangeID]Store{}}
	content, err := vfs.Salvage(disk, m.name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return m, nil
	case err != nil:
		return nil, err // it may pass, and without a manifest every file would be set aside
	}
	if m.unsure, m.damaged, err = replay(content, func(e *Edit) {
		apply(m.stores, e)
		m.outdated = m.outdated || e.Anew
	}); err != nil {
		return nil, fmt.Errorf("%s: %w", m.name, err)
	}
	m.unsettled = content
	return m, nil
}

// Settle makes sure that what Read found is durable. It needs no free space.
func (m *Manifest) Settle() error {
	content, unsure := m.unsettled, m.unsure
	if m.unsettled, m.unsure = nil, nil; content == nil {
		return nil
	}
	if m.damaged {
		if err := vfs.CopyAside(m.fs, m.name, content); err != nil {
			return err
		}
	}
	// A killed process may have left its last edit in the page cache alone. After a failed fsync
	// Linux counts those pages as clean, so they are written again. But the edit may as well
	// have been synced and acted on, so only one copy at a time is open to a torn write.
	file, err := m.fs.Open(m.name)
	if err != nil {
		return err
	}
	for _, p := range unsure {
		if _, err = file.WriteAt(p.frame, p.offset); err == nil {
			err = file.Sync()
		}
		if err != nil {
			break
		}
	}
	m.file = file
	return errors.Join(err, m.fs.SyncDir(path.Dir(m.name)))
}

func apply(stores map[cluster.RangeID]Store, edit *Edit) {
	for _, id := range edit.Dropped {
		delete(stores, id)
	}
	for _, s := range edit.Stores {
		stores[s.ID] = s
	}
}

func sorted(stores map[cluster.RangeID]Store) []Store {
	return slices.SortedFunc(maps.Values(stores), func(a, b Store) int { return cmp.Compare(a.ID, b.ID) })
}

// Stores returns the stores by id.
func (m *Manifest) Stores() []Store { return sorted(m.stores) }

// Found reports whether Read found a file. Call it before Settle.
func (m *Manifest) Found() bool { return m.unsettled != nil }

// Damaged reports whether Read found that edits were lost, other than a torn last one.
func (m *Manifest) Damaged() bool { return m.damaged }

// Commit makes an edit durable, and keeps it. After an error the edit may or
// may not survive a crash, and Commit may be called again with any edit.
func (m *Manifest) Commit(edit *Edit) error {
	if m.file == nil || m.size >= m.limit || edit.Anew || m.endsADelete(edit) {
		return m.rewrite(edit)
	}
	frames, err := encode(m.sequence, edit)
	if err != nil {
		return err
	}
	if _, err = m.file.WriteAt(frames, m.size); err == nil {
		err = m.file.Sync()
	}
	var detached bool
	if err == nil {
		detached, err = m.Detached()
	}
	if err != nil {
		return errors.Join(err, m.Close())
	} else if detached {
		return m.rewrite(edit)
	}
	m.size += int64(len(frames))
	m.sequence++
	apply(m.stores, edit)
	return nil
}

// endsADelete reports whether an edit takes out a deletion that may name what was deleted. Earlier edits would keep the names.
func (m *Manifest) endsADelete(edit *Edit) bool {
	ends := func(id cluster.RangeID, kept []Deletion) bool {
		indexes := map[uint64]bool{}
		for _, d := range kept {
			indexes[d.Index] = true
		}
		return slices.ContainsFunc(m.stores[id].Deletions, func(d Deletion) bool { return !d.Lazy && !indexes[d.Index] })
	}
	return slices.ContainsFunc(edit.Dropped, func(id cluster.RangeID) bool { return ends(id, nil) }) ||
		slices.ContainsFunc(edit.Stores, func(s Store) bool { return ends(s.ID, s.Deletions) })
}

// Outdated reports whether the file is an earlier release's, which may name deletes that have ended. Any Commit replaces it.
func (m *Manifest) Outdated() bool { return m.outdated }

// FirstDeletes returns, for each store that has any, the index of the first deletion whose keys the file may name. An Outdated one may name others.
func (m *Manifest) FirstDeletes() map[cluster.RangeID]uint64 {
	first := map[cluster.RangeID]uint64{}
	for id, s := range m.stores {
		for _, d := range s.Deletions {
			if earlier, found := first[id]; !d.Lazy && (!found || d.Index < earlier) {
				first[id] = d.Index
			}
		}
	}
	return first
}

// Detached reports whether the open file has been deleted or replaced from outside.
func (m *Manifest) Detached() (bool, error) {
	if m.file == nil {
		return false, nil
	}
	named, err := m.file.Named()
	return !named, err
}

// Rewrite replaces the file with a new one that says the same.
func (m *Manifest) Rewrite() error { return m.rewrite(&Edit{}) }

func (m *Manifest) rewrite(edit *Edit) error {
	if err := m.Close(); err != nil {
		return err
	}
	stores := maps.Clone(m.stores)
	apply(stores, edit)
	frames, err := encode(0, &Edit{Stores: sorted(stores)})
	if err != nil {
		return err
	}
	if err := vfs.WriteAtomic(m.fs, m.name, frames); err != nil {
		return err
	}
	file, err := m.fs.Open(m.name)
	if err != nil {
		return err
	}
	m.file, m.stores, m.sequence, m.size = file, stores, 1, int64(len(frames))
	m.limit, m.outdated = growthLimit*m.size+growthSlack, false
	return nil
}

// Close releases the file.
func (m *Manifest) Close() error {
	file := m.file
	if m.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

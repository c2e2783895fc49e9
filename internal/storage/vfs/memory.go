package vfs

import (
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"
)

const defaultCapacity = 1 << 40

// Op names a call for a Hook.
type Op string

// The calls that a Hook sees.
const (
	OpCreate   Op = "create"
	OpOpen     Op = "open"
	OpRemove   Op = "remove"
	OpRename   Op = "rename"
	OpMkdir    Op = "mkdir"
	OpList     Op = "list"
	OpSyncDir  Op = "syncdir"
	OpRead     Op = "read"
	OpMap      Op = "map"
	OpWrite    Op = "write"
	OpTruncate Op = "truncate"
	OpSync     Op = "sync"
)

// Mutates reports whether the call can change what a crash leaves behind.
func (op Op) Mutates() bool { return op != OpOpen && op != OpList && op != OpRead && op != OpMap }

// Hook runs before each call, with no lock held, so it may Clone the disk. If it
// returns an error, the call fails with that and does nothing, except that a
// failed File.Sync behaves as on Linux: the unsynced writes stay readable, but
// no later Sync makes them durable unless they are written again.
type Hook func(op Op, name string) error

// Memory is a deterministic disk for tests. It keeps only the promises that FS
// and File make: see Crash. It is safe for concurrent use.
type Memory struct {
	mu       sync.Mutex
	dirs     map[string]bool
	names    map[string]*inode // as programs see them
	durable  map[string]*inode // as of each folder's last SyncDir
	relinks  []relink          // the difference, oldest first
	capacity int64
	boot     int // handles from an earlier boot are dead
	hook     Hook
	// inodes counts the files made so far, and copies the calls of Copy that led to this disk.
	inodes, copies uint64
}

// relink is one atomic change of names: from disappears and to names file.
// Either name may be empty.
type relink struct {
	from, to string
	file     *inode
}

func (r relink) apply(names map[string]*inode) {
	if names[r.from] == r.file {
		delete(names, r.from)
	}
	if r.to != "" {
		names[r.to] = r.file
	}
}

// dir is the folder whose sync makes the change durable.
func (r relink) dir() string {
	if r.to != "" {
		return path.Dir(r.to)
	}
	return path.Dir(r.from)
}

// NewMemory returns an empty disk of one TiB.
func NewMemory() *Memory {
	return &Memory{
		dirs:     map[string]bool{".": true},
		names:    map[string]*inode{},
		durable:  map[string]*inode{},
		capacity: defaultCapacity,
	}
}

// do runs one call: first the hook, then body under the lock.
func (m *Memory) do(op Op, name string, body func(name string) error) error {
	name = path.Clean(name)
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	var err error
	if hook != nil {
		err = hook(op, name)
	}
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		err = body(name)
	}
	if err != nil {
		return &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return nil
}

func (m *Memory) relink(r relink) error {
	switch {
	case r.file == nil || !m.dirs[r.dir()]:
		return syscall.ENOENT
	case m.dirs[r.to]:
		return syscall.EISDIR
	}
	r.apply(m.names)
	m.relinks = append(m.relinks, r)
	return nil
}

// Create implements FS.
func (m *Memory) Create(name string) (File, error) {
	return m.open(OpCreate, name, func(name string) error {
		if old := m.names[name]; old != nil {
			_ = m.relink(relink{from: name, file: old}) // Cannot fail: the file exists.
		}
		m.inodes++
		return m.relink(relink{to: name, file: &inode{number: m.inodes}})
	})
}

// Open implements FS.
func (m *Memory) Open(name string) (File, error) {
	return m.open(OpOpen, name, func(name string) error {
		if m.names[name] == nil {
			return syscall.ENOENT
		}
		return nil
	})
}

func (m *Memory) open(op Op, name string, prepare func(name string) error) (f File, err error) {
	err = m.do(op, name, func(name string) error {
		if err := prepare(name); err != nil {
			return err
		}
		f = &memoryFile{disk: m, name: name, inode: m.names[name], boot: m.boot}
		return nil
	})
	return f, err
}

// Remove implements FS.
func (m *Memory) Remove(name string) error {
	return m.do(OpRemove, name, func(name string) error {
		return m.relink(relink{from: name, file: m.names[name]})
	})
}

// Rename implements FS.
func (m *Memory) Rename(from, to string) error {
	return m.do(OpRename, from, func(from string) error {
		return m.relink(relink{from: from, to: path.Clean(to), file: m.names[from]})
	})
}

// Mkdir implements FS.
func (m *Memory) Mkdir(dir string) error {
	return m.do(OpMkdir, dir, func(dir string) error {
		if !m.dirs[path.Dir(dir)] {
			return syscall.ENOENT
		}
		m.dirs[dir] = true
		m.syncDir(path.Dir(dir))
		return nil
	})
}

// List implements FS.
func (m *Memory) List(dir string) (names []string, err error) {
	err = m.do(OpList, dir, func(dir string) error {
		if !m.dirs[dir] {
			return syscall.ENOENT
		}
		for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(m.names)), maps.Keys(m.dirs)) {
			if name != "." && path.Dir(name) == dir {
				names = append(names, path.Base(name))
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// Stat implements FS.
func (m *Memory) Stat(name string) (info Info, err error) {
	err = m.do(OpOpen, name, func(name string) error {
		if file := m.names[name]; file != nil {
			info.Inode = file.number
		} else if !m.dirs[name] {
			return syscall.ENOENT
		}
		info.Birth = 1 + m.copies
		return nil
	})
	return info, err
}

// SyncDir implements FS.
func (m *Memory) SyncDir(dir string) error {
	return m.do(OpSyncDir, dir, func(dir string) error {
		if !m.dirs[dir] {
			return syscall.ENOENT
		}
		m.syncDir(dir)
		return nil
	})
}

func (m *Memory) syncDir(dir string) {
	m.relinks = slices.DeleteFunc(m.relinks, func(r relink) bool {
		if r.dir() != dir {
			return false
		}
		r.apply(m.durable)
		return true
	})
}

// Space implements FS. Only the contents of named files take space.
func (m *Memory) Space() (free, total int64, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.free(), m.capacity, nil
}

func (m *Memory) free() int64 {
	free := m.capacity
	for _, file := range m.names {
		free -= int64(len(file.data))
	}
	return max(free, 0)
}

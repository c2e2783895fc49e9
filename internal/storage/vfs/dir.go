package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	dirMode  = 0o700
	fileMode = 0o600
)

// ErrLocked means that another process is using the folder.
var ErrLocked = errors.New("in use by another process")

// ErrMoved means that the folder's path no longer names the folder that was opened.
var ErrMoved = errors.New("was moved, removed or replaced while in use; put it back, or restart the node")

// Dir is a folder on a real disk.
type Dir struct {
	// Clock, if set before any file is opened, lets files remember for a moment that they are in memory.
	Clock func() time.Duration

	root   string
	lock   *os.File
	locked fs.FileInfo

	editions editions
}

// OpenDir creates the folder if it is missing and locks it until Close or the
// end of the process.
func OpenDir(path string) (*Dir, error) {
	root, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if err := makePath(root); err != nil {
		return nil, err
	}
	// Locking the folder itself leaves no lock file for anyone to delete.
	lock, err := os.OpenFile(root, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("data folder %s: %w", root, err)
	}
	locked, err := lock.Stat()
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &Dir{root: root, lock: lock, locked: locked}, nil
}

// makePath is os.MkdirAll that makes each new name durable.
func makePath(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makePath(filepath.Dir(path)); err != nil {
		return err
	}
	return makeDir(path)
}

func makeDir(path string) error {
	if err := os.Mkdir(path, dirMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(filepath.Dir(path))
}

func syncDir(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Close releases the lock. Open files stay usable.
func (d *Dir) Close() error { return d.lock.Close() }

func (d *Dir) path(name string) string { return filepath.Join(d.root, filepath.FromSlash(name)) }

// inPlace precedes every use of a path. Without it, the files of a folder that has been
// moved would seem lost, and those of a folder put in its place could be changed.
func (d *Dir) inPlace() error {
	named, err := os.Stat(d.root)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(d.locked, named) {
		return fmt.Errorf("data folder %s %w", d.root, ErrMoved)
	}
	return err
}

// Create implements FS.
func (d *Dir) Create(name string) (File, error) {
	// Unlinking, unlike truncating, leaves readers of the old file undisturbed.
	if err := d.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return d.open(name, os.O_CREATE|os.O_EXCL)
}

// Open implements FS.
func (d *Dir) Open(name string) (File, error) { return d.open(name, 0) }

func (d *Dir) open(name string, flags int) (File, error) {
	if err := d.inPlace(); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(d.path(name), os.O_RDWR|flags, fileMode)
	if err != nil {
		return nil, err
	}
	return &diskFile{File: f, clock: d.Clock}, nil
}

// Remove implements FS.
func (d *Dir) Remove(name string) error {
	if err := d.inPlace(); err != nil {
		return err
	}
	return os.Remove(d.path(name))
}

// Rename implements FS.
func (d *Dir) Rename(from, to string) error {
	if err := d.inPlace(); err != nil {
		return err
	}
	return os.Rename(d.path(from), d.path(to))
}

// Mkdir implements FS.
func (d *Dir) Mkdir(dir string) error {
	if err := d.inPlace(); err != nil {
		return err
	}
	return makeDir(d.path(dir))
}

// SyncDir implements FS.
func (d *Dir) SyncDir(dir string) error {
	if err := d.inPlace(); err != nil {
		return err
	}
	return syncDir(d.path(dir))
}

// List implements FS.
func (d *Dir) List(dir string) ([]string, error) {
	if err := d.inPlace(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(d.path(dir))
	if err != nil {
		return nil, err
	}
	var names []string
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, nil
}

// Stat implements FS.
func (d *Dir) Stat(name string) (Info, error) {
	if err := d.inPlace(); err != nil {
		return Info{}, err
	}
	f, err := os.Open(d.path(name))
	if err != nil {
		return Info{}, err
	}
	defer f.Close()
	found, err := f.Stat()
	if err != nil {
		return Info{}, err
	}
	stat := found.Sys().(*syscall.Stat_t)
	return Info{originOf(f, stat), !found.IsDir() && stat.Nlink > 1}, nil
}

// Space implements FS. Blocks reserved for the superuser do not count as free, and no greater share is free than of the inodes.
func (d *Dir) Space() (free, total int64, err error) {
	var s unix.Statfs_t
	if err := unix.Statfs(d.root, &s); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: d.root, Err: err}
	}
	free, total = spaceIn(&s)
	return free, total, nil
}

func spaceIn(s *unix.Statfs_t) (free, total int64) {
	block := blockBytes(s)
	if free, total = int64(s.Bavail*block), int64(s.Blocks*block); s.Ffree < s.Files { // some file systems give 0 of 0, or -1
		free = min(free, int64(float64(total)*float64(s.Ffree)/float64(s.Files)))
	}
	return free, total
}

type diskFile struct {
	*os.File
	clock func() time.Duration

	mu     sync.Mutex
	mapped []byte
	// resident is made with the mapping.
	resident residence
}

func (f *diskFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *diskFile) Sync() error { return syncData(f.File) }

func (f *diskFile) Named() (bool, error) {
	named, err := os.Stat(f.Name())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	open, err := f.Stat()
	return err == nil && os.SameFile(open, named), err
}

func (f *diskFile) Map() ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mapped != nil {
		return f.mapped, nil
	}
	size, err := f.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	f.mapped, err = unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, &fs.PathError{Op: "mmap", Path: f.Name(), Err: err}
	}
	f.resident.cover(size)
	// Left alone, the system reads up to megabytes round whatever is asked for. Errors do not matter to advice.
	_ = unix.Madvise(f.mapped, unix.MADV_RANDOM)
	readNoMoreThanAsked(f.File)
	return f.mapped, nil
}

func (f *diskFile) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var err error
	if f.mapped != nil {
		err = unix.Munmap(f.mapped)
		f.mapped = nil
	}
	return errors.Join(err, f.File.Close())
}

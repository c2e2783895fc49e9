package vfs

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// inode is a file's contents in a Memory.
type inode struct {
	data    []byte // as programs see it
	durable []byte // as of the last Sync
	edits   []edit // since then, oldest first
	// unreadable lists bad sectors.
	unreadable []int64
	number     uint64
}

// edit is a write of data at offset, or if data is nil, a truncation there.
type edit struct {
	offset int64
	data   []byte // never modified, so clones share it
}

func (e edit) end() int64 { return e.offset + int64(len(e.data)) }

func (e edit) apply(contents []byte) []byte {
	contents = grow(contents, e.end())
	if e.data == nil {
		return contents[:e.offset]
	}
	copy(contents[e.offset:], e.data)
	return contents
}

// grow pads contents with zeros to at least size.
func grow(contents []byte, size int64) []byte {
	return append(contents, make([]byte, max(size-int64(len(contents)), 0))...)
}

func (n *inode) edit(e edit) {
	n.data = e.apply(n.data)
	n.edits = append(n.edits, e)
}

type memoryFile struct {
	disk   *Memory
	name   string
	inode  *inode
	boot   int
	closed bool
}

// check needs the disk's lock.
func (f *memoryFile) check() error {
	if f.closed || f.boot != f.disk.boot {
		return fs.ErrClosed
	}
	return nil
}

func (f *memoryFile) do(op Op, offset int64, body func() error) error {
	return f.disk.do(op, f.name, func(string) error {
		if offset < 0 {
			return syscall.EINVAL
		}
		if err := f.check(); err != nil {
			return err
		}
		return body()
	})
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.read(&f.inode.data, p, offset)
}

func (f *memoryFile) ReadStored(p []byte, offset int64) (int, error) {
	return f.read(&f.inode.durable, p, offset)
}

func (f *memoryFile) read(from *[]byte, p []byte, offset int64) (n int, err error) {
	err = f.do(OpRead, offset, func() error {
		for _, sector := range f.inode.unreadable {
			if len(p) > 0 && offset/sectorBytes <= sector && sector*sectorBytes < offset+int64(len(p)) {
				return syscall.EIO
			}
		}
		n = copy(p, (*from)[min(offset, int64(len(*from))):])
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// WriteAt writes as much as fits, as a real disk does.
func (f *memoryFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpWrite, offset, func() error {
		room := int64(len(f.inode.data)) + f.disk.free() - offset
		if n = int(max(min(room, int64(len(p))), 0)); n > 0 {
			f.inode.edit(edit{offset, slices.Clone(p[:n])})
		}
		if n < len(p) {
			return syscall.ENOSPC
		}
		return nil
	})
	return n, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.do(OpTruncate, size, func() error {
		f.inode.edit(edit{offset: size})
		return nil
	})
}

func (f *memoryFile) Sync() error {
	n := f.inode
	err := f.do(OpSync, 0, func() error {
		for _, e := range n.edits {
			n.durable = e.apply(n.durable)
		}
		n.durable, n.edits = grow(n.durable, int64(len(n.data))), nil
		return nil
	})
	if err != nil {
		f.disk.mu.Lock()
		defer f.disk.mu.Unlock()
		if f.check() == nil {
			n.edits = slices.DeleteFunc(n.edits, func(e edit) bool { return e.data != nil })
		}
	}
	return err
}

func (f *memoryFile) Map() (data []byte, err error) {
	err = f.do(OpMap, 0, func() error {
		data = slices.Clip(f.inode.data)
		return nil
	})
	return data, err
}

func (f *memoryFile) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return int64(len(f.inode.data)), f.check()
}

func (f *memoryFile) Named() (bool, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return f.disk.names[f.name] == f.inode, f.check()
}

func (f *memoryFile) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	err := f.check()
	f.closed = true
	return err
}

package vfs

import (
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Paged is a mapped File whose bytes may have to come from a disk. A fault in a mapping holds one
// of Go's few threads until the disk answers, and a system call does not. So readers ask first.
// All of this affects only speed.
type Paged interface {
	// Cached reports whether the bytes from <= i < to can be read without a wait.
	Cached(from, to int64) bool
	// Request starts to read them, and may return before they have come.
	Request(from, to int64)
	// Await reads them, and reports whether it could.
	Await(from, to int64) bool
}

var systemPage = int64(os.Getpagesize())

// requestBytes is as much as Linux can be relied on to read for one piece of advice.
const requestBytes = 128 << 10

func (f *diskFile) pages(from, to int64) []byte { return f.mapped[from&^(systemPage-1) : to] }

func (f *diskFile) Cached(from, to int64) bool {
	if f.clock == nil {
		return f.inMemory(from, to)
	}
	return f.resident.has(from, to, f.clock(), f.inMemory)
}

func (f *diskFile) Request(from, to int64) {
	for from &^= systemPage - 1; from < to; from += requestBytes {
		_ = unix.Madvise(f.pages(from, min(from+requestBytes, to)), unix.MADV_WILLNEED)
	}
}

var awaitRooms = sync.Pool{New: func() any { return new([256 << 10]byte) }}

func (f *diskFile) Await(from, to int64) bool {
	room := awaitRooms.Get().(*[256 << 10]byte)
	defer awaitRooms.Put(room)
	for ; from < to; from += int64(len(room)) {
		if _, err := io.ReadFull(io.NewSectionReader(f, from, to-from), room[:min(to-from, int64(len(room)))]); err != nil {
			return false
		}
	}
	return true
}

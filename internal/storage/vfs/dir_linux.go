package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// blockBytes returns the unit of s's counts. Bsize is only the best size for a
// transfer, which on some file systems is hundreds of times larger.
func blockBytes(s *unix.Statfs_t) uint64 { return uint64(s.Frsize) }

// syncData uses fdatasync, which saves a journal commit when only the file's
// times have changed.
func syncData(f *os.File) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error = unix.EINTR
	err = conn.Control(func(fd uintptr) {
		for errors.Is(syncErr, unix.EINTR) {
			syncErr = unix.Fdatasync(int(fd))
		}
	})
	if err == nil {
		err = syncErr
	}
	if err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

func readNoMoreThanAsked(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// inMemory does not tell Go's scheduler of its calls, which would wake its monitor thread. They never wait for the disk.
func (f *diskFile) inMemory(from, to int64) bool {
	var states [256]byte
	for rest := f.pages(from, to); len(rest) > 0; {
		size := min(int64(len(rest)), int64(len(states))*systemPage)
		_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&rest[0])), uintptr(size), uintptr(unsafe.Pointer(&states)))
		if errno != 0 || slices.ContainsFunc(states[:(size+systemPage-1)/systemPage], func(state byte) bool { return state&1 == 0 }) {
			return false
		}
		rest = rest[size:]
	}
	return true
}

// directBytes is an alignment that suits direct reads on any disk.
const directBytes = 4 << 10

func (f *diskFile) ReadStored(p []byte, offset int64) (n int, err error) {
	defer func() {
		if errors.Is(err, unix.EINVAL) {
			err = errors.ErrUnsupported
		}
	}()
	direct, err := os.OpenFile(f.Name(), os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return 0, err
	}
	defer direct.Close()
	skip := int(offset % directBytes)
	aligned, err := unix.Mmap(-1, 0, (skip+len(p))/directBytes*directBytes+directBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Munmap(aligned) }()
	// One call, since a second, from the file's end, would not be aligned.
	if n, err = unix.Pread(int(direct.Fd()), aligned, offset-int64(skip)); err != nil {
		return 0, &fs.PathError{Op: "read", Path: f.Name(), Err: err}
	}
	if n = copy(p, aligned[min(skip, n):n]); n < len(p) {
		err = io.EOF
	}
	return n, err
}

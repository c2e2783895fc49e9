package vfs

import (
	"errors"
	"io/fs"
	"os"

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

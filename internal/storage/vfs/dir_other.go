//go:build !linux

package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func blockBytes(s *unix.Statfs_t) uint64 { return uint64(s.Bsize) }

// syncData leaves the choice to the runtime, which on macOS also flushes the
// drive's own cache.
func syncData(f *os.File) error { return f.Sync() }

func readNoMoreThanAsked(*os.File) {}

// inMemory cannot tell, so every read is made in advance.
func (*diskFile) inMemory(_, _ int64) bool { return false }

func (*diskFile) ReadStored([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }

package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// birthOf gives a time that a copy can keep here, but APFS never uses an inode's number twice.
func birthOf(f *os.File) (birth, generation uint64) {
	var s unix.Stat_t
	if unix.Fstat(int(f.Fd()), &s) != nil {
		return 0, 0
	}
	return uint64(s.Btim.Nano()), 0
}

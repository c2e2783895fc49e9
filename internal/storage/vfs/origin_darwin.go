package vfs

import (
	"os"
	"syscall"
)

// originOf gives a time that a copy can keep here, but APFS never uses an inode's number twice.
func originOf(_ *os.File, stat *syscall.Stat_t) Origin {
	return Origin{Inode: stat.Ino, Birth: uint64(stat.Birthtimespec.Nano())}
}

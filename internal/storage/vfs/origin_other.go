//go:build !linux && !darwin

package vfs

import (
	"os"
	"syscall"
)

func originOf(_ *os.File, stat *syscall.Stat_t) Origin { return Origin{Inode: stat.Ino} }

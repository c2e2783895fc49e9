package vfs

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getVersion is FS_IOC_GETVERSION, which differs from FS_IOC_GETFLAGS in its type alone.
const getVersion = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8

func originOf(f *os.File, stat *syscall.Stat_t) Origin {
	fd := int(f.Fd())
	generation, _ := unix.IoctlGetInt(fd, getVersion) // zero where the file system keeps none; FUSE may write a whole long
	origin := Origin{Inode: stat.Ino, Generation: uint64(uint32(generation))}
	var s unix.Statx_t
	if unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &s) == nil && s.Mask&unix.STATX_BTIME != 0 {
		origin.Birth = uint64(time.Unix(s.Btime.Sec, int64(s.Btime.Nsec)).UnixNano())
	}
	// An overlay of several file systems numbers its folders anew at each mount.
	var system unix.Statfs_t
	if origin.Birth != 0 && stat.Mode&unix.S_IFMT == unix.S_IFDIR && unix.Fstatfs(fd, &system) == nil && system.Type == unix.OVERLAYFS_SUPER_MAGIC {
		origin.Inode = 0
	}
	return origin
}

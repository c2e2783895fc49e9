package vfs

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// getVersion is FS_IOC_GETVERSION, which differs from FS_IOC_GETFLAGS in its type alone.
const getVersion = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8

func birthOf(f *os.File) (birth, generation uint64) {
	var s unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &s) == nil && s.Mask&unix.STATX_BTIME != 0 {
		birth = uint64(time.Unix(s.Btime.Sec, int64(s.Btime.Nsec)).UnixNano())
	}
	version, _ := unix.IoctlGetUint32(int(f.Fd()), getVersion) // zero where the file system keeps none
	return birth, uint64(version)
}

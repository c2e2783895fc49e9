package store

import (
	"os"

	"golang.org/x/sys/unix"

	"meterline/internal/vfs"
)

// Left alone, the system reads up to megabytes round each fault in a mapping,
// and a meter's history is a few kilobytes in each of dozens of files. So
// mappings are marked as random, and cursors say what they are about to read.
// All of this is only advice, so errors do not matter.

// adviseRandom reports whether data is a real mapping, which takes advice.
func adviseRandom(handle vfs.File, data []byte) bool {
	_, onDisk := handle.(interface{ Fd() uintptr })
	return onDisk && len(data) > 0 && unix.Madvise(data, unix.MADV_RANDOM) == nil
}

var systemPage = int64(os.Getpagesize())

func prefetch(data []byte, from, to int64) {
	willNeed(data[from&^(systemPage-1) : to])
}

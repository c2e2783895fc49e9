package vfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestADiskIsNoFreerThanItsInodes(t *testing.T) {
	for _, c := range []struct {
		inodes, freeInodes uint64
		free               int64
	}{{0, 0, 500}, {100, 1<<64 - 1, 500}, {100, 90, 500}, {100, 25, 250}, {100, 0, 0}} {
		if free, total := spaceIn(&unix.Statfs_t{Bsize: 10, Frsize: 10, Blocks: 100, Bavail: 50, Files: c.inodes, Ffree: c.freeInodes}); free != c.free || total != 1000 {
			t.Errorf("%+v: %d of %d bytes are free", c, free, total)
		}
	}
}

package vfs

import (
	"os"
	"sync"
	"syscall"
	"time"
)

// Edition is a state of the names in a folder.
type Edition struct {
	device, inode uint64
	modified      int64
}

// Editor is an FS that can tell in one call that no name in a folder has changed.
type Editor interface {
	// Edition returns the zero Edition if it cannot tell. Otherwise, a later call returns the same only if no name has changed between them.
	Edition(dir string) Edition
}

// A file system's clock moves in steps of up to 10 ms. Once a folder has had one time for editionSettles, any change gives it another.
const editionSettles = 25 * time.Millisecond

// editions has the Edition that was last seen, of whichever folder, and since when.
type editions struct {
	mu    sync.Mutex
	last  Edition
	since time.Duration
}

// Edition implements Editor, if the Dir has a Clock.
func (d *Dir) Edition(dir string) Edition {
	if d.Clock == nil {
		return Edition{}
	}
	asked := d.Clock()
	info, err := os.Stat(d.path(dir))
	if err != nil || info.ModTime().Nanosecond()%1e7 == 0 { // some file systems count far more coarsely
		return Edition{}
	}
	stat := info.Sys().(*syscall.Stat_t)
	found, e := Edition{uint64(stat.Dev), stat.Ino, info.ModTime().UnixNano()}, &d.editions //nolint:unconvert // Dev has other types elsewhere
	e.mu.Lock()
	defer e.mu.Unlock()
	if found != e.last {
		e.last, e.since = found, d.Clock()
	}
	if asked < e.since+editionSettles {
		return Edition{}
	}
	return found
}

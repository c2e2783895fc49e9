//go:build unix

package objects

import (
	"io/fs"
	"os"
	"syscall"
)

// share gives rights to the group that may write the store's own folder, if there is one, whatever the umask.
// One user stores the objects and another removes them. Only an owner can do this, and not on every file system,
// so a failure is left to show when an object cannot be read or removed.
func (f folder) share(path string, rights fs.FileMode) {
	root, rootErr := os.Stat(string(f))
	info, err := os.Stat(path)
	if rootErr != nil || err != nil || root.Mode()&0o020 == 0 {
		return
	}
	if groupOf(info) != groupOf(root) && os.Chown(path, -1, groupOf(root)) != nil {
		return
	}
	if info.Mode()&rights != rights {
		_ = os.Chmod(path, info.Mode()|rights)
	}
}

func groupOf(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Gid) }

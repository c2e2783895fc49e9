//go:build unix

package objects

import (
	"io/fs"
	"os"
	"syscall"
	"testing"
)

func TestAGroupThatSharesAFolderMayRemoveItsObjects(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	for root, want := range map[fs.FileMode]fs.FileMode{0o770: 0o060, 0o750: 0} {
		f := folder(t.TempDir())
		if err := os.Chmod(string(f), root); err != nil {
			t.Fatal(err)
		}
		if err := f.Put(t.Context(), "a/b/c", nil); err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"a", "a/b", "a/b/c"} {
			if info, err := os.Stat(f.path(name)); err != nil || info.Mode()&0o067 != want {
				t.Errorf("in a folder with %v, %s is %v, %v", root, name, info, err)
			}
		}
	}
}

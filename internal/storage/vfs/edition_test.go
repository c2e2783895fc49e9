package vfs

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAFoldersEditionChangesWithItsNames(t *testing.T) {
	root, began := t.TempDir(), time.Now()
	d, err := OpenDir(root)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	d.Clock = func() time.Duration { return time.Since(began) }
	a, b := filepath.Join(root, "a"), filepath.Join(root, "b")
	for i, change := range []func() error{
		func() error { return os.WriteFile(a, nil, 0o600) },
		func() error { return os.Rename(a, b) },
		func() error { return os.Remove(b) },
	} {
		d.Edition(".")
		time.Sleep(editionSettles)
		before := d.Edition(".")
		if err := change(); err != nil {
			t.Fatal(err)
		}
		if fresh := d.Edition("."); fresh != (Edition{}) {
			t.Errorf("change %d: it vouches for %v, though another change could come in the same tick", i, fresh)
		}
		time.Sleep(editionSettles)
		if after := d.Edition("."); after == before && after != (Edition{}) {
			t.Errorf("change %d: the edition is still %v", i, after)
		}
	}
}

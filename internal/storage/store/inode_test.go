package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"meterline/internal/storage/vfs"
)

func TestAFileWithASpoiltInodeBecomesAHole(t *testing.T) {
	r, _ := twins(t, Options{})
	must(t, r.engine.Close())
	files := r.disk.Files()
	spoilt := files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) })]
	r.disk.SetHook(func(_ vfs.Op, name string) error {
		if name == spoilt {
			return syscall.EBADMSG
		}
		return nil
	})
	if r.open(); len(r.store.Status().Holes) == 0 {
		t.Error("it has no hole")
	}
}

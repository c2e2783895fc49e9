package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/vfs"
)

// blinking is a disk whose segment files cannot be opened for the moment, as while a storage path fails over.
type blinking struct{ vfs.FS }

func (d blinking) Open(name string) (vfs.File, error) {
	if strings.HasSuffix(name, segmentSuffix) {
		return nil, syscall.EIO
	}
	return d.FS.Open(name)
}

func TestAReadErrorThatPassesDeletesNoFile(t *testing.T) {
	r, _ := twins(t, Options{})
	before := r.segments()
	must(t, r.engine.Close())
	if engine, err := Open(blinking{r.disk}, storeDir, r.options); err == nil {
		must(t, engine.Close())
	}
	r.open()
	if after := r.segments(); len(after) != len(before) || !r.store.Status().Whole {
		t.Fatalf("sound files %v became %v, before any other keeper was asked; holes: %v", before, after, r.store.Status().Holes)
	}
}

func (r *rig) failOn(failing vfs.Op, suffix string, err error) {
	r.disk.SetHook(func(op vfs.Op, name string) error {
		if op == failing && strings.HasSuffix(name, suffix) {
			return err
		}
		return nil
	})
}

func (r *rig) expectWhole() {
	r.Helper()
	drain(r, r.engine.Scrub)
	if settle(r, r.engine); !r.store.Status().Whole {
		r.Fatalf("holes remain: %v", r.store.Status().Holes)
	}
	expectAll(r, r.store, r.model)
}

func (r *rig) aside() []string {
	names, err := vfs.ListAside(r.disk, storeDir)
	must(r, err)
	return names
}

func TestAFileThatReadsAgainIsTakenBackWithNoPeer(t *testing.T) {
	for _, restarts := range []int{0, 1, 2} {
		r, _ := twins(t, Options{})
		r.failOn(vfs.OpOpen, segmentSuffix, syscall.EIO)
		if _, err := scan(r.store, keys.All(keys.Everything)); !errors.Is(err, ErrHole) {
			t.Fatalf("the scan gave %v", err)
		}
		for i := range restarts + 1 {
			if i > 0 {
				r.crash()
			}
			r.write(at(oneSeries, epoch, float64(i)), at(seriesKey(1, 3, "kw"), epoch, float64(i)))
			r.flush()
			drain(t, r.engine.Scrub)
		}
		r.disk.SetHook(nil)
		r.expectWhole()
		r.crash()
		r.expectWhole()
	}
}

func TestABlockThatReadsAgainIsTakenBackButNotItsBadNeighbour(t *testing.T) {
	r, peer := twins(t, Options{})
	name := r.segments()[0]
	must(t, errors.Join(r.disk.Corrupt(name, 200), r.disk.Corrupt(name, 9000)))
	drain(t, r.engine.Scrub)
	settle(t, r.engine)
	must(t, r.disk.Corrupt(name, 200))
	r.crash()
	if drain(t, r.engine.Scrub); len(r.store.Status().Holes) != 1 {
		t.Fatalf("want one hole, got %v", r.store.Status().Holes)
	}
	r.repairFrom(peer)
}

func TestAFileThatAPeerHasReplacedIsSetAside(t *testing.T) {
	r, peer := twins(t, Options{})
	name := r.segments()[0]
	must(t, r.disk.Corrupt(name, r.engine.DiskBytes()-1))
	r.crash()
	r.repairFrom(peer)
	if r.crash(); !slices.Equal(r.aside(), []string{name + vfs.AsideSuffix}) {
		t.Fatalf("the folder has %v", r.disk.Files())
	}
}

func TestALostManifestDeletesNoFinishedFile(t *testing.T) {
	for what, content := range map[string][]byte{"missing": nil, "spoilt": []byte("not a manifest")} {
		r, _ := twins(t, Options{})
		sound := r.segments()[0]
		must(t, errors.Join(r.engine.Close(), r.disk.Remove(storeDir+"/"+manifest.Name)))
		if content != nil {
			must(t, vfs.WriteAtomic(r.disk, storeDir+"/"+manifest.Name, content))
		}
		if r.open(); !slices.Contains(r.aside(), sound+vfs.AsideSuffix) {
			t.Errorf("%s: the folder has %v", what, r.disk.Files())
		}
	}
}

func TestAnUnfinishedFileIsDeletedAtOnce(t *testing.T) {
	r, _ := twins(t, Options{})
	must(t, vfs.WriteAtomic(r.disk, r.engine.files.name(99), make([]byte, 100)))
	if r.crash(); len(r.segments()) != 1 || len(r.aside()) != 0 {
		t.Errorf("the folder has %v", r.disk.Files())
	}
}

func TestAShortageIsNotAFailedDisk(t *testing.T) {
	for _, shortage := range []error{syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		for _, op := range []vfs.Op{vfs.OpCreate, vfs.OpWrite, vfs.OpSyncDir, vfs.OpOpen} {
			r, _ := twins(t, Options{})
			r.crash()
			r.failOn(op, "", shortage)
			r.write(at(oneSeries, epoch, 1))
			r.store.Checkpoint(r.next())
			if _, err := r.engine.Flush(); !errors.Is(err, shortage) {
				t.Fatalf("%v in %s: the flush gave %v", shortage, op, err)
			}
			if _, err := scan(r.store, keys.All(keys.Everything)); errors.Is(err, ErrHole) {
				t.Fatalf("%v in %s made a hole", shortage, op)
			}
			r.disk.SetHook(nil)
			settle(t, r.engine)
			r.crash()
			r.expectWhole()
		}
	}
}

func TestAuditSavesOpenFilesThatWereDeleted(t *testing.T) {
	r, _ := twins(t, Options{})
	expectAll(t, r.store, r.model)
	deleted := r.disk.Files()
	for _, name := range deleted {
		must(t, r.disk.Remove(name))
	}
	if missing, err := r.engine.Audit(); err != nil || !slices.Equal(missing, deleted) {
		t.Fatalf("deleted %v, and the audit gave %v, %v", deleted, missing, err)
	}
	settle(t, r.engine)
	r.crash()
	r.expectWhole()
}

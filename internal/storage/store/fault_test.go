package store

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// twins returns two keepers that hold the same single file.
func twins(t *testing.T, o Options) (a, b *rig) {
	a, b = newRig(t, o), newRig(t, o)
	for _, r := range []*rig{a, b} {
		r.write(feederReadings(1, 50, epoch, epoch+hour, 10*second)...)
		r.flush()
	}
	return a, b
}

func (r *rig) repairFrom(peer *rig) {
	for _, h := range r.store.Status().Holes {
		must(r, copyHole(r.store, h, peer.engine, math.MaxInt))
	}
	if status := r.store.Status(); !status.Whole {
		r.Fatalf("not whole after a repair: %+v", status)
	}
	expectAll(r, r.store, r.model)
}

func TestKeepersCorruptInOnePageRepairEachOther(t *testing.T) {
	a, b := twins(t, Options{})
	must(t, a.disk.Corrupt(a.segments()[0], 200))
	must(t, b.disk.Corrupt(b.segments()[0], 1500))
	if _, err := scan(a.store, keys.All(keys.Everything)); !errors.Is(err, ErrHole) {
		t.Fatalf("a scan of a corrupt block gave %v", err)
	}
	drain(t, b.engine.Scrub)
	for _, r := range []*rig{a, b} {
		settle(t, r.engine)
		r.crash()
		holes := r.store.Status().Holes
		if len(holes) != 1 || len(r.model.selected(keys.All(holes[0].Span))) != 360 {
			t.Fatalf("want a hole of one block, got %v", holes)
		}
	}
	a.repairFrom(b)
	b.repairFrom(a)
}

func TestAHoleInAMergedFileAsksForAllOfItsWrites(t *testing.T) {
	r, peer := twins(t, Options{})
	for _, keeper := range []*rig{r, peer} {
		keeper.write(feederReadings(1, 50, epoch+1, epoch+hour, minute)...)
		keeper.store.Checkpoint(keeper.next())
		drain(t, keeper.engine.Flush)
	}
	r.store.view.Load().layers[0].file.waste.Store(math.MaxInt32)
	if settle(t, r.engine); len(r.segments()) != 1 || len(peer.segments()) != 2 {
		t.Fatalf("want one keeper merged and one not, got %v and %v", r.segments(), peer.segments())
	}
	must(t, r.disk.Corrupt(r.segments()[0], 200))
	drain(t, r.engine.Scrub)
	r.repairFrom(peer)
}

func TestFilledHistoryWinsOverAnEqualIndex(t *testing.T) {
	r, peer := twins(t, Options{})
	must(t, r.disk.Corrupt(r.segments()[0], 200))
	drain(t, r.engine.Scrub)
	peer.write(at(seriesKey(1, 30, "kw"), epoch, -1))
	wider := r.store.Status().Holes[0]
	wider.Span = keys.Everything
	must(t, copyHole(r.store, wider, peer.engine, math.MaxInt))
	expectAll(t, r.store, peer.model)
}

func TestBytesThatGoBadDuringAPauseAreNotUsed(t *testing.T) {
	t.Run("scan", func(t *testing.T) {
		r, _ := twins(t, Options{PieceBytes: 1})
		sc, err := r.store.Scan(keys.All(keys.Everything))
		must(t, err)
		defer sc.Close()
		_, err = sc.Next()
		must(t, errors.Join(err, r.disk.Corrupt(r.segments()[0], 700)))
		if _, err := sc.Next(); err == nil {
			t.Fatal("the scan went on with a page that had changed")
		}
	})
	t.Run("scan that had not paused before", func(t *testing.T) {
		r, _ := twins(t, Options{PieceBytes: 1})
		sc, err := r.store.Scan(keys.All(keys.Everything))
		must(t, err)
		defer sc.Close()
		_, first := sc.Next()
		sc.Unpaused()
		_, second := sc.Next()
		must(t, errors.Join(first, second, r.disk.Corrupt(r.segments()[0], 700)))
		if _, err := sc.Next(); err == nil {
			t.Fatal("the scan went on with a page that had changed")
		}
	})
	for _, offset := range []int64{3, 200, 700, 1500} {
		r, peer := twins(t, Options{StepPoints: 1})
		for _, keeper := range []*rig{r, peer} {
			keeper.write(feederReadings(2, 50, epoch, epoch+hour, 10*second)...)
			keeper.write(feederReadings(1, 1, epoch+2*hour, epoch+3*hour, 10*second)...)
			keeper.store.Checkpoint(keeper.next())
			drain(t, keeper.engine.Flush)
		}
		r.store.Checkpoint(r.next())
		r.store.view.Load().layers[0].file.waste.Store(math.MaxInt32)
		if busy, err := r.engine.Compact(); !busy || err != nil || r.engine.brief.running == nil {
			t.Fatalf("no merge is under way: %v", err)
		}
		must(t, r.disk.Corrupt(r.segments()[0], offset))
		settle(t, r.engine)
		r.repairFrom(peer)
	}
}

func TestLostFileBecomesAHoleAtOpen(t *testing.T) {
	for name, harm := range map[string]func(*rig) error{
		"missing": func(r *rig) error { return r.disk.Remove(r.segments()[0]) },
		"footer":  func(r *rig) error { return r.disk.Corrupt(r.segments()[0], r.engine.DiskBytes()-1) },
		"emptied": func(r *rig) error { return vfs.WriteAtomic(r.disk, r.segments()[0], nil) },
	} {
		r, peer := twins(t, Options{})
		must(t, errors.Join(harm(r), r.disk.SyncDir(storeDir)))
		r.crash()
		if _, err := r.store.Scan(keys.All(keys.Everything)); !errors.Is(err, ErrHole) || r.store.Status().Whole {
			t.Fatalf("%s: scan gave %v", name, err)
		}
		r.repairFrom(peer)
	}
}

func TestScrubRewritesAFileWhoseRootWentBad(t *testing.T) {
	r, _ := twins(t, Options{})
	must(t, r.disk.Corrupt(r.segments()[0], r.engine.DiskBytes()-100))
	drain(t, r.engine.Scrub)
	settle(t, r.engine)
	r.crash()
	expectAll(t, r.store, r.model)
}

func TestScrubSavesADeletedFileThatIsStillOpen(t *testing.T) {
	r, _ := twins(t, Options{OpenFiles: 1})
	expectAll(t, r.store, r.model)
	must(t, r.disk.Remove(r.segments()[0]))
	drain(t, r.engine.Scrub)
	r.write(feederReadings(1, 1, epoch+hour, epoch+4*hour, minute)...)
	r.store.Checkpoint(r.next())
	drain(t, r.engine.Flush)
	_, err := scan(r.store, keys.Selection{Span: keys.Everything, From: epoch + hour, To: keys.MaxTime})
	must(t, err)
	settle(t, r.engine)
	r.crash()
	expectAll(t, r.store, r.model)
}

func TestFullDiskKeepsServingAndRecoversByADrop(t *testing.T) {
	r, _ := twins(t, Options{})
	other := r.engine.Create(2, keys.Everything)
	other.Apply(1, encode(feederReadings(2, 100, epoch, epoch+hour, 10*second)))
	other.Checkpoint(1)
	settle(t, r.engine)
	r.disk.SetCapacity(r.engine.DiskBytes())
	r.crash()
	r.write(feederReadings(1, 10, epoch+hour, epoch+2*hour, 10*second)...)
	r.store.Checkpoint(r.next())
	for range 3 {
		if _, err := r.engine.Flush(); !errors.Is(err, syscall.ENOSPC) || r.store.Status().Flushed == r.index {
			t.Fatalf("flush on a full disk: %v", err)
		}
	}
	expectAll(t, r.store, r.model)
	r.engine.Drop(2)
	if _, err := r.engine.Flush(); err != nil && !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	settle(t, r.engine)
	if r.crash(); r.store.Status().Flushed != r.index || r.engine.Store(2) != nil {
		t.Fatalf("the flush or the drop was lost: %+v", r.store.Status())
	}
	expectAll(t, r.store, r.model)
}

func TestAFailedSyncIsFinal(t *testing.T) {
	for failing := 1; failing <= 2; failing++ { // the segment's, then the manifest's
		r, _ := twins(t, Options{})
		flushed, syncs := r.index, 0
		r.disk.SetHook(func(op vfs.Op, _ string) error {
			if op == vfs.OpSync {
				if syncs++; syncs == failing {
					return syscall.EIO
				}
			}
			return nil
		})
		r.write(at(oneSeries, epoch, 1))
		r.store.Checkpoint(r.next())
		for _, step := range []func() (bool, error){r.engine.Flush, r.engine.Flush, r.engine.Compact} {
			if _, err := step(); !errors.Is(err, syscall.EIO) || r.store.Status().Flushed != flushed {
				t.Fatalf("after failed sync %d: %v, %+v", failing, err, r.store.Status())
			}
		}
		expectAll(t, r.store, r.model)
	}
}

func TestAMemoryFaultIsAnError(t *testing.T) {
	dir := t.TempDir()
	disk, err := vfs.OpenDir(dir)
	must(t, err)
	defer disk.Close()
	e, err := Open(disk, storeDir, Options{})
	must(t, err)
	defer e.Close()
	s := e.Create(1, keys.Everything)
	s.Apply(1, encode(feederReadings(1, 200, epoch, epoch+hour, 10*second)))
	s.Checkpoint(1)
	settle(t, e)
	_, err = scan(s, keys.All(keys.Everything))
	must(t, err)
	// Reading a mapping past its file's end faults, as reading a failed disk does.
	must(t, os.Truncate(filepath.Join(dir, e.files.name(1)), 0))
	if _, err := scan(s, keys.All(keys.Everything)); !errors.Is(err, ErrHole) || len(s.Status().Holes) == 0 {
		t.Fatalf("scan gave %v", err)
	}
}

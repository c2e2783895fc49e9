package store

import (
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/vfs"
)

// expectAside requires one store to be set aside, with just the given points.
func (r *rig) expectAside(want model, writtenOff bool) {
	aside := r.engine.Aside()
	if len(aside) != 1 || aside[0].WrittenOff != writtenOff {
		r.Fatalf("set aside: %+v", aside)
	}
	sc, err := r.engine.Store(aside[0].ID).ScanWhatIsLeft(keys.Everything.Start)
	must(r, err)
	got, err := read(sc, keys.All(keys.Everything))
	must(r, err)
	expectPoints(r, got, want.selected(keys.All(keys.Everything)))
}

// gather takes what the others have for the holes, until none has more.
func (r *rig) gather(ask func(*Need), others ...*rig) {
	for more := true; more; {
		more = slices.ContainsFunc(r.store.Status().Holes, func(h Hole) bool {
			return slices.ContainsFunc(others, func(other *rig) bool {
				f := r.store.Fill(h)
				need := f.Need()
				ask(&need)
				return copyNeed(f, need, other.engine, math.MaxInt) == nil
			})
		})
	}
}

func partly(need *Need) { need.Partly = true }

func TestAStoreIsWrittenOffWithItsHeadInOneStep(t *testing.T) {
	r, _ := twins(t, Options{})
	r.write(at(oneSeries, epoch-hour, 1))
	r.engine.WriteOff(r.store.ID())
	r.engine.Create(r.store.ID(), keys.Everything)
	rng := rand.New(rand.NewPCG(1, 1))
	r.disk.SetHook(func(op vfs.Op, _ string) error {
		if op.Mutates() {
			crashed := r.disk.Clone()
			crashed.Crash(rng)
			e, err := Open(crashed, storeDir, Options{})
			if must(t, err); e.DiskBytes() == 0 {
				t.Error("a power cut leaves no store with the files")
			}
		}
		return nil
	})
	settle(t, r.engine)
	r.disk.SetHook(nil)
	r.crash()
	r.expectAside(r.model, true)
	r.engine.Drop(r.engine.Aside()[0].ID)
	if settle(t, r.engine); len(r.segments()) > 0 {
		t.Errorf("discarding it left %v", r.segments())
	}
}

func TestKeysThatASkipLeavesOutAreSetAside(t *testing.T) {
	r, _ := twins(t, Options{})
	cut := keys.First(seriesKey(1, 20, ""))
	sides := around(keys.Span{Start: cut, End: cut})
	r.store.Skip(r.index+5, sides[0])
	settle(t, r.engine)
	r.crash()
	r.model.delete([]Deletion{{Selection: keys.All(sides[0])}})
	r.expectAside(r.model, false)
}

func TestALossKeepsTheFilesThatNoManifestLists(t *testing.T) {
	r, _ := twins(t, Options{})
	must(t, r.disk.Remove(path.Join(storeDir, manifest.Name)))
	r.open()
	r.engine.Create(1, keys.Everything).SetFedIn(1)
	settle(t, r.engine)
	if r.crash(); len(r.aside()) > 0 {
		t.Errorf("%v would go once the range has three copies", r.aside())
	}
	r.expectAside(r.model, true)
}

func TestAFileThatIsGivenUpCanBeReadOnceItsErrorHasPassed(t *testing.T) {
	r, _ := twins(t, Options{})
	r.failOn(vfs.OpOpen, segmentSuffix, syscall.EIO)
	r.crash()
	must(t, r.store.GiveUp(r.store.Status().Holes))
	settle(t, r.engine)
	r.disk.SetHook(nil)
	r.crash()
	drain(t, r.engine.Scrub)
	expectAll(t, r.store, model{})
	r.expectAside(r.model, true)
}

func TestKeepersThatEachLostAnotherHourMendEachOther(t *testing.T) {
	var keepers []*rig
	for i := range 3 {
		r := newRig(t, Options{})
		r.write(feederReadings(1, 5, epoch, epoch+3*hour, 10*second)...)
		r.flush()
		for j, name := range r.segments() {
			if j != i {
				must(t, r.disk.Remove(name))
			}
		}
		if r.open(); len(r.store.Status().Holes) != 2 {
			t.Fatalf("want two holes, got %v", r.store.Status().Holes)
		}
		keepers = append(keepers, r)
	}
	emptied := newRig(t, Options{})
	emptied.store.Skip(keepers[0].index, keys.Everything)
	for _, r := range append([]*rig{emptied}, keepers...) {
		r.gather(partly, keepers...)
		expectAll(t, r.store, keepers[0].model)
	}
}

func TestPartOfAHoleIsNotFilledFromBeforeADeleteThatWasSkipped(t *testing.T) {
	old, _ := twins(t, Options{})
	r := newRig(t, Options{})
	r.store.Skip(old.index+5, keys.Everything, Deletion{Index: old.index + 2})
	r.gather(partly, old)
	if r.gather(func(need *Need) { need.Salvage = true }, old); r.store.Status().Bytes > 0 {
		t.Error("a store that has missed a delete was copied")
	}
}

func TestOnlyASalvageTakesWhatAForkWroteOff(t *testing.T) {
	r, ahead := twins(t, Options{})
	fork := r.index + 1
	forks := cluster.Forks{{Epoch: 16, Index: fork}}
	corrected, twice := seriesKey(1, 1, "kw"), seriesKey(1, 2, "kw")
	ahead.write(at(oneSeries, epoch-hour, -1))
	ahead.flush()
	ahead.write(at(corrected, epoch, -2), at(twice, epoch, -3))
	ahead.engine.WriteOff(ahead.store.ID())

	r.store.SetEpoch(16)
	r.store.Checkpoint(fork)
	r.index = fork
	r.write(at(twice, epoch, -4))
	r.store.AwaitWrittenOff(r.index+1, OfForks(keys.Everything, []uint64{fork}))
	if r.gather(func(need *Need) { need.Forks, need.Partly = forks, true }, ahead); len(r.store.Status().Holes) == 0 {
		t.Fatal("a plain copy took entries that are written off")
	}
	r.gather(func(need *Need) { need.Forks, need.Passed, need.Salvage = forks, r.index+1, true }, r, ahead)
	ahead.model.apply([]point{at(twice, epoch, -4)})
	expectAll(t, r.store, ahead.model)
}

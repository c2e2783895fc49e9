package store

import (
	"path"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/vfs"
)

func (r *rig) verifyStep() (bool, error) {
	_, more, err := r.engine.Verify()
	return more, err
}

func TestADamagedStoreNeverPassesForVerified(t *testing.T) {
	r, peer := twins(t, Options{StepPoints: 500})
	if r.store.Status().Unverified {
		t.Fatal("files that were just written are unverified")
	}
	var logged []string
	r.options.OnDamage = func(name string) { logged = append(logged, name) }
	name := r.segments()[0]
	must(t, r.disk.Corrupt(name, 9000))
	r.crash()
	drain(t, func() (bool, error) {
		if status := r.store.Status(); status.Whole && !status.Unverified {
			t.Fatal("the store passes for a copy")
		}
		return r.verifyStep()
	})
	if len(logged) != 1 || logged[0] != name {
		t.Errorf("damage to %s was reported as %v", name, logged)
	}
	r.repairFrom(peer)
	if drain(t, r.verifyStep); r.store.Status().Unverified {
		t.Error("the mended store is still unverified")
	}
}

func TestAScrubStepReadsManySmallFiles(t *testing.T) {
	r, _ := twins(t, Options{})
	for i := range int64(10) {
		r.write(at(oneSeries, epoch+i*hour, 1))
		r.flush()
	}
	if more, err := r.engine.Scrub(); more || err != nil {
		t.Errorf("one step did not get through %d small files: %v", len(r.segments()), err)
	}
}

func TestTheFilesOfAReplacedStoreAreSetAside(t *testing.T) {
	r, _ := twins(t, Options{})
	files := r.segments()
	r.engine.Create(r.store.ID(), keys.Everything)
	settle(t, r.engine)
	if r.crash(); !slices.Equal(r.segments(), files) {
		t.Errorf("%v became %v", files, r.disk.Files())
	}
	r.expectAside(r.model, false)
}

func TestAReplacedManifestLosesNoEdit(t *testing.T) {
	for _, audited := range []bool{false, true} {
		r, _ := twins(t, Options{})
		name := path.Join(storeDir, manifest.Name)
		r.write(at(oneSeries, epoch, 1))
		r.flush()
		old, err := vfs.ReadFile(r.disk, name)
		must(t, err)
		if !audited {
			must(t, vfs.WriteAtomic(r.disk, name, old))
		}
		r.write(at(oneSeries, epoch, 2))
		r.flush()
		if audited {
			must(t, vfs.WriteAtomic(r.disk, name, old))
			_, err := r.engine.Audit()
			must(t, err)
		}
		flushed := r.store.Status().Flushed
		if r.crash(); r.store.Status().Flushed != flushed {
			t.Errorf("audited %v: it had flushed %d, and opened at %d", audited, flushed, r.store.Status().Flushed)
		}
	}
}

func TestADeleteIsNotCountedBeforeItHidesItsPoints(t *testing.T) {
	r, _ := twins(t, Options{})
	index, done := r.store.Through()+1, make(chan struct{})
	r.engine.mu.Lock() // as a flush may
	go func() {
		defer close(done)
		r.store.Delete(index, Deletion{Selection: keys.All(keys.Everything)})
	}()
	for end := time.Now().Add(200 * time.Millisecond); time.Now().Before(end) && r.store.Through() < index; {
		time.Sleep(time.Millisecond)
	}
	early := r.store.Through() == index
	r.engine.mu.Unlock()
	if <-done; early || r.store.Through() != index {
		t.Errorf("counted early: %v; now through %d of %d", early, r.store.Through(), index)
	}
}

func TestAnUnreadableSectorOfTheManifestLosesNothing(t *testing.T) {
	r, _ := twins(t, Options{})
	must(t, r.engine.Close())
	r.disk.MakeUnreadable(path.Join(storeDir, manifest.Name), 0)
	r.open()
	r.expectWhole()
}

package store

import (
	"testing"

	"meterline/internal/keys"
)

func (r *rig) deleteFirstPoints() {
	r.store.Delete(r.store.Through()+1, Deletion{Selection: keys.Selection{Span: keys.Everything, From: epoch, To: epoch + 1}})
	drain(r, r.engine.Flush)
}

func TestAPurgeNeedsRoomForOnlyOneCopy(t *testing.T) {
	r, _ := twins(t, Options{})
	r.deleteFirstPoints()
	free, total, _ := r.disk.Space()
	r.disk.SetCapacity(total - free + r.engine.DiskBytes()*7/4)
	if settle(t, r.engine); r.store.Status().Purging != 0 {
		t.Errorf("%d bytes are not rewritten", r.engine.DiskBytes())
	}
}

func TestAMergeWithNoRoomHoldsUpNoPurge(t *testing.T) {
	r, _ := twins(t, Options{})
	for range 40 {
		r.write(at(oneSeries, epoch+second, 1))
		r.flush()
	}
	for _, l := range r.store.view.Load().layers {
		l.file.waste.Store(1 << 30)
	}
	r.write(at(oneSeries, epoch-9000*hour, 1), at(oneSeries, epoch-9000*hour+1, 1))
	r.store.Delete(r.store.Through()+1, Deletion{Selection: keys.Selection{Span: keys.Everything, From: keys.MinTime, To: epoch - 9000*hour + 1}})
	drain(t, r.engine.Flush)
	free, total, _ := r.disk.Space()
	r.disk.SetCapacity(total - free + r.engine.DiskBytes())
	if settle(t, r.engine); r.store.Status().Purging != 0 {
		t.Error("the small file is not rewritten")
	}
}

func TestAPurgeWaitsForAReplacedFileThatAScanHolds(t *testing.T) {
	r, _ := twins(t, Options{})
	slow, err := r.store.Scan(keys.All(keys.Everything))
	must(t, err)
	for _, l := range r.store.view.Load().layers {
		l.file.frail.Store(true) // which has it rewritten
	}
	r.store.tidy.Store(false)
	settle(t, r.engine)
	r.deleteFirstPoints()
	if settle(t, r.engine); !r.engine.HasRemnants() {
		t.Errorf("no remnant is reported among %v", r.segments())
	}
	slow.Close()
	if settle(t, r.engine); r.engine.HasRemnants() {
		t.Errorf("a remnant is still reported among %v", r.segments())
	}
	if synced := r.disk.Synced(storeDir).Files(); len(synced) != len(r.disk.Files()) {
		t.Errorf("a power cut would turn %v into %v", r.disk.Files(), synced)
	}
}

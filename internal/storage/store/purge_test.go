package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"path"
	"slices"
	"syscall"
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/vfs"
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

// A copy-on-write file system at its limit has no room to remove a file.
func TestAFileThatCouldNotBeRemovedIsARemnantUntilItIs(t *testing.T) {
	r, _ := twins(t, Options{})
	old := r.segments()[0]
	r.failOn(vfs.OpRemove, old, syscall.EDQUOT)
	r.deleteFirstPoints()
	for more := true; more; {
		more, _ = r.engine.Compact()
	}
	if _, err := r.engine.Flush(); !vfs.Full(err) || !r.engine.HasRemnants() {
		t.Errorf("a flush gives %v, and remnants are reported: %v", err, r.engine.HasRemnants())
	}
	r.disk.SetHook(nil)
	if settle(t, r.engine); r.engine.HasRemnants() || slices.Contains(r.segments(), old) {
		t.Errorf("%s is not gone from %v", old, r.segments())
	}
}

func TestAFileThatNoStoreHasIsReportedAndSetAside(t *testing.T) {
	r, _ := twins(t, Options{})
	old := r.segments()[0]
	data, err := vfs.ReadFile(r.disk, old)
	must(t, err)
	r.deleteFirstPoints()
	if settle(t, r.engine); r.engine.HasStrays() {
		t.Fatalf("a stray is reported among %v", r.segments())
	}
	must(t, vfs.WriteAtomic(r.disk, old, data))
	if !r.engine.HasStrays() {
		t.Error("a file that was put back is not reported")
	}
	_, err = r.engine.Audit()
	if must(t, err); r.engine.HasStrays() || len(r.aside()) != 1 {
		t.Errorf("%v are aside, and %v are not", r.aside(), r.segments())
	}
	if r.crash(); !r.store.Status().Whole {
		t.Errorf("a file in use has gone: %v", r.store.Status().Holes)
	}
}

// A hole keeps a deletion that hides nothing in any file, so no file is rewritten when it ends.
func TestAPurgeWaitsUntilTheManifestNamesNoDelete(t *testing.T) {
	r, peer := twins(t, Options{})
	r.store.Skip(r.next(), keys.Everything)
	peer.store.Checkpoint(peer.next())
	for _, keeper := range []*rig{r, peer} {
		keeper.delete(Deletion{Selection: keys.Selection{Span: keys.Everything, From: keys.MinTime, To: keys.MinTime + 1, Channels: []string{"secret"}}})
		settle(t, keeper.engine)
	}
	named := func() bool {
		content, err := vfs.ReadFile(r.disk, path.Join(storeDir, manifest.Name))
		must(t, err)
		return bytes.Contains(content, []byte("secret"))
	}
	r.failOn(vfs.OpRename, vfs.TempSuffix, syscall.ENOSPC)
	_ = copyHole(r.store, r.store.Status().Holes[0], peer.engine, math.MaxInt) // It cannot be saved.
	if r.store.Status().Purging != 0 || !named() || !r.engine.HasRemnants() {
		t.Errorf("the name is there: %v, a remnant is reported: %v, and the store has %+v", named(), r.engine.HasRemnants(), r.store.Status())
	}
	r.disk.SetHook(nil)
	if settle(t, r.engine); named() || r.engine.HasRemnants() {
		t.Errorf("in the end the name is there: %v, and a remnant is reported: %v", named(), r.engine.HasRemnants())
	}
}

// A file's first and last series are in every edit that lists it.
func TestTheManifestKeepsNoNameOfAFileThatWentWhole(t *testing.T) {
	for how, remove := range map[string]func(*rig){
		"deleted": func(r *rig) { r.delete(Deletion{Selection: keys.All(keys.Everything)}) },
		"dropped": func(r *rig) { r.engine.Drop(r.store.ID()) },
	} {
		r, _ := twins(t, Options{})
		r.write(at(seriesKey(1, 99, "dialysis"), epoch, 1))
		r.flush()
		remove(r)
		settle(t, r.engine)
		content, err := vfs.ReadFile(r.disk, path.Join(storeDir, manifest.Name))
		if must(t, err); bytes.Contains(content, []byte("dialysis")) {
			t.Errorf("%s: the manifest has the name", how)
		}
	}
}

// Earlier releases left a delete's names in the edits before the one that ended it.
func TestAPurgeWaitsUntilAnEarlierReleasesManifestIsWrittenAnew(t *testing.T) {
	r, _ := twins(t, Options{})
	name := path.Join(storeDir, manifest.Name)
	var old []byte
	for i, edit := range []manifest.Edit{
		{Stores: []manifest.Store{{ID: r.store.ID(), Deletions: []manifest.Deletion{{Selection: keys.Selection{Channels: []string{"secret"}}}}}}},
		{Stores: r.engine.manifest.Stores()},
	} {
		body, err := edit.MarshalMsg(nil)
		must(t, err)
		le := binary.LittleEndian
		frame := append(le.AppendUint32(le.AppendUint64(le.AppendUint32(nil, 2), uint64(i)), uint32(len(body))), body...)
		old = append(le.AppendUint32(append(old, "MTRLMAN\n"...), crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli))), frame...)
	}
	must(t, vfs.WriteAtomic(r.disk, name, old))
	if r.crash(); !r.engine.HasRemnants() {
		t.Error("no remnant is reported")
	}
	drain(t, r.engine.Flush)
	content, err := vfs.ReadFile(r.disk, name)
	if must(t, err); bytes.Contains(content, []byte("secret")) || r.engine.HasRemnants() {
		t.Errorf("the name is still there, or a remnant is reported: %v", r.engine.HasRemnants())
	}
	if r.crash(); !r.store.Status().Whole || r.engine.HasRemnants() {
		t.Errorf("after another start the store has %+v, and a remnant is reported: %v", r.store.Status(), r.engine.HasRemnants())
	}
}

package store

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"meterline/internal/points/keys"
)

// aged returns a store with 200 meters' readings in four old windows.
func aged(t *testing.T, o Options) *rig {
	r := newRig(t, o)
	for at := range int64(4) {
		r.write(feederReadings(1, 200, epoch+at*hour, epoch+at*hour+hour/2, 30*second)...)
		r.flush()
		r.write(feederReadings(1, 200, epoch+at*hour+hour/2, epoch+(at+1)*hour, 30*second)...)
		r.flush()
	}
	r.write(feederReadings(2, 200, epoch+9*hour, epoch+9*hour+1, second)...)
	r.flush()
	return r
}

// written returns the bytes of the files that some work leaves behind.
func (r *rig) written(work func()) (bytes int64) {
	before := r.engine.files.lastNumber.Load()
	work()
	settle(r, r.engine)
	for f := range r.engine.files.all {
		if f.number > before {
			bytes += f.outline.Size
		}
	}
	return bytes
}

func TestADeleteOrASplitRewritesOnlyTheFilesAroundIt(t *testing.T) {
	r := aged(t, Options{FileBytes: 2 << 10})
	all := r.engine.DiskBytes()
	deleting := r.written(func() { r.delete(wholeMeter("49")); r.engine.HurryPurges() })
	if r.filesHold(seriesKey(1, 49, "kw")) || r.engine.HasRemnants() {
		t.Error("the meter is not gone")
	}
	expectAll(t, r.store, r.model)
	parting := r.written(func() { r.store.Split(r.next(), keys.First(seriesKey(1, 101, "")), 2); r.engine.Drop(2) })
	if t.Logf("of %d bytes, %d and %d", all, deleting, parting); max(deleting, parting) > all/10 || r.engine.HasRemnants() {
		t.Error("too much is rewritten, or too little")
	}
	expectAll(t, r.store, r.model)
}

func TestADeleteRewritesNoFileThatLacksItsPoints(t *testing.T) {
	r := aged(t, Options{FileBytes: 2 << 10})
	everywhere := r.written(func() { r.delete(wholeMeter("49")); r.engine.HurryPurges() })
	r.write(at(seriesKey(1, 49, "kw"), epoch+3*hour, 7)) // the meter is back, in one window of four
	r.flush()
	settle(r, r.engine)
	once := r.written(func() { r.delete(wholeMeter("49")); r.engine.HurryPurges() })
	if r.filesHold(seriesKey(1, 49, "kw")) || r.engine.HasRemnants() || r.store.Status().Purging != 0 {
		t.Error("the meter is not gone")
	}
	if t.Logf("%d bytes, and then %d", everywhere, once); once > everywhere/3 {
		t.Errorf("a meter in one window took %d bytes to delete, and in four %d", once, everywhere)
	}
	expectAll(t, r.store, r.model)
}

func TestDeletesGatherUntilTheirTimeIsUp(t *testing.T) {
	const ages = 10
	for how, end := range map[string]func(*rig){
		"waited for": func(r *rig) { r.engine.Age() },
		"hurried":    func(r *rig) { r.engine.HurryPurges() },
		"restarted":  (*rig).crash,
	} {
		r := aged(t, Options{FileBytes: 4 << 10, GatherAges: ages})
		for meter := range ages - 1 {
			if bytes := r.written(func() { r.delete(wholeMeter(fmt.Sprint(meter))); r.engine.Age() }); bytes > 0 {
				t.Fatalf("delete %d has %d bytes rewritten", meter, bytes)
			}
		}
		if expectAll(t, r.store, r.model); r.store.Status().Purging == 0 || !r.engine.HasRemnants() {
			t.Fatal("the bytes are said to be gone")
		}
		if r.written(func() { end(r) }); r.filesHold(seriesKey(1, ages-2, "kw")) || r.store.Status().Purging != 0 || r.engine.HasRemnants() {
			t.Errorf("%s: the meters are not gone", how)
		}
	}
}

func TestAScanOpensARowFileByFile(t *testing.T) {
	r := aged(t, Options{FileBytes: 2 << 10, ReachBytes: 1 << 10, PieceBytes: 100})
	r.crash()
	sc, err := r.store.Scan(keys.All(keys.Everything))
	must(t, err)
	defer sc.Close()
	_, err = sc.Next()
	if must(t, err); len(r.engine.files.open) > 5 {
		t.Errorf("%d of %d files are open", len(r.engine.files.open), len(r.segments()))
	}
	expectAll(t, r.store, r.model)
}

func TestALongCopyJoinsItsPiecesAsTheyCome(t *testing.T) {
	peer, r := aged(t, Options{PieceBytes: 1}), newRig(t, Options{FillBytes: 1})
	r.store.Skip(peer.index, keys.Everything)
	var files []int
	for settle(t, r.engine); len(r.store.Status().Holes) > 0; settle(t, r.engine) {
		files = append(files, len(r.segments()))
		must(t, copyHole(r.store, r.store.Status().Holes[0], peer.engine, 4))
	}
	if len(files) < 200 || slices.Max(files) > 5*maxRows {
		t.Errorf("%d pieces made up to %d files", len(files), slices.Max(files))
	}
	expectAll(t, r.store, peer.model)
}

func TestRandomOperationsOnRowsAgreeWithTheLog(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1000+seed)
			w.deleting, w.options.FileBytes = seed%2 == 0, 512<<(seed%5)
			for _, k := range w.keepers {
				k.engine.options.FileBytes = w.options.FileBytes
			}
			for step := range 500 {
				w.step(200)
				if step%20 == 0 {
					w.keepers[step/20%len(w.keepers)].engine.HurryPurges()
				}
			}
			for _, k := range w.keepers {
				k.engine.options.FileBytes = math.MaxInt32 // so that no deletion waits
				k.engine.HurryPurges()
			}
			w.heal()
		})
	}
}

package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/vfs"
)

func TestSmallCachesAndBothLanesAgreeWithTheLog(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1000+seed)
			w.deleting, w.bothLanes = true, true
			w.options.IndexBytes, w.options.OpenFiles, w.options.FileBytes, w.options.StepPoints = 1<<(seed%14), 1+int(seed%3), 64<<(seed%4), 256
			for _, k := range w.keepers {
				k.engine = w.open(k.disk)
				k.engine.Create(1, keys.Everything)
			}
			for range 800 {
				w.step(200)
			}
			w.heal()
		})
	}
}

// hourlyFiles has a file of 20 meters for each of 200 hours, of which few stay open or have their index in memory.
func hourlyFiles(t *testing.T) *rig {
	r := newRig(t, Options{Tiers: []Tier{{Width: time.Hour}}, PageBytes: 64, OpenFiles: 4, IndexBytes: 32 << 10})
	r.write(feederReadings(1, 20, epoch, epoch+200*hour, 600*second)...)
	r.flush()
	return r
}

func (r *rig) stopAndStart() {
	must(r, errors.Join(r.engine.NoteStop(), r.engine.Close()))
	r.startAfterStop()
}

func (r *rig) startAfterStop() {
	var err error
	r.engine, err = Read(r.disk, storeDir, r.options)
	must(r, err)
	r.engine.ResumeChecks()
	must(r, r.engine.Settle())
	r.store = r.engine.Store(1)
}

func TestAStartOpensFewFilesAndIndexesStayBounded(t *testing.T) {
	r := hourlyFiles(t)
	r.store.Split(r.next(), keys.First(seriesKey(1, 5, "")), 2)
	settle(t, r.engine)
	before, opened := r.store.Status().Bytes, 0
	r.disk.SetHook(func(op vfs.Op, name string) error {
		if op == vfs.OpOpen && strings.HasSuffix(name, segmentSuffix) {
			opened++
		}
		return nil
	})
	if r.crash(); opened > r.options.OpenFiles || r.store.Status().Bytes != before {
		t.Errorf("it opened %d files, and has %d of %d bytes", opened, r.store.Status().Bytes, before)
	}
	expectAll(t, r.store, r.model)
	expectAll(t, r.engine.Store(2), r.model)
	if bytes := r.engine.IndexBytes(); bytes == 0 || bytes > r.options.IndexBytes {
		t.Errorf("indexes take %d bytes", bytes)
	}
}

func TestAnUnreadFileThatIsBadBecomesAHole(t *testing.T) {
	for name, harm := range map[string]func(r *rig, file string) error{
		"missing": func(r *rig, file string) error { return r.disk.Remove(file) },
		"emptied": func(r *rig, file string) error { return vfs.WriteAtomic(r.disk, file, nil) },
		"replaced": func(r *rig, file string) error {
			data, _ := vfs.ReadFile(r.disk, r.segments()[1])
			return vfs.WriteAtomic(r.disk, file, data)
		},
	} {
		r := hourlyFiles(t)
		must(t, harm(r, r.segments()[0]))
		r.stopAndStart()
		if _, err := scan(r.store, keys.All(keys.Everything)); !errors.Is(err, ErrHole) || r.store.Status().Whole {
			t.Errorf("%s: the scan gave %v", name, err)
		}
	}
}

func TestAStoreSplitsInTheMiddleThoughItsIndexesAreOnDisk(t *testing.T) {
	r := hourlyFiles(t)
	r.crash()
	r.store.SplitKey(false)
	_, err := r.engine.Scrub()
	must(t, err)
	if key, ok := r.store.SplitKey(false); !ok || key.Series < seriesKey(1, 8, "") || key.Series > seriesKey(1, 12, "") {
		t.Errorf("it would split at %s: %v", key, ok)
	}
}

func TestAPlannedStopKeepsWhatTheChecksHaveDone(t *testing.T) {
	r := hourlyFiles(t)
	if r.stopAndStart(); r.store.Status().Unverified {
		t.Error("a planned stop left files to verify")
	}
	if r.crash(); len(r.engine.unverified) != 200 {
		t.Errorf("a crash left %d files to verify", len(r.engine.unverified))
	}
	for len(r.engine.unverified) > 50 {
		_, err := r.verifyStep()
		must(t, err)
	}
	_, err := r.engine.Scrub()
	must(t, err)
	scrubbed := r.engine.scrubbed.file
	if r.stopAndStart(); len(r.engine.unverified) != 50 || !r.store.Status().Unverified || scrubbed == 0 || r.engine.scrubbed.file != scrubbed {
		t.Errorf("%d files are left to verify, and the scrub went from file %d to %d", len(r.engine.unverified), scrubbed, r.engine.scrubbed.file)
	}
}

// An archive of folders is a copy, in which no note holds. So its bytes are kept here, and must never change.
func TestAStopsNoteOfVersion6IsStillRead(t *testing.T) {
	r := hourlyFiles(t)
	note, err := hex.DecodeString("14000000000000004500000000000000010000000000000007000000000000002bb88b1f")
	must(t, errors.Join(err, r.engine.Close(), vfs.WriteAtomic(r.disk, r.engine.stopPath(), note)))
	r.startAfterStop()
	var left []uint64
	for _, f := range r.engine.unverified {
		left = append(left, f.number)
	}
	if at := r.engine.scrubbed; len(left) != 50 || slices.Min(left) != 20 || slices.Max(left) != 69 || at.store != 1 || at.file != 7 {
		t.Errorf("files %v are left to verify, and the scrub is at %v", left, at)
	}
}

func TestNoPurgeWaitsForALongMerge(t *testing.T) {
	for name, deleted := range map[string]int64{"of other files": epoch + 900*hour, "of the same files": epoch} {
		r := newRig(t, Options{FileBytes: 1 << 10, StepPoints: 1000})
		r.write(feederReadings(1, 2, epoch+900*hour, epoch+901*hour, 60*second)...)
		for range 2 {
			r.write(feederReadings(1, 40, epoch, epoch+hour, 5*second)...)
			r.store.Checkpoint(r.next())
		}
		drain(t, r.engine.Flush)
		brief := func() (bool, error) { return r.engine.CompactIn(Brief) }
		drain(t, brief)
		if _, err := r.engine.CompactIn(Long); err != nil || r.engine.long.running == nil {
			t.Fatalf("%s: no long merge is running: %v", name, err)
		}
		deletions := []Deletion{{Selection: keys.Selection{Span: keys.Everything, From: deleted, To: deleted + 1}}}
		r.store.Delete(r.next(), deletions...)
		r.model.delete(deletions)
		r.engine.HurryPurges()
		drain(t, r.engine.Flush)
		drain(t, brief)
		if drain(t, r.engine.Flush); r.store.Status().Purging != 0 || r.engine.HasRemnants() {
			t.Errorf("%s: the purge waits", name)
		}
		settle(t, r.engine)
		expectAll(t, r.store, r.model)
	}
}

func TestRangesMergeOneWindowOnDifferentDays(t *testing.T) {
	old := align(epoch, 16*day)
	due := make([]int, 5)
	for id := range cluster.RangeID(100) {
		l := layout{tiers: defaultTiers, now: old.last + int64(4*day), delay: delayOf(1 + id)}
		days := 0
		for ; l.window(epoch) != old; days++ {
			l.now += int64(day)
		}
		due[days]++
	}
	if slices.Max(due) > 27 {
		t.Errorf("ranges by day: %v", due)
	}
}

// BenchmarkLargeDisk opens 20 TB: 1.2 million names for a few copies of one real file of 17 MB, in 750 stores.
func BenchmarkLargeDisk(b *testing.B) {
	const stores, filesEach, linksEach = 750, 1600, 60_000
	dir := b.TempDir()
	disk, err := vfs.OpenDir(dir)
	must(b, err)
	defer disk.Close()
	e, err := Open(disk, storeDir, Options{Tiers: []Tier{{Width: 16 * day}}})
	must(b, err)
	s, start := e.Create(1, keys.Everything), align(epoch, 16*day).first
	for meter := range 100 {
		s.Apply(uint64(1+meter), encode(readings(seriesKey(1, meter, "kw"), start, start+int64(16*day), 10*second)))
	}
	s.Checkpoint(101)
	settle(b, e)
	one, name := e.manifest.Stores()[0], func(number uint64) string { return filepath.Join(dir, e.files.name(number)) }
	must(b, e.Close())
	content, err := os.ReadFile(name(one.Layers[0].File))
	must(b, err)
	edit, number := &manifest.Edit{}, uint64(linksEach)
	for id := range cluster.RangeID(stores) {
		record := one
		record.ID, record.Layers = 1+id, slices.Repeat(one.Layers, filesEach)
		outlines, _ := one.Outlines.Get()
		must(b, record.Outlines.Set(format.V6{}, slices.Repeat(outlines, filesEach)))
		for i := range record.Layers {
			if record.Layers[i].File = number; number%linksEach == 0 {
				must(b, os.WriteFile(name(number), content, 0o600))
			} else {
				must(b, os.Link(name(number/linksEach*linksEach), name(number)))
			}
			number++
		}
		edit.Stores = append(edit.Stores, record)
	}
	m, err := manifest.Read(disk, storeDir)
	must(b, err)
	must(b, errors.Join(m.Commit(edit), m.Close()))
	for b.Loop() {
		e, err = Open(disk, storeDir, Options{})
		must(b, err)
		b.StopTimer()
		b.ReportMetric(float64(liveHeap())/1e6, "heap-MB")
		b.ReportMetric(float64(e.DiskBytes())/1e12, "TB")
		must(b, e.Close())
		b.StartTimer()
	}
}

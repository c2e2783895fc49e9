package store

import (
	"slices"
	"testing"

	"meterline/internal/points/keys"
)

const (
	oneDay = 24 * hour
	minute = 60 * second
)

func (r *rig) loadHistory() {
	r.write(readings(oneSeries, epoch-90*oneDay, epoch, minute)...)
	r.flush()
	r.flush()
}

// filesMet counts the files that a scan of sel opens.
func (r *rig) filesMet(sel keys.Selection) (n int) {
	for _, l := range r.store.view.Load().layers {
		if l.file != nil && l.meets(&sel) {
			n++
		}
	}
	return n
}

func hourFrom(from int64) keys.Selection {
	return keys.Selection{Span: keys.Everything, From: from, To: from + hour}
}

func TestADaySentTwiceLeavesNoGrowth(t *testing.T) {
	r := newRig(t, Options{})
	r.loadHistory()
	before := r.engine.DiskBytes()
	for _, age := range []int64{1, 3, 40} {
		r.write(readings(oneSeries, epoch-age*oneDay, epoch-(age-1)*oneDay, minute)...)
		if r.flush(); r.engine.DiskBytes() > before+before/1000 {
			t.Fatalf("repeating the day %d days ago took %d bytes to %d", age, before, r.engine.DiskBytes())
		}
	}
	expectAll(t, r.store, r.model)
}

func TestRepeatsAreMergedAfterASplitOrARestart(t *testing.T) {
	day := feederReadings(1, 4, epoch, epoch+oneDay, 10*second)
	for name, interrupt := range map[string]func(*rig){
		"split": func(r *rig) { r.store.Split(r.next(), keys.First(seriesKey(1, 2, "")), 2) },
		"restart": func(r *rig) {
			r.store.Checkpoint(r.next())
			drain(t, r.engine.Flush)
			r.crash()
		},
	} {
		r := newRig(t, Options{})
		r.write(day...)
		r.flush()
		before := r.engine.DiskBytes()
		r.write(day...)
		interrupt(r)
		if settle(t, r.engine); r.engine.DiskBytes() > before*13/10 {
			t.Errorf("%s: %d bytes became %d", name, before, r.engine.DiskBytes())
		}
	}
}

func TestAQuarterThatMovedAwayIsReclaimed(t *testing.T) {
	r := newRig(t, Options{})
	r.write(feederReadings(1, 100, epoch, epoch+3*hour, 10*second)...)
	r.flush()
	before := r.engine.DiskBytes()
	r.store.Split(r.next(), keys.First(seriesKey(1, 75, "")), 2)
	r.engine.Drop(2)
	if settle(t, r.engine); r.engine.DiskBytes() > before*8/10 {
		t.Fatalf("%d of %d bytes remain", r.engine.DiskBytes(), before)
	}
}

func TestCorrectionsRewriteHistoryOnlyOnceReadsHavePaidForIt(t *testing.T) {
	r := newRig(t, Options{})
	r.write(readings(oneSeries, epoch-90*oneDay, epoch, 10*second)...)
	r.flush()
	history := slices.Clone(r.store.view.Load().layers)
	for i := range int64(100) {
		r.write(at(oneSeries, epoch-(i+1)*21*hour, -1))
	}
	r.flush()
	var rewritten int64
	for _, l := range history {
		if !slices.Contains(r.store.view.Load().layers, l) {
			rewritten += l.bytes
		}
	}
	if total := r.engine.DiskBytes(); rewritten > total/10 {
		t.Fatalf("100 corrections rewrote %d of %d bytes", rewritten, total)
	}
	old := keys.Selection{Span: keys.Everything, From: epoch - 50*oneDay, To: epoch - 45*oneDay}
	before := r.filesMet(old)
	for range 40 {
		_, err := scan(r.store, old)
		must(t, err)
	}
	if settle(t, r.engine); r.filesMet(old) >= before {
		t.Fatalf("a much-read stretch is still in %d files", r.filesMet(old))
	}
	got, err := scan(r.store, old)
	must(t, err)
	for _, p := range got {
		if r.model[p.key] != p.bits {
			t.Fatalf("wrong point %s", p)
		}
	}
}

func TestAnyLoadOrderEndsInTheSameLayout(t *testing.T) {
	const meters, days = 4, 40
	for name, load := range map[string]func(*rig){
		"series by series": func(r *rig) {
			for _, meter := range []int{2, 0, 3, 1} {
				r.write(readings(seriesKey(1, meter, "kw"), epoch-days*oneDay, epoch, 10*minute)...)
				r.flush()
			}
		},
		"oldest first": func(r *rig) {
			for from := epoch - days*oneDay; from < epoch; from += 4 * hour {
				r.write(feederReadings(1, meters, from, from+4*hour, 10*minute)...)
				r.flush()
			}
		},
		"newest first": func(r *rig) {
			for to := epoch; to > epoch-days*oneDay; to -= 4 * hour {
				r.write(feederReadings(1, meters, to-4*hour, to, 10*minute)...)
				r.flush()
			}
		},
	} {
		r := newRig(t, Options{})
		load(r)
		r.flush()
		if all, recent := r.filesMet(keys.All(keys.Everything)), r.filesMet(hourFrom(epoch-5*hour)); all > 50 || recent != 1 {
			t.Errorf("%s: %d files, and %d for a recent hour", name, all, recent)
		}
		expectAll(t, r.store, r.model)
	}
}

func TestAMeterYearsAheadDoesNotAgeTheOthers(t *testing.T) {
	r := newRig(t, Options{})
	for from := epoch; from < epoch+12*hour; from += hour / 2 {
		r.write(feederReadings(1, 20, from, from+hour/2, minute)...)
		r.write(at(oneSeries, from+3650*oneDay, 1))
		r.flush()
		r.write(at(oneSeries, from+3650*oneDay+1, 1))
		r.flush()
	}
	if files := len(r.segments()); files < 13 || files > 16 {
		t.Fatalf("want a file for each of 12 hours and few for the stray meter, got %d", files)
	}
	expectAll(t, r.store, r.model)
}

func TestClockRecoversFromTheFarFuture(t *testing.T) {
	c := clock{}.observe(epoch+3650*oneDay, 1000)
	for range 5 {
		c = c.observe(epoch, 1000)
	}
	if c.now != epoch {
		t.Fatalf("the clock is stuck at %d", c.now)
	}
}

func TestTheHalfThatMovedAwayIsReclaimed(t *testing.T) {
	r := newRig(t, Options{})
	r.write(feederReadings(1, 100, epoch, epoch+3*hour, 10*second)...)
	r.flush()
	before, files := r.engine.DiskBytes(), r.segments()
	r.store.Split(r.next(), keys.First(seriesKey(1, 50, "")), 2)
	if settle(t, r.engine); !slices.Equal(r.segments(), files) {
		t.Fatalf("a split copied data: %v became %v", files, r.segments())
	}
	if share := r.store.Status().Bytes; share < before*4/10 || share > before*6/10 {
		t.Fatalf("half of %d bytes is counted as %d", before, share)
	}
	r.engine.Drop(2)
	if settle(t, r.engine); r.engine.DiskBytes() > before*6/10 {
		t.Fatalf("%d of %d bytes remain", r.engine.DiskBytes(), before)
	}
	expectAll(t, r.store, r.model)
}

package store

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

func (r *rig) arrange(order cluster.Order) {
	r.store.SetOrder(order)
	for range restAges {
		r.engine.Age()
	}
	settle(r, r.engine)
}

func (r *rig) widestSlice() (width time.Duration) {
	for _, l := range r.store.view.Load().layers {
		width = max(width, time.Duration(l.file.outline.SliceWidth))
	}
	return width
}

func TestEachOrderReadsLittleForTheQueriesThatItServes(t *testing.T) {
	r, old := agedRig(t, Options{}), epoch-200*hour
	feeder, meter := keys.Selection{Span: keys.Everything, From: old, To: old + hour}, keys.All(keys.Meter("1", "7"))
	cold := func(sel keys.Selection, want []point) (disk *coldDisk, waits int) {
		sc, disk, counted := r.coldScan(sel)
		got, err := read(sc, sel)
		must(t, err)
		expectPoints(t, got, want)
		return disk, *counted
	}
	answer := r.engine.DiskBytes() / 288
	for _, c := range []struct {
		order                   cluster.Order
		slice                   time.Duration
		feederBytes, meterReads int64
	}{
		{cluster.ByTime, time.Hour, answer * 3 / 2, 320},
		{cluster.InTiles, 6 * time.Hour, 7 * answer, 120},
		{cluster.BySeries, 0, 40 * answer, 90},
	} {
		if r.arrange(c.order); r.widestSlice() != c.slice {
			t.Fatalf("order %d has slices of %v", c.order, r.widestSlice())
		}
		disk, waits := cold(feeder, agedPoints(firstMeters(24), old, old+hour))
		if disk.bytes > c.feederBytes || c.slice > 0 && (disk.reads > 1 || waits > 1) {
			t.Errorf("order %d: a feeder's hour of %d bytes took %d reads of %d", c.order, answer, disk.reads, disk.bytes)
		}
		if disk, waits = cold(meter, agedPoints([]int{7}, epoch-288*hour, epoch)); disk.reads > c.meterReads || waits > 2 || disk.readsInFront > 0 {
			t.Errorf("order %d: a meter took %d reads and %d waits", c.order, disk.reads, waits)
		}
		r.open()
		if names := digested(t, r.store, keys.All(keys.Everything), utcSpec(digest.Meters, 0)); len(names) != 24 {
			t.Errorf("order %d lists %q", c.order, names)
		}
	}
}

func TestAnOldHourIsSentWithoutTheRestOfItsBlock(t *testing.T) {
	r := newRig(t, Options{})
	r.write(append(readings(oneSeries, epoch-300*hour, epoch-200*hour, 10*second), at(oneSeries, epoch, 0))...)
	r.flush()
	sc, err := r.store.Scan(keys.Selection{Span: keys.Everything, From: epoch - 250*hour, To: epoch - 249*hour})
	must(t, err)
	defer sc.Close()
	if piece, err := sc.Next(); err != nil || piece.Points != 360 {
		t.Errorf("sent %d points: %v", piece.Points, err)
	}
}

// Slices of an hour would give each four readings a name and a header of their own.
func TestSparseSeriesGetWideSlices(t *testing.T) {
	r := newRig(t, Options{})
	r.write(feederReadings(1, 20, epoch-60*24*hour, epoch, 15*minute)...)
	r.flush()
	before := r.engine.DiskBytes()
	if r.arrange(cluster.ByTime); r.widestSlice() != 4*day || r.engine.DiskBytes() > before*5/4 {
		t.Errorf("slices of %v made %d bytes of %d", r.widestSlice(), r.engine.DiskBytes(), before)
	}
	expectAll(t, r.store, r.model)
}

func TestAKeeperWithNoOrderLeavesItsFilesAlone(t *testing.T) {
	r := newRig(t, Options{})
	r.write(append(feederReadings(1, 10, epoch-300*hour, epoch-290*hour, 10*second), feederReadings(1, 10, epoch, epoch+1, second)...)...)
	r.flush()
	r.arrange(cluster.ByTime)
	files := r.segments()
	if r.arrange(cluster.AnyOrder); !slices.Equal(r.segments(), files) || r.widestSlice() != time.Hour {
		t.Errorf("%v became %v", files, r.segments())
	}
}

func TestAListingReadsOnlyTheNamesOfLongSeries(t *testing.T) {
	r := newRig(t, Options{})
	for meter := range 12 {
		from := epoch - (400-2*int64(meter))*hour
		r.write(append(readings(seriesKey(meter/4, meter, "kw"), from, from+60*hour, 10*second), at(oneSeries, epoch, 0))...)
	}
	r.write(feederReadings(20, 30, epoch, epoch+1, second)...)
	r.flush()
	rng, spec := rand.New(rand.NewPCG(1, 1)), utcSpec(digest.Meters, 0)
	all := r.model.selected(keys.All(keys.Everything))
	for _, order := range []cluster.Order{cluster.BySeries, cluster.ByTime} {
		r.arrange(order)
		sc, disk, _ := r.coldScan(keys.All(keys.Everything))
		b := digest.NewBuilder(spec, keys.All(keys.Everything))
		piece, err := sc.NextDigest(b)
		b.Close()
		if sc.Close(); err != nil || !piece.Last || disk.bytes > r.engine.DiskBytes()/20 {
			t.Errorf("order %d: read %d bytes of %d: %v", order, disk.bytes, r.engine.DiskBytes(), err)
		}
		r.open()
		for range 40 {
			lo := rng.IntN(len(all))
			hi := lo + rng.IntN(len(all)-lo)
			sel := keys.All(keys.Span{Start: all[lo].key, End: all[hi].key.Next()})
			if got, want := digested(t, r.store, sel, spec), modelDigest(all[lo:hi+1], spec); !slices.Equal(got, want) {
				t.Fatalf("order %d, %s:\n got %q\nwant %q", order, sel.Span, got, want)
			}
		}
	}
}

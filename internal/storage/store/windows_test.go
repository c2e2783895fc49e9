package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
)

var everyOrder = []cluster.Order{cluster.BySeries, cluster.InTiles, cluster.ByTime}

// windowed has files of a few KB, and copies them one or two at a time.
var windowed = Options{FillBytes: 6 << 10, PieceBytes: 500, PageBytes: 256, BlockPoints: 256, SlicePoints: 4, TilePoints: 24, TiledSeries: 4}

// yearOld returns a store with a year of 8 meters, which read every 90 minutes.
func yearOld(t *testing.T, order cluster.Order) *rig {
	r := newRig(t, windowed)
	r.write(feederReadings(1, 8, epoch-365*24*hour, epoch, 3*hour/2)...)
	r.flush()
	r.arrange(order)
	return r
}

func (r *rig) emptyKeeper(order cluster.Order) *rig {
	keeper := newRig(r.T, r.options)
	keeper.store.Skip(r.index, keys.Everything)
	keeper.index = r.index
	keeper.arrange(order)
	return keeper
}

// windowsOf returns the times of the parts in which a store sends all its history.
func (r *rig) windowsOf() (windows []window, mostFiles int) {
	for h := AtAnyTime(keys.Everything, 0, r.index); !h.empty(); {
		sc, err := r.engine.ScanForCopy(Need{Hole: h})
		must(r, err)
		part := *sc.Part()
		windows, mostFiles = append(windows, window{part.From, part.To - 1}), max(mostFiles, len(sc.reader.layers))
		if sc.Close(); part.between(part.From, h.To) != h.between(part.From, h.To) {
			r.Fatalf("%v is not the newest of %v", part, h)
		}
		h.To = part.From
	}
	return windows, mostFiles
}

func TestACopyGoesFromAnyOrderIntoAnyAWindowAtATime(t *testing.T) {
	for _, from := range everyOrder {
		source := yearOld(t, from)
		if windows, files := source.windowsOf(); len(windows) < 8 || files > 6 {
			t.Errorf("order %d has %d windows, of up to %d files", from, len(windows), files)
		}
		for _, into := range everyOrder {
			r := source.emptyKeeper(into)
			must(t, copyHole(r.store, r.store.Status().Holes[0], source.engine, 1<<20))
			expectAll(t, r.store, source.model)
			if r.widestSlice() != source.widestSlice() {
				t.Errorf("slices of %v were copied into ones of %v", source.widestSlice(), r.widestSlice())
			}
			if now := r.store.view.Load().clock.now; now < epoch-24*hour {
				t.Errorf("the copy of order %d left the present at %s", from, keys.TimeText(now))
			}
			r.arrange(into)
			if want := yearOld(t, into).widestSlice(); r.widestSlice() != want {
				t.Errorf("from order %d, order %d has slices of %v, want %v", from, into, r.widestSlice(), want)
			}
			expectAll(t, r.store, source.model)
		}
	}
}

func TestACopyThatKeepsCrashingAndChangingItsSourceHasFewHoles(t *testing.T) {
	var sources []*rig
	for _, order := range everyOrder {
		sources = append(sources, yearOld(t, order))
	}
	r := sources[0].emptyKeeper(cluster.ByTime)
	corrections := feederReadings(1, 8, epoch-300*24*hour, epoch, 10*24*hour)
	for i := range corrections {
		corrections[i].bits++
	}
	r.write(corrections...)
	r.flush()
	attempts := 0
	for holes := r.store.Status().Holes; len(holes) > 0; holes = r.store.Status().Holes {
		if attempts++; len(holes) > 4 {
			t.Fatalf("attempt %d has the holes %v", attempts, holes)
		}
		newest := slices.MaxFunc(holes, func(a, b Hole) int { return keys.Key{Time: a.To}.Compare(keys.Key{Time: b.To}) })
		must(t, copyHole(r.store, newest, sources[attempts%3].engine, 3))
		r.crash()
	}
	if attempts < 30 {
		t.Errorf("it took only %d attempts", attempts)
	}
	sources[0].model.apply(corrections)
	expectAll(t, r.store, sources[0].model)
}

func TestASourceWithHalfTheKeysLeavesOneHole(t *testing.T) {
	source, middle := yearOld(t, cluster.ByTime), keys.First(seriesKey(1, 4, "kw"))
	r := source.emptyKeeper(cluster.ByTime)
	source.store.Split(source.next(), middle, 2)
	source.engine.Drop(2)
	want := []Hole{AtAnyTime(keys.Span{Start: middle, End: keys.Everything.End}, 0, r.index)}
	for holes := r.store.Status().Holes; !slices.Equal(holes, want); holes = r.store.Status().Holes {
		at := slices.IndexFunc(holes, func(h Hole) bool { return h.Span.Start.Less(middle) })
		if at < 0 || len(holes) > 4 {
			t.Fatalf("got %v", holes)
		}
		must(t, copyHole(r.store, holes[at], source.engine, 5))
	}
}

func TestSparsePointsOverCenturiesTakeFewWindows(t *testing.T) {
	const year = 365 * 24 * hour
	source := newRig(t, Options{})
	source.arrange(cluster.ByTime)
	source.write(feederReadings(1, 8, epoch-hour, epoch, 10*second)...)
	source.flush()
	source.write(append(readings(oneSeries, -250*year, 0, year/2), at(oneSeries, keys.MinTime, 1), at(oneSeries, keys.MaxTime-1, 2))...)
	source.write(readings(oneSeries, epoch+year, 280*year, year)...)
	source.flush()
	if windows, files := source.windowsOf(); len(windows) > 4 || files > maxWindowFiles {
		t.Errorf("%d files take %d windows, of up to %d", len(source.segments()), len(windows), files)
	}
	r := source.emptyKeeper(cluster.BySeries)
	must(t, copyHole(r.store, r.store.Status().Holes[0], source.engine, 1<<20))
	expectAll(t, r.store, source.model)
}

// The correction is in a narrow file, so the scan of an earlier window does not open it.
func TestABlockThatSticksOutOfItsWindowUndoesNoCorrection(t *testing.T) {
	o := Options{FillBytes: 1}
	source := newRig(t, o)
	source.write(readings(oneSeries, epoch-48*hour, epoch, hour/2)...)
	source.flush()
	source.write(readings(seriesKey(2, 1, "kw"), epoch+100*24*hour, epoch+100*24*hour+hour, hour/2)...)
	source.flush()
	source.write(at(oneSeries, epoch-hour, -1))
	source.store.Checkpoint(source.next())
	drain(t, source.engine.Flush)
	if windows, _ := source.windowsOf(); !slices.ContainsFunc(windows, func(w window) bool { return w.first == epoch-hour }) {
		t.Fatalf("no window cuts the block: %v", windows)
	}
	r := source.emptyKeeper(cluster.BySeries)
	must(t, copyHole(r.store, r.store.Status().Holes[0], source.engine, 1<<20))
	expectAll(t, r.store, source.model)
}

// An earlier release sends all times at once, and no shape. No shape, however odd, may matter to the points.
func TestACopyTakesAllTimesAtOnceInAnyShape(t *testing.T) {
	source := yearOld(t, cluster.ByTime)
	for _, shape := range []Shape{{}, {SliceWidth: hour}, {SliceWidth: 1, Bytes: -1}, {SliceWidth: -hour}, {SliceWidth: 8 * 24 * hour, Bytes: 1 << 62}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			r := source.emptyKeeper(cluster.BySeries)
			f := r.store.Fill(r.store.Status().Holes[0])
			must(t, f.Expect(f.Need().Hole, shape))
			sc, err := source.store.Scan(keys.All(keys.Everything))
			must(t, err)
			defer sc.Close()
			for piece := (Piece{}); !piece.Last; {
				piece, err = sc.Next()
				must(t, errors.Join(err, f.Add(bytes.Join(piece.Parts, nil), piece.Covered)))
			}
			must(t, f.Close())
			expectAll(t, r.store, source.model)
		})
	}
}

func TestFillerRefusesBlocksOutOfOrder(t *testing.T) {
	source := newRig(t, Options{})
	source.write(readings(oneSeries, epoch, epoch+hour, 10*second)...)
	sc, err := source.store.Scan(keys.All(keys.Everything))
	must(t, err)
	defer sc.Close()
	piece, err := sc.Next()
	records := chunk.NewReader(bytes.Join(piece.Parts, nil))
	if must(t, err); !records.Next() {
		t.Fatal("no record")
	}
	once := append(chunk.AppendHeader(nil, records.Series()), records.Block()...)
	r := source.emptyKeeper(cluster.BySeries)
	f := r.store.Fill(r.store.Status().Holes[0])
	if f.Add(slices.Concat(once, once), piece.Covered) == nil {
		t.Error("a block was taken twice")
	}
	if must(t, f.Close()); len(r.segments()) > 0 {
		t.Errorf("it left %v", r.segments())
	}
}

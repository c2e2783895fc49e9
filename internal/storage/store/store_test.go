package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// rig is one store on a fake disk, and the map that it must agree with.
type rig struct {
	*testing.T
	disk    *vfs.Memory
	options Options
	engine  *Engine
	store   *Store
	model   model
	index   uint64
}

func newRig(t *testing.T, o Options) *rig {
	r := &rig{T: t, disk: vfs.NewMemory(), options: o, model: model{}}
	r.open()
	r.store = r.engine.Create(1, keys.Everything)
	return r
}

func (r *rig) open() {
	var err error
	r.engine, err = Open(r.disk, storeDir, r.options)
	must(r, err)
	r.store = r.engine.Store(1)
}

func (r *rig) crash() {
	r.disk.Crash(rand.New(rand.NewPCG(r.index, 0)))
	r.open()
}

func (r *rig) next() uint64 {
	r.index++
	return r.index
}

func (r *rig) write(points ...point) {
	r.store.Apply(r.next(), encode(points))
	r.store.Advance(r.index)
	r.model.apply(points)
}

func (r *rig) flush() {
	r.store.Checkpoint(r.next())
	settle(r, r.engine)
}

func (r *rig) segments() []string {
	return slices.DeleteFunc(r.disk.Files(), func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
}

// readings returns a point every step from <= time < to.
func readings(series string, from, to, step int64) []point {
	var points []point
	for t := from; t < to; t += step {
		points = append(points, at(series, t, float64(uint64(t/step)*0x9e3779b97f4a7c15>>55)/1000))
	}
	return points
}

func feederReadings(feeder, meters int, from, to, step int64) []point {
	var points []point
	for meter := range meters {
		points = append(points, readings(seriesKey(feeder, meter, "kw"), from, to, step)...)
	}
	return points
}

var oneSeries = seriesKey(14, 8812, "kw")

func TestOverlapAcrossAFlushSurvivesRestartAndSplit(t *testing.T) {
	r := newRig(t, Options{})
	r.write(at(oneSeries, epoch, 0.125), at(oneSeries, epoch+10*second, 1))
	r.flush()
	r.write(at(oneSeries, epoch+10*second, 1.8e19), at(oneSeries, epoch+20*second, 0.375))
	expectAll(t, r.store, r.model)
	r.flush()
	r.crash()
	expectAll(t, r.store, r.model)
	r.store.Split(r.next(), keys.Key{Series: oneSeries, Time: epoch + 5*second}, 2)
	for range 2 {
		expectAll(t, r.engine.Store(1), r.model)
		expectAll(t, r.engine.Store(2), r.model)
		settle(t, r.engine)
		r.crash()
	}
}

func TestSplitIsDurableOnlyWithItsFlush(t *testing.T) {
	r := newRig(t, Options{})
	r.write(feederReadings(1, 4, epoch, epoch+hour, 60*second)...)
	r.flush()
	flushed := r.index
	r.write(feederReadings(1, 4, epoch+hour, epoch+2*hour, 60*second)...)
	r.store.Split(r.next(), keys.First(seriesKey(1, 2, "")), 2)
	r.engine.Drop(1)
	_, err := r.engine.save()
	must(t, err)
	r.crash()
	if status := r.store.Status(); r.engine.Store(2) != nil || status.Span != keys.Everything || status.Flushed != flushed || !status.Whole {
		t.Fatalf("want only the unsplit store, got %+v", status)
	}
}

func TestScanOutlivesDropAndThenFreesTheFiles(t *testing.T) {
	r := newRig(t, Options{PieceBytes: 100})
	r.write(feederReadings(1, 20, epoch, epoch+3*hour, 60*second)...)
	r.flush()
	sel := keys.All(keys.Everything)
	sc, err := r.store.Scan(sel)
	must(t, err)
	r.engine.Drop(1)
	settle(t, r.engine)
	if _, err := r.store.Scan(sel); !errors.Is(err, ErrNotCovered) {
		t.Fatalf("scan of a dropped store: %v", err)
	}
	got, err := read(sc, sel)
	must(t, err)
	expectPoints(t, got, r.model.selected(sel))
	if settle(t, r.engine); len(r.segments()) > 0 || r.engine.DiskBytes() != 0 {
		t.Fatalf("%d bytes remain in %v", r.engine.DiskBytes(), r.segments())
	}
}

func TestUnregistered(t *testing.T) {
	r := newRig(t, Options{})
	r.write(at(seriesKey(1, 1, "kw"), epoch, 1), at(seriesKey(1, 3, "kw"), epoch, 1))
	asked := encode([]point{
		at(string(keys.AppendDirectoryEntry(nil, oneSeries)), 0, 0),
		at(seriesKey(1, 1, "kw"), epoch, 1), at(seriesKey(1, 1, "volts"), epoch, 1),
		at(seriesKey(1, 2, "kw"), epoch, 1), at(seriesKey(1, 2, "volts"), epoch, 1),
		at(seriesKey(1, 3, "kw"), epoch, 1), at(seriesKey(2, 1, "kw"), epoch, 1),
	})
	for _, stage := range []struct {
		name string
		do   func()
	}{
		{"a write", func() {}},
		{"a checkpoint", func() { r.store.Checkpoint(r.next()) }},
		{"a split", func() { r.store.Split(r.next(), keys.First(seriesKey(5, 0, "")), 2) }},
		{"a flush", r.flush},
		{"a crash", r.crash},
	} {
		if stage.do(); !slices.Equal(r.store.Unregistered(asked), []uint32{3, 4, 6}) {
			t.Errorf("after %s: %v", stage.name, r.store.Unregistered(asked))
		}
	}
}

func TestUnregisteredFindsPairsInSeveralFiles(t *testing.T) {
	r, rng := newRig(t, Options{PageBytes: 128}), rand.New(rand.NewPCG(1, 1))
	const meters = 3000
	name := func(meter int) string { return seriesKey(meter/100, meter, "kw") }
	var held [meters]bool
	for file := range int64(3) {
		var points []point
		for range 300 {
			meter := int(file)*500 + rng.IntN(1500)
			points, held[meter] = append(points, at(name(meter), epoch+file*hour, 1)), true
		}
		if r.write(points...); r.engine.HeadBytes() != r.store.Status().HeadBytes {
			t.Fatalf("the engine counts %d bytes of heads, and its store %d", r.engine.HeadBytes(), r.store.Status().HeadBytes)
		}
		if r.flush(); r.engine.HeadBytes() != 0 {
			t.Fatalf("%d bytes of heads after a flush", r.engine.HeadBytes())
		}
	}
	r.crash()
	for _, gap := range []int{1, 7, 90, 700} {
		var asked []point
		var want []uint32
		for meter := rng.IntN(gap); meter < meters; meter += gap {
			if !held[meter] {
				want = append(want, uint32(len(asked)))
			}
			asked = append(asked, at(name(meter), epoch, 1))
		}
		if got := r.store.Unregistered(encode(asked)); !slices.Equal(got, want) {
			t.Errorf("every %d meters: got %v, want %v", gap, got, want)
		}
	}
}

func TestSplitKeyByBytes(t *testing.T) {
	var feeders []point
	for feeder := range 10 {
		feeders = append(feeders, feederReadings(feeder, 20, epoch, epoch+hour, 10*second)...)
	}
	for _, c := range []struct {
		name   string
		points []point
		kind   func(keys.Key) bool
	}{
		{"between feeders", feeders, func(k keys.Key) bool { return k == keys.Feeders("5", "5").Start }},
		{"between meters", feederReadings(1, 200, epoch, epoch+hour, 10*second), func(k keys.Key) bool {
			_, _, channel, ok := keys.Cut(k.Series)
			return ok && channel == "" && k.Time == keys.MinTime
		}},
		{"inside a series", readings(oneSeries, epoch, epoch+200*hour, 10*second), func(k keys.Key) bool { return k.Series == oneSeries }},
	} {
		r := newRig(t, Options{})
		if _, ok := r.store.SplitKey(false); ok {
			t.Fatal("an empty store has a split key")
		}
		for piece := range slices.Chunk(c.points, 500) {
			r.write(piece...)
		}
		for _, where := range []string{"head", "files"} {
			key, ok := r.store.SplitKey(false)
			left := len(r.model.selected(keys.All(keys.Span{Start: keys.Everything.Start, End: key})))
			if share := float64(left) / float64(len(c.points)); !ok || !c.kind(key) || share < 0.4 || share > 0.6 {
				t.Errorf("%s, in %s: %s leaves %.2f on the left", c.name, where, key, share)
			}
			r.flush()
		}
	}
}

func TestSplitKeyFollowsLoad(t *testing.T) {
	r := newRig(t, Options{})
	for feeder := range 10 {
		r.write(feederReadings(feeder, 100, epoch, epoch+60*second, 10*second)...)
	}
	expectInside := func(feeder string) {
		t.Helper()
		span := keys.Feeders(feeder, feeder)
		key, ok := r.store.SplitKey(true)
		if left := len(r.model.selected(keys.All(keys.Span{Start: span.Start, End: key}))); !ok || !span.Contains(key) ||
			left < len(r.model.selected(keys.All(span)))/4 || left > len(r.model.selected(keys.All(span)))*3/4 {
			t.Fatalf("%s is not near the middle of busy feeder %s", key, feeder)
		}
	}
	for i := range int64(200) {
		r.write(feederReadings(8, 100, epoch+i, epoch+i+1, 1)...)
	}
	expectInside("8")
	for range 300 {
		_, err := scan(r.store, keys.All(keys.Feeders("2", "2")))
		must(t, err)
	}
	expectInside("2")
}

func TestFillerRefusesBadInput(t *testing.T) {
	source := newRig(t, Options{})
	source.write(readings(oneSeries, epoch, epoch+hour, 10*second)...)
	sc, err := source.engine.ScanForCopy(Need{Hole: AtAnyTime(keys.Everything, 0, source.index)})
	must(t, err)
	defer sc.Close()
	piece, err := sc.Next()
	must(t, err)
	good := slices.Concat(piece.Parts...)
	flipped := slices.Clone(good)
	flipped[len(good)/2]++

	r := newRig(t, Options{})
	r.store.Skip(source.index, keys.Everything)
	f := r.store.Fill(r.store.Status().Holes[0])
	gap := keys.Span{Start: keys.First(oneSeries), End: keys.Everything.End}
	if f.Add(flipped, piece.Covered) == nil || f.Add(good[:len(good)-1], piece.Covered) == nil || f.Add(good, gap) == nil {
		t.Fatal("a corrupt, cut or misplaced chunk was taken")
	}
	must(t, errors.Join(f.Add(good, piece.Covered), f.Close()))
	if r.crash(); !r.store.Status().Whole {
		t.Fatalf("not whole: %+v", r.store.Status())
	}
	expectAll(t, r.store, source.model)
}

func TestFillResumesAfterACrash(t *testing.T) {
	o := Options{PieceBytes: 1000, FillBytes: 1}
	source, r := newRig(t, o), newRig(t, o)
	source.write(feederReadings(1, 20, epoch, epoch+hour, 10*second)...)
	r.store.Skip(source.index, keys.Everything)
	r.index = source.index
	correction := at(seriesKey(1, 19, "kw"), epoch, -1)
	r.write(correction)
	r.flush()
	must(t, copyHole(r.store, r.store.Status().Holes[0], source.engine, 3))
	r.crash()
	rest := r.store.Status().Holes[0]
	if rest.Span.Start == keys.Everything.Start || r.store.Status().Whole {
		t.Fatalf("want some progress, got %+v", r.store.Status())
	}
	must(t, copyHole(r.store, rest, source.engine, 100))
	source.model.apply([]point{correction})
	expectAll(t, r.store, source.model)
}

func TestBadOptionsAreRefused(t *testing.T) {
	for _, o := range []Options{{BlockPoints: 1 << 20}, {PageBytes: -1}, {Tiers: []Tier{{2, 0}, {3, 0}}}} {
		if _, err := Open(vfs.NewMemory(), storeDir, o); err == nil {
			t.Errorf("%+v was accepted", o)
		}
	}
}

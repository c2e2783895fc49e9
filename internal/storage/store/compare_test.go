package store

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
)

// compare is the plain twin of Store.Compare. It leaves out the series at some positions.
func (m model) compare(b batch.Batch, unknown []uint32) (differing []uint32, equal []Place) {
	for reader, position := b.Reader(), uint32(0); reader.Next(); position++ {
		times, values := reader.Points()
		for i, time := range times {
			p := at(string(reader.Series()), time, values[i])
			if bits, held := m[p.key]; held && !slices.Contains(unknown, position) {
				if bits == p.bits {
					equal = append(equal, Place{position, time})
				} else {
					differing = append(differing, position)
				}
			}
		}
	}
	return slices.Compact(differing), equal
}

// checkComparison asks about points that the range has ever had, and about others beside them. held is what a scan of sel has just given.
func (w *world) checkComparison(k *keeper, s *Store, sel keys.Selection, held []point) {
	w.t.Helper()
	rng, asked, truth := rand.New(rand.NewPCG(uint64(w.written), 0)), model{}, model{}
	for _, e := range w.logs[s.id] {
		for _, p := range e.points {
			if rng.IntN(4) == 0 {
				asked[p.key] = p.bits ^ rng.Uint64N(4)/3
			} else if rng.IntN(16) == 0 && p.key.Time < keys.MaxTime-1 && p.key.Series[0] == keys.SpacePoints {
				asked[p.key.Next()] = p.bits
			}
		}
	}
	points := asked.selected(sel)
	if truth.apply(held); len(points) == 0 {
		return
	}
	b := encode(points)
	got := s.Compare(b)
	differing, equal := truth.compare(b, got.Unknown)
	if !slices.Equal(got.Differing, differing) || !slices.Equal(got.Equal, equal) || len(got.Unknown) > 0 && !k.harmed && len(s.Status().Holes) == 0 {
		w.t.Fatalf("comparing %v gave %+v; the series that differ are %v, and the equal points %v", points, got, differing, equal)
	}
}

// readsFor reports whether comparing some points takes a look at the files, which it finds by having reads hang.
func (r *rig) readsFor(points ...point) bool {
	hung := make(chan struct{})
	close(hung)
	r.engine.options.Go = func(func()) {}
	r.engine.reads.hung.Store(&hung)
	defer func() {
		r.engine.options.Go = nil
		r.engine.reads.hung.Store(nil)
	}()
	return len(r.store.Compare(encode(points)).Unknown) > 0
}

func TestANextReadingIsComparedWithNoFile(t *testing.T) {
	r := newRig(t, Options{})
	early, late, ahead := seriesKey(1, 1, "kw"), seriesKey(1, 2, "kw"), seriesKey(1, 3, "kw")
	r.write(at(early, epoch, 1), at(late, epoch, 1), at(ahead, epoch+20*365*24*hour, 1))
	r.write(at(early, epoch+hour, 2))
	for _, stage := range []struct {
		name string
		do   func()
	}{
		{"a write", func() {}},
		{"a checkpoint", func() { r.store.Checkpoint(r.next()) }},
		{"a split", func() { r.store.Split(r.next(), keys.First(seriesKey(5, 0, "")), 2) }},
		{"a flush", func() { settle(r, r.engine) }},
	} {
		stage.do()
		if r.readsFor(at(late, epoch+hour, 2), at(early, epoch+2*hour, 3), at(seriesKey(1, 4, "kw"), epoch, 1)) {
			t.Errorf("after %s, new readings are looked for", stage.name)
		}
		if got := r.store.Compare(encode([]point{at(early, epoch+hour, 2)})); len(got.Equal) != 1 {
			t.Errorf("after %s, a repeat is not found", stage.name)
		}
	}
	r.crash()
	if !r.readsFor(at(late, epoch+hour, 2)) || r.readsFor(at(late, epoch+2*hour, 2)) {
		t.Error("after a start, only the times that the files have are to be looked for")
	}
	r.store.Compare(encode([]point{at(seriesKey(1, 4, "kw"), epoch+hour, 1)}))
	if r.readsFor(at(late, epoch+hour, 2), at(early, epoch+hour, 2)) {
		t.Error("the readings of a time that has been looked at are looked for again")
	}
	r.write(at(early, epoch+2*hour, 3), at(early, epoch+3*hour, 4))
	if r.flush(); r.readsFor(at(late, epoch+2*hour, 2)) {
		t.Error("files that were written since the start are looked in")
	}
}

func TestAReplayIsComparedByTablesUntilThoseAreOutOfDate(t *testing.T) {
	r := newRig(t, Options{})
	const meters, step = 640, hour / 60
	r.write(feederReadings(1, meters, epoch, epoch+hour, step)...)
	r.flush()
	looks, rng := 0, rand.New(rand.NewPCG(1, 1))
	for time := epoch; time < epoch+hour; time += step {
		for some := range slices.Chunk(rng.Perm(meters), 32) {
			var points []point
			for _, meter := range some {
				points = append(points, readings(seriesKey(1, meter, "kw"), time, time+1, step)...)
			}
			if r.readsFor(points...) {
				looks++
			}
			if got := r.store.Compare(encode(points)); len(got.Equal) != len(points) {
				t.Fatalf("a repeat gives %+v", got)
			}
		}
	}
	if looks > 60/tabledPerSeries+2 {
		t.Errorf("%d pieces were looked for in the files", looks)
	}
	series := seriesKey(1, 7, "kw")
	last := readings(series, epoch+hour-step, epoch+hour, step)
	r.write(at(series, last[0].key.Time, -1))
	if r.flush(); len(r.store.Compare(encode(last)).Differing) != 1 {
		t.Error("a table hides a correction")
	}
	other := readings(seriesKey(1, 8, "kw"), epoch+hour-2*step, epoch+hour-step, step)
	r.store.Delete(r.next(), Deletion{Selection: keys.All(keys.Under(other[0].key.Series))})
	if len(r.store.Compare(encode(other)).Equal) != 0 {
		t.Error("a table hides a delete")
	}
}

func TestAHoleLeavesItsSeriesUncompared(t *testing.T) {
	r := newRig(t, Options{})
	asked := encode([]point{at(seriesKey(1, 1, "kw"), epoch, 2), at(seriesKey(1, 2, "kw"), epoch+hour, 1)})
	r.write(at(seriesKey(1, 1, "kw"), epoch, 1))
	if got, want := r.store.Compare(asked), (Comparison{Through: 1, Unregistered: []uint32{1}, Differing: []uint32{0}}); !reflect.DeepEqual(got, want) {
		t.Errorf("with no hole: %+v", got)
	}
	r.store.Skip(10, keys.Everything)
	if got := r.store.Compare(asked); got.Through != 10 || !slices.Equal(got.Unknown, []uint32{0, 1}) || got.Differing != nil {
		t.Errorf("with a hole: %+v", got)
	}
}

// BenchmarkCompare takes a gatherer's pieces for one range: a different thousand of its meters each time.
func BenchmarkCompare(b *testing.B) {
	const series, perPiece = 200_000, 1000
	w, rng := newBench(b, series), rand.New(rand.NewPCG(1, 1))
	round := func(slot meters.Slot) (pieces []batch.Batch) {
		for members := range slices.Chunk(rng.Perm(series), perPiece) {
			pieces = append(pieces, w.batch(members, slot, slot+1))
		}
		return pieces
	}
	for slot := range meters.Slot(30) {
		for _, piece := range round(w.now + slot) {
			w.apply(piece)
		}
	}
	next := round(w.now + 30)
	applied, waiting := next[:len(next)/2], next[len(next)/2:]
	for _, piece := range applied {
		w.apply(piece)
	}
	measure := func(stage string) {
		cases := map[string]func(i int) int{
			"unregistered": func(i int) int { return len(w.store.Unregistered(waiting[i])) },
			"new":          func(i int) int { return len(w.store.Compare(waiting[i]).Equal) },
			"repeated":     func(i int) int { return applied[i].Len() - len(w.store.Compare(applied[i]).Equal) },
		}
		for _, name := range slices.Sorted(maps.Keys(cases)) {
			b.Run(stage+"/"+name, func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					if wrong := cases[name](i % len(waiting)); wrong > 0 {
						b.Fatalf("%d points are misjudged", wrong)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*perPiece), "ns/point")
			})
		}
	}
	measure("head")
	w.checkpoint()
	drain(b, w.engine.Flush)
	measure("flushed")
	w.store.ForgetNames()
	measure("started")
}

package store

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

func TestAPinKeepsItsPointsThroughAnyHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		r, random := newRig(t, Options{}), rand.New(rand.NewPCG(seed, 1))
		// In a third of the histories every pin has a snapshot, and in a third none.
		room := []int64{math.MaxInt32, 0, 20 << 10}[seed%3]
		type pinned struct {
			pin  *Store
			want model
		}
		var pins []pinned
		for step, meters := 0, 20; step < 80; step++ {
			from := epoch + int64(random.IntN(200))*hour
			switch random.IntN(8) {
			case 0, 1, 2:
				points := readings(seriesKey(1, random.IntN(meters), "kw"), from, from+int64(1+random.IntN(30))*hour, 10*minute)
				for i := range points {
					points[i].bits = random.Uint64() >> 12
				}
				r.write(points...)
			case 3:
				r.delete(Deletion{Selection: keys.Selection{Span: keys.Meter("1", fmt.Sprint(random.IntN(meters))), From: from, To: from + 100*hour}, Lazy: random.IntN(4) == 0})
			case 4:
				r.flush()
			case 5:
				pins = append(pins, pinned{r.store.Pin(keys.Everything, room), maps.Clone(r.model)})
			case 6:
				if meters > 10 && random.IntN(4) == 0 {
					meters--
					r.store.Split(r.next(), keys.First(seriesKey(1, meters, "kw")), cluster.RangeID(100+step))
				}
			case 7:
				for _, p := range pins {
					expectAll(t, p.pin, p.want)
				}
			}
			if held := r.engine.snapshotBytes.Load(); held > room {
				t.Fatalf("seed %d: snapshots take %d bytes of %d", seed, held, room)
			}
		}
		r.flush()
		for _, p := range pins {
			if expectAll(t, p.pin, p.want); p.pin.view.Load().oldestFrozen() != nil {
				t.Fatalf("seed %d: a pin keeps a head that has been flushed", seed)
			}
			p.pin.Unpin()
		}
		settle(t, r.engine)
		if expectAll(t, r.store, r.model); r.engine.TaintedFiles() > 0 || r.engine.snapshotBytes.Load() != 0 {
			t.Fatalf("seed %d: %d tainted files and %d bytes outlast the pins", seed, r.engine.TaintedFiles(), r.engine.snapshotBytes.Load())
		}
	}
}

func TestAPinWithRoomMakesNoFile(t *testing.T) {
	r := newRig(t, Options{})
	for i := range int64(10) {
		r.write(at(seriesKey(1, 1, "kw"), epoch+i, 1))
		r.store.Pin(keys.Everything, 1<<20).Unpin()
		settle(t, r.engine)
	}
	if files := r.segments(); len(files) > 0 {
		t.Errorf("pins have made %v", files)
	}
}

func TestAPinNamesTheDeleteWhoseBytesOnlyItKeeps(t *testing.T) {
	const deletedAt, now = time.Minute, time.Hour
	gone := seriesKey(1, 49, "kw")
	erase := func(r *rig, dropped bool) {
		d := wholeMeter("49")
		d.At, d.Dropped = deletedAt, dropped
		r.delete(d)
	}
	for name, c := range map[string]struct {
		before, after func(*rig)
		want          *Erasure
	}{
		"a delete":        {after: func(r *rig) { erase(r, false) }, want: &Erasure{wholeMeter("49").Selection, deletedAt}},
		"an earlier one":  {before: func(r *rig) { erase(r, false) }, want: &Erasure{wholeMeter("49").Selection, deletedAt}},
		"a drop":          {after: func(r *rig) { erase(r, true) }},
		"keys that leave": {after: func(r *rig) { r.engine.Drop(1) }, want: &Erasure{At: now}},
		"a delete after a drop": {want: &Erasure{wholeMeter("49").Selection, deletedAt}, after: func(r *rig) {
			erase(r, true)
			settle(t, r.engine)
			erase(r, false)
		}},
		"a drop after a delete that spared the file": {after: func(r *rig) { erase(r, true) }, before: func(r *rig) {
			r.delete(Deletion{Selection: keys.All(keys.Series{Feeder: "1", Meter: "49", Channel: "volts"}.Span()), At: deletedAt})
			settle(t, r.engine)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{})
			r.write(at(gone, epoch, 1), at(seriesKey(1, 50, "kw"), epoch, 1))
			if r.flush(); c.before != nil {
				c.before(r)
			}
			pin := r.store.Pin(keys.Everything, 1<<20)
			if got := pin.Delays(now); got != nil {
				t.Errorf("while the store has the same files, the pin delays %+v", got)
			}
			if c.after != nil {
				c.after(r)
			}
			settle(t, r.engine)
			if got := pin.Delays(now); fmt.Sprint(got) != fmt.Sprint(c.want) || !r.filesHold(gone) || r.engine.TaintedFiles() == 0 {
				t.Errorf("the pin delays %+v, want %+v, with %d tainted files", got, c.want, r.engine.TaintedFiles())
			}
			pin.Unpin()
			if settle(t, r.engine); r.filesHold(gone) {
				t.Error("the bytes outlast the pin")
			}
		})
	}
}

func TestAPinNamesTheDeleteOfPointsInItsSnapshot(t *testing.T) {
	const deletedAt, now = time.Minute, time.Hour
	erase := func(d Deletion) func(*rig) {
		d.At = deletedAt
		return func(r *rig) { r.delete(d) }
	}
	meter := wholeMeter("49").Selection
	for name, c := range map[string]struct {
		act  func(*rig)
		want *Erasure
	}{
		"a delete":              {erase(wholeMeter("49")), &Erasure{meter, deletedAt}},
		"keys that leave":       {func(r *rig) { r.engine.Drop(1) }, &Erasure{At: now}},
		"a drop":                {erase(Deletion{Selection: meter, Dropped: true}), nil},
		"a meter that it lacks": {erase(wholeMeter("48")), nil},
		"a meter beyond it":     {erase(wholeMeter("50")), nil},
		"times that it lacks":   {erase(Deletion{Selection: keys.Selection{Span: meter.Span, From: epoch + hour, To: keys.MaxTime}}), nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{})
			r.write(at(seriesKey(1, 49, "kw"), epoch, 1), at(seriesKey(1, 50, "kw"), epoch, 1))
			pin := r.store.Pin(keys.Meter("1", "40").Hull(meter.Span), 1<<20)
			defer pin.Unpin()
			if got := pin.Delays(now); got != nil {
				t.Errorf("before any delete, the pin delays %+v", got)
			}
			c.act(r)
			settle(t, r.engine)
			if got := pin.Delays(now); fmt.Sprint(got) != fmt.Sprint(c.want) {
				t.Errorf("the pin delays %+v, want %+v", got, c.want)
			}
		})
	}
}

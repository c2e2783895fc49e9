package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// follower keeps a selection current as a client does: by changes if it can, and otherwise by a scan.
type follower struct {
	sel     keys.Selection
	version Version
	copy    model
}

func (f *follower) catchUp(r *rig, s *Store) (scanned bool) {
	points, through, err := s.Changes(f.sel, f.version, &Allowance{math.MaxInt, math.MaxInt})
	if errors.Is(err, ErrTooFarBehind) {
		sc, err := s.Scan(f.sel)
		must(r, err)
		f.version, f.copy = sc.Version(), model{}
		all, err := read(sc, f.sel)
		must(r, err)
		f.copy.apply(all)
		return true
	}
	must(r, err)
	if f.version.Index = through; points != nil {
		must(r, points.Validate())
		for reader := points.Reader(); reader.Next(); {
			times, values := reader.Points()
			for i := range times {
				f.copy.apply([]point{at(string(reader.Series()), times[i], values[i])})
			}
		}
	}
	return false
}

func TestChangesKeepACopyCurrent(t *testing.T) {
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, Options{ChangeBytes: leastChangeShares * 500 << (seed % 4)})
		f := &follower{sel: keys.Selection{Span: keys.Feeders("1", "1"), From: epoch + 5*second, To: keys.MaxTime}, copy: model{}}
		scans, catchUps := 0, 0
		for step := range 600 {
			series := seriesKey(rng.IntN(3), rng.IntN(4), "kw")
			switch roll := rng.IntN(100); {
			case step == 300:
				r.store.Split(r.next(), f.sel.Span.Start, 2)
				if _, _, err := r.store.Changes(f.sel, f.version, &Allowance{}); !errors.Is(err, ErrNotCovered) {
					t.Fatalf("the left half gave %v for the right half's keys", err)
				}
				r.store = r.engine.Store(2)
			case series < r.store.Status().Span.Start.Series:
			case roll < 70:
				r.write(at(series, epoch+rng.Int64N(20)*second, float64(step)))
			case roll < 73:
				r.write(readings(series, epoch, epoch+rng.Int64N(2000)*second+1, second)...)
			case roll < 75:
				r.flush()
			case roll < 76:
				deletion := Deletion{Selection: keys.Selection{Span: keys.Everything, From: epoch, To: epoch + 10*second}}
				r.store.Delete(r.next(), deletion)
				r.model.delete([]Deletion{deletion})
			default:
				if catchUps++; f.catchUp(r, r.store) {
					scans++
				}
				expectPoints(r, f.copy.selected(keys.All(keys.Everything)), r.model.selected(f.sel))
			}
			if kept := r.store.changes.bytes; kept > r.engine.changeShare() {
				t.Fatalf("the store keeps %d bytes of changes", kept)
			}
		}
		if scans == 0 || scans > catchUps/2 {
			t.Errorf("seed %d: %d of %d catch-ups needed a scan", seed, scans, catchUps)
		}
	}
}

func TestChangesAreRefusedWhereTheyAreNotKnownOrTooMany(t *testing.T) {
	r := newRig(t, Options{})
	r.write(feederReadings(1, 50, epoch, epoch+10*second, second)...)
	refused := func(why string, since uint64, left Allowance) {
		t.Helper()
		if _, _, err := r.store.Changes(keys.All(keys.Everything), Version{Index: since}, &left); !errors.Is(err, ErrTooFarBehind) {
			t.Errorf("%s: got %v", why, err)
		}
	}
	plenty := Allowance{1 << 20, 1 << 20}
	refused("an index yet to come", r.index+1, plenty)
	refused("too long a reply", 0, Allowance{1 << 20, 100})
	refused("too much to read", 0, Allowance{10, 1 << 20})
	r.flush()
	r.crash()
	refused("writes from before a restart", 0, plenty)
}

// Each of 16 clients follows every tenth of a range's feeders, through a wave of scattered readings.
func BenchmarkChangesOfScatteredBatches(b *testing.B) {
	const feeders, metersEach = 250, 30
	engine, err := Open(vfs.NewMemory(), storeDir, Options{})
	must(b, err)
	store, index := engine.Create(1, keys.Everything), uint64(0)
	var wave []point
	for feeder := range feeders {
		for meter := range metersEach {
			wave = append(wave, at(seriesKey(feeder, meter*7919, "kw"), epoch+int64(meter%10)*second, float64(meter)))
		}
	}
	for b.Loop() {
		b.StopTimer()
		index++
		store.Apply(index, encode(wave))
		store.Advance(index)
		store.caughtUp()
		b.StartTimer()
		for ask := range 16 * feeders / 10 {
			feeder := strconv.Itoa(ask % (feeders / 10) * 10)
			points, _, err := store.Changes(keys.All(keys.Feeders(feeder, feeder)), Version{Index: index - 1}, &Allowance{math.MaxInt, math.MaxInt})
			if err != nil || points.Len() != metersEach {
				b.Fatal(points.Len(), err)
			}
		}
	}
}

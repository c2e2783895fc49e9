package store

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"meterline/internal/points/keys"
)

func lastMinutes(now, minutes int64) keys.Selection {
	return keys.Selection{Span: keys.Feeders("1", "1"), From: now - minutes*minute, To: now}
}

// expectScan compares a scan with the model, and returns the pages that it was answered from.
func (r *rig) expectScan(sel keys.Selection) []*page {
	r.Helper()
	got, err := scan(r.store, sel)
	must(r, err)
	sel.Span = sel.Span.Intersect(r.store.Status().Span)
	expectPoints(r, got, r.model.selected(sel))
	sel = onGrid(sel)
	for _, x := range r.store.excerpts.all {
		if x.view == r.store.view.Load() && x.sel.From == sel.From && x.sel.To == sel.To && len(x.sel.Channels) == len(sel.Channels) {
			return x.pages
		}
	}
	return nil
}

func TestMovingWindowsSeeEveryWrite(t *testing.T) {
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, Options{PageBytes: 64 << seed, PieceBytes: 500, BlockPoints: 16 << (2 * seed), ShareAfter: 2})
		now := epoch
		r.write(feederReadings(1, 12, now-20*minute, now, 10*second)...)
		const steps = 600
		shared := 0
		for range steps {
			now += rng.Int64N(second / 4)
			series := seriesKey(rng.IntN(3), rng.IntN(20), []string{"kw", "v"}[rng.IntN(2)])
			switch roll := rng.IntN(100); {
			case roll < 30:
				r.write(at(series, now, rng.Float64()))
			case roll < 50:
				r.write(at(series, epoch-rng.Int64N(40)*10*second, -1), at(seriesKey(1, rng.IntN(20), "kw"), now, 2))
			case roll < 55:
				r.write(readings(series, now-rng.Int64N(20*minute)-1, now, 7*second)...)
			case roll < 56:
				r.flush()
			case roll < 58:
				r.engine.Age()
			}
			sel := lastMinutes(now-rng.Int64N(second), []int64{5, 15}[rng.IntN(2)])
			if rng.IntN(4) == 0 {
				sel.To, sel.Channels = keys.MaxTime, []string{"kw"}
			}
			if r.expectScan(sel) != nil {
				shared++
			}
		}
		if shared < steps/2 {
			t.Errorf("seed %d: only %d of %d scans had an excerpt", seed, shared, steps)
		}
	}
}

func TestAWriteSpoilsOnlyItsPage(t *testing.T) {
	r := newRig(t, Options{PageBytes: 256, ShareAfter: 1})
	r.write(feederReadings(1, 50, epoch-hour, epoch, 10*second)...)
	r.flush()
	sel := lastMinutes(epoch, 5)
	before, points := r.expectScan(sel), 0
	for _, p := range before {
		points += p.points
	}
	if len(before) < 10 || points > 50*34 {
		t.Fatalf("five minutes of 50 meters are %d points in %d pages", points, len(before))
	}
	r.write(at(seriesKey(1, 20, "kw"), epoch-1, 1), at(seriesKey(1, 40, "kw"), epoch-hour, 1), at(seriesKey(2, 1, "kw"), epoch-1, 1))
	remade := 0
	for i, p := range r.expectScan(sel) {
		if p != before[i] {
			remade++
		}
	}
	if remade != 1 {
		t.Fatalf("%d pages were made again", remade)
	}
}

func TestExcerptsAreOnlyOfBusyRecentWindowsThatFit(t *testing.T) {
	r := newRig(t, Options{ExcerptBytes: 40 << 10})
	r.write(feederReadings(1, 50, epoch-hour, epoch, 10*second)...)
	keptAfter := func(sel keys.Selection) int {
		for asks := 1; asks < 10; asks++ {
			if r.expectScan(sel) != nil {
				return asks
			}
		}
		return 0
	}
	if recent, past, large := keptAfter(lastMinutes(epoch, 5)), keptAfter(lastMinutes(epoch-30*minute, 5)), keptAfter(lastMinutes(epoch, 60)); recent != 4 || past != 0 || large != 0 {
		t.Fatalf("kept after %d scans if recent, %d if past, %d if large", recent, past, large)
	}
	for i := range int64(2 * maxExcerpts) {
		for range 4 {
			_, err := scan(r.store, lastMinutes(epoch+i*second, 1))
			must(t, err)
			_, err = scan(r.store, lastMinutes(epoch+i*second, 6))
			must(t, err)
		}
	}
	if bytes := r.engine.ExcerptBytes(); bytes < 20<<10 || bytes > 40<<10 || len(r.store.excerpts.all) != maxExcerpts {
		t.Fatalf("%d excerpts take %d bytes", len(r.store.excerpts.all), bytes)
	}
	r.engine.Age()
	r.engine.Age()
	if r.engine.ExcerptBytes() != 0 || len(r.store.excerpts.all) != 0 || r.store.excerpts.inUse.Load() {
		t.Fatal("excerpts outlast their use")
	}
}

func TestTheGridHoldsAnyWindow(t *testing.T) {
	times := []int64{keys.MinTime, keys.MinTime + 1, -hour, -1, 0, 1, 17, epoch, epoch + minute, keys.MaxTime - 1, keys.MaxTime}
	for i, from := range times {
		for _, to := range times[i+1:] {
			wide := onGrid(keys.Selection{From: from, To: to})
			if slack := uint64(to-from) / 16; wide.From > from || wide.To < to || uint64(from-wide.From) > slack || uint64(wide.To-to) > slack {
				t.Errorf("%d to %d became %d to %d", from, to, wide.From, wide.To)
			}
		}
	}
}

// Write i corrects meter i%meters to the value i, so a scan's least due values follow from one count.
func TestExcerptsSeeEveryEarlierWriteWhileTheyAreRemade(t *testing.T) {
	const meters, writes = 40, 4000
	r := newRig(t, Options{PageBytes: 100, ShareAfter: 2})
	write := func(i int64) {
		r.store.Apply(r.next(), encode([]point{at(seriesKey(1, int(i%meters), "kw"), epoch-1, float64(i))}))
	}
	for i := range int64(meters) {
		write(i)
	}
	var applied atomic.Int64
	applied.Store(meters - 1)
	check := func() {
		done := applied.Load()
		got, err := scan(r.store, lastMinutes(epoch, 5))
		if err != nil || len(got) != meters {
			t.Errorf("%d points: %v", len(got), err)
		}
		for _, p := range got {
			if value := int64(math.Float64frombits(p.bits)); value+meters <= done {
				t.Errorf("after write %d, %s", done, p)
			}
		}
	}
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for applied.Load() < writes && !t.Failed() {
				check()
			}
		})
	}
	for i := int64(meters); i <= writes; i++ {
		write(i)
		if applied.Store(i); i%3 == 0 && !t.Failed() {
			check()
		}
		if i%500 == 0 {
			r.engine.Age()
			r.engine.Age()
		}
	}
	readers.Wait()
}

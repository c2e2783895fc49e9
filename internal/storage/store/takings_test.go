package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/keys"
)

func isTaken(taken []keys.Selection, key keys.Key) bool {
	return slices.ContainsFunc(taken, func(s keys.Selection) bool {
		from, to := s.Window([]byte(key.Series))
		return from <= key.Time && key.Time < to
	})
}

func TestAStoreTellsJustWhatItsDeletionsTook(t *testing.T) {
	for seed := range uint64(20) {
		r, dice := newRig(t, Options{BlockPoints: 8}), rand.New(rand.NewPCG(seed, 0))
		someTime := func() int64 { return epoch - dice.Int64N(50)*hour }
		takenAt := map[keys.Key]uint64{}
		for range 80 {
			switch meter := dice.IntN(3); dice.IntN(4) {
			case 0:
				r.flush()
			case 1:
				sel := keys.Selection{Span: keys.Feeders("1", "1"), From: someTime(), To: keys.MaxTime, Channels: []string{"kw"}[:dice.IntN(2)]}
				if dice.IntN(2) == 0 {
					sel.Span = keys.Meter("1", fmt.Sprint(meter))
				}
				for _, p := range r.model.selected(sel) {
					takenAt[p.key] = r.index + 1
				}
				r.delete(Deletion{Selection: sel})
			default:
				from := someTime()
				r.write(readings(seriesKey(1, meter, []string{"kw", "v"}[dice.IntN(2)]), from, from+20*hour, (1+dice.Int64N(5))*hour)...)
			}
			within, since := keys.All(keys.Meter("1", fmt.Sprint(dice.IntN(3)))), dice.Uint64N(r.index)
			taken, known := r.store.Taken(within, since)
			for key, index := range takenAt {
				if within.Span.Contains(key) && index > since && !isTaken(taken, key) {
					t.Fatalf("seed %d: %s went at %d, but not since %d; known is %v", seed, key, index, since, known)
				}
			}
			for _, s := range taken {
				if s.To != s.From+1 || takenAt[keys.Key{Series: s.Span.Start.Series, Time: s.From}] <= since {
					t.Fatalf("seed %d: %+v did not go since %d", seed, s, since)
				}
			}
		}
	}
}

func TestADeletionOfALongHistoryIsKnownToEndWithIt(t *testing.T) {
	r, series := newRig(t, Options{}), seriesKey(1, 7, "kw")
	for from := epoch - 2*takingPoints*second; from < epoch; from += takingPoints / 16 * second {
		r.store.Apply(r.next(), encode(readings(series, from, from+takingPoints/16*second, second)))
	}
	r.flush()
	r.store.Delete(r.next(), wholeMeter("7"))
	if settle(t, r.engine); r.filesHold(series) {
		t.Error("its bytes are left")
	}
	taken, _ := r.store.Taken(wholeMeter("7").Selection, 0)
	for at := epoch - 2*takingPoints*second; at < epoch+hour; at += 1024 * second {
		if isTaken(taken, keys.Key{Series: series, Time: at}) != (at < epoch) {
			t.Fatalf("it is wrong about %s", keys.TimeText(at))
		}
	}
}

func TestAStoreNeverTakesWhatItCannotKnowForNothing(t *testing.T) {
	gone := at(seriesKey(1, 7, "kw"), epoch, 1)
	for name, c := range map[string]struct{ before, after func(*rig) }{
		"a restart": {after: func(r *rig) { r.flush(); r.crash() }},
		"a split":   {after: func(r *rig) { r.store.Split(r.next(), keys.Meter("1", "7").Start, 2); r.store = r.engine.Store(2) }},
		"a hole": {before: func(r *rig) {
			r.store = r.engine.Create(1, keys.Everything)
			r.store.Skip(r.next(), keys.Everything)
		}},
		"a missed deletion": {after: func(r *rig) {
			r.disk = newRig(t, Options{}).disk
			r.open()
			r.store = r.engine.Create(1, keys.Everything)
			r.store.Skip(r.next(), keys.Everything)
		}},
		"very many deletions": {after: func(r *rig) {
			for range 40 {
				r.store.Delete(r.next(), slices.Repeat([]Deletion{wholeMeter("8")}, 1000)...)
			}
			if settle(t, r.engine); len(r.engine.takings.all) >= 40 {
				t.Error("they are all kept")
			}
		}},
	} {
		r := newRig(t, Options{})
		if r.write(gone); c.before != nil {
			c.before(r)
		}
		since := r.index
		if r.delete(wholeMeter("7")); c.after != nil {
			c.after(r)
		}
		if taken, known := r.store.Taken(wholeMeter("7").Selection, since); known && !isTaken(taken, gone.key) || !known && name == "a split" {
			t.Errorf("after %s it gives %v, %v", name, taken, known)
		}
	}
}

// With room for all its batches, a store knows. With little, it may only err towards no.
func TestAStoreTellsWhetherItsDeletionsTookOnlyFreshPoints(t *testing.T) {
	for seed := range uint64(40) {
		roomy := seed%2 == 0
		r, dice := newRig(t, Options{ChangeBytes: map[bool]int64{false: 4 << 10}[roomy]}), rand.New(rand.NewPCG(seed, 0))
		stored, taken := map[int64]uint64{}, map[int64]uint64{} // the indexes of first writes
		for step := range int64(100) {
			at := epoch + (step/3-dice.Int64N(3))*hour
			one := keys.Selection{Span: keys.Meter("1", "7"), From: at, To: at + 1}
			switch dice.IntN(12) {
			case 0:
				r.flush()
				settle(t, r.engine)
			case 1, 2:
				r.delete(Deletion{Selection: one})
				taken[at], stored[at] = cmp.Or(taken[at], stored[at]), 0
			default:
				r.write(readings(seriesKey(1, 7, "kw"), at, at+hour, hour)...)
				stored[at] = cmp.Or(stored[at], r.index)
			}
			for since := range r.index {
				fresh, _ := r.store.TookOnlyFresh(one, since)
				if want := taken[at] == 0 || taken[at] > since; fresh != want && (fresh || roomy) {
					t.Fatalf("seed %d: fresh is %v since %d, for a point that was written at %d", seed, fresh, since, taken[at])
				}
			}
		}
	}
}

func TestALiveReadingIsFreshThoughTheHeadHasOutgrownTheKeptBatches(t *testing.T) {
	r := newRig(t, Options{ChangeBytes: 4 << 10})
	for at := epoch - 100*hour; at <= epoch; at += hour {
		r.write(readings(seriesKey(1, 7, "kw"), at, at+hour, hour)...)
	}
	since := r.index - 1
	r.delete(wholeMeter("7"))
	if fresh, _ := r.store.TookOnlyFresh(keys.Selection{Span: keys.Meter("1", "7"), From: epoch, To: epoch + 1}, since); !fresh {
		t.Error("it is not")
	}
}

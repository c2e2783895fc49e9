package digest

import (
	"math"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/declared"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// Booked at once or a little at a time, any readings at all give each bucket one share, and none below zero.
func TestAnyReadingsCanBeBooked(t *testing.T) {
	odd := []float64{0, 0, 0, -1, 1, 999, 65535, math.MaxFloat64, -math.MaxFloat64, math.SmallestNonzeroFloat64}
	spec := &Spec{Kind: Totals, Increase: true, Buckets: Buckets{Seconds: day, Zone: []Shift{{}}}, Window: Window{From: 0, To: keys.MaxTime, Now: keys.MaxTime}}
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		s, meter := Spreader{Spec: spec}, Register{}
		at, value, sight, calm := int64(0), 1000*r.Float64(), 1+r.IntN(60), 2+r.IntN(20)
		for range r.IntN(200) {
			at += []int64{1, 900e9, 900e9, 900e9, 5 * day * 1e9}[r.IntN(5)]
			value += float64(r.IntN(3))
			switch shown := odd[r.IntN(len(odd))]; r.IntN(calm) {
			case 0:
				meter.Add(at, shown)
			case 1:
				value = shown
			default:
				meter.Add(at, value)
			}
			meter.BookSome(&s, sight)
		}
		meter.Book(&s, keys.MaxTime)
		for i, share := range s.List {
			if !(share.Area >= 0) || i > 0 && share.Start <= s.List[i-1].Start {
				t.Fatalf("seed %d: share %d is %+v", seed, i, share)
			}
		}
	}
}

func TestAMeterThatIsFittedAtAResetMayHaveMissedIt(t *testing.T) {
	const midnight, hour = day * 1e9, 3600e9
	spec := &Spec{Increase: true, Buckets: Buckets{Seconds: day, Zone: []Shift{{}}}, Window: Window{From: midnight, To: 2 * midnight, Now: math.MaxInt64}}
	for _, c := range []struct {
		initial, next, used float64
		estimated           bool
	}{{5, 6, 1, true}, {5, 1, 1, false}, {0, 1, 1, false}} {
		r := Register{Declared: estimator.Declaration{Kind: declared.Counter, Resets: &spec.Buckets, Exchanges: []estimator.Exchange{{Time: midnight, Final: 24, Initial: c.initial}}}}
		s, from, to := Spreader{Spec: spec}, run.Reading{Time: midnight - hour, Value: 23}, run.Reading{Time: midnight + hour, Value: c.next}
		if r.spread(&s, from, to, r.Declared.Step(from, to), false); s.List[0].Area != c.used || s.List[0].Estimated != c.estimated {
			t.Errorf("%+v: got %+v", c, s.List)
		}
	}
}

package digest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/declared"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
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

// A stay on another feeder, long after the window, changes nothing but keeps a register from addWholeBuckets.
func TestWholeBucketsAreBookedAsAnyOthersAre(t *testing.T) {
	const quarter = 900e9
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := Window{From: r.Int64N(20) * quarter, To: (100 + r.Int64N(100)) * quarter, Now: r.Int64N(400) * quarter}
		spec := &Spec{Kind: Totals, Increase: true, Buckets: Buckets{Seconds: 3600, Zone: []Shift{{}}}, Window: w}
		fast, slow := Spreader{Spec: spec}, Spreader{Spec: spec}
		for range 3 { // the first meter makes the buckets known
			outage, value := Outage{around: r.IntN(4) == 0, Forgotten: r.IntN(4) == 0}, 1000.0
			plain, twin := Register{Outage: outage}, Register{Outage: outage, Foreign: timeline.Periods{{From: 1e18, To: 2e18}}}
			for i := range int64(210) {
				if value += 1 + r.Float64(); r.IntN(20) > 0 {
					at := i*quarter + r.Int64N(20)/19*7e9
					plain.Add(at, value)
					twin.Add(at, value)
				}
			}
			fast.List, slow.List = nil, nil
			plain.Book(&fast, keys.MaxTime)
			if twin.Book(&slow, keys.MaxTime); len(fast.List) == 0 || !slices.Equal(fast.List, slow.List) {
				t.Fatalf("seed %d: got %+v, want %+v", seed, fast.List, slow.List)
			}
		}
	}
}

package digest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// Booked at once or a little at a time, any readings at all give each bucket one share, and none below zero.
func TestAnyReadingsCanBeBooked(t *testing.T) {
	odd := []float64{0, 0, 0, -1, 1, 999, 65535, math.MaxFloat64, -math.MaxFloat64, math.SmallestNonzeroFloat64}
	spec := &Spec{Kind: Totals, Increase: true, Buckets: Buckets{Seconds: day, Zone: []Shift{{}}}, Window: Window{From: 0, To: keys.MaxTime, Now: keys.MaxTime}}
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		s, meter := shares{spec: spec}, register{}
		at, value, sight, calm := int64(0), 1000*r.Float64(), 1+r.IntN(60), 2+r.IntN(20)
		for range r.IntN(200) {
			at += []int64{1, 900e9, 900e9, 900e9, 5 * day * 1e9}[r.IntN(5)]
			value += float64(r.IntN(3))
			switch shown := odd[r.IntN(len(odd))]; r.IntN(calm) {
			case 0:
				meter.add(at, shown)
			case 1:
				value = shown
			default:
				meter.add(at, value)
			}
			meter.bookSome(&s, sight)
		}
		meter.book(&s, keys.MaxTime)
		for i, share := range s.list {
			if !(share.Area >= 0) || i > 0 && share.Start <= s.list[i-1].Start {
				t.Fatalf("seed %d: share %d is %+v", seed, i, share)
			}
		}
	}
}

func TestASeriesThatIsNoRegisterIsInDoubtAtOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	var p run.Points
	for i := range int64(1000) {
		p.Times, p.Values = append(p.Times, i*10e9), append(p.Values, 2*r.Float64())
	}
	a := accountOf(p, 0, func(int64, int64) bool { return true })
	if a.stops > 0 || len(a.everyVerdict()) != 999 || slices.ContainsFunc(a.everyVerdict(), func(v verdict) bool { return !v.doubtful }) {
		t.Errorf("%d stops were weighed, for %+v", a.stops, a.everyVerdict())
	}
}

func BenchmarkAccount(b *testing.B) {
	for name, next := range map[string]func(last float64) float64{
		"register": func(last float64) float64 { return last + rand.Float64() },
		"voltage":  func(float64) float64 { return 230 + rand.Float64() },
	} {
		var p run.Points
		for i, value := int64(0), 1000.0; i < 10_000; i, value = i+1, next(value) {
			p.Times, p.Values = append(p.Times, i*900e9), append(p.Values, value)
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				accountOf(p, 0, func(int64, int64) bool { return true })
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(p.Times)), "ns/reading")
		})
	}
}

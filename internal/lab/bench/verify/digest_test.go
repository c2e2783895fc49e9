package verify

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meterline/internal/points/meters"
)

func TestFoldAgreesWithItsPlainTwin(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		times := rapid.SliceOfNDistinct(rapid.Int64(), 0, 40, rapid.ID).Draw(t, "times")
		values := rapid.SliceOfN(rapid.Float64(), len(times), len(times)).Draw(t, "values")
		if slices.Sort(times); len(times) > 1 && rapid.Bool().Draw(t, "repeat a time") {
			i := rapid.IntRange(1, len(times)-1).Draw(t, "at")
			times[i] = times[i-1]
		}
		p, after := precision(rapid.Bool().Draw(t, "thousandths")), rapid.SampledFrom([]int64{math.MinInt64, 0}).Draw(t, "after")
		got, gotOrder := p.fold(after, times, values)
		if want, wantOrder := p.foldPlain(after, times, values); got != want || gotOrder != wantOrder {
			t.Fatalf("got %v, %v; want %v, %v", got, gotOrder, want, wantOrder)
		}
	})
}

func BenchmarkFold(b *testing.B) {
	fleet, _ := meters.New(meters.Config{Meters: 1})
	m := fleet.Meter(0)
	times, values := m.Append(nil, nil, meters.Power, testEpoch, testEpoch+1024)
	for name, fold := range map[string]func(int64, []int64, []float64) (digest, bool){
		"exact": precision(false).fold, "thousandths": thousandths.fold, "plain": precision(false).foldPlain,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				fold(math.MinInt64, times, values)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(len(times)), "ns/point")
		})
	}
}

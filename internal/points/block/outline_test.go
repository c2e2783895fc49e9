package block

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTimesAloneAreThoseOfFiniteValues(t *testing.T) {
	r, given := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		var times []int64
		var values []float64
		jitter, odd, trend, spread := 1+r.Int64N(3), 1+r.IntN(3000), r.IntN(3), 1<<r.IntN(40)
		for i := range 1 + r.IntN(700) {
			times, values = append(times, (int64(10*i)+r.Int64N(jitter))*1e9), append(values, float64(trend*i*i+r.IntN(spread))/10)
			if r.IntN(odd) == 0 {
				values[i] = []float64{math.NaN(), math.Inf(1), math.Pi}[r.IntN(3)]
			}
		}
		b := Block(Append(nil, times, values))
		if got, ok := b.AppendValues([]float64{7}); ok != b.HasOnlyDecimals() || ok && !slices.Equal(got[1:], values) {
			t.Fatalf("got %v, want %v", got[1:], values)
		}
		got, ok := b.AppendTimes([]int64{7})
		if sum := SumOf(values); (ok || b.HasOnlyDecimals()) && (math.IsNaN(sum) || math.IsInf(sum, 0)) {
			t.Fatalf("%v pass for finite", values)
		}
		if !ok {
			times = nil
		}
		if given += len(times); !slices.Equal(got[1:], times) {
			t.Fatalf("got %v, want %v", got[1:], times)
		}
	}
	if given < 200_000 {
		t.Errorf("only %d times were given", given)
	}
}

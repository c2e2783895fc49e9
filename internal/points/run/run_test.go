package run

import (
	"testing"

	"pgregory.net/rapid"

	"meterline/internal/points/keys"
)

func TestCountBetweenIsExactForEvenTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, step := rapid.Int64Range(-50, 50).Draw(t, "first"), rapid.Int64Range(1, 9).Draw(t, "step")
		from, to := rapid.Int64Range(-60, 200).Draw(t, "from"), rapid.Int64Range(-60, 200).Draw(t, "to")
		var times []int64
		want := 0
		for i := range rapid.Int64Range(1, 20).Draw(t, "count") {
			if times = append(times, first+i*step); from <= times[i] && times[i] < to {
				want++
			}
		}
		r := blockOf("a", 1, times...)
		if got := r.CountBetween(from, to); got != want {
			t.Fatalf("got %d, want %d", got, want)
		}
	})
}

func TestCountBetweenSpansAllOfTime(t *testing.T) {
	r := blockOf("a", 1, keys.MinTime, 0, keys.MaxTime-1)
	if got := r.CountBetween(keys.MinTime+1, keys.MaxTime-1); got != 1 {
		t.Errorf("got %d, want 1", got)
	}
}

func BenchmarkCountBetween(b *testing.B) {
	times := make([]int64, 360)
	for i := range times {
		times[i] = int64(i) * 1e10
	}
	r := blockOf("a", 1, times...)
	for b.Loop() {
		r.CountBetween(1e12, 2e12)
	}
}

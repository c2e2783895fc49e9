package block

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/block/kernel"
)

func TestQuickBlocksAreExactOrDeclined(t *testing.T) {
	r, made := rand.New(rand.NewPCG(1, 9)), 0
	const rounds = 20_000
	for round := range rounds {
		unit, d := scales[r.IntN(len(scales))], kernel.Decimal{Exponent: uint8(r.IntN(7)), Rounding: kernel.Rounding(r.IntN(3))}
		time := []int64{0, 1767225600e9, 1767225600e9 + 1, math.MinInt64, math.MaxInt64 - 1<<62}[r.IntN(5)]
		digit := []int64{0, -1000, kernel.MaxDigits / 2}[r.IntN(3)]
		period, jitter, trend, swing := 1+r.Int64N(1<<r.IntN(19)), int64(1)<<r.IntN(18), r.Int64N(1<<r.IntN(20)), int64(1)<<r.IntN(18)
		var times, digits []int64
		var want []float64
		for range 1 + r.IntN([]int{3, QuickPoints, QuickPoints, 700}[round%4]) {
			times, digits, want = append(times, time), append(digits, digit), append(want, d.Float(digit))
			time += (period+r.Int64N(jitter))*unit + r.Int64N(500)/499
			digit += trend + r.Int64N(swing) - swing/2
		}
		out, ok := AppendQuick([]byte("x"), times, digits, d)
		if !ok {
			if string(out) != "x" {
				t.Fatalf("round %d: declined, but left %q", round, out)
			}
			continue
		}
		made++
		b, rest, err := Cut(out[1:])
		gotTimes, got, decodeErr := b.Decode(nil, nil)
		if err != nil || decodeErr != nil || len(rest) > 0 || b.Verify() != nil || !slices.Equal(gotTimes, times) || !slices.Equal(bitsOf(got), bitsOf(want)) {
			t.Fatalf("round %d: the points came back changed (%v, %v)", round, err, decodeErr)
		}
		// Summaries take the general path through even a short block.
		if s := b.Summary(); s.Count != len(want) || s.Min != slices.Min(want) || s.Last != want[len(want)-1] {
			t.Fatalf("round %d: summary %+v", round, s)
		}
	}
	if made < rounds/4 {
		t.Fatalf("only %d of %d were quick", made, rounds)
	}
}

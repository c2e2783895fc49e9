package head

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/block"
)

func TestShortcutsPassOverNoWantedBlock(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var a arena
	var newest ref
	var firsts []int64
	for i := range int64(70_000) { // so that the numbers begin again
		first := 2 * i
		if rng.IntN(200) == 0 {
			first = 2 * rng.Int64N(i+1)
		}
		newest, firsts = pushSealed(&a, newest, block.Append(nil, []int64{first, first + 1}, []float64{1, 2})), append(firsts, first)
		if i > 300 && i%997 != 0 {
			continue
		}
		from := rng.Int64N(2*i + 1)
		to := from + 1 + rng.Int64N(20)
		var got []int64
		for _, r := range slices.Backward(appendSealed(nil, &a, newest, nil, from, to)) {
			got = append(got, r.First)
		}
		if want := slices.DeleteFunc(slices.Clone(firsts), func(first int64) bool { return first >= to || first+1 < from }); !slices.Equal(got, want) {
			t.Fatalf("%d blocks, times %d to %d: got %v, want %v", i+1, from, to, got, want)
		}
	}
}

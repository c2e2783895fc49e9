package block

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/block/kernel"
)

func TestFlatPointsComeBackBitForBit(t *testing.T) {
	forms, added := map[uint8]int{}, 0
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 2))
		times, values := randomPoints(r)
		n := 1 + r.IntN(len(times))
		words, f := AppendFlat(make([]uint32, r.IntN(3)), times[:n], values[:n], r.IntN(40))
		for end := n + 1 + r.IntN(3); end <= len(times) && f.Add(words, times[n:end], values[n:end]); end += 1 + r.IntN(3) {
			n, added = end, added+1
		}
		if forms[f.form.Words]++; f.Add(words, times[n-1:n], values[:1]) {
			t.Fatalf("seed %d: a time was added twice", seed)
		}
		dropped := r.IntN(2) * r.IntN(n)
		f.DropBefore(words, times[dropped])
		times, values = times[dropped:n], values[dropped:n]
		words = f.Move(make([]uint32, 1, 1+f.Size()+r.IntN(2)*FlatSlack), words)
		kernel.EachLevel(func(level kernel.Level) {
			if gotTimes, got := f.Decode(words, nil, nil); !slices.Equal(gotTimes, times) || !slices.Equal(bitsOf(got), bitsOf(values)) {
				t.Fatalf("seed %d, %s: the points came back changed", seed, level)
			}
			var hint Hint
			for range 4 {
				first := r.IntN(len(times))
				end := first + r.IntN(len(times)-first)
				w := Window{From: times[first], To: times[end]}
				if first == 0 {
					w.From = math.MinInt64
				}
				f.Expect(words, hint)
				if gotTimes, got := w.DecodeFlat(&f, words, &hint); !slices.Equal(gotTimes, times[first:end]) || !slices.Equal(bitsOf(got), bitsOf(values[first:end])) {
					t.Fatalf("seed %d, %s: points %d to %d came back changed", seed, level, first, end)
				}
			}
		})
	}
	if min(forms[1], forms[2], forms[kernel.RawWords], added) < 30 {
		t.Errorf("too few cases: %v by their words, and %d additions", forms, added)
	}
}

func TestAddingLeavesEarlierCopiesOfAFlatAsTheyWere(t *testing.T) {
	words, f := AppendFlat(nil, []int64{10e9, 20e9}, []float64{1.5, 2.25}, 1)
	before := f
	for _, misfit := range []struct {
		time  int64
		value float64
	}{{30e9 + 1, 1}, {1e18, 1}, {30e9, 1.125}, {30e9, 1e12}, {30e9, math.NaN()}, {30e9, math.Copysign(0, -1)}} {
		if f.Add(words, []int64{misfit.time}, []float64{misfit.value}) {
			t.Fatalf("%v was added", misfit)
		}
	}
	if !f.Add(words, []int64{30e9}, []float64{-7.75}) || f.Add(words, []int64{40e9}, []float64{1}) {
		t.Fatal("it should have room for exactly one more")
	}
	_, old := before.Decode(words, nil, nil)
	if _, now := f.Decode(words, nil, nil); !slices.Equal(old, []float64{1.5, 2.25}) || !slices.Equal(now, []float64{1.5, 2.25, -7.75}) {
		t.Errorf("%v, and then %v", old, now)
	}
}

package block

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/block/kernel"
	"meterline/internal/points/block/samples"
)

// extendAll adds the points one at a time, and returns how many Extend took.
func extendAll(t *testing.T, times []int64, values []float64) (extended int) {
	t.Helper()
	b := Block(Append(nil, times[:1], values[:1]))
	for n := 2; n <= len(times); n++ {
		out, ok := Extend([]byte{7}, b, times[n-1], values[n-1])
		if _, again := Extend(nil, b, times[n-2], values[n-2]); again || out[0] != 7 || !ok && len(out) > 1 {
			t.Fatalf("it took a time twice, or spoilt what came before: %v", out)
		}
		if !ok {
			b = Append(nil, times[:n], values[:n])
			continue
		}
		extended++
		var rest []byte
		b, rest, _ = Cut(out[1:])
		gotTimes, gotValues, err := b.Decode(nil, nil)
		if err != nil || len(rest) > 0 || b.Verify() != nil || !slices.Equal(gotTimes, times[:n]) || !slices.Equal(bitsOf(gotValues), bitsOf(values[:n])) {
			t.Fatalf("%v and %v came back as %v and %v (%v)", times[:n], values[:n], gotTimes, gotValues, err)
		}
	}
	return extended
}

func TestMostReadingsExtendABlock(t *testing.T) {
	const series, points = 300, 48
	kernel.EachLevel(func(kernel.Level) {
		extended := 0
		for _, run := range samples.Fleets[0].Runs(series, points) {
			extended += extendAll(t, run.Times, run.Values)
		}
		if extended < series*points*2/3 {
			t.Errorf("only %d of %d did", extended, series*points)
		}
	})
}

func TestExtendDeclinesATimeThatIsFinerThanTheHeader(t *testing.T) {
	if _, ok := Extend(nil, Append(nil, []int64{0, 5e8, 1e9}, []float64{1, 1, 1}), 15e8, 1); ok {
		t.Error("a span of whole seconds took half of one")
	}
}

func TestExtendIsExactOrDeclines(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	among := func(numbers ...int64) int64 { return numbers[r.IntN(len(numbers))] }
	odd := []float64{math.Copysign(0, -1), math.NaN(), math.Inf(1), 1e300, 1 << 49, 0.1 + 1e-9, float64(float32(0.1))}
	for range 5000 {
		time, unit, period := among(0, -5e9, 1767225600e9, 1767225600e9+1, math.MinInt64), among(1, 1e3, 1e6, 1e9), among(1, 10, 500, 1<<16, 1<<26)
		digits, trend, power := among(0, -7, 1<<49-100), among(0, 1, -1<<18, 1<<26), math.Pow10(r.IntN(4))
		jitter, noise := among(1, 1, 2, 300, 1<<16), among(1, 2, 100, 1<<16)
		times, values := []int64{time}, []float64{float64(digits) / power}
		for range 2 + r.IntN(QuickPoints+4) {
			next := time + unit*(period+r.Int64N(jitter))
			digits += trend + r.Int64N(noise)
			value := float64(digits) / power
			if r.IntN(60) == 0 {
				value = odd[r.IntN(len(odd))]
			} else if r.IntN(60) == 0 {
				next += among(1, 1e3, 1e9, 1<<55)
			}
			if next <= time {
				break
			}
			time, times, values = next, append(times, next), append(values, value)
		}
		extendAll(t, times, values)
	}
}

package kernel

import (
	"math/rand/v2"
	"testing"
)

func BenchmarkLoops(b *testing.B) {
	const n = 4096
	codes, steps, packed := make([]uint32, 3*n), make([]int32, 2*n), make([]byte, 2*n)
	wide, floats := make([]int64, n), make([]float64, n)
	r := rand.New(rand.NewPCG(1, 1))
	for i := range packed {
		packed[i] = byte(r.Uint32())
	}
	decimal := Decimal{Exponent: 3}
	for _, loop := range []struct {
		name string
		run  func()
	}{
		{"Unpack", func() { Unpack(codes[:n], n/4, packed, Tier{Width: 5, Keep: 3}) }},
		{"Accumulate", func() { Accumulate(steps, codes[:n], Fold{Zigzag: 1}) }},
		{"Widen", func() { Widen(wide, steps[:n], 1, 1e9) }},
		{"Floats", func() { Floats(floats, steps[:n], 1, 1, decimal) }},
		{"Reduce", func() { Reduce(steps[:n]) }},
		{"Quantize", func() { Quantize(wide, codes, floats, decimal) }},
	} {
		EachLevel(func(l Level) {
			b.Run(loop.name+"/"+l.String(), func(b *testing.B) {
				for b.Loop() {
					loop.run()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/number")
			})
		})
	}
}

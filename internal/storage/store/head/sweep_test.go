package head

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// BenchmarkSweeps applies batches of 1,000 to heads that are too large for the caches, and that met their series in key order.
func BenchmarkSweeps(b *testing.B) {
	const heads, meters, size = 16, 100_000, 1000
	for _, kind := range []string{"district", "partitioned", "shuffled"} {
		b.Run(kind, func(b *testing.B) {
			random, order := rand.New(rand.NewPCG(1, 1)), make([]int, meters)
			for i := range order {
				order[i] = i
			}
			var all [heads]*Head
			for i := range all {
				all[i] = NewFamily(4096).New()
			}
			for sweep := -3; sweep < b.N; sweep++ {
				if b.StopTimer(); kind == "shuffled" && sweep > -3 || kind == "partitioned" && sweep == -2 {
					order = random.Perm(meters)
				}
				var batches []batch.Batch
				for from := 0; from < meters; from += size {
					var points batch.Builder
					for _, meter := range order[from : from+size] {
						points.Add(keys.AppendSeries(nil, "1400", strconv.Itoa(10_000_000+meter), "kw"), int64(sweep+9)*10e9, float64(random.IntN(5000))/1000)
					}
					points.Sort()
					encoded, _ := points.Encode(nil, 0, size, math.MaxInt32)
					batches = append(batches, encoded)
				}
				if b.StartTimer(); sweep == 0 {
					b.ResetTimer()
				}
				for _, points := range batches {
					for _, h := range all {
						h.Apply(points, size, nil)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*heads*meters), "ns/point")
		})
	}
}

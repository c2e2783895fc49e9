package block

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/points/block/kernel"
	"meterline/internal/points/block/samples"
)

func encodeAll(dst []byte, s samples.Set) []byte {
	for _, run := range s {
		dst = Append(dst, run.Times, run.Values)
	}
	return dst
}

// eachShape runs about as many points as a meter's 90 days, a feeder's hour and a feeder's five minutes.
func eachShape(b *testing.B, run func(b *testing.B, s samples.Set, encoded []byte)) {
	for _, shape := range [][2]int{{190, MaxPoints}, {1500, 360}, {1500, 30}, {1500, 1}} {
		for _, kind := range samples.Fleets {
			kernel.EachLevel(func(level kernel.Level) {
				b.Run(fmt.Sprintf("%d/%s/%v", shape[1], kind.Name, level), func(b *testing.B) {
					s := kind.Runs(shape[0], shape[1])
					encoded := encodeAll(nil, s)
					b.ReportAllocs()
					run(b, s, encoded)
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*s.Points()), "ns/point")
					b.ReportMetric(float64(len(encoded))/float64(s.Points()), "B/point")
				})
			})
		}
	}
}

func eachBlock(b *testing.B, encoded []byte, use func(Block) error) {
	for len(encoded) > 0 {
		blk, rest, err := Cut(encoded)
		if err == nil {
			err = use(blk)
		}
		if err != nil {
			b.Fatal(err)
		}
		encoded = rest
	}
}

func BenchmarkAppend(b *testing.B) {
	eachShape(b, func(b *testing.B, s samples.Set, encoded []byte) {
		for b.Loop() {
			encodeAll(encoded[:0], s)
		}
	})
}

// BenchmarkDecode reuses one block's worth of columns, as the client does.
func BenchmarkDecode(b *testing.B) {
	eachShape(b, func(b *testing.B, _ samples.Set, encoded []byte) {
		var times []int64
		var values []float64
		for b.Loop() {
			eachBlock(b, encoded, func(blk Block) (err error) {
				times, values, err = blk.Decode(times[:0], values[:0])
				return err
			})
		}
	})
}

// BenchmarkWindow cuts the first few points off each block, as a query for the last minutes does.
func BenchmarkWindow(b *testing.B) {
	eachShape(b, func(b *testing.B, s samples.Set, encoded []byte) {
		froms := make([]int64, len(s))
		for i, run := range s {
			froms[i] = run.Times[rand.IntN(min(len(run.Times), 4))]
		}
		w := Window{To: math.MaxInt64}
		for b.Loop() {
			next := froms
			eachBlock(b, encoded, func(blk Block) (err error) {
				w.From, next = next[0], next[1:]
				_, _, err = w.Decode(blk)
				return err
			})
		}
	})
}

// BenchmarkDecodeAll keeps every point, so it also pays for memory beyond the cache.
func BenchmarkDecodeAll(b *testing.B) {
	eachShape(b, func(b *testing.B, s samples.Set, encoded []byte) {
		times, values := make([]int64, s.Points()), make([]float64, s.Points())
		for b.Loop() {
			times, values = times[:0], values[:0]
			eachBlock(b, encoded, func(blk Block) (err error) {
				times, values, err = blk.Decode(times, values)
				return err
			})
		}
	})
}

func BenchmarkSummarizeByHour(b *testing.B) {
	eachShape(b, func(b *testing.B, _ samples.Set, encoded []byte) {
		edges := make([]int64, 200*24)
		for i := range edges {
			edges[i] = samples.Start.UnixNano() + int64(i)*int64(time.Hour)
		}
		buckets := make([]Summary, len(edges)-1)
		for b.Loop() {
			eachBlock(b, encoded, func(blk Block) error { return blk.Summarize(edges, buckets) })
		}
	})
}

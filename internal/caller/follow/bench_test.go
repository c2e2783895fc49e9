package follow

import (
	"fmt"
	"math"
	"testing"

	"meterline/internal/points/batch"
	"meterline/internal/points/block"
	"meterline/internal/points/block/samples"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
)

// BenchmarkCopies goes round 53 feeders of an hour each, which do not fit a core's caches.
func BenchmarkCopies(b *testing.B) {
	const feeders, series, hour, later = 53, 1500, 360, 120
	runs := samples.Fleets[0].Runs(series, 3*hour)
	var names, blocks [series][]byte
	for i, run := range runs {
		// All begin in the same round.
		for j := len(run.Times) - 1; j >= 0; j-- {
			run.Times[j] += samples.Start.UnixNano() - meters.SlotOf(run.Times[0]).Start()
		}
		names[i], blocks[i] = []byte(seriesKey("7", 10_000_000+i*977, "kw")), block.Append(nil, run.Times[:hour], run.Values[:hour])
	}
	var rounds [later]batch.Batch
	for round := range rounds {
		var points batch.Builder
		for i, run := range runs {
			points.Add(names[i], run.Times[hour+round], run.Values[hour+round])
		}
		points.Sort()
		rounds[round], _ = points.Encode(nil, 0, series, math.MaxInt)
	}
	fill := func(writes []batch.Batch) *Copy {
		builder := NewBuilder("7", 0)
		for i := range series {
			_ = builder.Add(names[i], blocks[i], 0, keys.MaxTime)
		}
		c := builder.Finish()
		for _, points := range writes {
			c.enqueue(points)
			c.change(nil)
		}
		return c
	}
	each := func(name string, times int, do func(i int) *Copy) {
		b.Run(name, func(b *testing.B) {
			var c *Copy
			for i := 0; b.Loop(); i++ {
				c = do(i)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*series*times), "ns/series")
			b.ReportMetric(float64(c.bytes.Load())/series, "B/series")
		})
	}
	each("fill", 1, func(int) *Copy { return fill(nil) })
	each("write", later, func(int) *Copy { return fill(rounds[:]) })
	const written = 20
	var copies [feeders]*Copy
	for i := range copies {
		copies[i] = fill(rounds[:written])
	}
	end := runs[0].Times[0] + (hour+written)*int64(meters.Interval)
	for round, minutes := range []int64{5, 60, 5, 60} {
		wide := round >= 2
		for _, c := range copies {
			if wide {
				c.widen(math.MaxInt32)
			}
		}
		var run Run
		each(fmt.Sprint("read-", minutes, "m-wide=", wide), 1, func(i int) *Copy {
			r := copies[i%feeders].Read(keys.Selection{Span: allPoints, From: end - 6*minutes*int64(meters.Interval), To: keys.MaxTime})
			defer r.Close()
			for r.Next(&run) {
				continue
			}
			return copies[i%feeders]
		})
	}
}

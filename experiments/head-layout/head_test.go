// Package headlayout compares the store's head with the obvious one: a map from
// series to plain columns. journal/head.md has the results.
//
//	go test -bench . -benchtime 1x ./experiments/head-layout
package headlayout

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
	"meterline/internal/storage/store/head"
)

const (
	series          = 200_000
	readings        = 100
	collectorMeters = 5000
)

type columns struct {
	times  []int64
	values []float64
}

// mapHead is spared keeping its series in order, which a real head must do for scans.
type mapHead map[string]*columns

func (m mapHead) apply(b batch.Batch) {
	for r := b.Reader(); r.Next(); {
		c := m[string(r.Series())]
		if c == nil {
			c = &columns{}
			m[string(r.Series())] = c
		}
		times, values := r.Points()
		c.times, c.values = append(c.times, times...), append(c.values, values...)
	}
}

// traffic has one reading a meter in each batch. Collectors keep their meters unless reshuffled.
func traffic(b *testing.B, pattern string) (batches []batch.Batch, points int) {
	now := time.Unix(1767225600, 0)
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: series, Now: now})
	if err != nil {
		b.Fatal(err)
	}
	order, names := make([]int, series), make([][]byte, series)
	for i := range order {
		order[i], names[i] = i, keys.AppendSeries(nil, fmt.Sprint(i/1500), fmt.Sprint(10_000_000+i), "power.kw")
	}
	rng := rand.New(rand.NewPCG(1, 1))
	var builder batch.Builder
	for reading := range readings {
		if pattern == "reshuffled" || pattern == "scattered" && reading == 0 {
			order = rng.Perm(series)
		}
		for lo := 0; lo < series; lo += collectorMeters {
			builder.Reset()
			for _, i := range order[lo : lo+collectorMeters] {
				m := fleet.Meter(i)
				if t, v, ok := m.Reading(meters.Power, meters.SlotOf(now.UnixNano())+meters.Slot(reading)); ok {
					builder.Add(names[i], t, v)
				}
			}
			builder.Sort()
			encoded, _ := builder.Encode(nil, 0, builder.Len(), math.MaxInt32)
			batches, points = append(batches, encoded), points+builder.Len()
		}
	}
	return batches, points
}

// collect returns the live heap and the time that one collection took.
func collect() (float64, time.Duration) {
	runtime.GC()
	start := time.Now()
	runtime.GC()
	took := time.Since(start)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc), took
}

func BenchmarkHeads(b *testing.B) {
	heads := []struct {
		name string
		make func() func(batch.Batch)
	}{
		{"readOnly", func() func(batch.Batch) {
			return func(b batch.Batch) {
				for r := b.Reader(); r.Next(); {
					r.Points()
				}
			}
		}},
		{"map", func() func(batch.Batch) { return mapHead{}.apply }},
		{"streams", func() func(batch.Batch) {
			h := head.NewFamily(2048).New()
			return func(b batch.Batch) { h.Apply(b, batch.MaxPoints, nil) }
		}},
	}
	for _, pattern := range []string{"district", "scattered", "reshuffled"} {
		batches, points := traffic(b, pattern)
		for _, h := range heads {
			b.Run(pattern+"/"+h.name, func(b *testing.B) {
				for b.Loop() {
					empty, _ := collect()
					apply, start := h.make(), time.Now()
					for _, piece := range batches {
						apply(piece)
					}
					b.ReportMetric(float64(time.Since(start))/float64(points), "ns/point")
					full, gc := collect()
					b.ReportMetric((full-empty)/series, "B/series")
					b.ReportMetric(gc.Seconds()*1e3, "gc-ms")
					runtime.KeepAlive(apply)
				}
			})
		}
	}
}

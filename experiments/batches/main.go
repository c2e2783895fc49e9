// Command batches compares the batch format with plain rows, bare and
// compressed, on one reading from each of a district's meters.
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
)

type point struct {
	series []byte
	time   int64
	value  float64
}

func must[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func district() (points []point) {
	now := time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)
	fleet := must(meters.New(meters.Config{Seed: 1, Meters: 40e6, Now: now}))
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(5000) {
		m := fleet.Meter(20e6 + i)
		if at, value, ok := m.Reading(meters.Power, meters.SlotOf(now.UnixNano())); ok {
			points = append(points, point{keys.AppendSeries(nil, fleet.FeederName(m.Home), m.Name(), meters.Power.String()), at, value})
		}
	}
	return points
}

func appendRows(dst []byte, points []point) []byte {
	for _, p := range points {
		dst = append(binary.LittleEndian.AppendUint16(dst, uint16(len(p.series))), p.series...)
		dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(p.time)), math.Float64bits(p.value))
	}
	return dst
}

func sumRows(rows []byte) (sum float64) {
	for len(rows) > 0 {
		end := 2 + int(binary.LittleEndian.Uint16(rows)) + 16
		sum, rows = sum+math.Float64frombits(binary.LittleEndian.Uint64(rows[end-8:])), rows[end:]
	}
	return sum
}

func main() {
	points := district()
	var builder batch.Builder
	var sorted []point
	var rows, out, plain []byte
	var sum float64
	encoder, decoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))), must(zstd.NewReader(nil))
	// Each step works on what the one before left.
	steps := []struct {
		name string
		run  func()
	}{
		{"rows: sort by comparison", func() {
			sorted = append(sorted[:0], points...)
			slices.SortStableFunc(sorted, func(a, b point) int { return bytes.Compare(a.series, b.series) })
			out = nil
		}},
		{"rows: write", func() { rows = appendRows(rows[:0], sorted); out = rows }},
		{"rows: read", func() { sum = sumRows(rows) }},
		{"s2: compress", func() { out = s2.Encode(nil, rows) }}, //nolint:staticcheck // deprecated, but it is what was measured
		{"s2: read", func() { plain = must(s2.Decode(plain, out)); sum = sumRows(plain) }},
		{"zstd: compress", func() { out = encoder.EncodeAll(rows, out[:0]) }},
		{"zstd: read", func() { plain = must(decoder.DecodeAll(out, plain[:0])); sum = sumRows(plain) }},
		{"batch: add and sort", func() {
			builder.Reset()
			for _, p := range points {
				builder.Add(p.series, p.time, p.value)
			}
			builder.Sort()
			out = out[:0]
		}},
		{"batch: write", func() { out, _ = builder.Encode(out[:0], 0, builder.Len(), math.MaxInt) }},
		{"batch: read", func() {
			var total float64
			for r := batch.Batch(out).Reader(); r.Next(); {
				_, values := r.Points()
				total += values[0]
			}
			if total != sum {
				log.Fatal("the formats disagree")
			}
		}},
	}
	const rounds = 101
	times, sizes, n := make([][rounds]float64, len(steps)), make([]int, len(steps)), float64(len(points))
	for round := range rounds {
		for i, step := range steps {
			start := time.Now()
			step.run()
			times[i][round], sizes[i] = float64(time.Since(start))/n, len(out)
		}
	}
	for i, step := range steps {
		slices.Sort(times[i][:])
		fmt.Printf("%-26s %5.1f bytes  %6.1f ns at best  %6.1f median\n", step.name, float64(sizes[i])/n, times[i][0], times[i][rounds/2])
	}
}

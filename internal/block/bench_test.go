package block

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/block/kernel"
	"meterline/internal/meters"
)

// A series is made-up readings of several meters, cut into blocks.
type series struct {
	times  [][]int64
	values [][]float64
	points int
}

type fleetKind struct {
	name    string
	channel meters.Channel
	clock   meters.Clock
	headEnd meters.HeadEnd
}

var fleetKinds = []fleetKind{
	{"mixed", meters.Power, meters.MixedClocks, meters.MixedHeadEnds},
	{"grid", meters.Power, meters.GridClock, meters.ExactHeadEnd},
	{"jitter", meters.Power, meters.JitterClock, meters.ExactHeadEnd},
	{"arrival", meters.Power, meters.ArrivalClock, meters.ExactHeadEnd},
	{"float32", meters.Power, meters.GridClock, meters.Float32HeadEnd},
	{"noisy", meters.Power, meters.GridClock, meters.NoisyHeadEnd},
	{"voltage", meters.Voltage, meters.GridClock, meters.ExactHeadEnd},
	{"energy", meters.Energy, meters.GridClock, meters.ExactHeadEnd},
}

var start = time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)

// series returns one block of the given length from each of count meters.
func (k fleetKind) series(tb testing.TB, count, slots int) (s series) {
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: count, Now: start, Clock: k.clock, HeadEnd: k.headEnd})
	if err != nil {
		tb.Fatal(err)
	}
	for i := range count {
		m, from := fleet.Meter(i), meters.SlotOf(start.UnixNano())+meters.Slot(i*977)
		if times, values := m.Append(nil, nil, k.channel, from, from+meters.Slot(slots)); len(times) > 0 {
			s.times, s.values, s.points = append(s.times, times), append(s.values, values), s.points+len(times)
		}
	}
	return s
}

func (s series) encode(dst []byte) []byte {
	for i := range s.times {
		dst = Append(dst, s.times[i], s.values[i])
	}
	return dst
}

// eachShape runs about as many points as a meter's 90 days, a feeder's hour and a feeder's five minutes.
func eachShape(b *testing.B, run func(b *testing.B, s series, encoded []byte)) {
	for _, shape := range [][2]int{{190, MaxPoints}, {1500, 360}, {1500, 30}, {1500, 1}} {
		for _, kind := range fleetKinds {
			kernel.EachLevel(func(level kernel.Level) {
				b.Run(fmt.Sprintf("%d/%s/%v", shape[1], kind.name, level), func(b *testing.B) {
					s := kind.series(b, shape[0], shape[1])
					encoded := s.encode(nil)
					b.ReportAllocs()
					run(b, s, encoded)
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*s.points), "ns/point")
					b.ReportMetric(float64(len(encoded))/float64(s.points), "B/point")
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
	eachShape(b, func(b *testing.B, s series, encoded []byte) {
		for b.Loop() {
			s.encode(encoded[:0])
		}
	})
}

// BenchmarkDecode reuses one block's worth of columns, as the client does.
func BenchmarkDecode(b *testing.B) {
	eachShape(b, func(b *testing.B, _ series, encoded []byte) {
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

// BenchmarkDecodeAll keeps every point, so it also pays for memory beyond the cache.
func BenchmarkDecodeAll(b *testing.B) {
	eachShape(b, func(b *testing.B, s series, encoded []byte) {
		times, values := make([]int64, s.points), make([]float64, s.points)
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
	eachShape(b, func(b *testing.B, _ series, encoded []byte) {
		edges := make([]int64, 200*24)
		for i := range edges {
			edges[i] = start.UnixNano() + int64(i)*int64(time.Hour)
		}
		buckets := make([]Summary, len(edges)-1)
		for b.Loop() {
			eachBlock(b, encoded, func(blk Block) error { return blk.Summarize(edges, buckets) })
		}
	})
}

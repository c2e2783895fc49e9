package batch

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
)

// A shape is a kind of write.
type shape struct {
	name                    string
	meters, channels, slots int
	scattered, directory    bool
	// maxBytes is the most that a point may take.
	maxBytes float64
}

var shapes = []shape{
	{name: "district", meters: 5000, channels: 1, slots: 1, maxBytes: 6.8},
	{name: "three-channels", meters: 5000, channels: 3, slots: 1, maxBytes: 5.6},
	{name: "scattered", meters: 5000, channels: 1, slots: 1, scattered: true, maxBytes: 11},
	{name: "handful", meters: 5, channels: 1, slots: 1, scattered: true, maxBytes: 25},
	{name: "backlog", meters: 1000, channels: 1, slots: 6, maxBytes: 5},
	{name: "history", meters: 1, channels: 1, slots: 50000, maxBytes: 2},
	{name: "directory", meters: 5000, channels: 1, slots: 1, directory: true, maxBytes: 9},
}

type input struct {
	series []byte
	time   int64
	value  float64
}

// inputs are in the order of arrival: meters at random, each with its channels together.
func (s shape) inputs(tb testing.TB) (inputs []input) {
	now := time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: 40e6, Now: now})
	if err != nil {
		tb.Fatal(err)
	}
	r, slot := rand.New(rand.NewPCG(1, 1)), meters.SlotOf(now.UnixNano())
	for _, i := range r.Perm(s.meters) {
		if i += 20e6; s.scattered {
			i = r.IntN(fleet.Len())
		}
		m := fleet.Meter(i)
		for channel := range meters.Channel(s.channels) {
			series := keys.AppendSeries(nil, fleet.FeederName(m.Home), m.Name(), channel.String())
			times, values := m.Append(nil, nil, channel, slot, slot+meters.Slot(s.slots))
			if s.directory {
				series, times, values = keys.AppendDirectoryEntry(nil, series), []int64{0}, []float64{0}
			}
			for j := range times {
				inputs = append(inputs, input{series, times[j], values[j]})
			}
		}
	}
	return inputs
}

func (b *Builder) fill(inputs []input) {
	b.Reset()
	for _, in := range inputs {
		b.Add(in.series, in.time, in.value)
	}
}

func (s shape) build(tb testing.TB) ([]input, *Builder, Batch) {
	inputs, builder := s.inputs(tb), new(Builder)
	builder.fill(inputs)
	builder.Sort()
	encoded, _ := builder.Encode(nil, 0, builder.Len(), math.MaxInt)
	return inputs, builder, encoded
}

func TestSizes(t *testing.T) {
	for _, s := range shapes {
		_, _, encoded := s.build(t)
		if size := float64(len(encoded)) / float64(encoded.Len()); size > s.maxBytes {
			t.Errorf("%s takes %.2f bytes a point, over %v", s.name, size, s.maxBytes)
		}
	}
}

func BenchmarkBatch(b *testing.B) {
	for _, s := range shapes {
		inputs, builder, encoded := s.build(b)
		var unsorted Builder
		var out []byte
		for _, step := range []struct {
			name string
			run  func() (ok bool)
		}{
			{"Add", func() bool { unsorted.fill(inputs); return true }},
			{"AddAndSort", func() bool { unsorted.fill(inputs); unsorted.Sort(); return true }},
			{"Encode", func() bool { out, _ = builder.Encode(out[:0], 0, builder.Len(), math.MaxInt); return true }},
			{"Validate", func() bool { return encoded.Validate() == nil }},
			{"Read", func() bool {
				count, r := 0, encoded.Reader()
				for r.Next() {
					times, _ := r.Points()
					count += len(times)
				}
				return count == builder.Len()
			}},
		} {
			b.Run(s.name+"/"+step.name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if !step.run() {
						b.Fatal("failed")
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(inputs)), "ns/point")
				b.ReportMetric(float64(len(encoded))/float64(len(inputs)), "B/point")
			})
		}
	}
}

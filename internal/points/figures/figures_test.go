package figures

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/meters"
)

// sample returns a load or a register that is read about every 10 s, with missed readings and an outage or two.
func sample(seed uint64) (times []int64, values []float64) {
	rng := rand.New(rand.NewPCG(seed, 1))
	at, level := int64(1767225600e9)-int64(seed%3)*1767225600e9*2, 1000
	for range 2048 + rng.IntN(2048) {
		if at += 10e9 * int64(1+rng.IntN(100)/99); rng.IntN(4000) == 0 {
			at += rng.Int64N(900) * 10e9
		}
		level = level*int(seed%2) + rng.IntN(50)
		times, values = append(times, at+int64(seed/2%2)*rng.Int64N(900)*1e6), append(values, float64(level)/1000)
	}
	return times, values
}

func TestAWalkCoversItsBlockOnce(t *testing.T) {
	var m Maker
	var f Figures
	loads, registers := 0, 0
	for seed := range uint64(200) {
		times, values := sample(seed)
		if !f.Read(m.Append(nil, block.Append(nil, times, values))) {
			continue
		} else if f.OnlyUse {
			registers++
			continue
		}
		loads++
		at := times[0]
		f.Walk(func(from, to int64, area float64) {
			var want float64
			for i := range len(times) - 1 {
				want += values[i] * float64(max(min(times[i+1], to)-max(times[i], from), 0))
			}
			if from != at || math.Abs(area-want) > 1e-12*want {
				t.Fatalf("seed %d: after %d comes %d to %d with %v, not %v", seed, at, from, to, area, want)
			}
			at = to
		}, func(b Break) {
			i, _ := slices.BinarySearch(times, at)
			if at = times[i+1]; f.Readings.Times[b.At] != times[i] || f.Readings.Times[b.At+1] != at {
				t.Fatalf("seed %d: the break at %d is out of place", seed, times[i])
			}
		})
		if at != times[len(times)-1] || f.Count != len(times) {
			t.Fatalf("seed %d: the walk ends at %d", seed, at)
		}
	}
	if loads < 80 || registers < 80 {
		t.Errorf("%d loads and %d registers of 100 each have figures", loads, registers)
	}
}

// Files keep figures for years. If the rules that they rest on change, so must the version.
func TestFiguresChangeOnlyWithTheirVersion(t *testing.T) {
	var m Maker
	var all []byte
	for seed := range uint64(200) {
		times, values := sample(seed)
		all = m.Append(all, block.Append(nil, times, values))
	}
	if sum := crc32.ChecksumIEEE(all); version != 2 || sum != 0xbf90b04b {
		t.Errorf("the figures of version %d have the checksum %#x", version, sum)
	}
}

func FuzzRead(f *testing.F) {
	for seed := range uint64(8) {
		times, values := sample(seed)
		f.Add(new(Maker).Append(nil, block.Append(nil, times, values)))
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		var figures Figures
		if Extent(data); figures.Read(data) {
			figures.Walk(func(int64, int64, float64) {}, func(Break) {})
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	now := time.Date(2026, time.June, 10, 0, 0, 0, 0, time.UTC)
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: 200, Now: now})
	if err != nil {
		b.Fatal(err)
	}
	for _, channel := range []meters.Channel{meters.Power, meters.Energy} {
		var blocks []block.Block
		for i := range fleet.Len() {
			meter, end := fleet.Meter(i), meters.SlotOf(now.UnixNano())
			times, values := meter.Append(nil, nil, channel, end-5000, end)
			blocks = append(blocks, block.Append(nil, times[:block.MaxPoints], values[:block.MaxPoints]))
		}
		b.Run(channel.String(), func(b *testing.B) {
			var m Maker
			var room []byte
			for i := 0; b.Loop(); i++ {
				room = m.Append(room[:0], blocks[i%len(blocks)])
			}
		})
	}
}

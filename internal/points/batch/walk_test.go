package batch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/keys"
)

func walked(b Batch) (all []reading) {
	b.Walk(func(readings []Reading) {
		for _, r := range readings {
			var padded ShortKey
			if padded.Set(r.Key().Series()); padded != *r.Key() {
				panic("a short key is not padded with zeros")
			}
			all = append(all, reading{keys.Key{Series: string(r.Key().Series()), Time: r.Time}, math.Float64bits(r.Value())})
		}
	}, func(series []byte, times []int64, values []float64) {
		for i, time := range times {
			all = append(all, reading{keys.Key{Series: string(series), Time: time}, math.Float64bits(values[i])})
		}
	})
	return all
}

// liveWrite is nearly all usual records, with ids close to the limits of their widths.
func liveWrite(r *rand.Rand, meters int) (readings []reading) {
	feeders, numbers := pick(r, 1, 10, 100, 100_000), pick(r, 100, 10_000, 100_000_000, 1<<49)
	channels := pick(r, []string{"kw"}, []string{"a", "b", "c"}, []string{"", "power.kw", "reactive.power.phase.1"})
	now, directory := pick[int64](r, 1767225600e9, keys.MaxTime/1_000_000_000*1e9-10e9), r.IntN(4) == 0
	for range meters {
		feeder, meter := fmt.Sprint(feeders-1-r.IntN(min(feeders, 300))), fmt.Sprint(numbers-1-r.IntN(min(numbers, 5000)))
		for _, channel := range channels {
			series := keys.AppendSeries(nil, feeder, meter, channel)
			if directory {
				readings = append(readings, reading{Key: keys.Key{Series: string(keys.AppendDirectoryEntry(nil, series))}})
			} else if digits := float64(r.Int64N(1<<r.IntN(31)) - 5); r.IntN(10) > 0 {
				value := pick(r, digits/1000, digits*0.001, float64(float32(digits/1000)), 0)
				time := now + pick(r, r.Int64N(10)*1e9, r.Int64N(10_000)*1e6, -r.Int64N(20)*1e9)
				readings = append(readings, reading{keys.Key{Series: string(series), Time: time}, math.Float64bits(value)})
			}
		}
	}
	return readings
}

func TestLiveWritesAreReadRightOrRefused(t *testing.T) {
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 4))
		want := inOrder(liveWrite(r, pick(r, 20, 20, 300)))
		good := encodeAll(want...)
		if err := good.Validate(); err != nil || !slices.Equal(readValid(t, good), want) {
			t.Fatalf("seed %d: the points came back changed (%v)", seed, err)
		}
		for range 100 {
			bad := slices.Clone(good)
			bad[r.IntN(len(bad))] ^= pick(r, byte(1)<<r.IntN(8), byte(r.Uint32()))
			checkAnyBytes(t, slices.Clip(bad))
		}
	}
}

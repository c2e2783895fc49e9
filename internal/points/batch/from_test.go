package batch

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"meterline/internal/points/keys"
)

func keysOf(b Batch) (all []keys.Key) {
	for r := b.Reader(); r.Next(); {
		times, _ := r.Points()
		for _, at := range times {
			all = append(all, keys.Key{Series: string(r.Series()), Time: at})
		}
	}
	return all
}

func TestFromDropsExactlyTheEarlierReadings(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var b Builder
		if seed%4 == 0 {
			b.Add(keys.AppendDirectoryEntry(nil, keys.AppendSeries(nil, "1", "1", "")), 0, 0)
		}
		meters, spread := 1+random.IntN(300), int64(1)<<random.IntN(12)
		for range 1 + random.IntN(400) {
			b.Add(keys.AppendSeries(nil, "1", strconv.Itoa(random.IntN(meters)), []string{"kw", "v"}[random.IntN(2)]), (1e9+random.Int64N(spread))*second+random.Int64N(2)*millisecond, 1.5)
		}
		b.Sort()
		whole, _ := b.Encode(nil, 0, b.Len(), 1<<20)
		oldest := (1e9 + random.Int64N(spread+2)>>random.IntN(8)) * second
		want := slices.DeleteFunc(keysOf(whole), func(k keys.Key) bool { return k.Time < oldest && k.Series[0] == keys.SpacePoints })
		var got []keys.Key
		if rest := Batch(whole).From(oldest); rest != nil {
			if err := rest.Validate(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			got = keysOf(rest)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: %d points are left, not %d", seed, len(got), len(want))
		}
	}
}

// BenchmarkFrom is what a retention adds to each keeper's work on live readings.
func BenchmarkFrom(b *testing.B) {
	var points Builder
	for meter := range 1500 {
		points.Add(keys.AppendSeries(nil, "14", strconv.Itoa(100000+meter), "kw"), (1e9+int64(meter%10))*second, float64(meter)/100)
	}
	points.Sort()
	live, _ := points.Encode(nil, 0, points.Len(), 1<<20)
	for b.Loop() {
		Batch(live).From(1e8 * second)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*points.Len()), "ns/point")
}

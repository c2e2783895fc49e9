package block

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHoursAgreeWithPoints(t *testing.T) {
	used := 0
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 4))
		at, step := []int64{1767225600e9, -5 * hour, math.MinInt64, math.MaxInt64 - 60*hour}[r.IntN(4)]+r.Int64N(2)*r.Int64N(3600)*1e9, (5+r.Int64N(26))*1e9
		times := make([]int64, 1000+r.IntN(MaxPoints-999))
		for i := range times {
			if times[i], at = at+r.Int64N(2)*1e9, at+step; r.IntN(3000) == 0 {
				at += r.Int64N(3) * hour
			}
		}
		values, first, last := randomValues(r, len(times)), times[0], times[len(times)-1]
		hours := Hours(Block(Append(nil, times, values)).AppendHours(nil))
		edges, whole := []int64{first - r.Int64N(2)*min(1, first-math.MinInt64)}, true
		for edge := first / hour * hour; edge < last && len(edges) < 40; edge += hour {
			if edge > first && r.IntN(3) > 0 {
				edges = append(edges, edge)
			}
		}
		switch r.IntN(4) {
		case 0:
			edges, whole = append(edges, last), last%hour == 0
		case 1:
			edges = append(edges[min(1, len(edges)-1):], math.MaxInt64)
		case 2:
			edges = append(edges, last+1)
		}
		buckets := make([]Summary, len(edges)-1)
		if ok := hours.Summarize(first, last, edges, buckets); ok != (whole && hours != nil) {
			t.Fatalf("seed %d: %d bytes of hours and whole edges %t give %t", seed, len(hours), whole, ok)
		} else if !ok {
			continue
		}
		used++
		for i, bucket := range buckets {
			from, _ := slices.BinarySearch(times, edges[i])
			to, _ := slices.BinarySearch(times, edges[i+1])
			checkSummary(seeded{t, seed}, bucket, values[from:to])
		}
	}
	if used < 50 {
		t.Fatalf("only %d blocks had hours", used)
	}
}

const hoursVersion1 = "01020909120d0268019c0570968d1fb4001ea3fdc92a105a008f815e6447082d80c718dfb13c8416c06378c7d82a0200000000000000"

func TestHoursVersion1StayReadable(t *testing.T) {
	times, values := make([]int64, 1800), make([]float64, 1800)
	for i := range times {
		times[i], values[i] = int64(i)*10e9, float64(i%400-7)/100
	}
	stored, _ := hex.DecodeString(hoursVersion1)
	edges, buckets := []int64{0, hour, 2 * hour, 3 * hour, 4 * hour, 5 * hour}, make([]Summary, 5)
	if !Hours(stored).Summarize(0, times[1799], edges, buckets) {
		t.Fatalf("they are unreadable; this version writes %x", Block(Append(nil, times, values)).AppendHours(nil))
	}
	for i, bucket := range buckets {
		checkSummary(t, bucket, values[360*i:][:360])
	}
}

func FuzzHours(f *testing.F) {
	stored, _ := hex.DecodeString(hoursVersion1)
	f.Add(stored, int64(0), int64(5*hour-1))
	f.Fuzz(func(_ *testing.T, stored []byte, first, last int64) {
		Hours(stored).Summarize(first, last, []int64{math.MinInt64, hour, math.MaxInt64}, make([]Summary, 2))
	})
}

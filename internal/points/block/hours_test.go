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
		at, step := []int64{1767225600e9, -5 * Hour, math.MinInt64, math.MaxInt64 - 60*Hour}[r.IntN(4)]+r.Int64N(2)*r.Int64N(3600)*1e9, (5+r.Int64N(26))*1e9
		times := make([]int64, 1000+r.IntN(MaxPoints-999))
		for i := range times {
			if times[i], at = at+r.Int64N(2)*1e9, at+step; r.IntN(3000) == 0 {
				at += r.Int64N(3) * Hour
			}
		}
		values := randomValues(r, len(times))
		if hours := Hours(Block(Append(nil, times, values)).AppendHours(nil)); hours != nil {
			checkHours(seeded{t, seed}, hours, times, values)
			used++
		}
	}
	if used < 50 {
		t.Fatalf("only %d blocks had hours", used)
	}
}

func checkHours(t failer, hours Hours, times []int64, values []float64) {
	t.Helper()
	if count, first, last := hours.Extent(); count != len(times) || first != times[0] || last != times[count-1] {
		t.Fatalf("%d points from %d to %d; this version writes %x", count, first, last, Block(Append(nil, times, values)).AppendHours(nil))
	}
	summaries, end := hours.Append(make([]Summary, 1))
	for _, summary := range summaries[1:] {
		end += Hour
		n, _ := slices.BinarySearch(times, end)
		checkSummary(t, summary, values[:n])
		times, values = times[n:], values[n:]
	}
	if len(times) > 0 || end%Hour != 0 {
		t.Fatalf("%d points lie after the last hour, which ends at %d", len(times), end)
	}
}

const storedHours = "13880e00c68c01020909120d0268019c0570968d1fb4001ea3fdc92a105a008f815e6447082d80c718dfb13c8416c06378c7d82a0200000000000000"

func TestStoredHoursStayReadable(t *testing.T) {
	times, values := make([]int64, 1800), make([]float64, 1800)
	for i := range times {
		times[i], values[i] = int64(i)*10e9, float64(i%400-7)/100
	}
	stored, _ := hex.DecodeString(storedHours)
	checkHours(t, stored, times, values)
}

func FuzzHours(f *testing.F) {
	stored, _ := hex.DecodeString(storedHours)
	f.Add(stored)
	f.Fuzz(func(_ *testing.T, stored []byte) { Hours(stored).Append(nil) })
}

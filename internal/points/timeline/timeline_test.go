package timeline

import (
	"math"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/keys"
)

func TestSumsStopAtTheEndsOfTime(t *testing.T) {
	if early, late := Before(math.MinInt64+5, 10), After(math.MaxInt64-5, 10); early != keys.MinTime || late != keys.MaxTime {
		t.Errorf("got %d and %d", early, late)
	}
	if all := Between(math.MinInt64, math.MaxInt64); all != 0x1p64 {
		t.Errorf("all of time is %v", all)
	}
}

func TestPeriodsAgreeWithATableOfTimes(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		var all Periods
		var has [60]bool
		for range r.IntN(12) {
			from := r.Int64N(50)
			p := Period{from, from + 1 + r.Int64N(8)}
			for all = all.With(p); from < p.To; from++ {
				has[from] = true
			}
		}
		for at, want := range has {
			if all.Meet(int64(at), int64(at)+1) != want {
				t.Fatalf("seed %d: %v is wrong at %d", seed, all, at)
			}
		}
	}
}

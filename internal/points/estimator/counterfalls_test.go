package estimator_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/declared"
	"meterline/internal/points/estimator"
)

// charger returns the readings of a home whose car charges for four hours a day, and what it uses in each hour.
func charger(r *rand.Rand, every time.Duration) (values []float64, used [24 * meteredDays]float64) {
	from := float64(r.IntN(24))
	values, _ = metered(estimator.Declaration{Kind: declared.Counter}, every, 0, func(hour float64) float64 {
		kw := 0.1 + 0.3*r.Float64() + 7*float64(oneIf(math.Mod(hour+24-from, 24) < 4))
		used[int(hour)] += kw * every.Hours()
		return kw
	})
	return values, used
}

func TestFalseReadingsThatMakeACounterFallLeaveNoHourWrongAndSure(t *testing.T) {
	for _, rule := range []estimator.Declaration{{Kind: declared.Counter}, {Kind: declared.Counter, MaxRate: 25}} {
		for _, scale := range []float64{10, 0.1, 0} {
			for seed := range uint64(100) {
				r := rand.New(rand.NewPCG(seed, 0))
				every := meterIntervals[1+r.IntN(4)]
				values, used := charger(r, every)
				perHour := int(time.Hour / every)
				third, length := values[48*perHour+1:72*perHour+1], 1+r.IntN(10*perHour)
				for n, first := 0, r.IntN(len(third)-length); n < length; n++ {
					third[first+n] *= scale
				}
				for hour, got := range bucketsBy(rule, every, 3600, values) {
					if !slices.IsSorted(third) && got.Estimated == 0 && math.Abs(got.Sum-used[hour]) > 1e-6 {
						t.Fatalf("%+v, times %v, seed %d: hour %d used %.2f, and is %.2f", rule, scale, seed, hour, used[hour], got.Sum)
					}
				}
			}
		}
	}
}

func TestACountersFallThatIsUnderstoodMarksOnlyTheHoursNearIt(t *testing.T) {
	for name, read := range map[string]func(quarter int) int{
		"one false reading": func(q int) int { return ((q+95)%96 + 1) * (1 + 9*oneIf(q%96 == 40)) },
		"an early reset":    func(q int) int { return (q+3)%96 + 1 },
		"a late reset":      func(q int) int { return (q+91)%96 + 1 },
	} {
		values := make([]float64, 96*meteredDays+1)
		for q := range values {
			values[q] = float64(read(q))
		}
		for hour, got := range bucketsBy(estimator.Declaration{Kind: declared.Counter}, 15*time.Minute, 3600, values) {
			if (hour%24 == 5 || hour%24 == 17) && got.Estimated > 0 || hour > 0 && got.Estimated == 0 && got.Sum != 4 {
				t.Errorf("%s: hour %d is %+v", name, hour, got)
			}
		}
	}
}

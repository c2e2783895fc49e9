package estimator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/points/declared"
	"meterline/internal/points/estimator"
)

// wrongAndSure returns the first day whose figure is wrong and unmarked.
func wrongAndSure(rule estimator.Declaration, every time.Duration, kw, offset func(hour float64) float64) error {
	values, used := metered(rule, every, 5000, kw)
	for i := range values {
		values[i] += offset(float64(i) * every.Hours())
	}
	for d, got := range daysBy(rule, every, values) {
		if got.Estimated == 0 && math.Abs(got.Sum-used[d]) > 1e-6 {
			return fmt.Errorf("day %d used %.1f, and is %.1f", d, used[d], got.Sum)
		}
	}
	return nil
}

func TestIncredibleFallsAreNoExport(t *testing.T) {
	fall := func(hour float64) float64 { return -1000 * min(max(hour-50, 0), 3) }
	if err := wrongAndSure(estimator.Declaration{Kind: declared.Net}, time.Hour, func(float64) float64 { return 0.08 }, fall); err != nil {
		t.Error(err)
	}
}

func TestADailyOffsetIsMarkedThoughTheSunRisesInIt(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		// The days begin at sunrise, so that each has one leap of two different runs.
		sun := func(hour float64) float64 {
			return 0.04 + 0.08*r.Float64() - 4.8*math.Sin(min(math.Mod(hour, 24)/11, 1)*math.Pi)*[]float64{1, 1, 0.2}[r.IntN(3)]
		}
		low := func(hour float64) float64 {
			return -(50 + math.Floor((hour+1.5)/24)) * float64(oneIf(math.Mod(hour+1.5, 24) < 5 && 12 < hour && hour < 24*meteredDays-12))
		}
		if err := wrongAndSure(estimator.Declaration{Kind: declared.Net}, 15*time.Minute, sun, low); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestFalseReadingsThatFillHalfOfEveryDayAreMarked(t *testing.T) {
	for _, name := range []string{"ten times", "a wrong bit"} {
		for _, rule := range []estimator.Declaration{{}, {Kind: declared.Register}, {Kind: declared.Net}} {
			for phase := range 24 {
				r := rand.New(rand.NewPCG(uint64(phase), 0))
				if err := wrongHour(rule, func(i int, truth float64) float64 {
					if n := (i + phase) % 24; n < 12 {
						return falsehoods[name](r, n, truth)
					}
					return truth
				}); err != nil {
					t.Errorf("%s, %q, phase %d: %v", name, rule.Kind, phase, err)
				}
			}
		}
	}
}

// wrongHour returns the first whose figure is wrong and unmarked, for a meter that uses 1 in each.
func wrongHour(rule estimator.Declaration, read func(hour int, truth float64) float64) error {
	values, _ := metered(rule, time.Hour, 5000, func(float64) float64 { return 1 })
	for i := range values {
		values[i] = read(i, values[i])
	}
	for i, got := range bucketsBy(rule, time.Hour, 3600, values) {
		if got.Estimated == 0 && math.Abs(got.Sum-1) > 1e-6 {
			return fmt.Errorf("hour %d is %v", i, got.Sum)
		}
	}
	return nil
}

func TestADailyOffsetOfARegisterThatStandsStillIsMarked(t *testing.T) {
	rule := estimator.Declaration{Kind: declared.Net}
	values, _ := metered(rule, time.Hour, 20000, func(hour float64) float64 { return 3 * float64(oneIf(math.Mod(hour+23, 24) < 3)) })
	for hour := range values[:24*(meteredDays-1)] {
		values[hour] += 50 * float64(oneIf(11 <= hour%24 && hour%24 < 14))
	}
	for hour, got := range bucketsBy(rule, time.Hour, 3600, values) {
		if got.Estimated == 0 && math.Abs(got.Sum) > 3 {
			t.Fatalf("hour %d is %v", hour, got.Sum)
		}
	}
}

func TestAnotherMetersReadingsAreNoBatterysCycle(t *testing.T) {
	if err := wrongHour(estimator.Declaration{Kind: declared.Net}, func(hour int, truth float64) float64 {
		return truth + map[int]float64{50: 30, 51: 29.5, 52: 31, 53: 30.5, 54: 30, 55: 30, 56: 30}[hour]
	}); err != nil {
		t.Error(err)
	}
}

func TestFalseReadingsThatHaveYetToEndAreMarked(t *testing.T) {
	for name, falsehood := range falsehoods {
		for _, rule := range []estimator.Declaration{{}, {Kind: declared.Register}, {Kind: declared.Net}} {
			for _, hours := range []int{1, 3, 6, 12} {
				for phase := range 24 {
					r := rand.New(rand.NewPCG(uint64(phase), 0))
					if err := wrongHour(rule, func(hour int, truth float64) float64 {
						if n := (hour + phase) % 24; n < hours {
							return falsehood(r, n, truth)
						}
						return truth
					}); err != nil {
						t.Errorf("%s for %d hours, %q, phase %d: %v", name, hours, rule.Kind, phase, err)
					}
				}
			}
		}
	}
}

// These are also the readings of a meter that is 18 too high for 15 hours of each day.
func TestABatteryThatCyclesInSingleStepsIsRightButEstimated(t *testing.T) {
	wantRightButEstimated(t, declared.Net, func(hour float64) float64 { return map[float64]float64{2: 18, 17: -18}[math.Mod(hour, 24)] })
}

package estimator_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
)

const meteredDays, day = 5, 24 * 60 * 60

// falsehoods give the nth false reading in a row.
var falsehoods = map[string]func(r *rand.Rand, n int, truth float64) float64{
	"garbage":          func(r *rand.Rand, _ int, _ float64) float64 { return float64(r.IntN(65536)) },
	"all ones":         func(*rand.Rand, int, float64) float64 { return 65535 },
	"zeros":            func(*rand.Rand, int, float64) float64 { return 0 },
	"ones and zeros":   func(_ *rand.Rand, n int, _ float64) float64 { return float64(65535 * (1 - n%2)) },
	"a ramp":           func(_ *rand.Rand, n int, truth float64) float64 { return truth + float64(1+n%12)*2000 },
	"ten times":        func(_ *rand.Rand, _ int, truth float64) float64 { return 10*truth + 500 },
	"a wrong bit":      func(_ *rand.Rand, _ int, truth float64) float64 { return truth + 4096 },
	"a flickering bit": func(r *rand.Rand, _ int, truth float64) float64 { return truth + float64(4096*r.IntN(2)) },
}

var trueRules = []estimator.Declaration{
	{Kind: declared.Register}, {Kind: declared.Register, Top: 1e5}, {Kind: declared.Register, Top: 1e5, MaxRate: 25},
	{Kind: declared.Net}, {Kind: declared.Net, Top: 1e5}, {Kind: declared.Net, MaxRate: 25}, {Kind: declared.Counter}, {Kind: declared.Counter, MaxRate: 25},
}

func daysBy(rule estimator.Declaration, every time.Duration, values []float64) []digest.Load {
	return bucketsBy(rule, every, day, values)
}

// bucketsBy has a counter reset at each midnight.
func bucketsBy(rule estimator.Declaration, every time.Duration, seconds int64, values []float64) []digest.Load {
	spec := &digest.Spec{Increase: true, Buckets: digest.Buckets{Seconds: seconds, Zone: []digest.Shift{{}}}, Window: digest.Window{To: meteredDays * day * 1e9, Now: keys.MaxTime}}
	r, s := digest.Register{Declared: rule}, digest.Spreader{Spec: spec}
	if rule.Kind == declared.Counter {
		r.Declared.Resets = &digest.Buckets{Seconds: day, Zone: []digest.Shift{{}}}
	}
	for i, value := range values {
		r.Add(int64(i)*int64(every), value)
	}
	r.Book(&s, keys.MaxTime)
	var total digest.Total
	total.AddShares(spec, nil, s.List)
	return total.Take()[0].Loads
}

// metered returns what a sound meter reads under a load, and what it uses each day.
func metered(rule estimator.Declaration, every time.Duration, first float64, kw func(hour float64) float64) (values []float64, used [meteredDays]float64) {
	perDay := int(24 * time.Hour / every)
	if values = []float64{first}; rule.Kind == declared.Counter {
		values[0] = 0
	}
	for i := range meteredDays * perDay {
		last, use := values[i], kw(float64(i)*every.Hours())*every.Hours()
		if rule.Kind == declared.Counter && i%perDay == 0 {
			last = 0
		}
		values, used[i/perDay] = append(values, last+use), used[i/perDay]+use
	}
	return values, used
}

var meterIntervals = []time.Duration{time.Minute, 15 * time.Minute, 15 * time.Minute, time.Hour, time.Hour}

func TestATrueDeclarationNeverMakesARightFigureWrongAndSure(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(falsehoods)) {
		for _, rule := range trueRules {
			wrong := 0
			for seed := range uint64(60) {
				r := rand.New(rand.NewPCG(seed, 0))
				every := meterIntervals[r.IntN(len(meterIntervals))]
				values, used := metered(rule, every, []float64{700, 5000, 40000}[r.IntN(3)], func(float64) float64 { return 0.5 + r.Float64() })
				length, midnight := []int{1, 2, 3, 6, 12, 30}[r.IntN(6)], int(48*time.Hour/every)
				if every == time.Minute {
					length *= 1 + 20*r.IntN(2)
				}
				first := []int{midnight - length + 1, midnight - length/2, midnight, midnight + 1, midnight + r.IntN(midnight/2)}[r.IntN(5)]
				for n := range length {
					values[first+n] = falsehoods[name](r, n, values[first+n])
				}
				guessed := daysBy(estimator.Declaration{}, every, values)
				for d, got := range daysBy(rule, every, values) {
					if rule.Kind == declared.Counter && slices.Max(values[d*midnight/2+1:][:midnight/2]) == 0 {
						continue // an unused counter reads the same
					}
					if off := math.Abs(got.Sum - used[d]); got.Estimated == 0 && off > math.Abs(guessed[d].Sum-used[d])+1e-6 {
						if wrong++; wrong == 1 {
							t.Logf("seed %d, every %v, %d from %d on: day %d used %.1f, and is %.1f, or undeclared %.1f", seed, every, length, first-midnight, d, used[d], got.Sum, guessed[d].Sum)
						}
					}
				}
			}
			if wrong > 0 {
				t.Errorf("%s, for a %s up to %v at %v: %d days are wrong and sure", name, rule.Kind, rule.Top, rule.MaxRate, wrong)
			}
		}
	}
}

func TestASoundDeclaredMeterIsMeasured(t *testing.T) {
	for _, rule := range trueRules {
		for seed := range uint64(100) {
			r := rand.New(rand.NewPCG(seed, 0))
			every := meterIntervals[r.IntN(len(meterIntervals))]
			values, used := metered(rule, every, 5000, func(hour float64) float64 {
				kw := 0.2 + 0.2*r.Float64()
				if h := math.Mod(hour, 24); seed%2 == 0 && (h >= 21 || h < float64(seed%4)) {
					kw += 11 // a car
				} else if rule.IsNet() && 7 <= h && h < 19 {
					kw -= (1 + 5*r.Float64()) * math.Sin((h-7)/12*math.Pi) // the sun between clouds
				}
				return kw
			})
			for d, got := range daysBy(rule, every, values) {
				if got.Estimated > 0 || math.Abs(got.Sum-used[d]) > 1e-6 {
					t.Errorf("%+v, seed %d, every %v: day %d used %v, and is %+v", rule, seed, every, d, used[d], got)
				}
			}
		}
	}
}

// unmeasured describes the first day of a sound meter that is estimated or wrong. Its home draws a little beside the load.
func unmeasured(kind declared.Kind, every time.Duration, kw func(hour float64) float64) error {
	r, rule := rand.New(rand.NewPCG(1, 0)), estimator.Declaration{Kind: kind}
	values, used := metered(rule, every, 5000, func(hour float64) float64 { return 0.1 + 0.2*r.Float64() + kw(hour) })
	for d, got := range daysBy(rule, every, values) {
		if got.Estimated > 0 || math.Abs(got.Sum-used[d]) > 1e-6 {
			return fmt.Errorf("a %s, read every %v: day %d used %v, and is %+v", kind, every, d, used[d], got)
		}
	}
	return nil
}

func winterSun(hour float64) float64 {
	if h := math.Mod(hour, 24); 10 < h && h < 16 {
		return -6 * math.Sin((h-10)/6*math.Pi)
	}
	return 0
}

func TestDailyExportsAndALoadAcrossAResetAreMeasured(t *testing.T) {
	car := func(hour float64) float64 { return 7 * float64(oneIf(44 <= hour && hour < 51)) }
	for _, every := range meterIntervals {
		if err := errors.Join(unmeasured(declared.Net, every, winterSun), unmeasured(declared.Counter, every, car)); err != nil {
			t.Error(err)
		}
	}
}

func TestARareExportIsMeasured(t *testing.T) {
	oneSunnyDay := func(hour float64) float64 { return winterSun(hour) * float64(oneIf(48 <= hour && hour < 72)) }
	for _, every := range meterIntervals {
		if err := unmeasured(declared.Net, every, oneSunnyDay); err != nil {
			t.Error(err)
		}
	}
}

func TestFallsThatAreUndoneLaterAreNoExport(t *testing.T) {
	rule := estimator.Declaration{Kind: declared.Net}
	values, _ := metered(rule, time.Hour, 5000, func(float64) float64 { return 1 })
	for n := range 50 {
		values[30+n] -= 40 * float64(min(n+1, 5))
	}
	if got := daysBy(rule, time.Hour, values)[1]; got.Estimated == 0 {
		t.Errorf("got %+v", got)
	}
}

// eveningCar draws 7 kW from 18:00 until midnight, on some days.
func eveningCar(days ...int) func(hour float64) float64 {
	return func(hour float64) float64 {
		return 7 * float64(oneIf(slices.Contains(days, int(hour)/24) && int(hour)%24 >= 18))
	}
}

// wantRightButEstimated takes a sound meter that reads like a faulty one, until its greatest rate is declared.
func wantRightButEstimated(t *testing.T, kind declared.Kind, kw func(hour float64) float64) {
	t.Helper()
	for _, rule := range []estimator.Declaration{{Kind: kind}, {Kind: kind, MaxRate: 25}} {
		r, marks := rand.New(rand.NewPCG(1, 0)), 0
		values, used := metered(rule, time.Hour, 5000, func(hour float64) float64 { return 0.1 + 0.2*r.Float64() + kw(hour) })
		for d, got := range daysBy(rule, time.Hour, values) {
			if marks += got.Estimated; math.Abs(got.Sum-used[d]) > 1e-6 {
				t.Errorf("%+v: day %d used %v, and is %+v", rule, d, used[d], got)
			}
		}
		if (marks > 0) != (rule.MaxRate == 0) {
			t.Errorf("%+v: %d days are estimated", rule, marks)
		}
	}
}

func TestARareLoadThatEndsAtAResetIsRightButEstimated(t *testing.T) {
	wantRightButEstimated(t, declared.Counter, eveningCar(1))
}

// A plausible rise is use.
func TestFalseReadingsThatLastUntilEachResetPassForUse(t *testing.T) {
	rule, car := estimator.Declaration{Kind: declared.Counter}, eveningCar(0, 1, 2, 3, 4)
	sound, _ := metered(rule, time.Hour, 0, func(hour float64) float64 { return 0.25 + car(hour) })
	faulty, _ := metered(rule, time.Hour, 0, func(float64) float64 { return 0.25 })
	for i := range faulty[1:] {
		faulty[i+1] += 7 * float64(max(i%24-17, 0))
	}
	if !slices.Equal(faulty, sound) {
		t.Fatal("the readings tell this meter from a sound one")
	}
	for d, got := range daysBy(rule, time.Hour, faulty) {
		if got.Estimated != 0 || got.Sum != 24*0.25+6*7 {
			t.Errorf("day %d is %+v, and not the sound meter's", d, got)
		}
	}
}

func TestFalseReadingsThatComeBackAreMarkedHoweverManyDaysHaveThem(t *testing.T) {
	for name, falsehood := range falsehoods {
		for _, rule := range []estimator.Declaration{{}, {Kind: declared.Register}, {Kind: declared.Net}, {Kind: declared.Net, Top: 1e6}} {
			for seed := range uint64(30) {
				r := rand.New(rand.NewPCG(seed, 0))
				every := meterIntervals[1+r.IntN(len(meterIntervals)-1)]
				perDay := int(24 * time.Hour / every)
				values, used := metered(rule, every, []float64{700, 5000, 40000}[r.IntN(3)], func(float64) float64 { return 0.5 + r.Float64() })
				hours := []int{1, 2, 3, 6, 8}[r.IntN(5)]
				length, apart := hours*[]int{1, perDay / 24}[r.IntN(2)], perDay/min(1+r.IntN(3), 9/hours)
				for at := apart; at+length+1 < len(values); at += apart {
					for n, first := 0, at-r.IntN(length); n < length; n++ {
						values[first+n] = falsehood(r, n, values[first+n])
					}
				}
				for d, got := range daysBy(rule, every, values) {
					if got.Estimated == 0 && math.Abs(got.Sum-used[d]) > 1e-6 {
						t.Errorf("%s, %+v, seed %d: day %d used %.1f, and is %.1f", name, rule, seed, d, used[d], got.Sum)
					}
				}
			}
		}
	}
}

func TestFalseReadingsOnEveryDayAreNoExports(t *testing.T) {
	rule := estimator.Declaration{Kind: declared.Net}
	values, _ := metered(rule, time.Hour, 30000, func(float64) float64 { return 1 })
	for i := 24; i < len(values); i += 24 {
		values[i-13], values[i-12], values[i-1], values[i] = 65535, 0, 65535, 0
	}
	for d, got := range daysBy(rule, time.Hour, values) {
		if got.Estimated == 0 && got.Sum != 24 {
			t.Errorf("day %d is %+v", d, got)
		}
	}
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

func TestARunOfImpossibleValuesCountsAsMissed(t *testing.T) {
	rule := estimator.Declaration{Kind: declared.Register, Top: 1e5, MaxRate: 10}
	for name, c := range map[string]struct {
		// The run is from one hour of each day until another, through midnight if that is earlier.
		from, to int
		value    func(hour int) float64
	}{
		"a placeholder each night": {19, 6, func(int) float64 { return 429496729.5 }},
		"a negative one":           {19, 6, func(int) float64 { return -1 }},
		"the wrong unit":           {9, 14, func(hour int) float64 { return 5e6 + 1000*float64(hour) }},
	} {
		values, used := metered(rule, time.Hour, 5000, func(hour float64) float64 { return float64(oneIf(math.Mod(hour+18, 24) < 12)) })
		for hour := range values {
			if (hour+24-c.from)%24 < (c.to+24-c.from)%24 {
				values[hour] = c.value(hour)
			}
		}
		days := daysBy(rule, time.Hour, values)
		for d, got := range days {
			// Nothing here has ruled out an outage before the first reading, or after the last.
			if len(days) != meteredDays || got.Sum != used[d] || got.Estimated != 0 && 0 < d && d < meteredDays-1 {
				t.Errorf("%s: day %d of %d used %v, and is %+v", name, d, len(days), used[d], got)
			}
		}
	}
}

package estimator_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/points/cadence"
	"meterline/internal/points/declared"
	"meterline/internal/points/estimator"
)

// soundMeter draws a meter, and returns its readings and all that is true of it.
func soundMeter(r *rand.Rand) (truth estimator.Declaration, every time.Duration, values []float64) {
	every = []time.Duration{time.Minute, 5 * time.Minute, 15 * time.Minute, 15 * time.Minute, time.Hour, 6 * time.Hour}[r.IntN(6)]
	truth = estimator.Declaration{
		Kind:    []declared.Kind{declared.Register, declared.Register, declared.Net, declared.Counter}[r.IntN(4)],
		MaxRate: []float64{3, 11, 25}[r.IntN(3)], Interval: cadence.Interval(every),
	}
	base, busy, from, hours := truth.MaxRate*r.Float64()*r.Float64(), []float64{0, 0.5, 1}[r.IntN(3)], 24*r.Float64(), 12*r.Float64()
	values, _ = metered(truth, every, []float64{0, 700, 40000, 99900}[r.IntN(4)], func(hour float64) float64 {
		if busy > 0 && math.Mod(hour+24-from, 24) < hours {
			return busy * truth.MaxRate
		}
		return base * r.Float64()
	})
	if truth.Kind != declared.Counter {
		truth.Top = 1e5
	}
	tick := []float64{0.001, 0.1, 0.25, 0.4, 1, 2}[r.IntN(6)]
	for i, value := range values {
		values[i] = math.Floor(math.Mod(value, 1e5)/tick) * tick
	}
	return truth, every, values
}

func TestATrueDeclarationNeverMakesAMeasuredFigureWorse(t *testing.T) {
	compared, worse, rareLoads := 0, 0, 0
	for seed := range uint64(700) {
		r := rand.New(rand.NewPCG(seed, 0))
		truth, every, values := soundMeter(r)
		used := func(bucket int, seconds int64) (sum float64) {
			steps := int(time.Duration(seconds) * time.Second / every)
			for i := bucket * steps; i < (bucket+1)*steps; i++ {
				if truth.Kind == declared.Counter && time.Duration(i)*every%(24*time.Hour) == 0 {
					sum += values[i+1]
				} else {
					sum += math.Mod(values[i+1]-values[i]+1e5, 1e5)
				}
			}
			return sum
		}
		// Each declaration says more than the one before.
		var rule estimator.Declaration
		facts := []func(){func() { rule.Top = truth.Top }, func() { rule.MaxRate = truth.MaxRate }, func() { rule.Interval = truth.Interval }}
		r.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
		seconds := []int64{6 * 3600, day}[r.IntN(2)]
		before := bucketsBy(rule, every, seconds, values)
		for _, add := range append([]func(){func() { rule.Kind = truth.Kind }}, facts...) {
			add()
			after := bucketsBy(rule, every, seconds, values)
			for i, was := range before {
				if was.Estimated > 0 || math.Abs(was.Sum-used(i, seconds)) > 1e-6 { // an undeclared reset can hide in a rise
					continue
				}
				same := math.Abs(after[i].Sum-was.Sum) <= 1e-6
				if compared++; same && after[i].Estimated > 0 && rule.Kind == declared.Counter && rule.MaxRate == 0 {
					rareLoads++ // see TestARareLoadThatEndsAtAResetIsRightButEstimated
				} else if after[i].Estimated > 0 || !same {
					if worse++; worse < 30 {
						t.Errorf("seed %d, every %v, %+v: bucket %d was %v, and is %+v", seed, every, rule, i, was.Sum, after[i])
					}
					break
				}
			}
			before = after
		}
	}
	if worse > 0 || rareLoads*10_000 > compared || compared < 30_000 {
		t.Errorf("%d of %d figures are worse, and %d of counters with no greatest rate", worse, compared, rareLoads)
	}
}

func TestAStepThatExceedsTheGreatestRateByATickIsMarked(t *testing.T) {
	for name, c := range map[string]struct{ use, leap float64 }{"fine": {0.101, 0.8}, "whole": {1, 2}, "idle": {0, 3.5}} {
		values := make([]float64, 96*meteredDays+1)
		for i := range values {
			values[i] = 5000 + c.use*float64(i/8) + c.leap*float64(oneIf(i > 96+43))
		}
		days := daysBy(estimator.Declaration{Kind: declared.Register, MaxRate: 3}, 15*time.Minute, values)
		if c.use > 0 && days[0].Estimated != 0 || days[1].Estimated == 0 {
			t.Errorf("%s: got %+v", name, days[:2])
		}
	}
}

package estimator

import (
	"math"

	"meterline/internal/points/cadence"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// OnlyUseAmid reports whether every step among some readings is use, whatever rises lie before and after them.
// They span under LeastSight, and follow a spare one, which it overwrites. It also returns a rate for GoesOnAt.
func OnlyUseAmid(p run.Points) (tailRate float64, ok bool) {
	// The first level may have begun long before, so that its rise shows no rate.
	p.Times[0], p.Values[0] = timeline.Before(p.Times[1], Margin/2), p.Values[1]
	last, changes := len(p.Values)-1, 0
	if p.Values[1] <= 0 || p.Values[last] < p.Values[1] || math.Signbit(greatestRise(p.Values[:min(last, paceReach)])) || math.Signbit(greatestRise(p.Values)) {
		return 0, false
	}
	var rates topThree
	// From the last change back, each rate is known once the start of its level is.
	for i, risen := last, 0; i > 1 && changes < paceReach; i-- {
		if p.Values[i] != p.Values[i-1] {
			if changes++; risen > 0 {
				rates.add((p.Values[risen]-p.Values[i])/timeline.Between(p.Times[i], p.Times[risen]), i)
			}
			risen = i
		}
	}
	// Fewer changes show no pace, and are judged by the register's size only while no others are in sight.
	return rates.third, changes == 0 || changes > cadence.Lead && (onlyRises(p.Cut(1, last+1)) || OnlyUse(p))
}

// GoesOnAt reports whether a step from the last of such readings is surely use.
func GoesOnAt(tailRate float64, from, to run.Reading) bool {
	rise := to.Value - from.Value
	return rise >= 0 && rise*vouchingSlack <= HeavyPace*Pace{Rate: tailRate}.expected(from, to)
}

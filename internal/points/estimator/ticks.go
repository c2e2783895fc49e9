package estimator

import (
	"math"

	"meterline/internal/points/cadence"
	"meterline/internal/points/run"
)

// A register shows whole ticks, so a step may exceed the greatest rate by less than one: a home of 3 kW turns a whole kWh in some quarter of an hour.

// greatestTick is an hour at the greatest rate. A coarser register would be of no use, and a lone leap must not pass for one tick.
func (d *Declaration) greatestTick() float64 { return d.MaxRate }

// doubtSteep finds the steps that exceed the greatest rate by a tick or more.
func (d *Declaration) doubtSteep(a *Account) {
	var steep []int
	for i := range a.Verdicts {
		v, excess := &a.Verdicts[i], 0.0
		if v.Kind == InLegs {
			d.Legs(a.At(i), a.At(i+1), func(l Leg) {
				excess = max(excess, math.Abs(l.Growth)-d.mostBetween(run.Reading{Time: l.From}, run.Reading{Time: l.To}))
			})
		} else {
			excess = math.Abs(v.Growth) - d.mostBetween(a.At(i), a.At(i+1))
		}
		if excess > 0 && !d.ticksByOver(a, i, excess) {
			steep = append(steep, i)
		}
	}
	for _, i := range steep {
		if v := &a.Verdicts[i]; v.Kind == InLegs {
			v.Doubtful = true
		} else {
			*v = UnknownGrowth
		}
	}
}

// ticksByOver reports whether step i and the nearest changes in its sight are all multiples of one tick, which is over some size.
func (d *Declaration) ticksByOver(a *Account, i int, size float64) bool {
	// Far more than subtraction rounds by, even after it is multiplied by the ticks in a step.
	noise := max(size/1000, 1e-11*max(math.Abs(a.Values[i]), math.Abs(a.Values[i+1]), d.Top))
	own := math.Abs(a.Verdicts[i].Growth)
	tick := own
	from, to := SightAround(a.Times, i)
	for _, way := range [...]int{-1, 1} {
		for near, changes := i+way, 0; 0 <= near && near < len(a.Verdicts) && from <= a.Times[near] && a.Times[near+1] < to && changes < cadence.Lead; near += way {
			v := &a.Verdicts[near]
			if v.Kind == InLegs || v.Growth == 0 {
				continue
			}
			for other := math.Abs(v.Growth); other > noise && tick > size; {
				tick, other = other, math.Abs(math.Remainder(tick, other))
			}
			if tick <= size {
				return false
			}
			// Or the rounding of each remainder would grow in the next.
			tick, changes = own/math.Round(own/tick), changes+1
		}
	}
	return tick > size*(1+1e-6) && tick <= d.greatestTick()*(1+1e-6)
}

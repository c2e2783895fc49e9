package estimator

import (
	"math"
	"time"

	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// Leg is a step, or the part of one that lies between its exchanges and resets.
type Leg struct {
	From, To int64
	Verdict
}

// Legs gives the parts of a step, in time order. One that the declaration does not explain is UnknownGrowth.
func (d *Declaration) Legs(from, to run.Reading, take func(Leg)) {
	fitted := false
	for _, e := range d.exchangesIn(from.Time, to.Time) {
		d.legsOfOneMeter(from, run.Reading{Time: e.Time, Value: e.Final}, fitted, take)
		from, fitted = run.Reading{Time: e.Time, Value: e.Initial}, true
	}
	d.legsOfOneMeter(from, to, fitted, take)
}

// legsOfOneMeter takes a reading at the very time of a reset to close its period, unless it has fallen to zero.
// But a meter that is fitted then may have missed the reset, unless its next reading is lower.
func (d *Declaration) legsOfOneMeter(from, to run.Reading, fitted bool, take func(Leg)) {
	if from.Time == to.Time {
		return
	}
	missed := false
	if d.Resets != nil {
		began, next := d.Resets.Around(from.Time)
		missed = began == from.Time && fitted && 0 < from.Value && from.Value <= to.Value && to.Time <= next
		if began == from.Time && !missed {
			from.Value = 0
		}
		reset, end := d.Resets.Around(to.Time - 1)
		if end == to.Time && to.Value == 0 && from.Value != 0 {
			reset = end
		}
		if reset > from.Time {
			take(Leg{from.Time, reset, Verdict{Doubtful: next < reset, Unread: true}})
			from = run.Reading{Time: reset, Value: 0}
		}
	}
	if from.Time < to.Time {
		v := d.subtract(from, to)
		v.Estimated = v.Estimated || missed
		take(Leg{from.Time, to.Time, v})
	}
}

// subtract goes the shorter way round a top. It leaves room for any tick, so doubtSteep must follow.
func (d *Declaration) subtract(from, to run.Reading) Verdict {
	growth := to.Value - from.Value
	if d.Top > 0 && math.Abs(growth) > d.Top/2 {
		growth -= math.Copysign(d.Top, growth)
	}
	switch {
	case !run.Finite(growth), growth < 0 && !d.IsNet(), d.MaxRate > 0 && math.Abs(growth) > d.mostBetween(from, to)+d.greatestTick():
		return UnknownGrowth
	case d.Top > 0 && (math.Abs(growth) == d.Top/2 || !d.canRead(from.Value) || !d.canRead(to.Value)):
		return UnknownGrowth
	}
	return Verdict{Growth: growth}
}

// mostBetween is how far the greatest rate lets a register move.
func (d *Declaration) mostBetween(from, to run.Reading) float64 {
	return d.MaxRate * max(timeline.Between(from.Time, to.Time), shortestStep) / float64(time.Hour) * (1 + 1e-9)
}

func (d *Declaration) canRead(value float64) bool { return d.Top == 0 || 0 <= value && value <= d.Top }

// Step adds up a step's legs.
func (d *Declaration) Step(from, to run.Reading) (v Verdict) {
	d.Legs(from, to, func(l Leg) {
		if v.Growth += l.Growth; l.Kind == Unknown {
			v.Doubtful = true
		}
	})
	v.Kind = InLegs
	return v
}

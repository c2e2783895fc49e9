package digest

import (
	"math"
	"time"
)

// unreadShare says how much of a bucket may lie between a counter's last readings and their resets, before that makes the figure an estimate.
const unreadShare = 100

// leg is a step, or the part of one that lies between its exchanges and resets.
type leg struct {
	from, to int64
	verdict
}

// legs gives the parts of a step, in time order. One that the declaration does not explain is unknownGrowth.
func (d *declaration) legs(from, to reading, take func(leg)) {
	fitted := false
	for _, e := range d.exchangesIn(from.time, to.time) {
		d.legsOfOneMeter(from, reading{e.Time, e.Final}, fitted, take)
		from, fitted = reading{e.Time, e.Initial}, true
	}
	d.legsOfOneMeter(from, to, fitted, take)
}

// legsOfOneMeter takes a reading at the very time of a reset to close its period, unless it has fallen to zero.
// But a meter that is fitted then may have missed the reset, unless its next reading is lower.
func (d *declaration) legsOfOneMeter(from, to reading, fitted bool, take func(leg)) {
	if from.time == to.time {
		return
	}
	missed := false
	if d.resets != nil {
		began, next := d.resets.Around(from.time)
		missed = began == from.time && fitted && 0 < from.value && from.value <= to.value && to.time <= next
		if began == from.time && !missed {
			from.value = 0
		}
		reset, end := d.resets.Around(to.time - 1)
		if end == to.time && to.value == 0 && from.value != 0 {
			reset = end
		}
		if reset > from.time {
			take(leg{from.time, reset, verdict{doubtful: next < reset, unread: true}})
			from = reading{reset, 0}
		}
	}
	if from.time < to.time {
		v := d.subtract(from, to)
		v.estimated = v.estimated || missed
		take(leg{from.time, to.time, v})
	}
}

// subtract goes the shorter way round a top.
func (r *Rule) subtract(from, to reading) verdict {
	growth := to.value - from.value
	if r.Top > 0 && math.Abs(growth) > r.Top/2 {
		growth -= math.Copysign(r.Top, growth)
	}
	switch {
	case !finite(growth), growth < 0 && !r.isNet(), r.MaxRate > 0 && math.Abs(growth) > r.mostBetween(from, to):
		return unknownGrowth
	case r.Top > 0 && (math.Abs(growth) == r.Top/2 || !r.canRead(from.value) || !r.canRead(to.value)):
		return unknownGrowth
	}
	return verdict{growth: growth}
}

// mostBetween is how far the greatest rate lets a register move.
func (r *Rule) mostBetween(from, to reading) float64 {
	return r.MaxRate * max(between(from.time, to.time), shortestStep) / float64(time.Hour) * (1 + 1e-9)
}

func (r *Rule) canRead(value float64) bool { return r.Top == 0 || 0 <= value && value <= r.Top }

// step adds up a step's legs.
func (d *declaration) step(from, to reading) (v verdict) {
	d.legs(from, to, func(l leg) {
		if v.growth += l.growth; l.kind == usedMeter {
			v.doubtful = true
		}
	})
	v.kind = inLegs
	return v
}

// spread is shares.spread for a step of any kind.
func (d *declaration) spread(s *shares, from, to reading, v verdict, silent bool) {
	if v.kind != inLegs {
		s.spread(from.time, to.time, v, silent)
		return
	}
	d.legs(from, to, func(l leg) {
		l.doubtful, l.estimated = l.doubtful || v.doubtful, l.estimated || v.estimated
		s.spread(l.from, l.to, l.verdict, silent)
	})
}

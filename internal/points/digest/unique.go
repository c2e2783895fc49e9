package digest

import (
	"math"
	"slices"

	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// With unique ids a meter's feeders are one series, and nothing is compared. Of its readings at one time the first
// feeder's counts, and a register's step belongs to the feeder of the reading that closes it.

// HasUniqueIDs reports whether an id is declared to be one meter on all feeders.
func (s *Spec) HasUniqueIDs() bool { return s.IDs == declared.IDsUnique }

// JoinsFeeders is false if an id is declared to be another meter on each.
func (s *Spec) JoinsFeeders() bool { return s.IDs != declared.IDsPerFeeder }

// addToSeries is Add for a unique id.
func (l *Lanes) addToSeries(own *lane, r reading) {
	if n := len(l.readings); n > 0 && l.readings[n-1].time == r.time {
		// Different values were stored before the declaration, and nothing says which came last.
		first := &l.readings[n-1]
		first.clashes = first.clashes || own.feeder != "" && math.Float64bits(first.value) != math.Float64bits(r.value)
		return
	}
	if slices.Contains(l.elsewhere.billed, own.feeder) {
		if len(own.times) > 0 {
			l.elsewhere.given = l.elsewhere.given.with(period{own.times[0], r.time})
		}
		own.times = append(own.times[:0], r.time)
	}
	l.readings = append(l.readings, laneReading{reading: r, lane: own, place: l.series.count()})
	l.series.times, l.added = append(l.series.times, r.time), l.added+1
}

// giveToSeries gives reading i to the one meter.
func (l *Lanes) giveToSeries(i int) {
	r, m := &l.readings[i], l.nearestMeter(0)
	if !l.spec.Increase {
		at := r.place - l.series.spent
		h := r.lane.declared.hold(l.series.times, at)
		if r.clashes {
			h.estimated, h.measured = true, 0
		}
		l.lend(m, func(s *shares) {
			s.add(r.time, r.value, h)
			s.markSilence(&r.lane.declared.Rule, r.time, h, nextAfter(l.series.times, at))
		})
		return
	}
	if m.source != r.lane {
		m.source = r.lane
		m.declared.join(&r.lane.declared)
	}
	switch {
	case r.lane.unasked:
		m.foreign = m.foreign.with(period{min(l.readings[max(i-1, 0)].time, before(r.time, 1)), r.time})
	case len(l.stays) == 0:
		l.stays = append(l.stays, Stay{keys.MinTime, r.lane.feeder})
	default:
		l.noteStay(r)
	}
	if m.add(r.time, r.value); r.clashes {
		l.overlaps.mark(l.stepsAround(i))
	}
	l.lend(m, func(s *shares) { m.bookSome(s, registerSight) })
}

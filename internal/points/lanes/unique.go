package lanes

import (
	"math"
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// With unique ids a meter's feeders are one series, and nothing is compared. Of its readings at one time the first
// feeder's counts, and a register's step belongs to the feeder of the reading that closes it.

// addToSeries is Add for a unique id.
func (l *Lanes) addToSeries(own *lane, r run.Reading) {
	if n := len(l.readings); n > 0 && l.readings[n-1].Time == r.Time {
		// Different values were stored before the declaration, and nothing says which came last.
		first := &l.readings[n-1]
		first.clashes = first.clashes || own.feeder != "" && math.Float64bits(first.Value) != math.Float64bits(r.Value)
		return
	}
	if slices.Contains(l.elsewhere.Billed, own.feeder) {
		if len(own.times) > 0 {
			l.elsewhere.Given = l.elsewhere.Given.With(timeline.Period{From: own.times[0], To: r.Time})
		}
		own.times = append(own.times[:0], r.Time)
	}
	l.readings = append(l.readings, laneReading{Reading: r, lane: own, place: l.series.count()})
	l.series.times, l.added = append(l.series.times, r.Time), l.added+1
}

// giveToSeries gives reading i to the one meter.
func (l *Lanes) giveToSeries(i int) {
	r, m := &l.readings[i], l.nearestMeter(0)
	if !l.spec.Increase {
		at := r.place - l.series.spent
		if w := &l.spec.Window; r.Time >= w.To || cadence.NextAfter(l.series.times, at) <= w.From {
			return
		}
		h := r.lane.declared.Hold(l.series.times, at)
		if r.clashes {
			h.Estimated, h.Measured = true, 0
		}
		l.lend(m, func(s *digest.Spreader) {
			s.Label = l.labelOf(r.lane)
			s.AddHold(r.Time, r.Value, h)
			s.MarkSilence(r.lane.declared.Interval, r.Time, h, cadence.NextAfter(l.series.times, at))
		})
		return
	}
	if m.source != r.lane {
		m.source = r.lane
		m.Declared.Join(&r.lane.declared)
	}
	switch {
	case r.lane.unasked:
		m.Foreign = m.Foreign.With(timeline.Period{From: min(l.readings[max(i-1, 0)].Time, timeline.Before(r.Time, 1)), To: r.Time})
	case len(l.stays) == 0:
		l.stays = append(l.stays, Stay{keys.MinTime, r.lane.feeder})
	default:
		l.noteStay(r)
	}
	if m.Add(r.Time, r.Value); r.clashes {
		l.overlaps.mark(l.stepsAround(i))
	}
	l.lend(m, func(s *digest.Spreader) { m.BookSome(s, digest.RegisterSight) })
}

package lanes

import (
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// Nearly all of a moved meter's readings lie inside a stay, where there is nothing to tell apart. This file takes many of those at once, and changes no figure.

// addRest takes readings that are later than all so far.
func (l *Lanes) addRest(own *lane, p run.Points) {
	// A unique register's go straight to its meter, but for those beside a run's ends, where another feeder's may clash.
	const outerFirst, outerLast = 1, 3
	if n := len(p.Times); l.spec.Increase && l.spec.HasUniqueIDs() && n > outerFirst+outerLast {
		l.addEach(own, p.Cut(0, outerFirst))
		inner := p.Cut(outerFirst, n-outerLast)
		l.inner.Times, l.inner.Values = append(l.inner.Times, inner.Times...), append(l.inner.Values, inner.Values...)
		l.readings[len(l.readings)-1].inner, l.added = int32(len(inner.Times)), l.added+len(inner.Times)
		p = p.Cut(n-outerLast, n)
	}
	l.addEach(own, p)
}

func (l *Lanes) addEach(own *lane, p run.Points) {
	times := &own.track
	if l.spec.HasUniqueIDs() {
		times = &l.series
	}
	had, place := len(l.readings), times.count()
	l.readings = slices.Grow(l.readings, len(p.Times))[:had+len(p.Times)]
	for i := range p.Times {
		l.readings[had+i] = laneReading{Reading: p.At(i), lane: own, place: place + i}
	}
	times.times, l.added = append(times.times, p.Times...), l.added+len(p.Times)
}

// plainMoves returns where each stay of a register begins, if it surely is one meter with no doubt: it never falls, and has only a few moves, none of them at once.
func (l *Lanes) plainMoves() (starts []int, plainly bool) {
	all := l.readings
	if l.overlaps.found || l.done == len(all) {
		return nil, false
	}
	starts = append(starts, l.done)
	for i := max(l.done, 1); i < len(all); i++ {
		if all[i].Value < all[i-1].Value {
			return nil, false
		}
		if own, left := all[i].lane, all[i-1].lane; own != left && i > l.done {
			gap := timeline.Between(all[i-1].Time, all[i].Time)
			if starts = append(starts, i); len(starts) > briefRun+1 || gap*slightShare <= 2*min(own.meanGap(), left.meanGap()) {
				return nil, false
			}
		}
	}
	return starts, true
}

// meanGap is at least half the median one.
func (t *track) meanGap() float64 {
	return timeline.Between(t.times[0], t.times[len(t.times)-1]) / float64(max(len(t.times)-1, 1))
}

// stayAt returns the readings from i on that are its lane's alone, and how many like them lie just before.
func (l *Lanes) stayAt(i int) (rest run.Points, earlier int) {
	if i >= l.stayFrom+len(l.stay.Times) || i < l.stayFrom {
		l.stayFrom = i
		l.stay.Reset()
		all := l.readings[i:]
		for k := range all {
			r := &all[k]
			if r.lane != all[0].lane || r.shared || r.clashes || k+1 < len(all) && all[k+1].Time == r.Time {
				break
			}
			l.stay.Times, l.stay.Values = append(l.stay.Times, r.Time), append(l.stay.Values, r.Value)
		}
	}
	return l.stay.Cut(i-l.stayFrom, len(l.stay.Times)), i - l.stayFrom
}

// giveRest follows the giving of reading i. It gives as many of the next before limit as need no judging, and returns their number.
func (l *Lanes) giveRest(i, limit int) int {
	if l.spec.Increase && l.spec.HasUniqueIDs() {
		l.giveInner(&l.readings[i])
		return 0
	}
	rest, earlier := l.stayAt(i)
	if len(rest.Times) < 2 {
		return 0
	}
	if r := &l.readings[i]; l.spec.Increase {
		return l.giveRises(r, rest.Cut(0, min(len(rest.Times), limit-i)))
	} else if earlier >= cadence.Reach {
		// Another feeder's readings bear on the holds near them.
		return l.giveSteady(r, i-l.stayFrom, min(len(rest.Times)-1-cadence.Lead, limit-i-1))
	}
	return 0
}

// giveInner follows the giving of a unique register's reading.
func (l *Lanes) giveInner(r *laneReading) {
	if r.inner == 0 {
		return
	}
	m, p := l.meters[0], l.inner.Cut(l.innerDone, l.innerDone+int(r.inner))
	l.innerDone += int(r.inner)
	if m.AddAll(p); r.lane.unasked {
		m.Foreign = m.Foreign.With(timeline.Period{From: r.Time, To: p.Times[len(p.Times)-1]})
	}
	l.lend(m, func(s *digest.Spreader) { m.BookSome(s, digest.RegisterSight) })
}

// giveRises takes readings of which r is the first.
func (l *Lanes) giveRises(r *laneReading, p run.Points) (n int) {
	m := r.lane.meter
	if len(l.meters) == 1 {
		m = l.meters[0]
	}
	if m == nil || m.source != r.lane || m.Readings.At(len(m.Readings.Times)-1) != r.Reading {
		return 0
	}
	for l.latest == m && n+1 < len(p.Values) && p.Values[n] <= p.Values[n+1] {
		n++
	}
	if n > 0 {
		m.AddAll(p.Cut(1, n+1))
		l.lend(m, func(s *digest.Spreader) { m.BookSome(s, max(digest.RegisterSight/len(l.meters), 8*cadence.Context)) })
	}
	return n
}

// giveSteady gives up to so many of the loads that follow r, which has a place in the stay.
func (l *Lanes) giveSteady(r *laneReading, at, most int) (n int) {
	w, times := &l.spec.Window, l.stay.Times
	m := r.lane.meter
	if l.spec.HasUniqueIDs() && len(l.meters) > 0 {
		m = l.meters[0]
	} else if m == nil || m.End != times[at+1] || r.lane.feeder == "" {
		return 0
	}
	if at++; most <= 0 || len(r.lane.declared.Strays) > 0 || times[at] < w.From || times[at] >= w.To {
		return 0
	}
	l.lend(m, func(s *digest.Spreader) {
		s.Label = l.labelOf(r.lane)
		n = s.AddSteady(times[at:], l.stay.Values[at:at+most], r.lane.declared.SteadyBand(times[at-cadence.Reach:at+1]))
	})
	if end := times[at+n]; n > 0 {
		l.holds += n
		r.lane.end, m.Hold, m.turn = end, cadence.Hold{End: end, Uncut: end, Followed: true, Relieved: true}, l.holds
	}
	return n
}

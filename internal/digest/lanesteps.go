package digest

import (
	"cmp"
	"math"
	"slices"

	"meterline/internal/run"
)

// A register's lanes are told apart by their values. Those of one meter make one rising series
// together. Those of two meters that report side by side keep stepping from one register to the other.

const (
	// Lanes are two meters if more than a clashShare-th of the steps between them clash. One clash is a replaced meter.
	clashShare = 3
	// maxExcused is how many clashes are few enough to be mishaps. Registers that are reset often have an excuse for each.
	maxExcused = 8
	// enoughClashes spares comparing the rest of two lanes.
	enoughClashes = 32
)

// identify finds the meter of each feeder whose first reading comes before limit. Zeros show nothing.
func (l *Lanes) identify(limit int) {
	var fresh []*lane
	lanes, meters := map[*lane][]reading{}, map[*meter][]reading{}
	for i := l.done; i < len(l.readings); i++ {
		r := &l.readings[i]
		_, seen := lanes[r.lane]
		switch {
		case r.lane.feeder == "":
		case r.lane.meter != nil:
			meters[r.lane.meter] = append(meters[r.lane.meter], r.reading)
		case !seen && i < limit:
			fresh = append(fresh, r.lane)
			fallthrough
		default:
			lanes[r.lane] = append(lanes[r.lane], r.reading)
		}
	}
	known := map[*meter]run.Points{}
	for _, m := range l.meters {
		known[m] = together(cut(m.readings, max(len(m.readings.Times)-context, 0), len(m.readings.Times)), meters[m])
	}
	for _, own := range fresh {
		points, best := together(run.Points{}, lanes[own]), meeting{}
		for _, m := range l.meters {
			fit := meet(levelsOf(points), levelsOf(known[m]))
			if own.partner != nil && own.partner.meter == m {
				fit.steps += own.copies
			}
			if fit.oneMeter() && (own.meter == nil || fit.compare(best) < 0) {
				own.meter, best = m, fit
			}
		}
		if own.meter == nil {
			own.meter = l.newMeter()
		}
		known[own.meter] = together(known[own.meter], lanes[own])
	}
}

// together returns the readings of both that are not zero, in time order and one at a time.
func together(p run.Points, more []reading) run.Points {
	var r register
	for i := 0; i < len(p.Times) || len(more) > 0; {
		var next reading
		if len(more) == 0 || i < len(p.Times) && p.Times[i] <= more[0].time {
			next, i = readingAt(p, i), i+1
		} else {
			next, more = more[0], more[1:]
		}
		if next.value != 0 {
			r.add(next.time, next.value)
		}
	}
	return r.readings
}

// meeting describes the steps from one series to another, when they are put together.
type meeting struct {
	steps, clashes, rollovers int
	// excused counts the other clashes, which a false reading or a replaced meter would explain.
	excused int
	// atOnce says that they have different readings at one time, and nearest is their least difference.
	atOnce  bool
	nearest float64
}

func (m meeting) oneMeter() bool {
	if all := m.clashes + m.excused; all > maxExcused && all*clashShare > m.steps+m.excused {
		return false
	}
	return m.clashes*clashShare <= m.steps || m.clashes == 1 && !m.atOnce
}

func (m meeting) compare(other meeting) int {
	return cmp.Or(cmp.Compare(m.clashes*other.steps, other.clashes*m.steps), cmp.Compare(m.nearest, other.nearest))
}

func meet(own, other *levels) meeting {
	m, differing := meeting{nearest: math.Inf(1)}, 0
	for i := 0; i < len(own.Times) && len(other.Times) > 0 && (m.clashes < enoughClashes || m.oneMeter()); i++ {
		r := readingAt(own.Points, i)
		k, atOnce := slices.BinarySearch(other.Times, r.time)
		if atOnce {
			if m.steps++; nearAnEdge(own.Times, i) && nearAnEdge(other.Times, k) && mayBeCopies(own, i, other, k) {
				differing++
			} else {
				m.clashes, m.atOnce = m.clashes+1, true
			}
			continue
		}
		if k > 0 && (i == 0 || own.Times[i-1] < other.Times[k-1]) {
			m.add(other, k-1, own, i)
		}
		if k < len(other.Times) && (i+1 == len(own.Times) || other.Times[k] < own.Times[i+1]) {
			m.add(own, i, other, k)
		}
	}
	// Two like registers differ so all along, and the copies of one only around a changeover.
	if 2*differing > min(len(own.Times), len(other.Times)) {
		m.clashes, m.atOnce = m.clashes+differing, true
	}
	return m
}

// nearAnEdge reports whether a series begins, ends or has a silence within a few readings and half a day of reading i, as both do at a changeover.
func nearAnEdge(times []int64, i int) bool {
	for k := max(i-lead+1, 0); k < min(i+lead, len(times)); k++ {
		begins, ends := k <= i && (k == 0 || silenceAfter(times, k-1)), k >= i && (k+1 == len(times) || silenceAfter(times, k))
		if (begins || ends) && uint64(max(times[k]-times[i], times[i]-times[k])) < longestInterval/2 {
			return true
		}
	}
	return false
}

// mayBeCopies reports whether two series' readings at one time could be one reading, of which one copy is false or has been corrected.
func mayBeCopies(own *levels, i int, other *levels, k int) bool {
	a, b := readingAt(own.Points, i), readingAt(other.Points, k)
	pace := own.pace(own.of(i), 0).atLeast(other.pace(other.of(k), 0))
	return math.Abs(a.value-b.value) <= heavyPace*pace.expected(a, b) || !own.fits(own.of(i)) || !other.fits(other.of(k))
}

// add takes the step from reading i of one series to reading k of the other. A clash shows two
// registers only if each reading fits its own series, as a false one or a replaced meter's does not.
func (m *meeting) add(from *levels, i int, to *levels, k int) {
	a, b := readingAt(from.Points, i), readingAt(to.Points, k)
	v := from.pace(from.of(i), 0).atLeast(to.pace(to.of(k), 0)).likeliest(a, b)
	// Two registers at opposite ends would roll over at every turn.
	if v.kind == rolledOver {
		m.rollovers++
	}
	if !v.goesOn() || v.kind == rolledOver && m.rollovers > 1 {
		if !from.fits(from.of(i)) || !to.fits(to.of(k)) {
			m.excused++
			return
		}
		m.clashes++
	}
	m.steps, m.nearest = m.steps+1, min(m.nearest, math.Abs(b.value-a.value))
}

// fits judges the steps to and from a level.
func (l *levels) fits(k int) bool {
	goesOn := func(k int) bool {
		return k < 0 || k+1 == l.count() || l.pace(k, heavyPace).likeliest(l.change(k)).goesOn()
	}
	return goesOn(k-1) && goesOn(k)
}

func (l *Lanes) giveStep(r *laneReading) {
	m := r.lane.meter
	if r.lane.feeder == "" {
		m = l.nearestMeter(r.value)
	}
	l.noteStay(r)
	m.add(r.time, r.value)
	l.lend(m, func(s *shares) { m.bookSome(s, max(registerSight/len(l.meters), 8*context)) })
}

// nearestMeter takes a reading with no feeder, which is never of a meter of its own.
func (l *Lanes) nearestMeter(value float64) *meter {
	if len(l.meters) == 0 {
		return l.newMeter()
	}
	distance := func(m *meter) float64 {
		if n := len(m.readings.Values); n > 0 {
			return math.Abs(value - m.readings.Values[n-1])
		}
		return math.Inf(1)
	}
	return slices.MinFunc(l.meters, func(a, b *meter) int { return cmp.Compare(distance(a), distance(b)) })
}

package lanes

import (
	"cmp"
	"math"
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// A register's lanes are told apart by their values. Those of one meter make one rising series
// together. Those of two meters that report side by side keep stepping from one register to the other.
// This file finds the likelier of the two, and doubts.go where it is not plain.

const (
	// maxExcused is how many clashes are few enough to be mishaps. Registers that are reset often have an excuse for each.
	maxExcused = 8
	// enoughClashes spares comparing the rest of two lanes.
	enoughClashes = 32
)

// identify finds the meter of each feeder whose first reading comes before limit, and where that is in doubt.
func (l *Lanes) identify(limit int) {
	if moved, plainly := l.plainMoves(); plainly {
		for _, i := range moved {
			if own := l.readings[i].lane; own.meter == nil && own.feeder != "" && i < limit {
				own.meter = l.nearestMeter(0)
			}
		}
		return
	}
	var all, fresh []*lane
	// Each lane's readings are in sent as they came, and in counted as they count.
	sent, counted, meters := map[*lane]*digest.Register{}, map[*lane][]run.Reading{}, map[*meter][]run.Reading{}
	var counts run.Reading
	for i := l.done; i < len(l.readings); i++ {
		r := &l.readings[i]
		if i == l.done || !l.givesWay(i) {
			counts = r.Reading
		}
		if r.lane.feeder == "" {
			continue
		}
		if sent[r.lane] == nil {
			if sent[r.lane], all = new(digest.Register), append(all, r.lane); r.lane.meter == nil && i < limit {
				fresh = append(fresh, r.lane)
			}
		}
		if sent[r.lane].Add(r.Time, r.Value); r.lane.meter != nil {
			meters[r.lane.meter] = append(meters[r.lane.meter], counts)
		} else {
			counted[r.lane] = append(counted[r.lane], counts)
		}
	}
	if l.overlaps.found {
		l.assign(fresh, counted, meters)
	} else {
		for _, own := range fresh {
			own.meter = l.nearestMeter(0) // there is only one
		}
	}
	if len(all) > 1 {
		traces := map[*lane]*trace{}
		for _, own := range all {
			traces[own] = traceOf(sent[own].Readings, &own.declared)
			own.scale = traces[own].scale
		}
		l.findDoubts(all, traces)
	}
}

// assign gives each fresh lane to the meter that it fits best, or to a new one.
func (l *Lanes) assign(fresh []*lane, lanes map[*lane][]run.Reading, meters map[*meter][]run.Reading) {
	known, traces := map[*meter]run.Points{}, map[*meter]*trace{}
	for _, m := range l.meters {
		known[m] = together(m.Readings.Cut(max(len(m.Readings.Times)-cadence.Context, 0), len(m.Readings.Times)), meters[m])
	}
	for _, own := range fresh {
		var alone *trace
		var best meeting
		if l.stopped() {
			return
		}
		for _, m := range l.meters {
			if alone == nil {
				alone = traceOf(together(run.Points{}, lanes[own]), &own.declared)
			}
			if traces[m] == nil {
				traces[m] = traceOf(known[m], &own.declared)
			}
			if arePlainlyTwo(alone, traces[m]) {
				continue
			}
			if l.stopped() {
				return
			}
			if fit := meet(alone, traces[m]); fit.oneMeter() && (own.meter == nil || fit.compare(best) < 0) {
				own.meter, best = m, fit
			}
		}
		if own.meter == nil {
			own.meter = l.newMeter()
		}
		known[own.meter], traces[own.meter] = together(known[own.meter], lanes[own]), nil
	}
}

// together returns the readings of both that are not zero, in time order and one at a time.
func together(p run.Points, more []run.Reading) run.Points {
	var r digest.Register
	for i := 0; i < len(p.Times) || len(more) > 0; {
		var next run.Reading
		if len(more) == 0 || i < len(p.Times) && p.Times[i] <= more[0].Time {
			next, i = p.At(i), i+1
		} else {
			next, more = more[0], more[1:]
		}
		if next.Value != 0 {
			r.Add(next.Time, next.Value)
		}
	}
	return r.Readings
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
	if all := m.clashes + m.excused; all > maxExcused && all*digest.ClashShare > m.steps+m.excused {
		return false
	}
	return m.clashes*digest.ClashShare <= m.steps || m.clashes == 1 && !m.atOnce
}

func (m meeting) compare(other meeting) int {
	return cmp.Or(cmp.Compare(m.clashes*other.steps, other.clashes*m.steps), cmp.Compare(m.nearest, other.nearest))
}

// arePlainlyTwo is a quick way to tell that two traces are not of one meter, as most of an id's are if it is on hundreds of feeders.
//
// Where one is far above the other, every step down to it clashes but for one rollover, and so do any two readings at once.
// Those are half of all the steps or more, so enough of them outweigh any excuse.
func arePlainlyTwo(high, low *trace) bool {
	if high.low < low.low {
		high, low = low, high
	}
	if len(high.Times) == 0 || len(low.Times) == 0 || !(high.low-low.high > max(high.leeway(), low.leeway())) {
		return false
	}
	apart := uint64(2 * min(high.interval, low.interval) / slightShare)
	for steps, since := 0, int64(keys.MinTime); steps <= maxExcused+1; steps++ {
		from, _ := slices.BinarySearch(high.Times, since)
		if from == len(high.Times) {
			return false
		}
		to, _ := slices.BinarySearch(low.Times, high.Times[from])
		if to == len(low.Times) {
			return false
		}
		since = timeline.After(low.Times[to], apart+2)
	}
	return true
}

// leeway is more than any copy of a reading could differ from it, by lag or by rounding.
func (t *trace) leeway() float64 {
	return 2*(t.dayUse+t.rise+t.unit) + max(math.Abs(t.low), math.Abs(t.high))*0x1p-20
}

func meet(own, other *trace) meeting {
	m, differing := meeting{nearest: math.Inf(1)}, 0
	for e := range encounters(own, other) {
		fit := e.fit()
		// Two registers at opposite ends would roll over at every turn.
		if fit == rollsOver {
			if m.rollovers++; m.rollovers > 1 {
				fit = clashes
			}
		}
		if differing++; fit != clashes || !e.atOnce {
			differing = 0
		}
		switch {
		case fit != clashes:
		case e.excused():
			m.excused++
			continue
		case e.atOnce && (e.lags() || differing <= briefRun && e.near()):
		default:
			m.clashes, m.atOnce = m.clashes+1, m.atOnce || e.atOnce
		}
		if m.steps, m.nearest = m.steps+1, min(m.nearest, math.Abs(e.gap())); m.clashes >= enoughClashes && !m.oneMeter() {
			break
		}
	}
	return m
}

// givesWay reports whether an earlier reading at the same time counts in place of reading i, whichever meter that is of.
func (l *Lanes) givesWay(i int) bool {
	if i == 0 || l.readings[i-1].Time != l.readings[i].Time {
		return false
	}
	return l.readings[i].lane.feeder == "" || l.oneValue && l.readings[i-1].Value != 0
}

func (l *Lanes) giveStep(i int) {
	r := &l.readings[i]
	m := r.lane.meter
	if l.givesWay(i) {
		if r.lane.feeder != "" && len(r.lane.declared.Exchanges) > 0 { // they count, though none of its readings may
			m.Declared.Join(&r.lane.declared)
		}
		return
	}
	if r.lane.feeder == "" {
		m = l.nearestMeter(r.Value)
	}
	if m.source != r.lane {
		m.Declared.Join(&r.lane.declared)
	}
	l.noteStay(r)
	if l.latest != nil && l.latest != m && i > 0 {
		// That they are two meters is a guess, even where they do not overlap.
		since := l.readings[i-1].Time
		if n := len(m.Readings.Times); n > 0 {
			since = m.Readings.Times[n-1]
		}
		l.overlaps.mark(timeline.Period{From: since, To: r.Time})
	}
	if l.latest = m; m.take(r) {
		l.overlaps.mark(l.stepsAround(i))
	}
	if m.source == r.lane {
		l.noteTurn(m, r)
	}
	l.lend(m, func(s *digest.Spreader) { m.BookSome(s, max(digest.RegisterSight/len(l.meters), 8*cadence.Context)) })
}

// stepsAround returns the times of the step to reading i, and of the one on each side.
func (l *Lanes) stepsAround(i int) timeline.Period {
	first := i
	for range 2 {
		first, _ = slices.BinarySearchFunc(l.readings, l.readings[first].Time, compareTime)
		first = max(first-1, 0)
	}
	next, _ := slices.BinarySearchFunc(l.readings, l.readings[i].Time+1, compareTime)
	return timeline.Period{From: l.readings[first].Time, To: l.readings[min(next, len(l.readings)-1)].Time}
}

// take adds a reading. Of those at one time the first counts, unless it is zero.
// A copy's rounding, or a slight correction, makes no fall. It reports whether it has raised the reading for that.
func (m *meter) take(r *laneReading) (raised bool) {
	if n := len(m.Readings.Times); n > 0 {
		switch last := m.Readings.At(n - 1); {
		case last.Time == r.Time && (last.Value != 0 || r.Value == 0):
			return false
		case last.Time == r.Time:
			m.Readings = m.Readings.Cut(0, n-1)
			return m.take(r)
		case r.Value <= last.Value && !m.Declared.IsNet() && r.lane.copies(m.source.scale, last.Value-r.Value):
			m.Add(r.Time, last.Value)
			return r.Value < last.Value
		}
	}
	m.Add(r.Time, r.Value)
	m.source = r.lane
	return false
}

// nearestMeter takes a reading with no feeder, which is never of a meter of its own.
func (l *Lanes) nearestMeter(value float64) *meter {
	if len(l.meters) == 0 {
		return l.newMeter()
	}
	distance := func(m *meter) float64 {
		if n := len(m.Readings.Values); n > 0 {
			return math.Abs(value - m.Readings.Values[n-1])
		}
		return math.Inf(1)
	}
	return slices.MinFunc(l.meters, func(a, b *meter) int { return cmp.Compare(distance(a), distance(b)) })
}

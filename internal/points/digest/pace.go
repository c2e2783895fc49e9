package digest

import (
	"slices"
	"time"

	"meterline/internal/points/run"
)

const (
	// paceReach is how many changes on each side of a step show the pace, and usualReach how many show the usual rise.
	paceReach, usualReach = 128, 16
	// No step is judged as shorter than shortestStep, since a load may be anything for a moment.
	shortestStep = float64(5 * time.Minute)
)

type reading struct {
	time  int64
	value float64
}

func readingAt(p run.Points, i int) reading { return reading{p.Times[i], p.Values[i]} }

func cut(p run.Points, from, to int) run.Points {
	return run.Points{Times: p.Times[from:to], Values: p.Values[from:to]}
}

func between(earlier, later int64) float64 { return float64(uint64(later - earlier)) }

// levels is a register's readings, with equal ones in a row taken together. Change k leads from level k to the next.
type levels struct {
	run.Points
	// starts has the first reading of each, and then the number of readings.
	starts []int
	// suspect changes show no pace: they are jumps, or near a fall, so that false readings may have made them.
	suspect  []bool
	everFell bool
	// rises has every change, once the pace of one has been sought.
	rises []rise
}

func levelsOf(p run.Points) *levels {
	l := &levels{Points: p, starts: make([]int, 0, len(p.Values)+1), suspect: make([]bool, len(p.Values)+reach)}
	for i, value := range p.Values {
		if i == 0 || value != p.Values[i-1] {
			l.starts = append(l.starts, i)
		}
	}
	l.starts = append(l.starts, len(p.Values))
	for k := range l.count() - 1 {
		if !l.falls(k) {
			continue
		}
		l.everFell = true
		// Zeros that it comes straight back from say nothing against the rises near them.
		if l.value(k+1) != 0 || k+2 == l.count() || l.value(k+2) < l.value(k) {
			l.suspectNear(k)
		}
	}
	return l
}

func (l *levels) suspectNear(k int) {
	for near := max(k-reach, 0); near <= k+reach; near++ {
		l.suspect[near] = true
	}
}

func (l *levels) count() int          { return len(l.starts) - 1 }
func (l *levels) first(k int) int     { return l.starts[k] }
func (l *levels) last(k int) int      { return l.starts[k+1] - 1 }
func (l *levels) value(k int) float64 { return l.Values[l.starts[k]] }

func (l *levels) falls(k int) bool { return l.value(k+1) < l.value(k) }

// of returns the level of a reading.
func (l *levels) of(i int) int {
	k, _ := slices.BinarySearch(l.starts, i+1)
	return k - 1
}

func (l *levels) change(k int) (from, to reading) {
	return readingAt(l.Points, l.last(k)), readingAt(l.Points, l.first(k+1))
}

// pace is how fast a register is known to run near a step. It is zero if the register only stands still.
type pace struct {
	// step is a growth in the time of that step, and rate one in a nanosecond.
	step, rate float64
	// sight is how many changes on each side were looked at.
	sight int
	// alone says that the series has no other step.
	alone bool
}

func (p pace) atLeast(other pace) pace {
	p.step, p.rate = max(p.step, other.step), max(p.rate, other.rate)
	return p
}

// expected returns the most that the register would usually grow between two readings.
func (p pace) expected(from, to reading) float64 {
	return max(p.step, p.rate*max(between(from.time, to.time), shortestStep))
}

// rise is what a change shows of the pace. A coarse register earns its size over the time for which it stood, so its rate is not that over what its step took.
// It is zero for a fall, and for a rise from zero, since that is what a faulty meter reads.
type rise struct{ size, took, rate float64 }

// step returns the growth that it shows for a step of some length.
func (r *rise) step(length float64) float64 {
	if length >= r.took {
		return r.size
	}
	return r.size * (length / r.took)
}

func (l *levels) stood(k int) float64 { return between(l.Times[l.first(k)], l.Times[l.first(k+1)]) }

func (l *levels) findRises() {
	l.rises = make([]rise, max(l.count()-1, 0))
	for k := range l.rises {
		from, to := l.change(k)
		if size := to.value - from.value; size > 0 && from.value != 0 && finite(size) {
			l.rises[k] = rise{size, between(from.time, to.time), size / l.stood(k)}
		}
	}
}

// topTwo is the greatest two of some numbers.
type topTwo struct{ first, second float64 }

func (t topTwo) with(x float64) topTwo {
	if x > t.first {
		return topTwo{x, t.first}
	}
	if x > t.second {
		t.second = x
	}
	return t
}

// fastest is the greatest steps and rates of some rises.
type fastest struct{ steps, rates topTwo }

// withRises adds the changes from first up to end that are not suspect, for a step of some length.
func (l *levels) withRises(f fastest, first, end int, length float64) fastest {
	end = min(max(end, 0), len(l.rises))
	first = min(max(first, 0), end)
	rises := l.rises[first:end]
	for i, suspect := range l.suspect[first:end] {
		if r := &rises[i]; !suspect && (r.size > f.steps.second || r.rate > f.rates.second) {
			f = fastest{f.steps.with(r.step(length)), f.rates.with(r.rate)}
		}
	}
	return f
}

// pace is that of the fastest rise near change k that does not stand alone: another is as fast, or it adjoins the change.
// So one jump does not make the next look slow. The search ends once the change is no more than so many times the pace.
func (l *levels) pace(k int, enough float64) pace {
	if l.rises == nil {
		l.findRises()
	}
	var from, to reading
	if k+1 < l.count() {
		from, to = l.change(k)
	}
	length, growth := between(from.time, to.time), to.value-from.value
	var f fastest
	for _, near := range [...]int{k - 1, k + 1} {
		if shared := max(k, near); near >= 0 && shared < l.count() && l.first(shared) == l.last(shared) {
			f = l.withRises(f, near, near+1, length) // so it counts twice
		}
	}
	p, mayEnd := pace{alone: len(l.Times) == 2}, enough > 0 && growth > 0
	for away := 1; (away <= paceReach || l.seeksPrecedent(k, away, p)) && (away <= k || k+away+1 < l.count()); away++ {
		if !mayEnd {
			away = max(away, paceReach)
		}
		f = l.withRises(l.withRises(f, k-away, k-p.sight, length), k+p.sight+1, k+away+1, length)
		if p.step, p.rate, p.sight = f.steps.second, f.rates.second, away; mayEnd && growth <= enough*p.expected(from, to) {
			return p
		}
	}
	return l.atLeastUsual(p, k, length)
}

// waits returns the mean rate of the rises that gave change k its pace, and the most nanoseconds that one of them took.
func (l *levels) waits(k int, p pace) (mean, longest float64) {
	grown, took := 0.0, 0.0
	for away := 1; away <= p.sight; away++ {
		for _, near := range [...]int{k - away, k + away} {
			if near >= 0 && near < len(l.rises) && !l.suspect[near] && l.rises[near].size > 0 {
				stood := l.stood(near)
				if grown, took = grown+l.rises[near].size, took+stood; stood > longest {
					longest = stood
				}
			}
		}
	}
	if took > 0 {
		mean = grown / took
	}
	return mean, longest
}

// seeksPrecedent reports whether change k is still too steep for use, while one so far away is within the margin of a register's readings.
// A load that runs for one step a day shows no pace nearer than that.
func (l *levels) seeksPrecedent(k, away int, p pace) bool {
	if k+1 >= l.count() || l.suspect[k] || l.value(k) == 0 {
		return false
	}
	from, to := l.change(k)
	return to.value-from.value > heavyPace*p.expected(from, to) &&
		(away <= k && between(l.Times[l.last(k-away)], from.time) <= longestFalse || k+away+1 < l.count() && between(to.time, l.Times[l.first(k+away+1)]) <= longestFalse)
}

// likeTheLast is a quick way to tell that change k is no more than so many times the pace, since the one before sets that.
func (l *levels) likeTheLast(k int, enough float64) bool {
	i := l.first(k)
	if k == 0 || i != l.last(k) || i-1 != l.first(k-1) || l.suspect[k-1] || l.Values[i-1] == 0 {
		return false
	}
	return (l.Values[i+1]-l.Values[i])*between(l.Times[i-1], l.Times[i]) <= enough*(l.Values[i]-l.Values[i-1])*max(between(l.Times[i], l.Times[i+1]), shortestStep)
}

// atLeastUsual raises the pace of change k to what a quarter of the nearest rises reach. That serves where all are near a fall, as in a register that is reset often.
func (l *levels) atLeastUsual(p pace, k int, length float64) pace {
	// Only those above the pace can raise it, and they are seldom enough to need sorting.
	var room [2][2 * usualReach]float64
	steps, rates, n := room[0][:0], room[1][:0], 0
	for near := max(k-usualReach, 0); near < min(k+usualReach+1, len(l.rises)); near++ {
		r := &l.rises[near]
		if r.size == 0 || near == k {
			continue
		}
		if n++; r.size > p.step {
			steps = append(steps, r.step(length))
		}
		if r.rate > p.rate {
			rates = append(rates, r.rate)
		}
	}
	quartile := func(greatest []float64) float64 {
		at := (n-1)*3/4 - (n - len(greatest))
		if n == 0 || at < 0 {
			return 0
		}
		slices.Sort(greatest)
		return greatest[at]
	}
	return p.atLeast(pace{step: quartile(steps), rate: quartile(rates)})
}

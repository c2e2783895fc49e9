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
			for near := max(k-reach, 0); near <= k+reach; near++ {
				l.suspect[near] = true
			}
		}
	}
	return l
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
	// step is a growth in the time of that step. rate and mean are in a nanosecond.
	step, rate, mean float64
	// longestWait is the most nanoseconds that it has taken to rise.
	longestWait float64
	// alone says that the series has no other step.
	alone bool
}

func (p pace) atLeast(other pace) pace {
	p.step, p.rate = max(p.step, other.step), max(p.rate, other.rate)
	return p
}

func (p pace) atMost(other pace) pace {
	p.step, p.rate = min(p.step, other.step), min(p.rate, other.rate)
	return p
}

// expected returns the most that the register would usually grow between two readings.
func (p pace) expected(from, to reading) float64 {
	return max(p.step, p.rate*max(between(from.time, to.time), shortestStep))
}

// shownBy returns the pace that change k shows for a step of some length. A coarse register earns each rise over
// the time for which it stood. A rise from zero shows nothing, since zero is what a faulty meter reads.
func (l *levels) shownBy(k int, length float64) (p pace, size, stood float64) {
	if k < 0 || k+1 >= l.count() {
		return p, 0, 0
	}
	from, to := l.change(k)
	if size = to.value - from.value; size < 0 || from.value == 0 || !finite(size) {
		return p, 0, 0
	}
	stood = between(l.Times[l.first(k)], to.time)
	return pace{step: size * min(1, length/between(from.time, to.time)), rate: size / stood}, size, stood
}

// pace is that of the fastest rise near change k that does not stand alone: another is as fast, or it adjoins the change.
// So one jump does not make the next look slow. The search ends once the change is no more than so many times the pace.
func (l *levels) pace(k int, enough float64) pace {
	var from, to reading
	if k+1 < l.count() {
		from, to = l.change(k)
	}
	length := between(from.time, to.time)
	var fastest pace
	p, grown, took := pace{alone: len(l.Times) == 2}, 0.0, 0.0
	for away := 1; (away <= paceReach || l.seeksPrecedent(k, away, p)) && (away <= k || k+away+1 < l.count()); away++ {
		for _, near := range [...]int{k - away, k + away} {
			if near < 0 || near+1 >= l.count() || l.suspect[near] {
				continue
			}
			shown, size, stood := l.shownBy(near, length)
			if size == 0 {
				continue
			}
			if fastest, p = fastest.atLeast(shown), p.atLeast(shown.atMost(fastest)); away == 1 && l.first(max(k, near)) == l.last(max(k, near)) {
				p = p.atLeast(shown)
			}
			grown, took, p.longestWait = grown+size, took+stood, max(p.longestWait, stood)
		}
		if rise := to.value - from.value; enough > 0 && rise > 0 && rise <= enough*p.expected(from, to) {
			return p
		}
	}
	if took > 0 {
		p.mean = grown / took
	}
	return p.atLeast(l.usualPace(k, length))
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

// usualPace is what a quarter of the nearest rises reach. It serves where all are near a fall, as in a register that is reset often.
func (l *levels) usualPace(k int, length float64) pace {
	var steps, rates [2 * usualReach]float64
	n := 0
	for near := k - usualReach; near <= k+usualReach; near++ {
		if shown, size, _ := l.shownBy(near, length); size > 0 && near != k {
			steps[n], rates[n] = shown.step, shown.rate
			n++
		}
	}
	slices.Sort(steps[:n])
	slices.Sort(rates[:n])
	quartile := max(n-1, 0) * 3 / 4
	return pace{step: steps[quartile], rate: rates[quartile]}
}

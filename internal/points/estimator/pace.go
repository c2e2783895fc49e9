package estimator

import (
	"slices"
	"time"

	"meterline/internal/points/cadence"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

const (
	// paceReach is how many changes on each side of a step show the pace, and usualReach how many show the usual rise.
	paceReach, usualReach = 128, 16
	// No step is judged as shorter than shortestStep, since a load may be anything for a moment.
	shortestStep = float64(5 * time.Minute)
)

// Levels is a register's readings, with equal ones in a row taken together. Change k leads from level k to the next.
type Levels struct {
	run.Points
	// starts has the first reading of each, and then the number of readings.
	starts []int
	// suspect changes show no pace: they are jumps, or near a fall, so that false readings may have made them.
	suspect  []bool
	everFell bool
	// rises has every change, once the pace of one has been sought.
	rises []rise
}

// LevelsOf takes finite readings.
func LevelsOf(p run.Points) *Levels {
	l := &Levels{Points: p, starts: make([]int, 0, len(p.Values)+1), suspect: make([]bool, len(p.Values)+cadence.Reach)}
	for i, value := range p.Values {
		if i == 0 || value != p.Values[i-1] {
			l.starts = append(l.starts, i)
		}
	}
	l.starts = append(l.starts, len(p.Values))
	for k := range l.Len() - 1 {
		if !l.Falls(k) {
			continue
		}
		l.everFell = true
		// Zeros that it comes straight back from say nothing against the rises near them.
		if l.Value(k+1) != 0 || k+2 == l.Len() || l.Value(k+2) < l.Value(k) {
			l.suspectNear(k)
		}
	}
	return l
}

func (l *Levels) suspectNear(k int) {
	for near := max(k-cadence.Reach, 0); near <= k+cadence.Reach; near++ {
		l.suspect[near] = true
	}
}

// Len returns the number of levels.
func (l *Levels) Len() int { return len(l.starts) - 1 }

// First returns the first reading of level k.
func (l *Levels) First(k int) int { return l.starts[k] }

// Last returns the last reading of level k.
func (l *Levels) Last(k int) int { return l.starts[k+1] - 1 }

// Value returns that of level k.
func (l *Levels) Value(k int) float64 { return l.Values[l.starts[k]] }

// Falls reports whether change k does.
func (l *Levels) Falls(k int) bool { return l.Value(k+1) < l.Value(k) }

// Of returns the level of a reading.
func (l *Levels) Of(i int) int {
	k, _ := slices.BinarySearch(l.starts, i+1)
	return k - 1
}

func (l *Levels) change(k int) (from, to run.Reading) {
	return l.At(l.Last(k)), l.At(l.First(k + 1))
}

// Pace is how fast a register is known to run near a step. It is zero if the register only stands still.
type Pace struct {
	// step is a growth in the time of that step, and Rate one in a nanosecond.
	step, Rate float64
	// sight is how many changes on each side were looked at.
	sight int
	// alone says that the series has no other step.
	alone bool
}

// AtLeast raises it to another.
func (p Pace) AtLeast(other Pace) Pace {
	p.step, p.Rate = max(p.step, other.step), max(p.Rate, other.Rate)
	return p
}

// expected returns the most that the register would usually grow between two readings.
func (p Pace) expected(from, to run.Reading) float64 {
	return max(p.step, p.Rate*max(timeline.Between(from.Time, to.Time), shortestStep))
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

func (l *Levels) stood(k int) float64 {
	return timeline.Between(l.Times[l.First(k)], l.Times[l.First(k+1)])
}

func (l *Levels) findRises() {
	l.rises = make([]rise, max(l.Len()-1, 0))
	for k := range l.rises {
		from, to := l.change(k)
		if size := to.Value - from.Value; size > 0 && from.Value != 0 && run.Finite(size) {
			l.rises[k] = rise{size, timeline.Between(from.Time, to.Time), size / l.stood(k)}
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
func (l *Levels) withRises(f fastest, first, end int, length float64) fastest {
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

// Pace is that of the fastest rise near change k that does not stand alone: another is as fast, or it adjoins the change.
// So one jump does not make the next look slow. The search ends once the change is no more than so many times the pace.
func (l *Levels) Pace(k int, enough float64) Pace {
	if l.rises == nil {
		l.findRises()
	}
	var from, to run.Reading
	if k+1 < l.Len() {
		from, to = l.change(k)
	}
	length, growth := timeline.Between(from.Time, to.Time), to.Value-from.Value
	var f fastest
	for _, near := range [...]int{k - 1, k + 1} {
		if shared := max(k, near); near >= 0 && shared < l.Len() && l.First(shared) == l.Last(shared) {
			f = l.withRises(f, near, near+1, length) // so it counts twice
		}
	}
	p, mayEnd := Pace{alone: len(l.Times) == 2}, enough > 0 && growth > 0
	for away := 1; (away <= paceReach || l.seeksPrecedent(k, away, p)) && (away <= k || k+away+1 < l.Len()); away++ {
		if !mayEnd {
			away = max(away, paceReach)
		}
		f = l.withRises(l.withRises(f, k-away, k-p.sight, length), k+p.sight+1, k+away+1, length)
		if p.step, p.Rate, p.sight = f.steps.second, f.rates.second, away; mayEnd && growth <= enough*p.expected(from, to) {
			return p
		}
	}
	return l.atLeastUsual(p, k, length)
}

// waits returns the mean rate of the rises that gave change k its pace, and the most nanoseconds that one of them took.
func (l *Levels) waits(k int, p Pace) (mean, longest float64) {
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
func (l *Levels) seeksPrecedent(k, away int, p Pace) bool {
	if k+1 >= l.Len() || l.suspect[k] || l.Value(k) == 0 {
		return false
	}
	from, to := l.change(k)
	return to.Value-from.Value > HeavyPace*p.expected(from, to) &&
		(away <= k && timeline.Between(l.Times[l.Last(k-away)], from.Time) <= longestFalse || k+away+1 < l.Len() && timeline.Between(to.Time, l.Times[l.First(k+away+1)]) <= longestFalse)
}

// LikeTheLast is a quick way to tell that change k is no more than so many times the pace, since the one before sets that.
func (l *Levels) LikeTheLast(k int, enough float64) bool {
	i := l.First(k)
	if k == 0 || i != l.Last(k) || i-1 != l.First(k-1) || l.suspect[k-1] || l.Values[i-1] == 0 {
		return false
	}
	return (l.Values[i+1]-l.Values[i])*timeline.Between(l.Times[i-1], l.Times[i]) <= enough*(l.Values[i]-l.Values[i-1])*max(timeline.Between(l.Times[i], l.Times[i+1]), shortestStep)
}

// atLeastUsual raises the pace of change k to what a quarter of the nearest rises reach. That serves where all are near a fall, as in a register that is reset often.
func (l *Levels) atLeastUsual(p Pace, k int, length float64) Pace {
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
		if r.rate > p.Rate {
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
	return p.AtLeast(Pace{step: quartile(steps), Rate: quartile(rates)})
}

// GoesOn reports whether the register surely keeps its course in change k, if there is one.
func (l *Levels) GoesOn(k int) bool {
	return k < 0 || k+1 == l.Len() || l.Pace(k, HeavyPace).Likeliest(l.change(k)).GoesOn()
}

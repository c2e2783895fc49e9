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
	// suspect changes show no pace: they are near a fall, so that false readings may have made them.
	suspect  []suspicion
	everFell bool
	// partial says that readings in sight may be missing, so that a pace is the least that it could be.
	partial bool
	// rises has every change, once the pace of one has been sought.
	rises []rise
}

// LevelsOf takes finite readings.
func LevelsOf(p run.Points) *Levels {
	l := &Levels{Points: p, starts: make([]int, 0, len(p.Values)+1), suspect: make([]suspicion, len(p.Values)+cadence.Reach)}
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
	// away is how many changes on each side were looked at.
	away int
	// alone says that the series has no other step, and idle that the step is part of the only use in sight.
	alone, idle bool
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

func (l *Levels) findRises() {
	l.rises = make([]rise, max(l.Len()-1, 0))
	for k := range l.rises {
		from, to := l.change(k)
		if size := to.Value - from.Value; size > 0 && from.Value != 0 && run.Finite(size) {
			l.rises[k] = rise{size, timeline.Between(from.Time, to.Time), size / timeline.Between(l.Times[l.First(k)], to.Time)}
		}
	}
	if l.partial && len(l.rises) > 0 {
		l.rises[0].rate = 0 // its level may have begun long before
	}
}

// topThree is the greatest of what some changes show, and which changes have the first two.
type topThree struct {
	first, second, third float64
	firstAt, secondAt    int
}

func (t *topThree) add(x float64, k int) {
	switch {
	case x > t.first:
		*t = topThree{x, t.first, t.second, k, t.firstAt}
	case x > t.second:
		t.second, t.third, t.secondAt = x, t.second, k
	case x > t.third:
		t.third = x
	}
}

// matched returns the second, unless the first two are jumps: apart, and too steep for the third and for the change that is judged.
func (t *topThree) matched(own float64) float64 {
	if apart := max(t.firstAt-t.secondAt, t.secondAt-t.firstAt) > 1; apart && t.third > 0 && t.second > HeavyPace*max(t.third, own) {
		return t.third
	}
	return t.second
}

// fastest is the greatest steps and rates of some rises.
type fastest struct{ steps, rates topThree }

// addRises adds the changes from first up to end that are in sight and not suspect, for a step of some length.
func (l *Levels) addRises(f *fastest, s sight, first, end int, length float64) {
	for k, end := max(first, s.first), min(end, s.end); k < end; k++ {
		if r := l.riseIn(s, k); (r.size > f.steps.third || r.rate > f.rates.third) && !l.suspectIn(s, k) {
			f.steps.add(r.step(length), k)
			f.rates.add(r.rate, k)
		}
	}
}

// Pace is that of the fastest rise in sight of change k that does not stand alone: another is as fast, or it adjoins the change.
// So one jump does not make the next look slow. The search ends once the change is no more than so many times the pace.
func (l *Levels) Pace(k int, enough float64) Pace {
	if l.rises == nil {
		l.findRises()
	}
	var from, to run.Reading
	var own rise
	s := l.sightOf(k)
	if k+1 < l.Len() {
		if from, to = l.change(k); !l.suspectIn(s, k) {
			own = l.riseIn(s, k)
		}
	}
	length, growth := timeline.Between(from.Time, to.Time), to.Value-from.Value
	var f fastest
	for _, near := range [...]int{k - 1, k + 1} {
		if shared := max(k, near); near >= 0 && shared < l.Len() && l.First(shared) == l.Last(shared) {
			l.addRises(&f, s, near, near+1, length) // so it counts twice
		}
	}
	p, mayEnd := Pace{alone: len(l.Times) == 2}, enough > 0 && growth > 0
	// A load that runs for one step a day has its precedents beyond paceReach.
	seeksPrecedent := func() bool { return from.Value != 0 && growth > HeavyPace*p.expected(from, to) && !l.suspectIn(s, k) }
	for away := 1; (away <= paceReach || seeksPrecedent()) && (k-away >= s.first || k+away < s.end); away++ {
		if !mayEnd {
			away = max(away, paceReach)
		}
		l.addRises(&f, s, k-away, k-p.away, length)
		l.addRises(&f, s, k+p.away+1, k+away+1, length)
		if p.step, p.Rate, p.away = f.steps.matched(own.size), f.rates.matched(own.rate), away; mayEnd && growth <= enough*p.expected(from, to) {
			return p
		}
	}
	if l.partial {
		return p
	}
	p = l.atLeastUsual(p, s, k, length)
	p.idle = l.isOnlyBurst(s, k)
	return p
}

// isOnlyBurst reports whether the register stands still in all that is in sight of a rise, but for it and any that adjoin it.
func (l *Levels) isOnlyBurst(s sight, k int) bool {
	stands := func(level int) bool { return l.First(level) < l.Last(level) }
	return s.first < s.end && s.first >= k-1 && s.end <= k+2 && stands(s.first) && stands(s.end) &&
		(s.first == k || !stands(k)) && (s.end == k+1 || !stands(k+1))
}

// waits returns the mean rate of the rises that gave change k its pace, and the most nanoseconds that one of them took.
func (l *Levels) waits(k int, p Pace) (mean, longest float64) {
	grown, took, s := 0.0, 0.0, l.sightOf(k)
	for near := max(k-p.away, s.first); near < min(k+p.away+1, s.end); near++ {
		if near != k && l.rises[near].size > 0 && !l.suspectIn(s, near) {
			stood := l.stoodIn(s, near)
			grown, took, longest = grown+l.rises[near].size, took+stood, max(longest, stood)
		}
	}
	if took > 0 {
		mean = grown / took
	}
	return mean, longest
}

// LikeTheLast is a quick way to tell that change k is no more than so many times the pace, since the one before sets that.
func (l *Levels) LikeTheLast(k int, enough float64) bool {
	i := l.First(k)
	if k == 0 || i != l.Last(k) || i-1 != l.First(k-1) || l.suspect[k-1] != 0 || l.Values[i-1] == 0 {
		return false
	}
	return (l.Values[i+1]-l.Values[i])*timeline.Between(l.Times[i-1], l.Times[i]) <= enough*(l.Values[i]-l.Values[i-1])*max(timeline.Between(l.Times[i], l.Times[i+1]), shortestStep)
}

// atLeastUsual raises the pace of change k to what a quarter of the nearest rises reach. That serves where all are near a fall, as in a register that is reset often.
func (l *Levels) atLeastUsual(p Pace, s sight, k int, length float64) Pace {
	// Only those above the pace can raise it, and they are seldom enough to need sorting.
	var room [2][2 * usualReach]float64
	steps, rates, n := room[0][:0], room[1][:0], 0
	for near := max(k-usualReach, s.first); near < min(k+usualReach+1, s.end); near++ {
		r := l.riseIn(s, near)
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

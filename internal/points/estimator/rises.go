package estimator

import (
	"math"
	"slices"
	"sort"

	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// Nearly every change of a register is use, which findStops would show by working out its pace. This file shows the same for
// many at once. The pace of a change is at least the third fastest of those within paceReach and LeastSight. So if four of some neighbouring
// changes are fast enough for the steepest of them all, each has three others that vouch for it.

const (
	vouchers = 4
	// vouchingSlack is far more than rounding, so that nothing is passed which the pace would just fail.
	vouchingSlack = 1 + 1e-9
)

// plainUntil returns how far after change k, and short of last, all changes are sure to be rises of at most so many times their pace.
// It has looked as far as tried.
func (l *Levels) plainUntil(k, last int, enough float64) (end, tried int) {
	steepest, until := 0.0, timeline.After(l.Times[l.Last(k)], LeastSight)
	for end = k; end < min(k+paceReach, last) && l.suspect[end] == 0; end++ {
		from, to := l.change(end)
		if from.Value == 0 || to.Value < from.Value || to.Time > until {
			break
		}
		steepest = steeper(steepest, to.Value-from.Value, from.Time, to.Time)
	}
	if end-k >= vouchers && vouchFor(l.Cut(l.First(k), l.First(end)+1), steepest/enough) {
		return end, end
	}
	return k, end
}

// steeper returns the greater of a rate and that of a rise.
func steeper(rate, rise float64, from, to int64) float64 {
	if rise <= rate*shortestStep {
		return rate
	}
	return max(rate, rise/max(timeline.Between(from, to), shortestStep))
}

// vouchFor reports whether enough changes among some rising readings show a rate. The first reading must begin a level.
func vouchFor(p run.Points, rate float64) bool {
	const least, most = 1e-200, 1e200 // beyond which products may round by more than the slack
	found, since := 0, 0
	for i := 1; i < len(p.Values) && found < vouchers && least < rate && rate < most; i++ {
		if rise := p.Values[i] - p.Values[since]; rise > 0 {
			if rise >= rate*vouchingSlack*timeline.Between(p.Times[since], p.Times[i]) {
				found++
			}
			since = i
		}
	}
	return found == vouchers
}

// onlyRises is a quick way to tell that some readings have no break, with no need for their levels. If it reports false they still may have none.
func onlyRises(p run.Points) bool {
	last := len(p.Values) - 1
	if last < vouchers || p.Values[0] <= 0 {
		return false
	}
	for end := 0; end < last; {
		first := end
		if end = reachFrom(p.Times, first, 1); end == last {
			first = min(first, reachFrom(p.Times, last, -1)) // or the last stretch might have too few changes
		}
		if end-first < vouchers {
			return false
		}
		stretch := p.Cut(first, end+1)
		rise := greatestRise(stretch.Values)
		if math.Signbit(rise) {
			return false
		}
		// The first level may have begun earlier, so that its rise is slower than it looks.
		begins := 1
		for begins+1 < len(stretch.Values) && stretch.Values[begins] == stretch.Values[0] {
			begins++
		}
		// Taking every step for the shortest spares a look at their times.
		if later := stretch.Cut(begins, len(stretch.Values)); !vouchFor(later, rise/shortestStep/HeavyPace) && !vouchFor(later, steepestIn(stretch)/HeavyPace) {
			return false
		}
	}
	return true
}

// reachFrom returns the furthest reading in one direction that is within paceReach and LeastSight of reading i.
func reachFrom(times []int64, i, direction int) int {
	far := min(max(i+direction*paceReach, 0), len(times)-1)
	isBeyond := func(j int) bool { return uint64(times[max(i, j)]-times[min(i, j)]) > LeastSight }
	if !isBeyond(far) {
		return far
	}
	return i + direction*sort.Search((far-i)*direction, func(n int) bool { return isBeyond(i + direction*(n+1)) })
}

// greatestRise has a sign if there is a fall, which makes its bits the greatest.
func greatestRise(values []float64) float64 {
	var a, b uint64
	for ; len(values) > 4; values = values[4:] {
		a = max(a, math.Float64bits(values[1]-values[0]), math.Float64bits(values[2]-values[1]))
		b = max(b, math.Float64bits(values[3]-values[2]), math.Float64bits(values[4]-values[3]))
	}
	for ; len(values) > 1; values = values[1:] {
		a = max(a, math.Float64bits(values[1]-values[0]))
	}
	return math.Float64frombits(max(a, b))
}

func steepestIn(p run.Points) (rate float64) {
	for i := 1; i < len(p.Values); i++ {
		rate = steeper(rate, p.Values[i]-p.Values[i-1], p.Times[i-1], p.Times[i])
	}
	return rate
}

// OnlyUse reports whether there are readings, and every step between them is surely use, as it then is with more in sight too.
func OnlyUse(p run.Points) bool {
	if onlyRises(p) {
		return true
	}
	if len(p.Values) == 0 || !slices.IsSorted(p.Values) {
		return false
	}
	a := accounts{Levels: LevelsOf(p)}
	a.partial = true
	a.findStops()
	return a.stops == nil
}

package estimator

import (
	"math"
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// A counter that is reset, and then passes its old reading in a burst, reads just as a register that dips for a time.
// Costs cannot tell them apart, but a counter is reset again and again.

// eachUnclearFall gives the times of low readings that the cheapest account calls false though the register is reset often,
// and of those that it calls a reset though there is no other, and the register is back at once.
func (a *accounts) eachUnclearFall(take func(from, to int64)) {
	var falls []passage
	var resets []int64
	previous := -1
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		p, start := a.stops[at].best, a.stops[at].level
		if p.plain || p.Kind == Rollover {
			continue
		}
		for k := start; k < a.stops[p.stop].level; k++ {
			if !a.Falls(k) || a.Value(k+1) >= a.Value(start) {
				continue
			}
			switch {
			case previous >= 0 && a.wholeDaysApart(previous, k):
				resets = append(resets, a.Times[a.Last(previous)], a.Times[a.Last(k)])
			// A register that rises only from zero has no course to come back to.
			case a.Values[p.to] < a.Values[p.from] || a.Pace(start, 0).Rate == 0:
				resets = append(resets, a.Times[a.Last(k)])
			}
			previous = k
		}
		if previous >= start {
			falls = append(falls, p)
		}
	}
	resets = slices.Compact(resets)
	for _, p := range falls {
		from, to := a.Times[p.from], a.Times[p.to]
		first, _ := slices.BinarySearch(resets, timeline.Before(from, Margin))
		if often := first+1 < len(resets) && resets[first+1] <= timeline.After(to, Margin); often && p.to > p.from+1 {
			take(from, to)
		} else if !often && p.Kind == Restart {
			next := a.Values[p.to:min(p.to+cadence.Lead, len(a.Values))]
			// The last reading before the fall may be a spike, and then the course is that of the one before.
			for last := max(p.from-1, 0); last <= p.from; last++ {
				if back := slices.IndexFunc(next, func(value float64) bool { return value >= a.Values[last] }); back >= 0 {
					take(a.Times[last], a.Times[p.to+back])
				}
			}
		}
	}
}

// eachUnclearRollover gives the times of rollovers that keep time with the fall before or after, as a counter's resets do.
func (a *accounts) eachUnclearRollover(take func(from, to int64)) {
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		if p := a.stops[at].best; p.Kind == Rollover && a.keepsTime(at) {
			take(a.Times[p.from], a.Times[p.to])
		}
	}
}

// keepsTime reports whether the passage from a stop is whole days from the fall before or after.
func (a *accounts) keepsTime(at int) bool {
	first, last := a.stops[at].level, a.stops[a.stops[at].best.stop].level-1
	earlier, fell := a.nextDrop(first, -1)
	later, falls := a.nextDrop(last, 1)
	return fell && a.wholeDaysApart(earlier, first) || falls && a.wholeDaysApart(last, later)
}

// nextDrop finds the nearest fall by over half on one side of a change, within the margin. One odd reading makes none.
func (l *Levels) nextDrop(from, direction int) (k int, found bool) {
	at := l.Times[l.Last(from)]
	for k = from + direction; k >= 0 && k+1 < l.Len(); k += direction {
		if t := l.Times[l.Last(k)]; timeline.Between(min(t, at), max(t, at)) > longestFalse {
			break
		}
		dip := l.First(k+1) == l.Last(k+1) && k+2 < l.Len() && l.Value(k+2) >= l.Value(k)
		spike := l.First(k) == l.Last(k) && k > 0 && 0 < l.Value(k-1) && l.Value(k-1) <= l.Value(k+1)
		if l.Value(k+1) < l.Value(k)/2 && !dip && !spike {
			return k, true
		}
	}
	return 0, false
}

// wholeDaysApart reports whether two changes may have come at the same time on different days.
func (l *Levels) wholeDaysApart(earlier, later int) bool {
	from, to := l.change(earlier)
	laterFrom, laterTo := l.change(later)
	least, most := timeline.Between(to.Time, laterFrom.Time)-shortestStep, timeline.Between(from.Time, laterTo.Time)+shortestStep
	days := math.Floor(most / float64(cadence.LongestInterval))
	return days > 0 && days*float64(cadence.LongestInterval) >= least
}

// eachRestartBesideATop gives the times around a restart that would be a rollover if only the reading before it were false.
// One that keeps time with another is a counter's reset, unless it is read so seldom that any two falls might.
func (a *accounts) eachRestartBesideATop(take func(from, to int64)) {
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		p := a.stops[at].best
		if p.Kind != Restart || p.from == 0 || a.Values[p.from-1] == a.Values[p.from] {
			continue
		}
		from, to := a.At(p.from-1), a.At(p.to)
		isReset := to.Time-from.Time < int64(cadence.LongestInterval) && a.keepsTime(at)
		if a.Pace(a.stops[at].level, 0).Likeliest(from, to).Kind == Rollover && !isReset {
			take(from.Time, to.Time)
		}
	}
}

// eachUnclearLeap gives the times of a run of readings that the cheapest account calls false, though it books a step much like the leap to or from them.
// The leap may be a burst of use, and the fall a swap for a lower meter. A lone burst shows no pace, so costs miss that.
func (a *accounts) eachUnclearLeap(best *Account, take func(from, to int64)) {
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		p := a.stops[at].best
		if p.plain || p.to-p.from <= BreakReach {
			continue
		}
		for _, i := range [...]int{p.from, p.to - 1} {
			if from, to := a.At(i), a.At(i+1); 0 < from.Value && from.Value < to.Value && a.Of(p.to) > a.Of(p.from)+1 && best.hasUseLike(from, to) {
				take(a.Times[p.from], a.Times[p.to])
			}
		}
	}
}

// hasUseLike reports whether a rise would be plain use at the pace of any one step near it.
func (a *Account) hasUseLike(from, to run.Reading) bool {
	at, _ := slices.BinarySearch(a.Times, from.Time)
	for i := max(at-paceReach, 0); i < min(at+paceReach, len(a.Verdicts)); i++ {
		if to.Value-from.Value <= PlainPace*a.Verdicts[i].Growth*min(1, timeline.Between(from.Time, to.Time)/timeline.Between(a.Times[i], a.Times[i+1])) {
			return true
		}
	}
	return false
}

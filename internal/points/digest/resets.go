package digest

import (
	"math"
	"slices"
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
		if p.plain || p.kind == rolledOver {
			continue
		}
		for k := start; k < a.stops[p.stop].level; k++ {
			if !a.falls(k) || a.value(k+1) >= a.value(start) {
				continue
			}
			switch {
			case previous >= 0 && a.wholeDaysApart(previous, k):
				resets = append(resets, a.Times[a.last(previous)], a.Times[a.last(k)])
			// A register that rises only from zero has no course to come back to.
			case a.Values[p.to] < a.Values[p.from] || a.pace(start, 0).rate == 0:
				resets = append(resets, a.Times[a.last(k)])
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
		first, _ := slices.BinarySearch(resets, before(from, registerMargin))
		if often := first+1 < len(resets) && resets[first+1] <= after(to, registerMargin); often && p.to > p.from+1 {
			take(from, to)
		} else if !often && p.kind == newMeter {
			next := a.Values[p.to:min(p.to+lead, len(a.Values))]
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
		if p := a.stops[at].best; p.kind == rolledOver && a.keepsTime(at) {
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
func (l *levels) nextDrop(from, direction int) (k int, found bool) {
	at := l.Times[l.last(from)]
	for k = from + direction; k >= 0 && k+1 < l.count(); k += direction {
		if t := l.Times[l.last(k)]; between(min(t, at), max(t, at)) > longestFalse {
			break
		}
		dip := l.first(k+1) == l.last(k+1) && k+2 < l.count() && l.value(k+2) >= l.value(k)
		spike := l.first(k) == l.last(k) && k > 0 && 0 < l.value(k-1) && l.value(k-1) <= l.value(k+1)
		if l.value(k+1) < l.value(k)/2 && !dip && !spike {
			return k, true
		}
	}
	return 0, false
}

// wholeDaysApart reports whether two changes may have come at the same time on different days.
func (l *levels) wholeDaysApart(earlier, later int) bool {
	from, to := l.change(earlier)
	laterFrom, laterTo := l.change(later)
	least, most := between(to.time, laterFrom.time)-shortestStep, between(from.time, laterTo.time)+shortestStep
	days := math.Floor(most / float64(longestInterval))
	return days > 0 && days*float64(longestInterval) >= least
}

// eachRestartBesideATop gives the times around a restart that would be a rollover if only the reading before it were false.
// One that keeps time with another is a counter's reset, unless it is read so seldom that any two falls might.
func (a *accounts) eachRestartBesideATop(take func(from, to int64)) {
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		p := a.stops[at].best
		if p.kind != newMeter || p.from == 0 || a.Values[p.from-1] == a.Values[p.from] {
			continue
		}
		from, to := readingAt(a.Points, p.from-1), readingAt(a.Points, p.to)
		isReset := to.time-from.time < int64(longestInterval) && a.keepsTime(at)
		if a.pace(a.stops[at].level, 0).likeliest(from, to).kind == rolledOver && !isReset {
			take(from.time, to.time)
		}
	}
}

// eachUnclearLeap gives the times of a run of readings that the cheapest account calls false, though it books a step much like the leap to or from them.
// The leap may be a burst of use, and the fall a swap for a lower meter. A lone burst shows no pace, so costs miss that.
func (a *accounts) eachUnclearLeap(best *account, take func(from, to int64)) {
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		p := a.stops[at].best
		if p.plain || p.to-p.from <= breakReach {
			continue
		}
		for _, i := range [...]int{p.from, p.to - 1} {
			if from, to := readingAt(a.Points, i), readingAt(a.Points, i+1); 0 < from.value && from.value < to.value && a.of(p.to) > a.of(p.from)+1 && best.hasUseLike(from, to) {
				take(a.Times[p.from], a.Times[p.to])
			}
		}
	}
}

// hasUseLike reports whether a rise would be plain use at the pace of any one step near it.
func (a *account) hasUseLike(from, to reading) bool {
	at, _ := slices.BinarySearch(a.Times, from.time)
	for i := max(at-paceReach, 0); i < min(at+paceReach, len(a.verdicts)); i++ {
		if to.value-from.value <= plainPace*a.verdicts[i].growth*min(1, between(from.time, to.time)/between(a.Times[i], a.Times[i+1])) {
			return true
		}
	}
	return false
}

package digest

import (
	"math"
	"slices"
)

// A counter that is reset, and then passes its old reading in a burst, reads just as a register that dips for a time.
// Costs cannot tell them apart, but a counter is reset again and again.

// eachDipAmongResets gives the times of low readings that the cheapest account calls false, if two falls within four days may be resets.
func (a *accounts) eachDipAmongResets(take func(from, to int64)) {
	var dips []passage
	var resets []int64
	previous := -1
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		p, start := a.stops[at].best, a.stops[at].level
		if p.plain {
			continue
		}
		isDip := false
		for k := start; k < a.stops[p.stop].level; k++ {
			if !a.falls(k) || a.value(k+1) >= a.value(start) || p.kind == rolledOver {
				continue
			}
			switch {
			case previous >= 0 && a.wholeDaysApart(previous, k):
				resets = append(resets, a.Times[a.last(previous)], a.Times[a.last(k)])
			// A register that rises only from zero has no course to come back to.
			case a.Values[p.to] < a.Values[p.from] || a.pace(start, 0).rate == 0:
				resets = append(resets, a.Times[a.last(k)])
			}
			previous, isDip = k, p.to > p.from+1
		}
		if isDip {
			dips = append(dips, p)
		}
	}
	resets = slices.Compact(resets)
	for _, p := range dips {
		from, to := a.Times[p.from], a.Times[p.to]
		first, _ := slices.BinarySearch(resets, before(from, registerMargin))
		if first+1 < len(resets) && resets[first+1] <= after(to, registerMargin) {
			take(from, to)
		}
	}
}

// wholeDaysApart reports whether two changes may have come at the same time on different days.
func (l *levels) wholeDaysApart(earlier, later int) bool {
	from, to := l.change(earlier)
	laterFrom, laterTo := l.change(later)
	least, most := between(to.time, laterFrom.time)-shortestStep, between(from.time, laterTo.time)+shortestStep
	days := math.Floor(most / float64(longestInterval))
	return days > 0 && days*float64(longestInterval) >= least
}

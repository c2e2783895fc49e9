package digest

import (
	"math"
	"slices"
	"time"
)

// resetSlack is how far a meter's clock may put a reset from its declared time, as one does that ignores summer time.
const resetSlack = uint64(time.Hour + 5*time.Minute)

// estimateAroundFalls is for a counter. One that falls between two resets has false readings on one side, and it holds so little
// that their other end can pass for use. So all is marked as far as those resets, or a day, unless one reading is plainly at fault.
func (d *declaration) estimateAroundFalls(a *account) {
	marked := 0
	for i, v := range a.verdicts {
		if !v.doubtful || a.Values[i+1] >= a.Values[i] || a.isLoneMisreading(i) || a.isLoneMisreading(i+1) {
			continue
		}
		from, to := a.Times[i], a.Times[i+1]
		last, next := d.resets.Around(from)
		early := next <= after(to, longestInterval) && !a.fallsAt(next, i)
		if early {
			a.estimate(next, next+1) // what has been counted since would count again
		}
		if after(last, resetSlack) >= from && !a.fallsAt(last, i) || early && before(next, resetSlack) <= to {
			continue // it is that reset
		}
		// A step across a reset would mark the period on its other side too.
		first, _ := slices.BinarySearch(a.Times, max(last, before(from, longestInterval)))
		for marked = max(marked, first); marked < len(a.verdicts) && a.Times[marked+1] <= min(next, after(to, longestInterval)); marked++ {
			a.verdicts[marked].estimated = true
		}
	}
}

// isLoneMisreading reports whether reading i lies outside its neighbours, which go on from each other as the steps beside them do.
func (a *account) isLoneMisreading(i int) bool {
	if i < 2 || i+2 >= len(a.Values) || a.verdicts[i-2].doubtful || a.verdicts[i+1].doubtful {
		return false
	}
	across, earlier, later := a.Values[i+1]-a.Values[i-1], a.verdicts[i-2].growth, a.verdicts[i+1].growth
	return min(earlier, later) <= across && across <= 2*plainPace*max(earlier, later) && across < math.Abs(a.Values[i]-a.Values[i-1])
}

// fallsAt reports whether a step that touches a time is a fall, leaving one step out.
func (a *account) fallsAt(t int64, but int) bool {
	next, _ := slices.BinarySearch(a.Times, t)
	for i := max(next-1, 0); i < len(a.verdicts) && a.Times[i] <= t; i++ {
		if i != but && a.Values[i+1] < a.Values[i] {
			return true
		}
	}
	return false
}

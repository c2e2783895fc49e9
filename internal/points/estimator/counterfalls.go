package estimator

import (
	"math"
	"slices"
	"time"

	"meterline/internal/points/cadence"
	"meterline/internal/points/timeline"
)

// resetSlack is how far a meter's clock may put a reset from its declared time, as one does that ignores summer time.
const resetSlack = uint64(time.Hour + 5*time.Minute)

// estimateAroundFalls is for a counter. One that falls between two resets has false readings on one side, and it holds so little
// that their other end can pass for use. So all is marked as far as those resets, or a day, unless one reading is plainly at fault.
func (d *Declaration) estimateAroundFalls(a *Account) {
	marked := 0
	for i, v := range a.Verdicts {
		if !v.Doubtful || a.Values[i+1] >= a.Values[i] || a.isLoneMisreading(i) || a.isLoneMisreading(i+1) {
			continue
		}
		from, to := a.Times[i], a.Times[i+1]
		last, next := d.Resets.Around(from)
		early := next <= timeline.After(to, cadence.LongestInterval) && !a.fallsAt(next, i)
		if early {
			a.estimate(next, next+1) // what has been counted since would count again
		}
		if timeline.After(last, resetSlack) >= from && !a.fallsAt(last, i) || early && timeline.Before(next, resetSlack) <= to {
			continue // it is that reset
		}
		// A step across a reset would mark the period on its other side too.
		first, _ := slices.BinarySearch(a.Times, max(last, timeline.Before(from, cadence.LongestInterval)))
		for marked = max(marked, first); marked < len(a.Verdicts) && a.Times[marked+1] <= min(next, timeline.After(to, cadence.LongestInterval)); marked++ {
			a.Verdicts[marked].Estimated = true
		}
	}
}

// isLoneMisreading reports whether reading i lies outside its neighbours, which go on from each other as the steps beside them do.
func (a *Account) isLoneMisreading(i int) bool {
	if i < 2 || i+2 >= len(a.Values) || a.Verdicts[i-2].Doubtful || a.Verdicts[i+1].Doubtful {
		return false
	}
	across, earlier, later := a.Values[i+1]-a.Values[i-1], a.Verdicts[i-2].Growth, a.Verdicts[i+1].Growth
	return min(earlier, later) <= across && across <= 2*PlainPace*max(earlier, later) && across < math.Abs(a.Values[i]-a.Values[i-1])
}

// fallsAt reports whether a step that touches a time is a fall, leaving one step out.
func (a *Account) fallsAt(t int64, but int) bool {
	next, _ := slices.BinarySearch(a.Times, t)
	for i := max(next-1, 0); i < len(a.Verdicts) && a.Times[i] <= t; i++ {
		if i != but && a.Values[i+1] < a.Values[i] {
			return true
		}
	}
	return false
}

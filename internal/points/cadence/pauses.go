package cadence

import (
	"slices"
	"time"

	"meterline/internal/points/timeline"
)

// Where short gaps are the majority, the usual interval takes every long one for an outage. So long gaps
// that recur are pauses, and readings hold through them. docs/reference/estimator.md states the rule.
const (
	// PauseReach is how many gaps on each side of a reading's own can show pauses. PauseLead and PauseContext are as Lead and Context.
	PauseReach   = 128
	PauseLead    = PauseReach + 1
	PauseContext = PauseReach + PauseLead

	// Those gaps count from pauseSight before the reading until longestPause after it, and make it hold for no longer than that.
	// So the narrowest margins have all that bear on a window.
	longestPause = uint64(time.Hour)
	pauseSight   = (Reach - 1) * longestPause

	// Long gaps recur if there are LeastPauses. They are common if there are commonPauses, and they are a commonShare-th of all.
	LeastPauses, commonPauses, commonShare = 3, 8, 10
	// longestBurst is in gaps. Of longer ones, too few pauses are in reach.
	longestBurst = PauseReach / 2
)

// rhythm says what the long gaps around a reading are. Each is surer than the last to be no outages.
type rhythm uint8

const (
	steady rhythm = iota
	// broken has long gaps that recur, but also long runs without one.
	broken
	// inBursts has only brief runs between them, as a meter that keeps failing would too.
	inBursts
	// uneven has them all the time.
	uneven
)

// rhythmAround also returns how long reading i holds, if the long gaps are pauses.
func rhythmAround(times []int64, i int) (r rhythm, length uint64) {
	t := times[i]
	times = times[max(i-PauseReach, 0):min(i+PauseLead+1, len(times))]
	first, _ := slices.BinarySearch(times, timeline.Before(t, pauseSight))
	end, _ := slices.BinarySearch(times, timeline.After(t, longestPause+1))
	if times = times[first:end]; len(times) <= LeastPauses {
		return steady, 0
	}
	i, _ = slices.BinarySearch(times, t)
	var room [PauseContext]uint64
	usual := LowerMedian(AppendNearGaps(room[:0], times, i))
	if r, length = rhythmOf(times, usual); r == uneven {
		return r, length
	}
	// The nearest gaps may be long ones by chance.
	gaps := room[:len(times)-1]
	for k := range gaps {
		gaps[k] = uint64(times[k+1] - times[k])
	}
	if least, _ := rhythmOf(times, slices.Min(gaps)); least == steady {
		return steady, 0 // which spares most series the sorting
	}
	slices.Sort(gaps)
	return rhythmOf(times, min(usual, LowerMedian(gaps)))
}

func rhythmOf(times []int64, usual uint64) (r rhythm, length uint64) {
	var longest [commonPauses]uint64
	var runTime uint64
	long, runGaps, since, most := 0, 0, 0, HoldFor(usual)
	endRun := func(k int) { runGaps, runTime = max(runGaps, k-since), max(runTime, uint64(times[k]-times[since])) }
	for k := range len(times) - 1 {
		if gap := uint64(times[k+1] - times[k]); gap > most {
			endRun(k)
			long, since = long+1, k+1
			for n := 0; n < commonPauses && gap > longest[commonPauses-1]; n++ {
				longest[n], gap = max(longest[n], gap), min(longest[n], gap)
			}
		}
	}
	endRun(len(times) - 1)
	pause := longest[LeastPauses-1]
	switch {
	case long < LeastPauses:
		r = steady
	case long >= commonPauses && long*commonShare >= len(times)-1:
		r, pause = uneven, longest[commonPauses-1]
	case runGaps <= longestBurst && runTime <= pause:
		r = inBursts
	default:
		r = broken
	}
	return r, min(HoldFor(pause), longestPause)
}

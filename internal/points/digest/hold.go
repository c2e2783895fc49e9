package digest

import (
	"slices"
	"time"

	"meterline/internal/points/keys"
)

// In a total, a reading holds until its series' next one, but for no longer than
// two and a half usual intervals. That bridges one missed reading, even with jitter.
//
// The usual interval is the median of the gaps near the reading, and within its horizon.
// Nothing further off matters, so neither a window nor a cut in the series can change it. pauses.go has the one exception to that limit.
const (
	// reach is how many gaps count on each side of the one that follows the reading.
	reach = 4
	// lead is how many later readings decide a hold, and context is how many readings in all.
	lead    = reach + 1
	context = reach + lead

	longestInterval = uint64(24 * time.Hour)
	longestHold     = longestInterval * 5 / 2
	// horizon is how far from a reading another may be and still bear on its hold. A weekly meter has a gap on each side.
	horizon = 2 * reach * longestInterval
	// registerMargin is how far outside the window a register's readings are sought.
	registerMargin = reach * longestInterval
	// loneHold is for a series of one reading, which has no interval.
	loneHold = uint64(time.Minute)
)

func holdFor(interval uint64) uint64 { return min(interval, longestInterval) * 5 / 2 }

// hold is how far a reading holds.
type hold struct {
	end int64
	// uncut is when it would have ended, but for a reading on another feeder.
	uncut int64
	// followed says that the next reading of its own series comes then, and relieved that one on any feeder has come by then.
	followed, relieved bool
	// estimated says that it rests on a guess, but for its first measured nanoseconds.
	estimated bool
	measured  uint64
	// doubtful says that the next reading may be another meter's.
	doubtful bool
}

// isAssumed reports whether the series shows no interval that the hold could go by.
func (h hold) isAssumed() bool { return h.estimated && h.measured == 0 }

// guessedFrom returns when the hold of a reading at some time begins to rest on a guess.
func (h hold) guessedFrom(time int64) int64 {
	if !h.estimated {
		return keys.MaxTime
	}
	return after(time, h.measured)
}

// holdAtMost returns the hold of reading i, if it lasts for some time or until the next.
func holdAtMost(times []int64, i int, length uint64) hold {
	end := after(times[i], length)
	if i+1 < len(times) && times[i+1] <= end {
		return hold{end: times[i+1], followed: true}
	}
	return hold{end: end}
}

// spacing is what a reading's near gaps say of its hold.
type spacing struct {
	// usual is how long it holds by their median, and longest how long if those that are long are pauses.
	usual, longest uint64
	// assumed says that they show no interval. even says that all but its own are like the median, so that a silence is surely an outage.
	assumed, even bool
}

func spacingOf(times []int64, i int) spacing {
	var room [context]uint64
	gaps := appendNearGaps(room[:0], times, i)
	s := spacing{usual: usualHold(gaps), longest: longestHoldBy(gaps)}
	if s.assumed = len(gaps) == 0 || lowerMedian(gaps) > longestInterval; s.assumed {
		return s
	}
	last := len(gaps) - 1
	if last > 0 && i+1 < len(times) && gaps[last] == uint64(times[i+1]-times[i]) {
		last--
	}
	s.even = gaps[last] <= s.usual && holdFor(gaps[0]) >= lowerMedian(gaps)
	return s
}

// holdOf returns the hold of reading i.
func holdOf(times []int64, i int) hold {
	if isSurelyFollowed(times, i, 0) {
		return hold{end: times[i+1], followed: true}
	}
	s := spacingOf(times, i)
	h := holdAtMost(times, i, s.usual)
	if h.followed || s.assumed {
		h.estimated = !h.followed
		return h
	}
	measured := s.usual
	if s.usual < longestPause {
		rhythm, paused := rhythmAround(times, i)
		if s.even = s.even && rhythm == steady; rhythm >= inBursts {
			s.longest = max(s.longest, paused)
		}
		if rhythm == uneven {
			measured = max(measured, paused)
		}
	}
	if h = holdAtMost(times, i, s.longest); h.followed {
		h.estimated, h.measured = uint64(h.end-times[i]) > measured, measured
	} else {
		h.estimated, h.measured = !s.even, min(measured, s.longest-1)
	}
	return h
}

// isSurelyFollowed reports whether reading i holds until the next, whatever its unseen gaps are. Most have been seen, so their median is no less than the least of those.
func isSurelyFollowed(times []int64, i, unseen int) bool {
	near := times[max(i-reach, 0):min(i+lead+1, len(times))]
	if i+1 == len(times) || unseen >= len(near)-1 || uint64(near[len(near)-1]-near[0]) > longestInterval {
		return false
	}
	least := longestInterval
	for k, t := range near[1:] {
		least = min(least, uint64(t-near[k]))
	}
	return uint64(times[i+1]-times[i]) <= holdFor(least)
}

// areSurelyFollowed is isSurelyFollowed for all but the first reach of some readings, whatever comes after the next. If they begin their series, it is for those too.
func areSurelyFollowed(times []int64, next int64) bool {
	last := len(times) - 1
	if last < context || uint64(next-times[0]) > longestInterval {
		return false
	}
	least, most := uint64(next-times[last]), uint64(next-times[last])
	for i, t := range times[1:] {
		least, most = min(least, uint64(t-times[i])), max(most, uint64(t-times[i]))
	}
	return most <= holdFor(least)
}

// appendNearGaps appends those that give the usual interval of reading i, and sorts the result.
func appendNearGaps(gaps []uint64, times []int64, i int) []uint64 {
	for k := max(i-reach, 0); k < min(i+lead, len(times)-1); k++ {
		if inSight(times[k], times[i]) && inSight(times[i], times[k+1]) {
			gaps = append(gaps, uint64(times[k+1]-times[k]))
		}
	}
	slices.Sort(gaps)
	return gaps
}

func lowerMedian(sorted []uint64) uint64 { return sorted[(len(sorted)-1)/2] }

// usualHold returns how long a reading with these near gaps holds, leaving pauses aside.
func usualHold(gaps []uint64) uint64 {
	if len(gaps) == 0 {
		return loneHold
	}
	return holdFor(lowerMedian(gaps))
}

// longestHoldBy is usualHold, unless long gaps recur among them.
func longestHoldBy(gaps []uint64) uint64 {
	if n := len(gaps) - leastPauses; n >= 0 && gaps[n] > usualHold(gaps) {
		return holdFor(gaps[n])
	}
	return usualHold(gaps)
}

// inSight reports whether later is not past the horizon of earlier.
func inSight(earlier, later int64) bool { return later <= after(earlier, horizon) }

// band is some gaps that follow a reading, each of which it is sure to hold through. That spares the median.
type band struct{ least, width uint64 }

// steadyBand returns the band for the last of reach+1 times, which also serves for later readings while their gaps stay in it.
// Most of the gaps around such a reading are at least the band's least, and so is their median.
func steadyBand(times []int64) band {
	least := longestInterval
	for i := range reach {
		gap := uint64(times[i+1] - times[i])
		if least = min(least, gap); gap > horizon/reach {
			return band{} // some of the gaps may not count
		}
	}
	least -= least / 4
	return band{least, holdFor(least) - least}
}

func (b band) longest() uint64 { return b.least + b.width }

func (b band) has(gap int64) bool { return uint64(gap)-b.least <= b.width }

// Margins returns the times to read for a total, since readings outside the window decide what happens inside it.
// For a load they are enough for most series, and Edges tell which need the Horizon.
// A register's step may span an outage, so for an increase they are always the widest, both ways.
func (s *Spec) Margins() (from, to int64) {
	w := s.Window
	later := min(max(uint64(w.To-w.From), uint64(time.Hour)), longestInterval)
	earlier := reach * later
	if s.Increase {
		earlier, later = registerMargin, registerMargin
	}
	return before(w.From, earlier), after(w.To, later)
}

// Horizon returns the times of all the readings that can bear on a load in the window.
func (s *Spec) Horizon() (from, to int64) {
	return before(s.Window.From, longestHold+horizon), after(s.Window.To, horizon)
}

func before(t int64, length uint64) int64 {
	if earlier := t - int64(length); earlier <= t {
		return earlier
	}
	return keys.MinTime
}

func after(t int64, length uint64) int64 {
	if later := t + int64(length); later >= t {
		return later
	}
	return keys.MaxTime
}

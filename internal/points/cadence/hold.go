// Package cadence says, from the times of a series' readings alone, how long each holds and which gaps are silences.
package cadence

import (
	"slices"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// In a total, a reading holds until its series' next one, but for no longer than
// two and a half usual intervals. That bridges one missed reading, even with jitter. If none comes by then, the hold is cut to one: see Hold.Lapsed.
//
// The usual interval is the median of the gaps near the reading, and within its horizon.
// Nothing further off matters, so neither a window nor a cut in the series can change it. pauses.go has the one exception to that limit.
const (
	// Reach is how many gaps count on each side of the one that follows the reading.
	Reach = 4
	// Lead is how many later readings decide a hold, and Context is how many readings in all.
	Lead    = Reach + 1
	Context = Reach + Lead

	LongestInterval = uint64(24 * time.Hour)
	LongestHold     = LongestInterval * 5 / 2
	// Horizon is how far from a reading another may be and still bear on its hold. A weekly meter has a gap on each side.
	Horizon = 2 * Reach * LongestInterval
	// loneHold is for a series of one reading, which has no interval.
	loneHold = uint64(time.Minute)
)

// HoldFor returns the longest hold at a usual interval.
func HoldFor(interval uint64) uint64 { return min(interval, LongestInterval) * 5 / 2 }

// IntervalOf is the inverse of HoldFor.
func IntervalOf(hold uint64) uint64 { return (2*hold + 1) / 5 }

// Hold is how far a reading holds.
type Hold struct {
	End int64
	// Uncut is when it would have ended, but for a reading on another feeder.
	Uncut int64
	// Followed says that the next reading of its own series comes then, and Relieved that one on any feeder has come by then.
	Followed, Relieved bool
	// Estimated says that it rests on a guess, but for its first measured nanoseconds.
	Estimated bool
	Measured  uint64
	// Doubtful says that the next reading may be another meter's.
	Doubtful bool
	// Yields says that another feeder has its time, so that it only marks its buckets.
	Yields bool
}

// IsAssumed reports whether the series shows no interval that the hold could go by.
func (h Hold) IsAssumed() bool { return h.Estimated && h.Measured == 0 }

// RunsOut reports whether no reading comes while it lasts.
func (h Hold) RunsOut() bool { return !h.Followed && !h.Relieved }

// Lapsed returns what is left of the hold of a reading at some time, if it runs out: one of its two and a half intervals.
// The meter has then stopped or gone to another feeder, where it would count too. An assumed hold has no interval, and is left as the guess that it is.
func (h Hold) Lapsed(time int64) Hold {
	if !h.RunsOut() || h.IsAssumed() {
		return h
	}
	length := IntervalOf(uint64(h.End - time))
	if h.End = timeline.After(time, length); h.Estimated {
		h.Measured = max(min(IntervalOf(h.Measured+1), length-1), 1)
	}
	return h
}

// GuessedFrom returns when the hold of a reading at some time begins to rest on a guess.
func (h Hold) GuessedFrom(time int64) int64 {
	if !h.Estimated {
		return keys.MaxTime
	}
	return timeline.After(time, h.Measured)
}

// HoldAtMost returns the hold of reading i, if it lasts for some time or until the next.
func HoldAtMost(times []int64, i int, length uint64) Hold {
	end := timeline.After(times[i], length)
	if i+1 < len(times) && times[i+1] <= end {
		return Hold{End: times[i+1], Followed: true}
	}
	return Hold{End: end}
}

// Spacing is what a reading's near gaps say of its hold.
type Spacing struct {
	// Usual is how long it holds by their median, and Longest how long if those that are long are pauses.
	Usual, Longest uint64
	// Assumed says that they show no interval. even says that all but its own are like the median, so that a silence is surely an outage.
	Assumed, even bool
}

// SpacingOf returns that of reading i.
func SpacingOf(times []int64, i int) Spacing {
	var room [Context]uint64
	gaps := AppendNearGaps(room[:0], times, i)
	s := Spacing{Usual: UsualHold(gaps), Longest: longestHoldBy(gaps)}
	if s.Assumed = len(gaps) == 0 || LowerMedian(gaps) > LongestInterval; s.Assumed {
		return s
	}
	last := len(gaps) - 1
	if last > 0 && i+1 < len(times) && gaps[last] == uint64(times[i+1]-times[i]) {
		last--
	}
	s.even = gaps[last] <= s.Usual && HoldFor(gaps[0]) >= LowerMedian(gaps)
	return s
}

// holdOf returns the hold of reading i.
func holdOf(times []int64, i int) Hold {
	if IsSurelyFollowed(times, i, 0) {
		return Hold{End: times[i+1], Followed: true}
	}
	s := SpacingOf(times, i)
	h := HoldAtMost(times, i, s.Usual)
	if h.Followed || s.Assumed {
		h.Estimated = !h.Followed
		return h
	}
	measured := s.Usual
	if s.Usual < longestPause {
		rhythm, paused := rhythmAround(times, i)
		if s.even = s.even && rhythm == steady; rhythm >= inBursts {
			s.Longest = max(s.Longest, paused)
		}
		if rhythm == uneven {
			measured = max(measured, paused)
		}
	}
	if h = HoldAtMost(times, i, s.Longest); h.Followed {
		h.Estimated, h.Measured = uint64(h.End-times[i]) > measured, measured
	} else {
		h.Estimated, h.Measured = !s.even, min(measured, s.Longest-1)
	}
	return h
}

// IsSurelyFollowed reports whether reading i holds until the next, whatever its unseen gaps are. Most have been seen, so their median is no less than the least of those.
func IsSurelyFollowed(times []int64, i, unseen int) bool {
	near := times[max(i-Reach, 0):min(i+Lead+1, len(times))]
	if i+1 == len(times) || unseen >= len(near)-1 || uint64(near[len(near)-1]-near[0]) > LongestInterval {
		return false
	}
	least := LongestInterval
	for k, t := range near[1:] {
		least = min(least, uint64(t-near[k]))
	}
	return uint64(times[i+1]-times[i]) <= HoldFor(least)
}

// AreSurelyFollowed is IsSurelyFollowed for all but the first reach of some readings, whatever comes after the next. If they begin their series, it is for those too.
func AreSurelyFollowed(times []int64, next int64) bool {
	last := len(times) - 1
	if last < Context || uint64(next-times[0]) > LongestInterval {
		return false
	}
	least, most := uint64(next-times[last]), uint64(next-times[last])
	for i, t := range times[1:] {
		least, most = min(least, uint64(t-times[i])), max(most, uint64(t-times[i]))
	}
	return most <= HoldFor(least)
}

// IsFollowedWhateverElse reports whether reading i holds until the next, and on no guess, whatever readings lie beyond the times.
// Those must span no more than the Horizon. Over half of its near gaps are then long enough, and so is their median.
func IsFollowedWhateverElse(times []int64, i int) bool {
	own, enough := uint64(times[i+1]-times[i]), 0
	for k := max(i-Reach, 0); k < min(i+Lead, len(times)-1); k++ {
		if own <= HoldFor(uint64(times[k+1]-times[k])) {
			enough++
		}
	}
	return enough >= Lead
}

// SureHoldAfter returns how soon after the last of some such times a next reading must come, for that to be so of the last.
func SureHoldAfter(times []int64) uint64 {
	least := LongestInterval
	for k := len(times) - 1 - Reach; k < len(times)-1; k++ {
		least = min(least, uint64(times[k+1]-times[k]))
	}
	return HoldFor(least)
}

// AppendNearGaps appends those that give the usual interval of reading i, and sorts the result.
func AppendNearGaps(gaps []uint64, times []int64, i int) []uint64 {
	for k := max(i-Reach, 0); k < min(i+Lead, len(times)-1); k++ {
		if InSight(times[k], times[i]) && InSight(times[i], times[k+1]) {
			gaps = append(gaps, uint64(times[k+1]-times[k]))
		}
	}
	slices.Sort(gaps)
	return gaps
}

// LowerMedian returns the middle one, or the lesser of the two in the middle.
func LowerMedian(sorted []uint64) uint64 { return sorted[(len(sorted)-1)/2] }

// UsualHold returns how long a reading with these near gaps holds, leaving pauses aside.
func UsualHold(gaps []uint64) uint64 {
	if len(gaps) == 0 {
		return loneHold
	}
	return HoldFor(LowerMedian(gaps))
}

// longestHoldBy is UsualHold, unless long gaps recur among them.
func longestHoldBy(gaps []uint64) uint64 {
	if n := len(gaps) - LeastPauses; n >= 0 && gaps[n] > UsualHold(gaps) {
		return HoldFor(gaps[n])
	}
	return UsualHold(gaps)
}

// InSight reports whether later is not past the horizon of earlier.
func InSight(earlier, later int64) bool { return later <= timeline.After(earlier, Horizon) }

// Band is some gaps that follow a reading, each of which it is sure to hold through. That spares the median.
type Band struct{ least, width uint64 }

// SteadyBand returns the band for the last of reach+1 times, which also serves for later readings while their gaps stay in it.
// Most of the gaps around such a reading are at least the band's least, and so is their median.
func steadyBand(times []int64) Band {
	least := LongestInterval
	for i := range Reach {
		gap := uint64(times[i+1] - times[i])
		if least = min(least, gap); gap > Horizon/Reach {
			return Band{} // some of the gaps may not count
		}
	}
	least -= least / 4
	return Band{least, HoldFor(least) - least}
}

// Longest returns its longest gap.
func (b Band) Longest() uint64 { return b.least + b.width }

// Has reports whether a gap is in the band.
func (b Band) Has(gap int64) bool { return uint64(gap)-b.least <= b.width }

// Longest returns how far from a reading with this hold its neighbour may be, with no silence between them.
func (h Hold) Longest(time int64) uint64 {
	switch {
	case h.Followed:
		return HoldFor(uint64(h.End - time))
	case h.IsAssumed():
		return LongestHold
	}
	return uint64(h.End-time) + 1
}

// IsLone reports whether reading i has no other within its horizon.
func IsLone(times []int64, i int) bool {
	return (i == 0 || !InSight(times[i-1], times[i])) && (i+1 == len(times) || !InSight(times[i], times[i+1]))
}

// SilenceAfter reports whether the gap after reading i is over two and a half usual intervals.
func SilenceAfter(times []int64, i int) bool {
	if i >= 2 && uint64(times[i+1]-times[i]) <= HoldFor(min(uint64(times[i]-times[i-1]), uint64(times[i-1]-times[i-2]))) {
		return false
	}
	var room [Context]uint64
	return !HoldAtMost(times, i, UsualHold(AppendNearGaps(room[:0], times, i))).Followed
}

// NextAfter returns the time of the reading after i, or keys.MaxTime.
func NextAfter(times []int64, i int) int64 {
	if i+1 < len(times) {
		return times[i+1]
	}
	return keys.MaxTime
}

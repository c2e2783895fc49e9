package cadence

import "math"

// Interval is the nanoseconds between a series' readings, as declared. Zero leaves it to the gaps near each.
type Interval uint64

// Hold returns the hold of reading i.
func (d Interval) Hold(times []int64, i int) Hold {
	if d == 0 {
		return holdOf(times, i)
	}
	return HoldAtMost(times, i, HoldFor(uint64(d)))
}

// SteadyBand returns the band for the last of Reach+1 times.
func (d Interval) SteadyBand(times []int64) Band {
	if d == 0 {
		return steadyBand(times)
	}
	return Band{width: HoldFor(uint64(d))}
}

// SilenceAfter is the function of that name, unless an interval is declared.
func (d Interval) SilenceAfter(times []int64, i int) bool {
	if d == 0 {
		return SilenceAfter(times, i)
	}
	return !d.Hold(times, i).Followed
}

// beatGaps like gaps show a beat where none is declared.
const beatGaps = 4

// MissesNone reports whether a gap is too short for a reading to have been missed in it.
func (d Interval) MissesNone(gap uint64) bool { return gap <= min(uint64(d), LongestInterval)/10*19 }

// StandsAlone reports whether reading i has a reading missing on each side, as one has whose meter was only here for that one.
// More of the series' times can only turn that to no.
func (d Interval) StandsAlone(times []int64, i int) bool {
	before, after := gapAfter(times, i-1), gapAfter(times, i)
	if d != 0 {
		return min(before, after) > min(uint64(d), LongestInterval)*3/2 && !d.MissesNone(max(before, after))
	}
	return !isBeat(before, times, i) && !isBeat(after, times, i)
}

// gapAfter is endless beyond the times.
func gapAfter(times []int64, i int) uint64 {
	if i < 0 || i+1 >= len(times) {
		return math.MaxUint64
	}
	return uint64(times[i+1] - times[i])
}

// isBeat reports whether enough of the gaps near reading i are like one, or like two of it.
func isBeat(gap uint64, times []int64, i int) bool {
	like := 0
	for k := max(i-Reach, 0); gap <= Horizon && like < beatGaps && k < min(i+Reach, len(times)-1); k++ {
		if other := gapAfter(times, k); gap*2/3 <= other && other <= gap*5/2 && InSight(times[k], times[i]) && InSight(times[i], times[k+1]) {
			like++
		}
	}
	return like == beatGaps
}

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
// Nothing further off matters, so neither a window nor a cut in the series can change it.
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
	// followed says that the next reading of its own series comes then.
	followed bool
	// estimated says that the end rests on a guess, and doubtful that the next reading may be another meter's.
	estimated, doubtful bool
}

// holdOf returns the hold of reading i.
func holdOf(times []int64, i int) hold { return holdWith(times, i, 0, 0) }

// holdWith is holdOf for a reading that has so many more gaps of one length.
func holdWith(times []int64, i, more int, length uint64) hold {
	var room [2*reach + 1]uint64
	gaps := room[:0]
	for range more {
		gaps = append(gaps, length)
	}
	for k := max(i-reach, 0); k < min(i+lead, len(times)-1); k++ {
		if inSight(times[k], times[i]) && inSight(times[i], times[k+1]) {
			gaps = append(gaps, uint64(times[k+1]-times[k]))
		}
	}
	h := hold{end: after(times[i], loneHold), estimated: true}
	if slices.Sort(gaps); len(gaps) > 0 {
		usual := gaps[(len(gaps)-1)/2]
		h = hold{end: after(times[i], holdFor(usual)), estimated: usual > longestInterval}
	}
	if i+1 < len(times) && times[i+1] <= h.end {
		return hold{end: times[i+1], followed: true}
	}
	return h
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

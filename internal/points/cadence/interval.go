package cadence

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

// StandsAlone reports whether reading i has no other within a limit.
func StandsAlone(times []int64, i int, limit uint64) bool {
	return (i+1 == len(times) || uint64(times[i+1]-times[i]) > limit) && (i == 0 || uint64(times[i]-times[i-1]) > limit)
}

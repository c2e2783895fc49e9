package digest

import (
	"cmp"
	"slices"
)

// maxAbsences bounds those of one series. Any more are booked, and are in doubt.
const maxAbsences = 4096

// Absence is a step of a register that spans a silence on its feeder. The meter may have been
// on another feeder meanwhile, which then has that growth, so the step is not yet booked.
type Absence struct {
	from, to reading
	verdict  verdict
	// Elsewhere says that it was, and Unsure that this could not be found out.
	Elsewhere, Unsure bool
}

// Times returns the times from <= t < to of the silence.
func (a *Absence) Times() (from, to int64) { return a.from.time + 1, a.to.time }

// Fits reports whether a reading is one that the register had during the silence.
func (a *Absence) Fits(time int64, value float64) bool {
	above, below := value >= a.from.value, value <= a.to.value && value != 0
	return a.from.time < time && time < a.to.time && (above && below || a.verdict.kind != used && (above || below))
}

// silenceAfter reports whether reading i would stop holding before the next one comes.
func silenceAfter(times []int64, i int) bool {
	if i >= 2 && uint64(times[i+1]-times[i]) <= holdFor(min(uint64(times[i]-times[i-1]), uint64(times[i-1]-times[i-2]))) {
		return false
	}
	_, followed := holdEnd(times, i)
	return !followed
}

// WithAbsences returns a series' shares with the growth of the absences that it did not spend elsewhere.
func WithAbsences(spec *Spec, booked []Share, absences []Absence) []Share {
	rest := shares{spec: spec}
	for _, a := range absences {
		if a.verdict.doubtful = a.verdict.doubtful || a.Unsure; !a.Elsewhere {
			rest.spread(a.from.time, a.to.time, a.verdict)
		}
	}
	sorted := append(rest.list, booked...)
	slices.SortStableFunc(sorted, func(a, b Share) int { return cmp.Compare(a.Start, b.Start) })
	all := shares{list: sorted[:0]}
	for i := range sorted {
		all.join(sorted[i : i+1])
	}
	return all.list
}

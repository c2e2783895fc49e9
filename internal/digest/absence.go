package digest

import (
	"cmp"
	"slices"

	"meterline/internal/run"
)

const (
	// maxAbsences bounds those of one series. Any more are booked, and are in doubt.
	maxAbsences = 4096
	// A feeder that has a copyShare-th of the absenceReach readings on each side of a silence only mirrors the meter.
	absenceReach, copyShare = 32, 8
)

// Absence is a step of a register that spans a silence on its feeder. The meter may have been
// on another feeder meanwhile, which then has that growth, so the step is not yet booked.
type Absence struct {
	from, to reading
	verdict  verdict
	// beside is the times of the readings around it.
	beside []int64
	seen   map[string]sighting
	// Unsure says that the other feeders could not be read.
	Unsure bool
}

// sighting is what another feeder has of an absent meter.
type sighting struct {
	during bool
	copies int
}

func newAbsence(p run.Points, i int, v verdict) Absence {
	beside := p.Times[max(i+1-absenceReach, 0):min(i+1+absenceReach, len(p.Times))]
	return Absence{from: readingAt(p, i), to: readingAt(p, i+1), verdict: v, beside: slices.Clone(beside), seen: map[string]sighting{}}
}

// Times returns the times from <= t < to for which the other feeders' points are wanted.
func (a *Absence) Times() (from, to int64) { return a.beside[0], a.beside[len(a.beside)-1] + 1 }

// Compare takes some of the series' points on another feeder.
func (a *Absence) Compare(feeder string, points run.Points) {
	s := a.seen[feeder]
	points = points.Between(a.Times())
	for i, t := range points.Times {
		if _, copied := slices.BinarySearch(a.beside, t); copied {
			s.copies++
		}
		above, below := points.Values[i] >= a.from.value, points.Values[i] <= a.to.value && points.Values[i] != 0
		s.during = s.during || a.from.time < t && t < a.to.time && (above && below || a.verdict.kind != used && (above || below))
	}
	a.seen[feeder] = s
}

func (a *Absence) elsewhere() bool {
	for _, s := range a.seen {
		// The readings at a changeover are often filed under both feeders.
		if s.during && (s.copies <= 2 || s.copies*copyShare < len(a.beside)) {
			return true
		}
	}
	return false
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
		if a.verdict.doubtful = a.verdict.doubtful || a.Unsure; !a.elsewhere() {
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

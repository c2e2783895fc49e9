package digest

import (
	"cmp"
	"slices"

	"meterline/internal/run"
)

const (
	// maxAbsences bounds those of one series. Any more are booked, and are looked into as one.
	maxAbsences = 4096
	// A feeder that reports alongside a copyShare-th of the absenceReach readings on each side of a silence has a mirror or a namesake.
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
	// booked says that it spans many silences, whose growth is booked already. All that is left to do is to doubt it.
	booked bool
	// Unsure says that the other feeders are too many to read.
	Unsure bool
}

// sighting is what another feeder has of an absent meter.
type sighting struct {
	// during counts its readings in the silence that could be the meter's, and alongside those while the meter was reporting.
	during, alongside int
}

func newAbsence(p run.Points, i int, v verdict) Absence {
	beside := p.Times[max(i+1-absenceReach, 0):min(i+1+absenceReach, len(p.Times))]
	return Absence{from: readingAt(p, i), to: readingAt(p, i+1), verdict: v, beside: slices.Clone(beside), seen: map[string]sighting{}}
}

// extendBooked adds a booked step to the absence that stands for all those past the limit.
func extendBooked(absences []Absence, from, to reading) []Absence {
	if !absences[len(absences)-1].booked {
		absences = append(absences, Absence{from: from, seen: map[string]sighting{}, booked: true})
	}
	rest := &absences[len(absences)-1]
	rest.to, rest.beside = to, append(rest.beside[:0], rest.from.time, to.time)
	return absences
}

// Times returns the times from <= t < to for which the other feeders' points are wanted.
func (a *Absence) Times() (from, to int64) { return a.beside[0], a.beside[len(a.beside)-1] + 1 }

// Compare takes some of the series' points on another feeder.
func (a *Absence) Compare(feeder string, points run.Points) {
	s := a.seen[feeder]
	points = points.Between(a.Times())
	for i, t := range points.Times {
		above, below := points.Values[i] >= a.from.value, points.Values[i] <= a.to.value && points.Values[i] != 0
		if t <= a.from.time || t >= a.to.time {
			if next, copied := slices.BinarySearch(a.beside, t); copied || !silenceAfter(a.beside, next-1) {
				s.alongside++
			}
		} else if a.booked || above && below || a.verdict.kind != used && (above || below) {
			s.during++
		}
	}
	a.seen[feeder] = s
}

// elsewhere returns how many readings the meter seems to have had on other feeders.
func (a *Absence) elsewhere() (readings int) {
	for _, s := range a.seen {
		// The readings at a changeover are often filed under both feeders.
		if s.alongside <= 2 || s.alongside*copyShare < len(a.beside) {
			readings += s.during
		}
	}
	return readings
}

// settle returns what is left to book of the step, if anything.
func (a *Absence) settle() (v verdict, left bool) {
	away := a.elsewhere()
	switch {
	case a.booked:
		return unknownGrowth, away > 0 || a.Unsure
	case away == 0:
		v = a.verdict
		v.doubtful = v.doubtful || a.Unsure
		return v, true
	}
	// Far fewer than the meter would have sent may be a namesake's that reports too seldom to be seen alongside.
	silence := between(a.from.time, a.to.time)
	interval := (between(a.beside[0], a.beside[len(a.beside)-1]) - silence) / float64(len(a.beside)-2)
	return unknownGrowth, float64((away+1)*copyShare/2)*interval < silence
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
		if v, left := a.settle(); left {
			rest.spread(a.from.time, a.to.time, v)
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

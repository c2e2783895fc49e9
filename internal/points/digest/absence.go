package digest

import (
	"math"
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

const (
	// MaxElsewhere bounds the readings that are kept of an id's other feeders.
	MaxElsewhere = 1 << 19
	// AbsenceReach is how many readings on each side of a step are compared. A feeder that differs from, or repeats, a copyShare-th of them has a namesake or a mirror.
	AbsenceReach, copyShare = 32, 8
	// A reading is a stray if no other of its feeder is within strayReach times the step that it falls in.
	strayReach = 4
	// ClashShare says that two feeders have two meters if more than that part of the steps between them clash. One clash is a replaced meter.
	ClashShare = 3
	// Two rises are the same if they differ by no more than a sameRise of their registers, which is how float32 rounds.
	// It takes leastSizes different ones to tell a copy from a namesake with a like, steady load.
	sameRise, leastSizes = 0x1p-22, 3
	// Changeover is how long a meter that moves may be filed under both feeders, or neither.
	Changeover = int64(cadence.LongestInterval)
)

// Elsewhere is what an id has read on feeders that were not asked for. What its meter used while it was there is theirs.
type Elsewhere struct {
	feeders  []string
	readings []run.Points
	Count    int
	// Billed are the feeders that have been given their steps whatever its own readings are.
	Billed []string
	// Given are times whose growth other feeders have had in the answer.
	Given timeline.Periods
	// Named says that its own readings have a feeder. If none has, it never left the feeder that reports before and after them.
	Named bool
	// blind says that not all their readings before blindUntil are here.
	blind      bool
	blindUntil int64
}

// UnknownWhereabouts is for a meter whose other feeders are not read.
var UnknownWhereabouts = Elsewhere{blind: true, blindUntil: keys.MaxTime}

// Add takes a feeder's next points. Zeros show nothing, since zero is what a missing meter reads.
func (e *Elsewhere) Add(feeder string, times []int64, values []float64) {
	at := slices.Index(e.feeders, feeder)
	if at < 0 {
		at, e.feeders, e.readings = len(e.feeders), append(e.feeders, feeder), append(e.readings, run.Points{})
	}
	p := &e.readings[at]
	for i, value := range values {
		if run.Finite(value) && value != 0 {
			p.Times, p.Values, e.Count = append(p.Times, times[i]), append(p.Values, value), e.Count+1
		}
	}
}

// Middle returns the time that halves the readings of the feeder with the most.
func (e *Elsewhere) Middle() int64 {
	times := slices.MaxFunc(e.readings, func(a, b run.Points) int { return len(a.Times) - len(b.Times) }).Times
	return times[len(times)/2]
}

// ForgetBefore drops readings, and is blind until then.
func (e *Elsewhere) ForgetBefore(time int64) {
	for i := range e.readings {
		n, _ := slices.BinarySearch(e.readings[i].Times, time)
		e.readings[i].Discard(n)
		e.Count -= n
	}
	if !e.blind || e.blindUntil < time {
		e.blind, e.blindUntil = true, time
	}
}

// touches reports whether the meter may have been elsewhere in the step after reading i.
func (e *Elsewhere) touches(times []int64, i int) bool {
	return e.blindAt(times, i) || e.hasBetween(times[i], times[i+1])
}

// hasBetween reports whether another feeder may have a claim on the time between two readings.
func (e *Elsewhere) hasBetween(from, to int64) bool {
	if !e.Named && len(e.readings) > 0 || len(e.Billed)+len(e.Given) > 0 {
		return true
	}
	for _, p := range e.readings {
		if len(p.Between(from+1, to).Times) > 0 || mirrors(p, run.Reading{Time: from}, run.Reading{Time: to}) {
			return true
		}
	}
	return false
}

func (e *Elsewhere) blindAt(times []int64, i int) bool {
	return e.blind && times[i] < e.blindUntil && cadence.SilenceAfter(times, i)
}

// claim returns what is left of the step after reading i once the other feeders have had theirs, if anything.
func (e *Elsewhere) claim(own run.Points, i int, v estimator.Verdict) (rest estimator.Verdict, left bool) {
	if e.Given.Meet(own.Times[i], own.Times[i+1]) {
		return estimator.UnknownGrowth, true
	}
	from, to, silent := own.At(i), own.At(i+1), cadence.SilenceAfter(own.Times, i)
	near, away := around(own, i), 0
	for k, other := range e.readings {
		if slices.Contains(e.Billed, e.feeders[k]) && !mirrors(other, from, to) && spans(other, from, to) {
			return estimator.UnknownGrowth, true
		}
		v.Estimated = v.Estimated || mirrors(other, from, to) && !copies(other, from, to) && shadows(other, near)
		switch n := fitting(other.Between(from.Time+1, to.Time), from, to, v); {
		case n == 0:
		case !silent && e.Named && strays(other, from, to):
			v.Estimated = true
		case !runsAlongside(other, near):
			away += n
		case silent && !keepsReporting(other.Times, own.Times, i):
			// It may be a stay whose changeovers overlap.
			return estimator.UnknownGrowth, true
		case silent || !copies(other, from, to):
			v.Estimated = true
		}
	}
	// A stay within the step comes first, since a window amid it does not read the feeders around it.
	if away == 0 && !e.Named && slices.ContainsFunc(e.readings, func(other run.Points) bool { return spans(other, from, to) }) {
		return estimator.UnknownGrowth, true
	}
	if away == 0 {
		v.Doubtful = v.Doubtful || e.blindAt(own.Times, i)
		return v, true
	}
	// Readings that are filed under two feeders in turn do not say which of them fed the meter.
	// Nor do far fewer than it would have sent in a silence.
	length := timeline.Between(from.Time, to.Time)
	interval := (timeline.Between(near.Times[0], near.Times[len(near.Times)-1]) - length) / float64(len(near.Times)-2)
	return estimator.UnknownGrowth, !silent || float64((away+1)*copyShare/2)*interval < length
}

// stays returns the times within the step after reading i that other feeders account for, if it is longer than the margins and adds nothing.
// A window amid such a stay does not read the step, so it has no rows there in any. A changeover at either end goes with the stay.
// The step was judged as v before any claim, and claimed says that one has taken its growth.
func (e *Elsewhere) stays(own run.Points, i int, v estimator.Verdict, claimed bool) (all timeline.Periods) {
	from, to := own.At(i), own.At(i+1)
	if e == nil || uint64(to.Time-from.Time) <= estimator.Margin || v.Growth != 0 && !claimed {
		return nil
	}
	for _, other := range e.readings {
		inside := other.Between(from.Time+1, to.Time)
		if fitting(inside, from, to, v) == 0 || !claimed && runsAlongside(other, around(own, i)) {
			continue
		}
		stay := timeline.Period{From: inside.Times[0], To: inside.Times[len(inside.Times)-1]}
		if stay.From-from.Time < Changeover {
			stay.From = from.Time
		}
		if to.Time-stay.To <= Changeover {
			stay.To = to.Time
		}
		if stay.From < stay.To {
			all = all.With(stay)
		}
	}
	return all
}

// around returns the readings that are compared for the step after reading i. Every window reads them.
func around(own run.Points, i int) run.Points {
	near := own.Cut(max(i+1-AbsenceReach, 0), min(i+1+AbsenceReach, len(own.Times)))
	return near.Between(estimator.SightAround(own.Times, i))
}

// spans reports whether a feeder has a step that takes in all of another.
func spans(other run.Points, from, to run.Reading) bool {
	next, _ := slices.BinarySearch(other.Times, to.Time)
	earlier, _ := slices.BinarySearch(other.Times, from.Time+1)
	if earlier == 0 || next == len(other.Times) {
		return false
	}
	// One that falls has rolled over or begun again, and may have had any value meanwhile.
	low, high := other.Values[earlier-1], other.Values[next]
	return high < low || low <= from.Value && to.Value <= high
}

// mirrors reports whether a feeder has readings at both ends of a step.
func mirrors(other run.Points, from, to run.Reading) bool {
	times := other.Between(from.Time, to.Time+1).Times
	return len(times) > 1 && times[0] == from.Time && times[len(times)-1] == to.Time
}

// shadows reports whether a feeder has nearly all the rises of own, wherever it has both their ends. It is then a copy that is off, and has them in its figures too.
func shadows(other, own run.Points) bool {
	var sizes []float64
	same, shared := 0, 0
	for i := range len(own.Times) - 1 {
		p := other.Between(own.Times[i], own.Times[i+1]+1)
		if !mirrors(p, own.At(i), own.At(i+1)) {
			continue
		}
		last := p.Values[len(p.Values)-1]
		rise, slack := own.Values[i+1]-own.Values[i], sameRise*max(math.Abs(last), math.Abs(own.Values[i+1]))
		if shared++; math.Abs(last-p.Values[0]-rise) > slack || p.Values[0] == own.Values[i] {
			continue
		}
		if same++; len(sizes) < leastSizes && !slices.ContainsFunc(sizes, func(size float64) bool { return math.Abs(size-rise) <= 4*slack }) {
			sizes = append(sizes, rise)
		}
	}
	return len(sizes) == leastSizes && (shared-same)*copyShare <= shared
}

// copies reports whether a feeder has the very readings of both ends of a step.
func copies(other run.Points, from, to run.Reading) bool {
	p := other.Between(from.Time, to.Time+1)
	return len(p.Times) > 1 && p.At(0) == from && p.At(len(p.Times)-1) == to
}

// fitting counts the readings that a register could have had within a step.
func fitting(p run.Points, from, to run.Reading, v estimator.Verdict) (n int) {
	for _, value := range p.Values {
		if v.Unordered || from.Value <= value && value-from.Value <= v.Growth || v.Kind != estimator.Use && value <= to.Value {
			n++
		}
	}
	return n
}

// strays reports whether a feeder has only one reading near a step. That was misfiled, and the meter never left.
func strays(other run.Points, from, to run.Reading) bool {
	margin := strayReach * uint64(to.Time-from.Time)
	return len(other.Between(timeline.Before(from.Time, margin), timeline.After(to.Time, margin)).Times) == 1
}

// runsAlongside reports whether a feeder repeats the readings of own, or has those of another register.
// The readings at a changeover are often filed under both feeders, so a few show nothing.
func runsAlongside(other, own run.Points) bool {
	other = other.Between(own.Times[0], own.Times[len(own.Times)-1]+1)
	copies, clashes, beside, i := 0, 0, 0, 0
	for k, t := range other.Times {
		for i+2 < len(own.Times) && own.Times[i+1] <= t {
			i++
		}
		from, to, value := own.At(i), own.At(i+1), other.Values[k]
		// Two collectors may stamp one reading a little differently.
		skew := timeline.Between(from.Time, to.Time) / strayReach
		if len(other.Times) > 1 {
			next := max(k, 1)
			skew = min(skew, timeline.Between(other.Times[next-1], other.Times[next])/strayReach)
		}
		switch {
		case t == from.Time, t == to.Time, value == from.Value && timeline.Between(from.Time, t) < skew, value == to.Value && timeline.Between(t, to.Time) < skew:
			copies++
		case !cadence.SilenceAfter(own.Times, i):
			if beside++; value < from.Value || value > to.Value {
				clashes++
			}
		}
	}
	return copies+clashes > 2 && (copies*copyShare >= len(own.Times) || clashes*ClashShare > beside || (copies+clashes)*copyShare >= max(len(own.Times), beside))
}

// keepsReporting reports whether another feeder is not silent at most of own's readings on each side of step i,
// for a day and for AbsenceReach readings, as far as those are in sight.
func keepsReporting(other, own []int64, i int) bool {
	from, to := estimator.SightAround(own, i)
	unseen, _ := slices.BinarySearch(own, from)
	seen, _ := slices.BinarySearch(own, to)
	own, i = own[unseen:max(seen, i+2)], i-unseen
	first, _ := slices.BinarySearch(own, timeline.Before(own[i], cadence.LongestInterval))
	end, _ := slices.BinarySearch(own, timeline.After(own[i+1], cadence.LongestInterval))
	for _, side := range [...][]int64{own[max(min(first, i+1-AbsenceReach), 0) : i+1], own[i+1 : min(max(end, i+1+AbsenceReach), len(own))]} {
		samples, heard := min(len(side), AbsenceReach), 0
		for sample := range samples {
			k, same := slices.BinarySearch(other, side[sample*len(side)/samples])
			if same || 0 < k && k < len(other) && !cadence.SilenceAfter(other, k-1) {
				heard++
			}
		}
		if 2*heard <= samples {
			return false
		}
	}
	return true
}

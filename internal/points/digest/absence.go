package digest

import (
	"slices"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

const (
	// maxElsewhere bounds the readings that are kept of an id's other feeders.
	maxElsewhere = 1 << 19
	// A feeder that differs from, or repeats, a copyShare-th of the absenceReach readings on each side of a step has a namesake or a mirror.
	absenceReach, copyShare = 32, 8
	// A reading is a stray if no other of its feeder is within strayReach times the step that it falls in.
	strayReach = 4
)

// elsewhere is what an id has read on feeders that were not asked for. What its meter used while it was there is theirs.
type elsewhere struct {
	feeders  []string
	readings []run.Points
	count    int
	// billed are the feeders that have been given their steps whatever its own readings are.
	billed []string
	// given are times whose growth other feeders have had in the answer.
	given periods
	// named says that its own readings have a feeder. If none has, it never left the feeder that reports before and after them.
	named bool
	// blind says that not all their readings before blindUntil are here.
	blind      bool
	blindUntil int64
}

// unknownWhereabouts is for a meter whose other feeders are not read.
var unknownWhereabouts = elsewhere{blind: true, blindUntil: keys.MaxTime}

// add takes a feeder's next points. Zeros show nothing, since zero is what a missing meter reads.
func (e *elsewhere) add(feeder string, times []int64, values []float64) {
	at := slices.Index(e.feeders, feeder)
	if at < 0 {
		at, e.feeders, e.readings = len(e.feeders), append(e.feeders, feeder), append(e.readings, run.Points{})
	}
	p := &e.readings[at]
	for i, value := range values {
		if finite(value) && value != 0 {
			p.Times, p.Values, e.count = append(p.Times, times[i]), append(p.Values, value), e.count+1
		}
	}
}

// middle returns the time that halves the readings of the feeder with the most.
func (e *elsewhere) middle() int64 {
	times := slices.MaxFunc(e.readings, func(a, b run.Points) int { return len(a.Times) - len(b.Times) }).Times
	return times[len(times)/2]
}

func (e *elsewhere) forgetBefore(time int64) {
	for i := range e.readings {
		n, _ := slices.BinarySearch(e.readings[i].Times, time)
		e.readings[i].Discard(n)
		e.count -= n
	}
	if !e.blind || e.blindUntil < time {
		e.blind, e.blindUntil = true, time
	}
}

// touches reports whether the meter may have been elsewhere in the step after reading i.
func (e *elsewhere) touches(times []int64, i int) bool {
	if e.blindAt(times, i) || !e.named && len(e.readings) > 0 || len(e.billed)+len(e.given) > 0 {
		return true
	}
	for _, p := range e.readings {
		if len(p.Between(times[i]+1, times[i+1]).Times) > 0 {
			return true
		}
	}
	return false
}

func (e *elsewhere) blindAt(times []int64, i int) bool {
	return e.blind && times[i] < e.blindUntil && silenceAfter(times, i)
}

// claim returns what is left of the step after reading i once the other feeders have had theirs, if anything.
func (e *elsewhere) claim(own run.Points, i int, v verdict) (rest verdict, left bool) {
	if e.given.meet(own.Times[i], own.Times[i+1]) {
		return unknownGrowth, true
	}
	from, to, silent := readingAt(own, i), readingAt(own, i+1), silenceAfter(own.Times, i)
	near := cut(own, max(i+1-absenceReach, 0), min(i+1+absenceReach, len(own.Times)))
	away := 0
	for k, other := range e.readings {
		if (!e.named || slices.Contains(e.billed, e.feeders[k]) && !mirrors(other, from, to)) && spans(other, from, to) {
			return unknownGrowth, true
		}
		switch n := fitting(other.Between(from.time+1, to.time), from, to, v); {
		case n == 0:
		case !silent && e.named && strays(other, from, to):
			v.estimated = true
		case !runsAlongside(other, near):
			away += n
		case silent && !keepsReporting(other.Times, own.Times, i):
			// It may be a stay whose changeovers overlap.
			return unknownGrowth, true
		case silent || !copies(other, from, to):
			v.estimated = true
		}
	}
	if away == 0 {
		v.doubtful = v.doubtful || e.blindAt(own.Times, i)
		return v, true
	}
	// Readings that are filed under two feeders in turn do not say which of them fed the meter.
	// Nor do far fewer than it would have sent in a silence.
	length := between(from.time, to.time)
	interval := (between(near.Times[0], near.Times[len(near.Times)-1]) - length) / float64(len(near.Times)-2)
	return unknownGrowth, !silent || float64((away+1)*copyShare/2)*interval < length
}

// spans reports whether a feeder has a step that takes in all of another.
func spans(other run.Points, from, to reading) bool {
	next, _ := slices.BinarySearch(other.Times, to.time)
	earlier, _ := slices.BinarySearch(other.Times, from.time+1)
	if earlier == 0 || next == len(other.Times) {
		return false
	}
	// One that falls has rolled over or begun again, and may have had any value meanwhile.
	low, high := other.Values[earlier-1], other.Values[next]
	return high < low || low <= from.value && to.value <= high
}

// mirrors reports whether a feeder has readings at both ends of a step.
func mirrors(other run.Points, from, to reading) bool {
	times := other.Between(from.time, to.time+1).Times
	return len(times) > 1 && times[0] == from.time && times[len(times)-1] == to.time
}

// copies reports whether a feeder has the very readings of both ends of a step.
func copies(other run.Points, from, to reading) bool {
	p := other.Between(from.time, to.time+1)
	return len(p.Times) > 1 && readingAt(p, 0) == from && readingAt(p, len(p.Times)-1) == to
}

// fitting counts the readings that a register could have had within a step.
func fitting(p run.Points, from, to reading, v verdict) (n int) {
	for _, value := range p.Values {
		if v.unordered || from.value <= value && value-from.value <= v.growth || v.kind != used && value <= to.value {
			n++
		}
	}
	return n
}

// strays reports whether a feeder has only one reading near a step. That was misfiled, and the meter never left.
func strays(other run.Points, from, to reading) bool {
	margin := strayReach * uint64(to.time-from.time)
	return len(other.Between(before(from.time, margin), after(to.time, margin)).Times) == 1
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
		from, to, value := readingAt(own, i), readingAt(own, i+1), other.Values[k]
		// Two collectors may stamp one reading a little differently.
		skew := between(from.time, to.time) / strayReach
		if len(other.Times) > 1 {
			next := max(k, 1)
			skew = min(skew, between(other.Times[next-1], other.Times[next])/strayReach)
		}
		switch {
		case t == from.time, t == to.time, value == from.value && between(from.time, t) < skew, value == to.value && between(t, to.time) < skew:
			copies++
		case !silenceAfter(own.Times, i):
			if beside++; value < from.value || value > to.value {
				clashes++
			}
		}
	}
	return copies+clashes > 2 && (copies*copyShare >= len(own.Times) || clashes*clashShare > beside || (copies+clashes)*copyShare >= max(len(own.Times), beside))
}

// keepsReporting reports whether another feeder is not silent at most of own's readings on each side of step i,
// for a day and for absenceReach readings.
func keepsReporting(other, own []int64, i int) bool {
	first, _ := slices.BinarySearch(own, before(own[i], longestInterval))
	end, _ := slices.BinarySearch(own, after(own[i+1], longestInterval))
	for _, side := range [...][]int64{own[max(min(first, i+1-absenceReach), 0) : i+1], own[i+1 : min(max(end, i+1+absenceReach), len(own))]} {
		samples, heard := min(len(side), absenceReach), 0
		for sample := range samples {
			k, same := slices.BinarySearch(other, side[sample*len(side)/samples])
			if same || 0 < k && k < len(other) && !silenceAfter(other, k-1) {
				heard++
			}
		}
		if 2*heard <= samples {
			return false
		}
	}
	return true
}

// silenceAfter reports whether the gap after reading i is over two and a half usual intervals.
func silenceAfter(times []int64, i int) bool {
	if i >= 2 && uint64(times[i+1]-times[i]) <= holdFor(min(uint64(times[i]-times[i-1]), uint64(times[i-1]-times[i-2]))) {
		return false
	}
	var room [context]uint64
	return !holdAtMost(times, i, usualHold(appendNearGaps(room[:0], times, i))).followed
}

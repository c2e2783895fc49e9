package digest

import (
	"math"
	"slices"

	"meterline/internal/run"
)

// A register only counts up, so a step down, or a wild one up, is something other than
// energy. The steps nearby show which: their pace says what could have been used.
const (
	// A step may be this many times the pace and surely be use, may be use, and is a jump.
	surePace, likelyPace, jumpPace = 2, 10, 100
	// A jump is a replaced meter once it is a jumpShare-th of the register, or less in proportion as it is steeper.
	jumpShare = 10
	// A step of up to a smallShare-th of the register is never taken for a wild one.
	smallShare = 100
	// maxFalls ends a search through a series that is no register, where it would be repeated at every reading.
	maxFalls = 32
)

// step lies between the last reading of before and the first of after.
type step struct{ before, after run.Points }

func stepAfter(p run.Points, i int) step { return step{cut(p, 0, i+1), cut(p, i+1, len(p.Times))} }

func cut(p run.Points, from, to int) run.Points {
	return run.Points{Times: p.Times[from:to], Values: p.Values[from:to]}
}

type reading struct {
	time  int64
	value float64
}

func readingAt(p run.Points, i int) reading { return reading{p.Times[i], p.Values[i]} }

func (s step) from() reading { return readingAt(s.before, len(s.before.Times)-1) }
func (s step) to() reading   { return readingAt(s.after, 0) }

func between(earlier, later int64) float64 { return float64(uint64(later - earlier)) }

// plainRise reports whether the step from reading i to a later one is so like the step before that it needs no judging.
func plainRise(times []int64, values []float64, i, later int) bool {
	rise := values[later] - values[i]
	return rise == 0 || rise > 0 && i > 0 && rise*smallShare <= values[i] &&
		rise*between(times[i-1], times[i]) <= jumpPace*(values[i]-values[i-1])*between(times[i], times[later])
}

// pace is how fast a register runs near a step.
type pace struct {
	// rate is the fastest growth in a nanosecond, and usual the median rise. They are zero if the register stands still.
	rate, usual float64
	// alone says that the series has no other step.
	alone bool
}

// rise is a step up from base, between the readings at two times.
type rise struct {
	size, rate, base float64
	from, to         int64
}

func (r rise) adjoins(other rise) bool { return r.to == other.from || other.to == r.from }

// stoodSince returns the first of the equal readings that end with reading i.
func stoodSince(values []float64, i int) int {
	for i > 0 && values[i-1] == values[i] {
		i--
	}
	return i
}

// appendRises appends the nearest rises, from one end of p. A coarse register earns each over the time for which it stood.
// A rise from zero shows nothing, since zero is what a faulty meter reads.
func appendRises(rises []rise, p run.Points, first, direction int) []rise {
	for i, want, falls := first, len(rises)+reach, 0; 0 <= i && i+1 < len(p.Times) && len(rises) < want && falls < maxFalls; i += direction {
		switch base, size := p.Values[i], p.Values[i+1]-p.Values[i]; {
		case size < 0:
			falls++
		case size > 0 && base != 0:
			rate := size / between(p.Times[stoodSince(p.Values, i)], p.Times[i+1])
			rises = append(rises, rise{size, rate, math.Abs(base), p.Times[i], p.Times[i+1]})
		}
	}
	return rises
}

func (s step) pace() pace {
	var room [2 * reach]rise
	rises := appendRises(appendRises(room[:0], s.before, len(s.before.Times)-2, -1), s.after, 0, 1)
	p := pace{alone: len(s.before.Times) == 1 && len(s.after.Times) == 1}
	if len(rises) == 0 {
		return p
	}
	var sizes, rates [len(room)]float64
	for i, r := range rises {
		sizes[i], rates[i] = r.size, r.rate
	}
	slices.Sort(sizes[:len(rises)])
	slices.Sort(rates[:len(rises)])
	middle := (len(rises) - 1) / 2
	p.usual = sizes[middle]
	from, to := s.from(), s.to()
	own := rise{rate: (to.value - from.value) / between(from.time, to.time), base: from.value, from: from.time, to: to.time}
	steep := func(r rise) bool { return r.rate > jumpPace*rates[middle] && r.base != 0 }
	for _, r := range rises {
		// One jump must not make the next look slow. But steep rises in a row are a heavy load, unless a fall shows false readings.
		goesOn := func(next rise) bool { return steep(next) && r.adjoins(next) }
		if r.rate <= jumpPace*rates[middle] || r.size*smallShare <= r.base || (goesOn(own) || slices.ContainsFunc(rises, goesOn)) && s.climbs() {
			p.rate = max(p.rate, r.rate)
		}
	}
	return p
}

// climbs reports whether the register never falls near the step.
func (s step) climbs() bool {
	before, after := s.before.Values, s.after.Values
	return slices.IsSorted(before[max(len(before)-context, 0):]) && s.from().value <= s.to().value && slices.IsSorted(after[:min(len(after), context)])
}

// expected returns the most that the register would usually grow between two readings.
func (p pace) expected(from, to reading) float64 {
	return max(p.rate*between(from.time, to.time), p.usual)
}

// keptUp reports whether a later reading is just where the register would be. Over hours, a looser test would admit any other meter.
func (p pace) keptUp(from, to reading) bool {
	return from.value <= to.value && to.value-from.value <= surePace*p.expected(from, to)
}

type stepKind uint8

const (
	used stepKind = iota
	rolledOver
	newMeter
	// usedMeter is any step whose growth cannot be known.
	usedMeter
)

// verdict is what a step counts as. A doubtful one could also mean another growth.
type verdict struct {
	kind     stepKind
	growth   float64
	doubtful bool
}

var unknownGrowth = verdict{kind: usedMeter, doubtful: true}

func (v verdict) surely(kind stepKind) bool { return v.kind == kind && !v.doubtful }

// judge is the one rule for what was used between two readings of a register.
func (p pace) judge(from, to reading) verdict {
	if to.value < from.value {
		return p.judgeFall(from, to)
	}
	rise, size, expected := to.value-from.value, math.Abs(from.value), p.expected(from, to)
	switch {
	case !finite(rise):
		return unknownGrowth
	case p.alone:
		return verdict{used, rise, rise > size}
	case expected == 0 && rise > size, size == 0 && rise > likelyPace*expected:
		return unknownGrowth
	case expected == 0:
		return verdict{used, rise, rise*jumpShare > size}
	case rise <= jumpPace*expected:
		return verdict{used, rise, false}
	case rise/(jumpPace*expected)*rise*jumpShare > size:
		return unknownGrowth
	}
	return verdict{used, rise, true}
}

func (p pace) judgeFall(from, to reading) verdict {
	top, expected := capacity(from.value), p.expected(from, to)
	if expected == 0 {
		expected = from.value / smallShare / likelyPace
	}
	over := top - from.value + to.value
	fresh := to.value < from.value/2 && to.value <= surePace*expected
	switch {
	case to.value < 0:
	case from.value >= 0.9*top && to.value < top/2 && over <= likelyPace*expected:
		return verdict{rolledOver, over, fresh && over > surePace*expected}
	case fresh:
		return verdict{newMeter, to.value, over <= surePace*expected}
	}
	return unknownGrowth
}

// capacity returns the least size above a reading at which registers roll over.
func capacity(reading float64) float64 {
	top := 1000.0
	for top <= reading {
		top *= 10
	}
	for _, binary := range [...]float64{math.MaxUint16 + 1, math.MaxUint32 + 1} {
		if reading < binary {
			return min(top, binary)
		}
	}
	return top
}

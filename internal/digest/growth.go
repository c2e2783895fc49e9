package digest

import (
	"math"
	"slices"

	"meterline/internal/run"
)

// A register only counts up, so a step down, or a wild one up, is something other than
// energy. The steps nearby show which: their fastest pace says what could have been used.
const (
	// A rollover's step may be this many times the pace, and a fresh meter's first reading this many.
	rolloverSlack, resetSlack = 10, 2
	// A step up is a replaced meter if it is over jumpSlack times the pace, and over a jumpShare-th of the register.
	jumpSlack, jumpShare = 100, 10
)

// addGrowth adds the steps that follow the readings from <= i < limit.
func (s *shares) addGrowth(p run.Points, from, limit int) {
	times, values, w := p.Times, p.Values, &s.spec.Window
	limit = min(limit, len(times)-1)
	// Where nothing falls, small steps within a bucket add up to one subtraction.
	rising := slices.IsSorted(values)
	for i := from; i < limit && len(s.list) <= MaxRows; {
		end := i
		if rising && w.From <= times[i] && times[i] < w.To {
			for to := s.bucketOf(times[i]).to; end < limit && times[end+1] <= to && (values[end+1]-values[end])*jumpShare <= values[end]; {
				end++
			}
		}
		if end > i {
			s.spread(times[i], times[end], values[end]-values[i])
		} else {
			s.spread(times[i], times[i+1], growth(p, i))
			end++
		}
		i = end
	}
}

// growth returns what was used between reading i of a register and the next.
func growth(p run.Points, i int) float64 {
	before, now := p.Values[i], p.Values[i+1]
	expected, known := expectedGrowth(p, i, p.Times[i+1])
	if now >= before {
		// What it only makes up after a false low reading was counted before.
		for _, earlier := range p.Values[max(i-reach, 0):i] {
			if before < earlier && earlier <= now {
				before = earlier
			}
		}
		if step := now - before; expected == 0 || step <= jumpSlack*expected || step*jumpShare <= before {
			return step
		}
		return 0
	}
	within := func(step, slack float64) bool { return now >= 0 && (!known || step <= slack*expected) }
	top := capacity(before)
	switch over := top - before + now; {
	case before >= 0.9*top && now < top/2 && within(over, rolloverSlack):
		return over
	case slices.Max(p.Values[i+1:min(i+1+lead, len(p.Values))]) >= before:
		return 0
	case now < before/2 && within(now, resetSlack):
		return now
	}
	return 0
}

// expectedGrowth returns the growth from reading i until a time at the fastest pace of the other steps nearby, if there are any.
func expectedGrowth(p run.Points, i int, until int64) (expected float64, known bool) {
	for k := max(i-reach, 0); k < min(i+lead, len(p.Times)-1); k++ {
		if step := p.Values[k+1] - p.Values[k]; k != i && step >= 0 {
			expected, known = max(expected, step/float64(uint64(p.Times[k+1]-p.Times[k]))), true
		}
	}
	return expected * float64(uint64(until-p.Times[i])), known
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

package digest

import "math"

// A register only counts up, so a step down, or a wild one up, is something other than energy.
// Each thing that a step could mean has a cost, which says how unlikely it is.
const (
	costRollover = 4
	// costWideRollover is for a step that is no small one. A new meter is fitted that near the top often enough.
	costWideRollover = 8
	// costSteepRollover is for one that is too steep to be sure. It does not displace a restart, but is not ruled out.
	costSteepRollover = costRestart + rivalMargin
	costRestart       = 16
	// costHighRestart is for one to over half of the last reading.
	costHighRestart = 34
	costHeavyUse    = 18
	costUsedMeter   = 40
	// rivalMargin is how much more another account of the readings must cost to be ruled out.
	rivalMargin = 9
)

const (
	// A step of up to so many times the pace is plain use, heavy use, and more likely use than not.
	plainPace, heavyPace, jumpPace = 2, 10, 100
	// A jump is taken for a used meter once it is a jumpShare-th of the register, or less in proportion as it is steeper.
	jumpShare = 10
	// A smallShare-th of the register is a small step.
	smallShare = 100
)

type stepKind uint8

const (
	used stepKind = iota
	rolledOver
	newMeter
	// usedMeter is any step whose growth cannot be known.
	usedMeter
	// inLegs is a step with a declared exchange or reset in it, or at an end.
	inLegs
)

// verdict is what a step counts as. A doubtful one could also mean another growth.
type verdict struct {
	growth   float64
	kind     stepKind
	doubtful bool
	// estimated says that the growth rests on a guess, however likely.
	estimated bool
	// paused says that the step is no outage, though it is a silence.
	paused bool
	// unordered says that the register may have had any value meanwhile.
	unordered bool
	// unread says that it ends at a reset with no reading, so what was counted is lost.
	unread bool
}

var unknownGrowth = verdict{kind: usedMeter, doubtful: true}

// goesOn reports whether the register has surely kept its course.
func (v verdict) goesOn() bool { return !v.doubtful && v.kind != newMeter }

type meaning struct {
	verdict
	cost int
}

// meanings returns what may have happened between two true readings of a register.
func (p pace) meanings(from, to reading) (all [3]meaning, n int) {
	expected := p.expected(from, to)
	if to.value >= from.value {
		return [3]meaning{p.meaningOfRise(to.value-from.value, math.Abs(from.value), expected)}, 1
	}
	add := func(v verdict, cost int) { all[n], n = meaning{v, cost}, n+1 }
	if add(unknownGrowth, costUsedMeter); to.value < 0 {
		return all, n
	}
	if expected == 0 {
		expected = from.value / smallShare / heavyPace
	}
	top := capacity(from.value)
	over := top - from.value + to.value
	switch rollover, small := (verdict{kind: rolledOver, growth: over}), over*smallShare <= top; {
	case from.value < 0.9*top || to.value >= top/2:
	case small && over <= heavyPace*expected:
		add(rollover, costRollover+costOfUse(over, expected))
	case over <= plainPace*expected:
		add(rollover, costWideRollover)
	case over <= heavyPace*expected, small && over <= jumpPace*expected:
		rollover.doubtful = true
		add(rollover, costSteepRollover)
	}
	switch restart := (verdict{kind: newMeter, growth: to.value}); {
	case to.value > plainPace*expected:
	case to.value < from.value/2:
		add(restart, costRestart)
	default:
		add(restart, costHighRestart)
	}
	return all, n
}

func (p pace) meaningOfRise(rise, register, expected float64) meaning {
	unknown := !finite(rise) || register == 0 || rise/(jumpPace*expected)*rise*jumpShare > register && rise > jumpPace*expected
	switch {
	case p.alone:
		expected, unknown = register/heavyPace, !finite(rise)
	case expected == 0:
		expected, unknown = register/smallShare, rise > register
	}
	switch {
	case rise <= heavyPace*expected && finite(rise):
		return meaning{verdict{growth: rise}, costOfUse(rise, expected)}
	case unknown:
		return meaning{unknownGrowth, costUsedMeter}
	}
	return meaning{verdict{growth: rise, doubtful: true}, costUsedMeter}
}

func costOfUse(growth, expected float64) int {
	if growth <= plainPace*expected {
		return 0
	}
	return costHeavyUse
}

// likeliest returns the meaning of least cost.
func (p pace) likeliest(from, to reading) meaning {
	all, n := p.meanings(from, to)
	best := all[0]
	for _, m := range all[1:n] {
		if m.cost < best.cost {
			best = m
		}
	}
	return best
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

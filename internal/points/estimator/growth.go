package estimator

import (
	"math"

	"meterline/internal/points/run"
)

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

// A step of up to so many times the pace is plain use, heavy use, and more likely use than not.
const (
	PlainPace = 2
	HeavyPace = 10
	jumpPace  = 100
)

const (
	// A jump is taken for a used meter once it is a jumpShare-th of the register, or less in proportion as it is steeper.
	jumpShare = 10
	// A smallShare-th of the register is a small step.
	smallShare = 100
)

// StepKind says what happened between two true readings.
type StepKind uint8

// The kinds.
const (
	Use StepKind = iota
	Rollover
	Restart
	// Unknown is any step whose growth cannot be known.
	Unknown
	// InLegs is a step with a declared exchange or reset in it, or at an end.
	InLegs
)

// Verdict is what a step counts as. A doubtful one could also mean another growth.
type Verdict struct {
	Growth   float64
	Kind     StepKind
	Doubtful bool
	// Estimated says that the growth rests on a guess, however likely.
	Estimated bool
	// Uneven says that the step is long, and that nothing shows its growth to be spread evenly.
	Uneven bool
	// Paused says that the step is no outage, though it is a silence.
	Paused bool
	// Unordered says that the register may have had any value meanwhile.
	Unordered bool
	// Unread says that it ends at a reset with no reading, so what was counted is lost.
	Unread bool
}

// UnknownGrowth adds nothing, and is in doubt.
var UnknownGrowth = Verdict{Kind: Unknown, Doubtful: true}

// GoesOn reports whether the register has surely kept its course.
func (v Verdict) GoesOn() bool { return !v.Doubtful && v.Kind != Restart }

// Meaning is a verdict that a step could have, with how unlikely it is.
type Meaning struct {
	Verdict
	cost int
}

// meanings returns what may have happened between two true readings of a register.
func (p Pace) meanings(from, to run.Reading) (all [3]Meaning, n int) {
	expected := p.expected(from, to)
	if to.Value >= from.Value {
		return [3]Meaning{p.meaningOfRise(to.Value-from.Value, math.Abs(from.Value), expected)}, 1
	}
	add := func(v Verdict, cost int) { all[n], n = Meaning{v, cost}, n+1 }
	if add(UnknownGrowth, costUsedMeter); to.Value < 0 {
		return all, n
	}
	if expected == 0 {
		expected = from.Value / smallShare / HeavyPace
	}
	top := capacity(from.Value)
	over := top - from.Value + to.Value
	switch rollover, small := (Verdict{Kind: Rollover, Growth: over}), over*smallShare <= top; {
	case from.Value < 0.9*top || to.Value >= top/2:
	case small && over <= HeavyPace*expected:
		add(rollover, costRollover+costOfUse(over, expected))
	case over <= PlainPace*expected:
		add(rollover, costWideRollover)
	case over <= HeavyPace*expected, small && over <= jumpPace*expected:
		rollover.Doubtful = true
		add(rollover, costSteepRollover)
	}
	switch restart := (Verdict{Kind: Restart, Growth: to.Value}); {
	case to.Value > PlainPace*expected:
	case to.Value < from.Value/2:
		add(restart, costRestart)
	default:
		add(restart, costHighRestart)
	}
	return all, n
}

func (p Pace) meaningOfRise(rise, register, expected float64) Meaning {
	unknown := !run.Finite(rise) || register == 0 || rise/(jumpPace*expected)*rise*jumpShare > register && rise > jumpPace*expected
	switch {
	case p.alone:
		expected, unknown = register/HeavyPace, !run.Finite(rise)
	case expected == 0:
		expected, unknown = register/smallShare, rise > register
	case p.idle: // what a burst leaves to the step beside it is no reason to doubt it
		expected = max(expected, register/smallShare)
	}
	switch {
	case rise <= HeavyPace*expected && run.Finite(rise):
		return Meaning{Verdict{Growth: rise}, costOfUse(rise, expected)}
	case unknown:
		return Meaning{UnknownGrowth, costUsedMeter}
	}
	return Meaning{Verdict{Growth: rise, Doubtful: true}, costUsedMeter}
}

func costOfUse(growth, expected float64) int {
	if growth <= PlainPace*expected {
		return 0
	}
	return costHeavyUse
}

// Likeliest returns the meaning of least cost.
func (p Pace) Likeliest(from, to run.Reading) Meaning {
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

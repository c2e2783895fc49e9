// Package estimator says what each step of a register means. Declaration.Account is the way in,
// and Levels lets a caller weigh single steps, to compare two registers.
//
// It guesses only where subtraction and declarations cannot say.
// It is frozen: TestTheEstimatorIsFrozen pins its figures, and docs/reference/estimator.md describes it.
// Any readings that it gets wrong are also those of a case that it gets right, so a better guess only moves
// the error. Mend a wrong figure by marking it, or by letting the missing fact be declared.
package estimator

import (
	"slices"
	"time"

	"meterline/internal/points/cadence"
	"meterline/internal/points/run"
)

// accountOf is Account with nothing declared. It judges the steps after reading settled, and marks each that is not plain subtraction.
func accountOf(p run.Points, settled int, inOneBucket func(from, to int64) bool) Account {
	if onlyRises(p) {
		return Account{Points: p}
	}
	if slices.IsSorted(p.Values) {
		return likeliestAccount(p, settled, inOneBucket)
	}
	level := withoutDips(p)
	if isNoRegister(level.Values) {
		return Account{Points: level, AsRead: p.Values}
	}
	a := likeliestAccount(level, settled, inOneBucket)
	a.Verdicts = a.everyVerdict()
	// Either reading of a fall may be false, so the step on each side is a guess too.
	estimate := func(first, last int) {
		if len(a.Times) < len(p.Times) {
			a.estimate(p.Times[first], p.Times[last])
			return
		}
		for i := first; i < last; i++ {
			a.Verdicts[i].Estimated = true
		}
	}
	for i := 1; i < len(p.Times); i++ {
		if next := min(i+1, len(p.Times)-1); p.Values[i] < p.Values[i-1] {
			estimate(max(i-2, 0), next)
		} else if p.Values[i] != level.Values[i] {
			estimate(i-1, next)
		}
	}
	if !slices.IsSorted(level.Values) {
		a.estimateExcursions(&Account{Points: level, Verdicts: new(Declaration).steps(level)})
	}
	return a
}

// isBesideAFall reports whether accountOf marks step i of an account that leaves out no reading.
func isBesideAFall(read, raised []float64, i int) bool {
	for k := max(i, 1); k < min(i+3, len(read)); k++ {
		if read[k] < read[k-1] || k < i+2 && read[k] != raised[k] {
			return true
		}
	}
	return false
}

const (
	// A dip is at most a dipShare-th of the register. A greater fall of one digit may be a coarse counter's reset.
	dipShare = 20
	// In a step of over longestDipStep, a lower meter could have been fitted and have all but caught up.
	longestDipStep = uint64(3 * time.Hour)
)

// withoutDips raises each reading that is below an earlier one by no more than rounding: one of its last digit, or of a float32's.
func withoutDips(p run.Points) run.Points {
	values := slices.Clone(p.Values)
	// The readings around a dip have a unit no greater than the last digit of any one of them, which settles most falls.
	sampled, digit := -cadence.Lead, 0.0
	for i := 1; i < len(values); i++ {
		high := values[i-1]
		dip := high - values[i]
		if dip <= 0 || dip*dipShare > high || uint64(p.Times[i]-p.Times[i-1]) > longestDipStep {
			continue
		}
		if sampled < i-cadence.Lead {
			sampled = min(i+cadence.Lead, len(values)) - 1
			digit = LastDigit(p.Values[sampled], 1)
		}
		unit, single := 1.0, high*0x1p-23
		if dip >= 1.5*max(digit, single) {
			continue
		}
		for k := max(i-cadence.Lead, 0); k < min(i+cadence.Lead, len(values)) && 1.5*single <= dip && dip < 1.5*unit; k++ {
			unit = LastDigit(p.Values[k], unit)
		}
		if dip < 1.5*max(unit, single) {
			values[i] = high
		}
	}
	return run.Points{Times: p.Times, Values: values}
}

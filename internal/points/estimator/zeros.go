package estimator

import (
	"slices"

	"meterline/internal/points/declared"
	"meterline/internal/points/run"
)

// FallMargin is how far from a step the readings are read that may explain a fall. An account of one joins several steps, each with its own sight.
const FallMargin = 3 * Margin

// RisesOnly reports whether the series is taken for a register that falls only when it rolls over, is replaced or reads falsely.
func (d *Declaration) RisesOnly() bool { return d.Kind == "" || d.Kind == declared.Register }

// LastUse is when a register last read above zero. The zero value says never.
type LastUse struct {
	time  int64
	known bool
}

// Through takes some more readings, as far as a time.
func (u LastUse) Through(p run.Points, until int64) LastUse {
	for i, _ := slices.BinarySearch(p.Times, until); i > 0 && (!u.known || p.Times[i-1] > u.time); i-- {
		if p.Values[i-1] > 0 {
			return LastUse{p.Times[i-1], true}
		}
	}
	return u
}

// EstimateZeros marks each step from zero to zero of a register that has been in use, unless it has since been exchanged for one at zero.
// False zeros may last for any time, and only their end shows them to be false. The account is of some readings, which follow those of earlier.
func (d *Declaration) EstimateZeros(a *Account, read run.Points, earlier LastUse) {
	if !d.RisesOnly() || a.AsRead != nil || a.IsAllUse() && a.Values[0] > 0 {
		return
	}
	use, next := earlier, 0
	for i := range len(a.Times) - 1 {
		if a.Values[i] != 0 || a.Values[i+1] != 0 {
			continue
		}
		for ; read.Times[next] < a.Times[i]; next++ {
			if read.Values[next] > 0 {
				use = LastUse{read.Times[next], true}
			}
		}
		if n, _ := slices.BinarySearch(d.UsedElsewhere, a.Times[i+1]); n > 0 && (!use.known || use.time < d.UsedElsewhere[n-1]) {
			use = LastUse{d.UsedElsewhere[n-1], true}
		}
		if use.known && use.time < a.Times[i+1] && !d.IsAtZeroSince(use.time, a.Times[i+1]) {
			a.Verdicts = a.everyVerdict()
			a.Verdicts[i].Estimated = true
		}
	}
}

// IsAtZeroSince reports whether the register has been exchanged for one at zero between two times.
func (d *Declaration) IsAtZeroSince(from, to int64) bool {
	return slices.ContainsFunc(d.exchangesIn(from, to), beginsAtZero)
}

func beginsAtZero(e Exchange) bool { return e.Initial == 0 }

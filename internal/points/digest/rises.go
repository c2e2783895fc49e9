package digest

import (
	"math"

	"meterline/internal/points/run"
)

// Nearly every change of a register is use, which findStops would show by working out its pace. This file shows the same for
// many at once. The pace of a change is at least the second fastest of those within paceReach. So if three of some neighbouring
// changes are fast enough for the steepest of them all, each has two others that vouch for it.

const (
	vouchers = 3
	// vouchingSlack is far more than rounding, so that nothing is passed which the pace would just fail.
	vouchingSlack = 1 + 1e-9
)

// plainUntil returns how far after change k, and short of last, all changes are sure to be rises of at most so many times their pace.
// It has looked as far as tried.
func (l *levels) plainUntil(k, last int, enough float64) (end, tried int) {
	steepest := 0.0
	for end = k; end < min(k+paceReach, last) && !l.suspect[end]; end++ {
		from, to := l.change(end)
		if from.value == 0 || to.value < from.value {
			break
		}
		steepest = steeper(steepest, to.value-from.value, from.time, to.time)
	}
	if end-k >= vouchers && vouchFor(cut(l.Points, l.first(k), l.first(end)+1), steepest/enough) {
		return end, end
	}
	return k, end
}

// steeper returns the greater of a rate and that of a rise.
func steeper(rate, rise float64, from, to int64) float64 {
	if rise <= rate*shortestStep {
		return rate
	}
	return max(rate, rise/max(between(from, to), shortestStep))
}

// vouchFor reports whether enough changes among some rising readings show a rate. The first reading must begin a level.
func vouchFor(p run.Points, rate float64) bool {
	const least, most = 1e-200, 1e200 // beyond which products may round by more than the slack
	found, since := 0, 0
	for i := 1; i < len(p.Values) && found < vouchers && least < rate && rate < most; i++ {
		if rise := p.Values[i] - p.Values[since]; rise > 0 {
			if rise >= rate*vouchingSlack*between(p.Times[since], p.Times[i]) {
				found++
			}
			since = i
		}
	}
	return found == vouchers
}

// onlyRises is a quick way to tell that some readings have no break, with no need for their levels. If it reports false they still may have none.
func onlyRises(p run.Points) bool {
	last := len(p.Values) - 1
	if last < vouchers || p.Values[0] <= 0 {
		return false
	}
	for next := 0; next < last; next += paceReach {
		// The last stretch reaches back, or it might have too few changes.
		first := max(min(next, last-paceReach), 0)
		end := min(first+paceReach, last)
		steepest, flat, previous := 0.0, 0.0, p.Values[first]
		for i, value := range p.Values[first+1 : end+1] {
			// One test finds a fall too, whose sign makes its bits the greater.
			if rise := value - previous; math.Float64bits(rise) > math.Float64bits(flat) {
				if rise < 0 {
					return false
				}
				// Twice what is needed spares most of the later looks.
				steepest = max(steepest, 2*steeper(0, rise, p.Times[first+i], p.Times[first+i+1]))
				flat = steepest * shortestStep
			}
			previous = value
		}
		// The first level may have begun earlier, so that its rise is slower than it looks.
		begins := first + 1
		for begins < end && p.Values[begins] == p.Values[first] {
			begins++
		}
		if !vouchFor(cut(p, begins, end+1), steepest/heavyPace) {
			return false
		}
	}
	return true
}

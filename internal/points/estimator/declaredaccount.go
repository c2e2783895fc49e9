package estimator

import (
	"math"
	"slices"

	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// A declared register's steps are plain arithmetic. A step that the declaration does not explain, such as a
// fall that is no rollover, is left to accountOf and marked. So may the step on each side be, as either reading may be false.

// Account judges the steps after reading settled, by what is declared and otherwise by accountOf.
// inOneBucket says whether it would matter how growth is spread between two times.
func (d *Declaration) Account(p run.Points, settled int, inOneBucket func(from, to int64) bool) Account {
	if d.Kind == declared.Load || d.SaysNothing() {
		a := accountOf(p, settled, inOneBucket)
		if d.Kind == declared.Load {
			a.Verdicts = a.everyVerdict()
			a.estimate(keys.MinTime, keys.MaxTime)
		}
		return a
	}
	own := Account{Points: d.readable(p, settled)}
	if own.Verdicts = d.steps(own.Points); d.MaxRate > 0 {
		d.doubtSteep(&own)
	}
	var sizes *Levels
	if d.MaxRate == 0 || d.IsNet() {
		sizes = own.sizes()
	}
	if d.MaxRate == 0 {
		d.doubtLeaps(&own, sizes)
	}
	if d.Top > 0 {
		d.estimateOtherWays(&own, sizes)
	}
	if !slices.ContainsFunc(own.Verdicts, func(v Verdict) bool { return v.Doubtful }) {
		return own
	}
	if own.estimateExcursions(&own); d.Resets != nil {
		d.estimateAroundFalls(&own)
	}
	guess := accountOf(own.Points, settled, inOneBucket)
	if own.estimateBesideDoubts(&guess); d.IsNet() {
		own.guessSigned(sizes)
		return own
	}
	return d.mended(&own, guess)
}

// SaysNothing reports whether a register's steps are all left to the estimator.
func (d *Declaration) SaysNothing() bool { return d.Kind == "" && len(d.Exchanges) == 0 }

// longestOpenRun bounds the impossible values that are missed while their end has yet to come, so that booking can go on.
const longestOpenRun = 1 << 16

// readable counts as missed each run of values that a register cannot show, if they are one placeholder, or if it moves on as usual across them.
// Any other may be true, and the top wrong.
func (d *Declaration) readable(p run.Points, settled int) run.Points {
	if !slices.ContainsFunc(p.Values[settled:], func(value float64) bool { return !d.canRead(value) }) {
		return p
	}
	var kept run.Points
	keep := func(from, to int) {
		kept.Times, kept.Values = append(kept.Times, p.Times[from:to]...), append(kept.Values, p.Values[from:to]...)
	}
	// A step that has been booked ends at reading settled.
	first, n := settled+oneIf(settled > 0), len(p.Times)
	for keep(0, first); first < n; {
		end, oneValue := first, true
		for ; end < n && !d.canRead(p.Values[end]); end++ {
			oneValue = oneValue && p.Values[end] == p.Values[first]
		}
		end = max(end, first+1)
		movesOn := func() bool { return 0 < first && end < n && d.subtract(p.At(first-1), p.At(end)).Growth != 0 }
		if d.canRead(p.Values[first]) || end == n && end-first > longestOpenRun || !oneValue && !movesOn() {
			keep(first, end)
		}
		first = end
	}
	if len(kept.Times) == 0 {
		return p.Cut(0, 1)
	}
	return kept
}

// steps returns what each step comes to. It is doubtful where the declaration does not explain it.
func (d *Declaration) steps(p run.Points) []Verdict {
	verdicts := make([]Verdict, len(p.Times)-1)
	for i, next := 0, int64(keys.MinTime); i < len(verdicts); i++ {
		from, to := p.At(i), p.At(i+1)
		if next < from.Time {
			next = d.nextBreak(from.Time)
		}
		if next <= to.Time {
			verdicts[i] = d.Step(from, to)
		} else if verdicts[i] = d.subtract(from, to); !verdicts[i].Doubtful && verdicts[i].Growth != to.Value-from.Value {
			verdicts[i].Kind = Rollover
		}
	}
	return verdicts
}

// nextBreak returns the time of the first exchange or reset that is not before t.
func (d *Declaration) nextBreak(t int64) (next int64) {
	if next = keys.MaxTime; d.Resets != nil {
		_, next = d.Resets.Around(timeline.Before(t, 1))
	}
	if later := d.exchangesIn(t, next); len(later) > 0 {
		return later[0].Time
	}
	return next
}

// sizes returns a register that moves as far at each step, but only ever up. A step that the next one undoes shows no pace.
// Nor do those near a wild fall or rollover, or the leaps among false readings would pass for each other's pace.
func (a *Account) sizes() *Levels {
	values := make([]float64, len(a.Times))
	values[0] = math.SmallestNonzeroFloat64
	for i, v := range a.Verdicts {
		values[i+1] = min(values[i]+math.Abs(v.Growth), math.MaxFloat64)
	}
	l := LevelsOf(run.Points{Times: a.Times, Values: values})
	for k := 1; k+1 < l.Len(); k++ {
		if out, back := a.Verdicts[l.Last(k-1)].Growth, a.Verdicts[l.Last(k)].Growth; math.Abs(out+back)*HeavyPace < math.Abs(out) {
			l.suspect[k-1], l.suspect[k] = inItself, inItself
		}
	}
	if l.findRises(); len(l.rises) == 0 {
		return l
	}
	a.discountExcursions(l)
	habit := l.habit()
	exports := a.discountFits(l, habit)
	for k := range l.Len() - 1 {
		if at := a.Times[l.Last(k)]; a.fallsWildly(l, k, habit) && !exports.Meet(at, at+1) {
			l.suspectNear(k)
		}
	}
	return l
}

// fallsWildly reports whether change k is a fall or rollover far beyond the steps near it. A declared reset under a load is neither.
// One that the declaration explains, such as an export at noon, may also be as great as is the register's habit.
func (a *Account) fallsWildly(l *Levels, k int, habit Pace) bool {
	i := l.Last(k)
	v := &a.Verdicts[i]
	if a.Values[i+1] > a.Values[i] && v.Kind != Rollover || v.Kind == InLegs && a.isPartOfALoad(i) {
		return false
	}
	from, to := l.change(k)
	usual := l.atLeastUsual(Pace{}, l.sightOf(k), k, timeline.Between(from.Time, to.Time)).expected(from, to)
	if !v.Doubtful {
		usual = max(usual, habit.expected(from, to))
	}
	return to.Value-from.Value > HeavyPace*usual
}

// isPartOfALoad reports whether step i is use like the next, or like the two before. A false reading at a reset makes just one before it alike.
func (a *Account) isPartOfALoad(i int) bool {
	alike := func(near int) bool {
		return 0 <= near && near < len(a.Verdicts) && !a.Verdicts[near].Doubtful && a.Verdicts[i].Growth <= HeavyPace*a.Verdicts[near].Growth
	}
	return alike(i) && (alike(i+1) || alike(i-1) && alike(i-2))
}

// estimateOtherWays marks the steps that leave time for a longer way round the top. With no greatest rate, a silence is judged by the pace.
func (d *Declaration) estimateOtherWays(a *Account, sizes *Levels) {
	for i := range a.Verdicts {
		v, from, to := &a.Verdicts[i], a.At(i), a.At(i+1)
		most, longer := d.mostBetween(from, to), d.Top+v.Growth
		if d.MaxRate == 0 && d.SilenceAfter(a.Times, i) {
			most = PlainPace * sizes.Pace(sizes.Of(i), 0).expected(from, to)
		}
		if d.IsNet() {
			longer = d.Top - math.Abs(v.Growth)
		}
		v.Estimated = v.Estimated || most > 0 && longer <= most
	}
}

// doubtLeaps stands in for a greatest rate. A step that would be too steep for an undeclared register is no surer for a declaration of another fact.
// Nor is a step round the top that spans a silence, or is wide and heavy use, since a new meter gives the same.
func (d *Declaration) doubtLeaps(a *Account, sizes *Levels) {
	for k := range sizes.Len() - 1 {
		i := sizes.Last(k)
		v := &a.Verdicts[i]
		if v.Kind != Rollover && sizes.LikeTheLast(k, HeavyPace) {
			continue
		}
		m, wide := a.meaningAt(sizes, i, v.Growth), math.Abs(v.Growth)*smallShare > d.Top
		if m.Doubtful || v.Kind == Rollover && (wide && m.cost > 0 || d.SilenceAfter(a.Times, i)) {
			v.Doubtful = true
		}
	}
}

// meaningAt judges a growth in the step after reading i, by its size alone.
func (a *Account) meaningAt(sizes *Levels, i int, growth float64) Meaning {
	pace := sizes.Pace(sizes.Of(i), PlainPace)
	register := math.Abs(a.Values[i])
	if pace.alone {
		// A fall is as steep as the rise that would undo it.
		register = min(register, math.Abs(a.Values[i]+growth))
	}
	return pace.meaningOfRise(math.Abs(growth), register, pace.expected(a.At(i), a.At(i+1)))
}

// estimateBesideDoubts marks the change on each side of a doubtful step, and the standstill between them, as far as LeastSight.
// Where the guess shares the doubt, it marks only what the guess does, or a true declaration would cost a measured figure.
func (a *Account) estimateBesideDoubts(guess *Account) {
	n := len(a.Verdicts)
	for _, way := range [...]struct{ first, by int }{{0, 1}, {n - 1, -1}} {
		for i, doubt, beside, shared := way.first, 0, false, false; 0 <= i && i < n; i += way.by {
			v, first, last := &a.Verdicts[i], min(i, doubt), max(i, doubt)
			beside = beside && (last-first <= LeastSteps || uint64(a.Times[last+1]-a.Times[first]) <= LeastSight)
			v.Estimated = v.Estimated || beside && (!shared || !guess.vouchesFor(a.Times[i], a.Times[i+1]))
			if beside = v.Doubtful || beside && a.Values[i] == a.Values[i+1]; v.Doubtful {
				doubt, shared = i, !guess.vouchesFor(a.Times[i], a.Times[i+1])
			}
		}
	}
}

// vouchesFor reports whether it has a step between two times that is surely use.
func (a *Account) vouchesFor(from, to int64) bool {
	i, found := slices.BinarySearch(a.Times, from)
	return found && i+1 < len(a.Times) && a.Times[i+1] == to && a.SurelyUse(i)
}

// guessSigned gives each doubtful step of a net register what a rise of its size would get, since a fall says nothing there.
func (a *Account) guessSigned(sizes *Levels) {
	for i := range a.Verdicts {
		if v := &a.Verdicts[i]; v.Doubtful && v.Kind != InLegs {
			if v.Kind == Unknown {
				v.Growth = a.Values[i+1] - a.Values[i]
			}
			v.Growth = math.Copysign(a.meaningAt(sizes, i, v.Growth).Growth, v.Growth)
		}
	}
}

// mended returns own, with the guess's steps in place of those that are marked. A guess knows
// of no exchange or reset, so a step with the first always stays, and one with the second unless it is beside a doubt.
func (d *Declaration) mended(own *Account, guess Account) Account {
	n := len(own.Times)
	both := newAccount(n, guess.Stops)
	add := func(i int, v Verdict) {
		both.Times, both.Values, both.Verdicts = append(both.Times, own.Times[i]), append(both.Values, own.Values[i]), append(both.Verdicts, v)
	}
	i := 0
	for k := range len(guess.Times) - 1 {
		end, _ := slices.BinarySearch(own.Times, guess.Times[k+1])
		marked := slices.ContainsFunc(own.Verdicts[i:end], func(v Verdict) bool { return v.Estimated || v.Doubtful && v.Kind != InLegs })
		if marked && len(d.exchangesIn(own.Times[i], own.Times[end])) == 0 {
			v := guess.Verdict(k)
			v.Estimated = true
			add(i, v)
			i = end
		}
		for ; i < end; i++ {
			add(i, own.Verdicts[i])
		}
	}
	add(i, Verdict{})
	both.Verdicts = both.Verdicts[:len(both.Verdicts)-1]
	return both
}

package digest

import (
	"math"
	"slices"

	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A declared register's steps are plain arithmetic. A step that the declaration does not explain, such as a
// fall that is no rollover, is left to accountOf and marked. So is the step on each side, as either reading may be false.

// account is accountOf, with what is declared.
func (d *declaration) account(p run.Points, settled int, inOneBucket func(from, to int64) bool) account {
	if d.Kind == declared.Load || d.saysNothing() {
		a := accountOf(p, settled, inOneBucket)
		if d.Kind == declared.Load {
			a.verdicts = a.everyVerdict()
			a.estimate(keys.MinTime, keys.MaxTime)
		}
		return a
	}
	own := account{Points: d.readable(p, settled)}
	own.verdicts = d.steps(own.Points)
	var sizes *levels
	if d.MaxRate == 0 || d.isNet() {
		sizes = own.sizes()
	}
	if d.MaxRate == 0 {
		d.doubtLeaps(&own, sizes)
	}
	if d.Top > 0 {
		d.estimateOtherWays(&own, sizes)
	}
	if !slices.ContainsFunc(own.verdicts, func(v verdict) bool { return v.doubtful }) {
		return own
	}
	if own.estimateExcursions(&own); d.resets != nil {
		d.estimateAroundFalls(&own)
	}
	if own.estimateBesideDoubts(); d.isNet() {
		own.guessSigned(sizes)
		return own
	}
	return d.mended(&own, accountOf(own.Points, settled, inOneBucket))
}

// saysNothing reports whether a register's steps are all left to the estimator.
func (d *declaration) saysNothing() bool { return d.Kind == "" && len(d.exchanges) == 0 }

// readable counts as missed a lone value that a register cannot show, if it moves on as usual across it.
func (d *declaration) readable(p run.Points, settled int) run.Points {
	if !slices.ContainsFunc(p.Values[settled:], func(value float64) bool { return !d.canRead(value) }) {
		return p
	}
	var kept register
	for i, value := range p.Values {
		if d.canRead(value) || i <= settled || i+1 == len(p.Values) || d.subtract(readingAt(p, i-1), readingAt(p, i+1)).growth == 0 {
			kept.add(p.Times[i], value)
		}
	}
	return kept.readings
}

// steps returns what each step comes to. It is doubtful where the declaration does not explain it.
func (d *declaration) steps(p run.Points) []verdict {
	verdicts := make([]verdict, len(p.Times)-1)
	for i, next := 0, int64(keys.MinTime); i < len(verdicts); i++ {
		from, to := readingAt(p, i), readingAt(p, i+1)
		if next < from.time {
			next = d.nextBreak(from.time)
		}
		if next <= to.time {
			verdicts[i] = d.step(from, to)
		} else if verdicts[i] = d.subtract(from, to); !verdicts[i].doubtful && verdicts[i].growth != to.value-from.value {
			verdicts[i].kind = rolledOver
		}
	}
	return verdicts
}

// nextBreak returns the time of the first exchange or reset that is not before t.
func (d *declaration) nextBreak(t int64) (next int64) {
	if next = keys.MaxTime; d.resets != nil {
		_, next = d.resets.Around(before(t, 1))
	}
	if later := d.exchangesIn(t, next); len(later) > 0 {
		return later[0].Time
	}
	return next
}

// sizes returns a register that moves as far at each step, but only ever up. A step that the next one undoes shows no pace.
// Nor do those near a wild fall or rollover, or the leaps among false readings would pass for each other's pace.
func (a *account) sizes() *levels {
	values := make([]float64, len(a.Times))
	values[0] = math.SmallestNonzeroFloat64
	for i, v := range a.verdicts {
		values[i+1] = min(values[i]+math.Abs(v.growth), math.MaxFloat64)
	}
	l := levelsOf(run.Points{Times: a.Times, Values: values})
	for k := 1; k+1 < l.count(); k++ {
		if out, back := a.verdicts[l.last(k-1)].growth, a.verdicts[l.last(k)].growth; math.Abs(out+back)*heavyPace < math.Abs(out) {
			l.suspect[k-1], l.suspect[k] = true, true
		}
	}
	if l.findRises(); len(l.rises) == 0 {
		return l
	}
	a.discountExcursions(l)
	habit := l.habit()
	exports := a.discountFits(l, habit)
	for k := range l.count() - 1 {
		if at := a.Times[l.last(k)]; a.fallsWildly(l, k, habit) && !exports.meet(at, at+1) {
			l.suspectNear(k)
		}
	}
	return l
}

// fallsWildly reports whether change k is a fall or rollover far beyond the steps near it. A declared reset under a load is neither.
// One that the declaration explains, such as an export at noon, may also be as great as is the register's habit.
func (a *account) fallsWildly(l *levels, k int, habit pace) bool {
	i := l.last(k)
	v := &a.verdicts[i]
	if a.Values[i+1] > a.Values[i] && v.kind != rolledOver || v.kind == inLegs && a.isPartOfALoad(i) {
		return false
	}
	from, to := l.change(k)
	usual := l.atLeastUsual(pace{}, k, between(from.time, to.time)).expected(from, to)
	if !v.doubtful {
		usual = max(usual, habit.expected(from, to))
	}
	return to.value-from.value > heavyPace*usual
}

// isPartOfALoad reports whether step i is use like the next, or like the two before. A false reading at a reset makes just one before it alike.
func (a *account) isPartOfALoad(i int) bool {
	alike := func(near int) bool {
		return 0 <= near && near < len(a.verdicts) && !a.verdicts[near].doubtful && a.verdicts[i].growth <= heavyPace*a.verdicts[near].growth
	}
	return alike(i) && (alike(i+1) || alike(i-1) && alike(i-2))
}

// estimateOtherWays marks the steps that leave time for a longer way round the top. With no greatest rate, a silence is judged by the pace.
func (d *declaration) estimateOtherWays(a *account, sizes *levels) {
	for i := range a.verdicts {
		v, from, to := &a.verdicts[i], readingAt(a.Points, i), readingAt(a.Points, i+1)
		most, longer := d.mostBetween(from, to), d.Top+v.growth
		if d.MaxRate == 0 && d.silenceAfter(a.Times, i) {
			most = plainPace * sizes.pace(sizes.of(i), 0).expected(from, to)
		}
		if d.isNet() {
			longer = d.Top - math.Abs(v.growth)
		}
		v.estimated = v.estimated || most > 0 && longer <= most
	}
}

// doubtLeaps stands in for a greatest rate. A step that would be too steep for an undeclared register is no surer for a declaration of another fact.
// Nor is a step round the top that spans a silence, or is wide and heavy use, since a new meter gives the same.
func (d *declaration) doubtLeaps(a *account, sizes *levels) {
	for k := range sizes.count() - 1 {
		i := sizes.last(k)
		v := &a.verdicts[i]
		if v.kind != rolledOver && sizes.likeTheLast(k, heavyPace) {
			continue
		}
		m, wide := a.meaningAt(sizes, i, v.growth), math.Abs(v.growth)*smallShare > d.Top
		if m.doubtful || v.kind == rolledOver && (wide && m.cost > 0 || d.silenceAfter(a.Times, i)) {
			v.doubtful, sizes.suspect[k] = true, true
		}
	}
}

// meaningAt judges a growth in the step after reading i, by its size alone.
func (a *account) meaningAt(sizes *levels, i int, growth float64) meaning {
	pace := sizes.pace(sizes.of(i), plainPace)
	register := math.Abs(a.Values[i])
	if pace.alone {
		// A fall is as steep as the rise that would undo it.
		register = min(register, math.Abs(a.Values[i]+growth))
	}
	return pace.meaningOfRise(math.Abs(growth), register, pace.expected(readingAt(a.Points, i), readingAt(a.Points, i+1)))
}

// estimateBesideDoubts marks the change on each side of a doubtful step, and the standstill between them.
func (a *account) estimateBesideDoubts() {
	n := len(a.verdicts)
	for _, way := range [...]struct{ first, by int }{{0, 1}, {n - 1, -1}} {
		for i, beside := way.first, false; 0 <= i && i < n; i += way.by {
			v := &a.verdicts[i]
			v.estimated = v.estimated || beside
			beside = v.doubtful || beside && a.Values[i] == a.Values[i+1]
		}
	}
}

// guessSigned gives each doubtful step of a net register what a rise of its size would get, since a fall says nothing there.
func (a *account) guessSigned(sizes *levels) {
	for i := range a.verdicts {
		if v := &a.verdicts[i]; v.doubtful && v.kind != inLegs {
			if v.kind == usedMeter {
				v.growth = a.Values[i+1] - a.Values[i]
			}
			v.growth = math.Copysign(a.meaningAt(sizes, i, v.growth).growth, v.growth)
		}
	}
}

// mended returns own, with the guess's steps in place of those that are marked. A guess knows
// of no exchange or reset, so a step with the first always stays, and one with the second unless it is beside a doubt.
func (d *declaration) mended(own *account, guess account) account {
	n := len(own.Times)
	both := newAccount(n, guess.stops)
	add := func(i int, v verdict) {
		both.Times, both.Values, both.verdicts = append(both.Times, own.Times[i]), append(both.Values, own.Values[i]), append(both.verdicts, v)
	}
	i := 0
	for k := range len(guess.Times) - 1 {
		end, _ := slices.BinarySearch(own.Times, guess.Times[k+1])
		marked := slices.ContainsFunc(own.verdicts[i:end], func(v verdict) bool { return v.estimated || v.doubtful && v.kind != inLegs })
		if marked && len(d.exchangesIn(own.Times[i], own.Times[end])) == 0 {
			v := guess.verdict(k)
			v.estimated = true
			add(i, v)
			i = end
		}
		for ; i < end; i++ {
			add(i, own.verdicts[i])
		}
	}
	add(i, verdict{})
	both.verdicts = both.verdicts[:len(both.verdicts)-1]
	return both
}

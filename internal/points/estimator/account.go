package estimator

import (
	"math"
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// An account of a register says which of its readings are false, and what each step between the others means.
// The one of least cost is booked. Wherever another costs hardly more and gives other figures, it is in doubt.
//
// Accounts differ only around a break, which is a change that is not plain use. So they are
// the paths through a small graph, whose stops are the levels near a break.

// What false readings cost, beside the meaning of the step across them.
const (
	// costFalse is for each run of them. Unless they are zeros, costRunningOn is for each of its next few readings.
	costFalse, costRunningOn = 17, 4
	// rebateAtRollover is for zeros across one, where true readings are zero or near it too.
	rebateAtRollover = 8
	// costNoLeap is for each end at which they join the true readings as plain use would.
	costNoLeap = 12
	// costSmallRegister is for one that holds only a few steps' worth, as it does if it is reset often.
	costSmallRegister = 8
	// costFrozen is for an unusual standstill after which the register leaps to where it would be, and costFrozenMaybe for any other
	// after which it is where it could be.
	costFrozen, costFrozenMaybe = 30, 36
	// costOpenZeros is for zeros whose other end is out of sight.
	costOpenZeros = 24
)

const (
	// longestFalse bounds a stretch of false readings, unless they are zeros. A register that runs for longer is believed.
	longestFalse = float64(Margin)
	// BreakReach is how many levels on each side of a break are stops, and maxPassed how many stops one step may pass over.
	BreakReach, maxPassed = 3, 32
	// A series is no register if it slips over maxSlips times, and in over a slipShare-th of its changes.
	maxSlips, slipShare = 128, 8
	// maxFalseCost ends the search in a series that is no register, where it is repeated at every reading.
	maxFalseCost = 6 * costFalse
)

// Account is a register's true readings, and what each step after one counts as.
type Account struct {
	run.Points
	// Verdicts is nil if every step is use, or if the series is no register.
	Verdicts []Verdict
	// AsRead is set for a series that is no register, such as a voltage. It has the values before any dip was raised.
	AsRead []float64
	// Stops counts the places where others were weighed.
	Stops int
}

// newAccount has room for so many readings.
func newAccount(readings, stops int) Account {
	p := run.Points{Times: make([]int64, 0, readings), Values: make([]float64, 0, readings)}
	return Account{Points: p, Verdicts: make([]Verdict, 0, readings), Stops: stops}
}

// Verdict returns what the step after reading i counts as.
func (a *Account) Verdict(i int) Verdict {
	switch {
	case a.Verdicts != nil:
		return a.Verdicts[i]
	case a.AsRead == nil:
		return Verdict{Growth: a.Values[i+1] - a.Values[i]}
	}
	v := UnknownGrowth
	if rise := a.Values[i+1] - a.Values[i]; rise >= 0 && run.Finite(rise) {
		v = Verdict{Growth: rise, Doubtful: true}
	}
	v.Estimated = isBesideAFall(a.AsRead, a.Values, i)
	return v
}

// IsAllUse reports whether every step is plain subtraction.
func (a *Account) IsAllUse() bool { return a.Verdicts == nil && a.AsRead == nil }

func (a *Account) everyVerdict() []Verdict {
	if a.Verdicts != nil {
		return a.Verdicts
	}
	all := make([]Verdict, len(a.Times)-1)
	for i := range all {
		all[i] = a.Verdict(i)
	}
	return all
}

// SurelyUse reports whether the step after reading i is.
func (a *Account) SurelyUse(i int) bool {
	return a.IsAllUse() || a.Verdicts != nil && a.Verdicts[i].Kind == Use && !a.Verdicts[i].Doubtful && !a.Verdicts[i].Estimated
}

type stop struct {
	level int
	// breaks says that the change after it is a break.
	breaks bool
	// rest is the least cost from here to the end, which begins with best.
	rest int
	best passage
	// pace is that of the change after it, if the next level is a stop too.
	pace Pace
}

// passage leads to a later stop, from one true reading to another. Unless it is plain, those between are false.
type passage struct {
	Meaning
	from, to, stop int
	plain          bool
}

type accounts struct {
	*Levels
	// settled is the reading up to which all are known to be true.
	settled int
	stops   []stop
}

// likeliestAccount is accountOf for readings with no dips. It leaves their falls to be marked.
func likeliestAccount(p run.Points, settled int, inOneBucket func(from, to int64) bool) Account {
	a := accounts{Levels: LevelsOf(p), settled: settled}
	if a.findStops(); a.stops == nil {
		return Account{Points: p}
	}
	for at := len(a.stops) - 2; at >= 0; at-- {
		s := &a.stops[at]
		if s.rest = math.MaxInt; a.stops[at+1].level == s.level+1 {
			s.pace = a.Pace(s.level, 0)
		}
		a.eachPassage(at, func(p passage) {
			if cost := p.cost + a.stops[p.stop].rest; cost < s.rest {
				s.rest, s.best = cost, p
			}
		})
	}
	best := a.cheapest()
	dispute := func(from, to int64, sameGrowth bool) {
		if !sameGrowth || !inOneBucket(from, to) {
			best.doubt(from, to)
		}
	}
	a.eachDispute(dispute)
	a.eachLoneSuspect(dispute)
	a.eachUnclearFall(best.doubt)
	a.eachUnclearRollover(best.doubt)
	a.eachRestartBesideATop(best.doubt)
	a.eachUnclearLeap(&best, best.doubt)
	a.eachSharedPassage(inOneBucket, best.estimate)
	return best
}

func (a *Account) doubt(from, to int64) {
	for i, _ := slices.BinarySearch(a.Times, from); i < len(a.Verdicts) && a.Times[i] < to; i++ {
		a.Verdicts[i].Doubtful = true
	}
}

func (a *Account) estimate(from, to int64) {
	next, _ := slices.BinarySearch(a.Times, from+1)
	for i := max(next-1, 0); i < len(a.Verdicts) && a.Times[i] < to; i++ {
		a.Verdicts[i].Estimated = true
	}
}

// eachSharedPassage gives the times of the steps that pass over readings, and are shared between buckets.
func (a *accounts) eachSharedPassage(inOneBucket func(from, to int64) bool, take func(from, to int64)) {
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		if p := a.stops[at].best; !p.plain && p.to > p.from+1 && !inOneBucket(a.Times[p.from], a.Times[p.to]) {
			take(a.Times[p.from], a.Times[p.to])
		}
	}
}

// isNoRegister reports whether a series often falls by half or less. Weighing its accounts would take long, and decide nothing.
func isNoRegister(values []float64) bool {
	levels, slips := 1, 0
	for i := 1; i < len(values); i++ {
		last, value := values[i-1], values[i]
		levels, slips = levels+oneIf(value != last), slips+oneIf(value < last)&oneIf(value >= last/2)
	}
	return slips > maxSlips && slips*slipShare > levels
}

// findStops finds none if there is no break.
func (a *accounts) findStops() {
	// Heavy use is no break in a register that never falls, since no reading could be false.
	enough, worst := float64(PlainPace), 0
	if !a.everFell {
		enough, worst = HeavyPace, costHeavyUse
	}
	first, last := a.Of(a.settled), a.Len()-1
	for k, tried := max(first, 0), 0; k < last; k++ {
		if end := k; k >= tried {
			if end, tried = a.plainUntil(end, last, enough); end > k {
				k = end - 1
				continue
			}
		}
		if !a.Falls(k) {
			if a.LikeTheLast(k, enough) && a.Value(k) != 0 {
				continue
			}
			pace := a.Pace(k, enough)
			// With no pace it goes by the register's size, but the missing readings may show one.
			if unsure := a.partial && (pace.alone || pace.expected(a.change(k)) == 0); !unsure && pace.Likeliest(a.change(k)).cost <= worst && !a.silentAtZero(k) {
				continue
			}
		}
		if a.stops == nil {
			a.stops = []stop{{level: first}}
		}
		for level := max(k-BreakReach, a.stops[len(a.stops)-1].level+1); level <= min(k+1+BreakReach, last); level++ {
			a.stops = append(a.stops, stop{level: level})
		}
		newest := len(a.stops) - 1
		a.stops[newest-(a.stops[newest].level-k)].breaks = true
	}
	if a.stops != nil && a.stops[len(a.stops)-1].level < last {
		a.stops = append(a.stops, stop{level: last})
	}
}

// silentAtZero reports whether change k leads from zero over a silence, which is how false zeros often end.
func (a *accounts) silentAtZero(k int) bool {
	return a.Value(k) == 0 && cadence.SilenceAfter(a.Times, a.Last(k))
}

// eachPassage gives the ways on from a stop other than the last.
func (a *accounts) eachPassage(at int, take func(passage)) {
	k, next, end := a.stops[at].level, a.stops[at+1].level, len(a.stops)-1
	if !a.stops[at].breaks {
		take(passage{Meaning{Verdict: Verdict{Growth: a.Value(next) - a.Value(k)}}, a.Last(k), a.First(next), at + 1, true})
	}
	if next > k+1 {
		return
	}
	pace, small := a.stops[at].pace, 0
	if a.Value(k) <= HeavyPace*pace.expected(a.change(k)) {
		small = costSmallRegister
	}
	across := func(from, stop, cost int) {
		to := a.First(a.stops[stop].level)
		all, n := pace.meanings(a.At(from), a.At(to))
		for _, m := range all[:n] {
			if stop == at+2 && m.Kind == Rollover && a.Value(k+1) == 0 {
				m.cost -= rebateAtRollover
			}
			if m.cost += cost; stop == at+1 || a.couldBeFalse(at, stop, m.Verdict, small > 0) {
				take(passage{Meaning: m, from: from, to: to, stop: stop})
			}
		}
	}
	a.eachFalseStretch(at, func(stop, cost int) { across(a.Last(k), stop, cost+small) })
	if !a.stops[at].breaks {
		return
	}
	if a.silentAtZero(k) && pace.Likeliest(a.change(k)).cost == 0 {
		across(a.Last(k), at+1, costHeavyUse)
	} else {
		across(a.Last(k), at+1, 0)
	}
	if cost, could := a.costOfFreezing(k, pace); could {
		across(a.First(k), at+1, cost)
	}
	if open := (Meaning{UnknownGrowth, costOpenZeros}); at == 0 && a.Value(k) == 0 {
		take(passage{Meaning: open, from: a.settled, to: a.First(next), stop: 1})
	} else if at+1 == end && a.Value(next) == 0 {
		take(passage{Meaning: open, from: a.Last(k), to: a.Last(next), stop: end})
	}
}

// eachFalseStretch gives the stops that could be the next true one after false readings, and what those cost.
// They begin and end near a break, and the register falls to or from them.
func (a *accounts) eachFalseStretch(at int, take func(stop, cost int)) {
	start, cost, readings := a.stops[at].level+1, 0, 0
	lastBreak, fell := start-1, a.Falls(start-1)
	if !a.stops[at].breaks {
		cost = costNoLeap
	}
	for passed := at + 1; passed+1 < len(a.stops) && passed-at <= maxPassed && cost < maxFalseCost; passed++ {
		before, s, next := &a.stops[passed-1], &a.stops[passed], a.stops[passed+1].level
		zeros := a.Value(s.level) == 0 && next == s.level+1
		if !zeros && timeline.Between(a.Times[a.First(start)], a.Times[a.Last(next-1)]) > longestFalse {
			return
		}
		if passed == at+1 || before.breaks || a.Value(before.level) == 0 {
			cost, readings = cost+costFalse, 0
		}
		if !zeros {
			more := min(readings+a.First(next)-a.First(s.level), 1+BreakReach)
			cost, readings = cost+costRunningOn*(more-max(readings, 1)), more
		}
		if s.breaks {
			lastBreak, fell = s.level, fell || a.Falls(s.level)
		}
		switch {
		case lastBreak < start && !a.stops[at].breaks && s.level-start >= BreakReach:
			return
		case !fell:
		case s.breaks || zeros:
			take(passed+1, cost)
		case next-lastBreak <= 1+BreakReach:
			take(passed+1, cost+costNoLeap)
		}
	}
}

// couldBeFalse reports whether a step could pass over the readings between two stops. Unless they are zeros,
// the register must be back on its course, which none of them lies on, and must not have counted up from near zero meanwhile. Few are needed to explain away a new meter as a rollover.
func (a *accounts) couldBeFalse(at, end int, v Verdict, small bool) bool {
	k, next := a.stops[at].level, a.stops[end].level
	from, to := a.Value(k), a.Value(next)
	switch {
	case next == k+2 && a.Value(k+1) == 0:
		return true
	case from == 0, to == 0, next > k+2 && !a.Falls(k) && a.justRestarted(k), !v.GoesOn(), v.Kind == Rollover && a.First(next)-a.First(k+1) > cadence.Lead:
		return false
	}
	onCourse := func(low, high float64) bool {
		if v.Kind == Rollover {
			return from < high && low < capacity(from) || 0 < high && low < to
		}
		return from < high && low < to
	}
	// Each run of plain use among them rises from low to high.
	for first := at + 1; first < end; first++ {
		low := a.Value(a.stops[first].level)
		for first+1 < end && !a.stops[first].breaks {
			first++
		}
		high := a.Value(a.stops[first].level)
		if countsUp := high <= a.Value(k) && high > 2*low && (high-low)*smallShare > a.Value(k); countsUp || small && low == 0 || onCourse(low, high) {
			return false
		}
	}
	return true
}

// justRestarted reports whether the register fell by over half shortly before a level, and has stayed low. A leap
// from there and a fall back are what a burst of use and the next reset look like.
func (a *accounts) justRestarted(k int) bool {
	for earlier, first := k-1, max(k-cadence.Context, a.sightOf(k).first); earlier >= first; earlier-- {
		if a.Falls(earlier) {
			return a.Value(k) < a.Value(earlier)/2
		}
	}
	return false
}

// costOfFreezing is for the register having stuck at a level while the meter ran on.
func (a *accounts) costOfFreezing(k int, pace Pace) (cost int, could bool) {
	since, to := a.At(a.First(k)), a.At(a.First(k+1))
	rise := to.Value - since.Value
	if a.First(k) < a.settled || a.First(k) == a.Last(k) || !a.standsBriefly(k) || since.Value == 0 || rise < 0 || rise > PlainPace*pace.expected(since, to) {
		return 0, false
	}
	length := timeline.Between(since.Time, to.Time)
	if mean, longest := a.waits(k, pace); rise > PlainPace*mean*length || length < cadence.Reach*longest {
		return costFrozenMaybe, true
	}
	return costFrozen, true
}

// cheapest returns the account of least cost.
func (a *accounts) cheapest() Account {
	n := len(a.Times)
	best := newAccount(n, len(a.stops))
	next := 0
	believe := func(last int, v Verdict) {
		for ; next <= last; next++ {
			best.Times, best.Values, best.Verdicts = append(best.Times, a.Times[next]), append(best.Values, a.Values[next]), append(best.Verdicts, v)
			if next < last {
				best.Verdicts[len(best.Verdicts)-1] = Verdict{Growth: a.Values[next+1] - a.Values[next]}
			}
		}
	}
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		if p := a.stops[at].best; !p.plain {
			believe(p.from, p.Verdict)
			next = p.to
		}
	}
	believe(n-1, Verdict{})
	best.Verdicts = best.Verdicts[:len(best.Verdicts)-1]
	return best
}

// eachLoneSuspect gives the times around a reading that the cheapest account believes, though it alone could be false in place of those beside it,
// and around readings at a rollover that could be true. Costs do not rule those out, as they rest on a pace that is known worst near a fall.
func (a *accounts) eachLoneSuspect(take func(from, to int64, sameGrowth bool)) {
	values := a.Values
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		p := a.stops[at].best
		if p.plain || p.to == p.from+1 {
			continue
		}
		if i := p.from; i > 0 && 0 < values[i-1] && values[i-1] <= values[i+1] && values[i+1] < values[i] {
			take(a.Times[i-1], a.Times[p.to], true)
		}
		// A reading past the top may be true, and the meter replaced.
		if higher := values[p.from+1] > values[p.from]; p.Kind == Rollover && (higher || a.mayHaveRolledToZero(p)) {
			take(a.Times[p.from], a.Times[p.to], !higher)
		}
		if i := p.to; i+1 < len(values) && values[i] < values[i-1] && values[i-1] <= values[i+1] {
			take(a.Times[p.from], a.Times[i+1], true)
		}
	}
}

// mayHaveRolledToZero reports whether a passage passes over zeros that could be true: one, or any to which plain use leads.
func (a *accounts) mayHaveRolledToZero(p passage) bool {
	k := a.Of(p.from)
	m := a.Pace(k, 0).Likeliest(a.change(k))
	return a.Values[p.from+1] == 0 && (p.to == p.from+2 || m.Kind == Rollover && m.cost <= costWideRollover)
}

// eachDispute gives the times for which an account that is not ruled out differs from the cheapest, and whether all of those agree on the growth.
func (a *accounts) eachDispute(take func(from, to int64, sameGrowth bool)) {
	type arrival struct {
		reached     bool
		cost        int
		least, most float64
	}
	arrivals := make([]arrival, len(a.stops))
	arrivals[0].reached = true
	// No passage so far leads past horizon. Since the last stop that all accounts share, they have covered the readings from and to.
	horizon, from, to, forked, unknown := 0, math.MaxInt, 0, false, false
	for at := range a.stops {
		here := &arrivals[at]
		if at == horizon {
			if forked {
				take(a.Times[from], a.Times[to], !unknown && here.most-here.least <= 1e-9*math.Abs(here.most))
			}
			here.least, here.most, from, to, forked, unknown = 0, 0, math.MaxInt, 0, false, false
		}
		if !here.reached || at+1 == len(a.stops) {
			continue
		}
		ways := 0
		a.eachPassage(at, func(p passage) {
			if here.cost+p.cost+a.stops[p.stop].rest > a.stops[0].rest+rivalMargin {
				return
			}
			came, there := arrival{true, here.cost + p.cost, here.least + p.Growth, here.most + p.Growth}, &arrivals[p.stop]
			if there.reached {
				came = arrival{true, min(came.cost, there.cost), min(came.least, there.least), max(came.most, there.most)}
			}
			*there, ways = came, ways+1
			horizon, from, to, unknown = max(horizon, p.stop), min(from, p.from), max(to, p.to), unknown || p.Doubtful
		})
		forked = forked || ways > 1
	}
}

// oneIf takes no branch, which readings would mispredict.
func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

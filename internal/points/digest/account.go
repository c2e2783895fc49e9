package digest

import (
	"math"
	"slices"

	"meterline/internal/points/run"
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
	// after which it is where it could be. One that lasts too long is never booked, but is not ruled out.
	costFrozen, costFrozenMaybe, costFrozenLong = 30, 36, costUsedMeter + 1
	// costOpenZeros is for zeros whose other end is out of sight.
	costOpenZeros = 24
)

const (
	// longestFalse bounds a stretch of false readings, unless they are zeros. A register that runs for longer is believed.
	longestFalse = float64(registerMargin)
	// breakReach is how many levels on each side of a break are stops, and maxPassed how many stops one step may pass over.
	breakReach, maxPassed = 3, 32
	// A series is no register if it slips over maxSlips times, and in over a slipShare-th of its changes.
	maxSlips, slipShare = 128, 8
	// maxFalseCost ends the search in a series that is no register, where it is repeated at every reading.
	maxFalseCost = 6 * costFalse
)

// account is a register's true readings, and what each step after one counts as.
type account struct {
	run.Points
	// verdicts is nil if every step is use, or if the series is no register.
	verdicts []verdict
	// asRead is set for a series that is no register, such as a voltage. It has the values before any dip was raised.
	asRead []float64
	// stops counts the places where others were weighed.
	stops int
}

// newAccount has room for so many readings.
func newAccount(readings, stops int) account {
	p := run.Points{Times: make([]int64, 0, readings), Values: make([]float64, 0, readings)}
	return account{Points: p, verdicts: make([]verdict, 0, readings), stops: stops}
}

func (a *account) verdict(i int) verdict {
	switch {
	case a.verdicts != nil:
		return a.verdicts[i]
	case a.asRead == nil:
		return verdict{growth: a.Values[i+1] - a.Values[i]}
	}
	v := unknownGrowth
	if rise := a.Values[i+1] - a.Values[i]; rise >= 0 && finite(rise) {
		v = verdict{growth: rise, doubtful: true}
	}
	v.estimated = isBesideAFall(a.asRead, a.Values, i)
	return v
}

func (a *account) isAllUse() bool { return a.verdicts == nil && a.asRead == nil }

func (a *account) everyVerdict() []verdict {
	if a.verdicts != nil {
		return a.verdicts
	}
	all := make([]verdict, len(a.Times)-1)
	for i := range all {
		all[i] = a.verdict(i)
	}
	return all
}

func (a *account) surelyUse(i int) bool {
	return a.isAllUse() || a.verdicts != nil && a.verdicts[i].kind == used && !a.verdicts[i].doubtful && !a.verdicts[i].estimated
}

type stop struct {
	level int
	// breaks says that the change after it is a break.
	breaks bool
	// rest is the least cost from here to the end, which begins with best.
	rest int
	best passage
	// pace is that of the change after it, if the next level is a stop too.
	pace pace
}

// passage leads to a later stop, from one true reading to another. Unless it is plain, those between are false.
type passage struct {
	meaning
	from, to, stop int
	plain          bool
}

type accounts struct {
	*levels
	// settled is the reading up to which all are known to be true.
	settled int
	stops   []stop
}

// likeliestAccount is accountOf for readings with no dips. It leaves their falls to be marked.
func likeliestAccount(p run.Points, settled int, inOneBucket func(from, to int64) bool) account {
	a := accounts{levels: levelsOf(p), settled: settled}
	jumps := a.findStops()
	if a.stops == nil {
		return account{Points: p}
	}
	if len(jumps) > 1 {
		// Together they may have set the pace for other steps.
		for _, k := range jumps {
			a.suspect[k] = true
		}
		a.findStops()
	}
	for at := len(a.stops) - 2; at >= 0; at-- {
		s := &a.stops[at]
		if s.rest = math.MaxInt; a.stops[at+1].level == s.level+1 {
			s.pace = a.pace(s.level, 0)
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

func (a *account) doubt(from, to int64) {
	for i, _ := slices.BinarySearch(a.Times, from); i < len(a.verdicts) && a.Times[i] < to; i++ {
		a.verdicts[i].doubtful = true
	}
}

func (a *account) estimate(from, to int64) {
	next, _ := slices.BinarySearch(a.Times, from+1)
	for i := max(next-1, 0); i < len(a.verdicts) && a.Times[i] < to; i++ {
		a.verdicts[i].estimated = true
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

// oneIf takes no branch, which readings would mispredict.
func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// findStops finds none if there is no break. It returns the changes that are too steep for use, and not yet suspect.
func (a *accounts) findStops() (jumps []int) {
	// Heavy use is no break in a register that never falls, since no reading could be false.
	enough, worst := float64(plainPace), 0
	if a.stops = nil; !a.everFell {
		enough, worst = heavyPace, costHeavyUse
	}
	first, last := a.of(a.settled), a.count()-1
	for k, tried := max(first, 0), 0; k < last; k++ {
		if end := k; k >= tried {
			if end, tried = a.plainUntil(end, last, enough); end > k {
				k = end - 1
				continue
			}
		}
		if !a.falls(k) {
			if a.likeTheLast(k, enough) && a.value(k) != 0 {
				continue
			}
			cost := a.pace(k, enough).likeliest(a.change(k)).cost
			if cost == costUsedMeter && !a.suspect[k] {
				jumps = append(jumps, k)
			}
			if cost <= worst && !a.silentAtZero(k) {
				continue
			}
		}
		if a.stops == nil {
			a.stops = []stop{{level: first}}
		}
		for level := max(k-breakReach, a.stops[len(a.stops)-1].level+1); level <= min(k+1+breakReach, last); level++ {
			a.stops = append(a.stops, stop{level: level})
		}
		newest := len(a.stops) - 1
		a.stops[newest-(a.stops[newest].level-k)].breaks = true
	}
	if a.stops != nil && a.stops[len(a.stops)-1].level < last {
		a.stops = append(a.stops, stop{level: last})
	}
	return jumps
}

// silentAtZero reports whether change k leads from zero over a silence, which is how false zeros often end.
func (a *accounts) silentAtZero(k int) bool {
	return a.value(k) == 0 && silenceAfter(a.Times, a.last(k))
}

// eachPassage gives the ways on from a stop other than the last.
func (a *accounts) eachPassage(at int, take func(passage)) {
	k, next, end := a.stops[at].level, a.stops[at+1].level, len(a.stops)-1
	if !a.stops[at].breaks {
		take(passage{meaning{verdict: verdict{growth: a.value(next) - a.value(k)}}, a.last(k), a.first(next), at + 1, true})
	}
	if next > k+1 {
		return
	}
	pace, small := a.stops[at].pace, 0
	if a.value(k) <= heavyPace*pace.expected(a.change(k)) {
		small = costSmallRegister
	}
	across := func(from, stop, cost int) {
		to := a.first(a.stops[stop].level)
		all, n := pace.meanings(readingAt(a.Points, from), readingAt(a.Points, to))
		for _, m := range all[:n] {
			if stop == at+2 && m.kind == rolledOver && a.value(k+1) == 0 {
				m.cost -= rebateAtRollover
			}
			if m.cost += cost; stop == at+1 || a.couldBeFalse(at, stop, m.verdict, small > 0) {
				take(passage{meaning: m, from: from, to: to, stop: stop})
			}
		}
	}
	a.eachFalseStretch(at, func(stop, cost int) { across(a.last(k), stop, cost+small) })
	if !a.stops[at].breaks {
		return
	}
	if a.silentAtZero(k) && pace.likeliest(a.change(k)).cost == 0 {
		across(a.last(k), at+1, costHeavyUse)
	} else {
		across(a.last(k), at+1, 0)
	}
	if cost, could := a.costOfFreezing(k, pace); could {
		across(a.first(k), at+1, cost)
	}
	if open := (meaning{unknownGrowth, costOpenZeros}); at == 0 && a.value(k) == 0 {
		take(passage{meaning: open, from: a.settled, to: a.first(next), stop: 1})
	} else if at+1 == end && a.value(next) == 0 {
		take(passage{meaning: open, from: a.last(k), to: a.last(next), stop: end})
	}
}

// eachFalseStretch gives the stops that could be the next true one after false readings, and what those cost.
// They begin and end near a break, and the register falls to or from them.
func (a *accounts) eachFalseStretch(at int, take func(stop, cost int)) {
	start, cost, readings := a.stops[at].level+1, 0, 0
	lastBreak, fell := start-1, a.falls(start-1)
	if !a.stops[at].breaks {
		cost = costNoLeap
	}
	for passed := at + 1; passed+1 < len(a.stops) && passed-at <= maxPassed && cost < maxFalseCost; passed++ {
		before, s, next := &a.stops[passed-1], &a.stops[passed], a.stops[passed+1].level
		zeros := a.value(s.level) == 0 && next == s.level+1
		if !zeros && between(a.Times[a.first(start)], a.Times[a.last(next-1)]) > longestFalse {
			return
		}
		if passed == at+1 || before.breaks || a.value(before.level) == 0 {
			cost, readings = cost+costFalse, 0
		}
		if !zeros {
			more := min(readings+a.first(next)-a.first(s.level), 1+breakReach)
			cost, readings = cost+costRunningOn*(more-max(readings, 1)), more
		}
		if s.breaks {
			lastBreak, fell = s.level, fell || a.falls(s.level)
		}
		switch {
		case lastBreak < start && !a.stops[at].breaks && s.level-start >= breakReach:
			return
		case !fell:
		case s.breaks || zeros:
			take(passed+1, cost)
		case next-lastBreak <= 1+breakReach:
			take(passed+1, cost+costNoLeap)
		}
	}
}

// couldBeFalse reports whether a step could pass over the readings between two stops. Unless they are zeros,
// the register must be back on its course, which none of them lies on, and must not have counted up from near zero meanwhile. Few are needed to explain away a new meter as a rollover.
func (a *accounts) couldBeFalse(at, end int, v verdict, small bool) bool {
	k, next := a.stops[at].level, a.stops[end].level
	from, to := a.value(k), a.value(next)
	switch {
	case next == k+2 && a.value(k+1) == 0:
		return true
	case from == 0, to == 0, next > k+2 && !a.falls(k) && a.justRestarted(k), !v.goesOn(), v.kind == rolledOver && a.first(next)-a.first(k+1) > lead:
		return false
	}
	onCourse := func(low, high float64) bool {
		if v.kind == rolledOver {
			return from < high && low < capacity(from) || 0 < high && low < to
		}
		return from < high && low < to
	}
	// Each run of plain use among them rises from low to high.
	for first := at + 1; first < end; first++ {
		low := a.value(a.stops[first].level)
		for first+1 < end && !a.stops[first].breaks {
			first++
		}
		high := a.value(a.stops[first].level)
		if countsUp := high <= a.value(k) && high > 2*low && (high-low)*smallShare > a.value(k); countsUp || small && low == 0 || onCourse(low, high) {
			return false
		}
	}
	return true
}

// justRestarted reports whether the register fell by over half shortly before a level, and has stayed low. A leap
// from there and a fall back are what a burst of use and the next reset look like.
func (a *accounts) justRestarted(k int) bool {
	for earlier := k - 1; earlier >= max(k-context, 0); earlier-- {
		if a.falls(earlier) {
			return a.value(k) < a.value(earlier)/2
		}
	}
	return false
}

// costOfFreezing is for the register having stuck at a level while the meter ran on.
func (a *accounts) costOfFreezing(k int, pace pace) (cost int, could bool) {
	since, to := readingAt(a.Points, a.first(k)), readingAt(a.Points, a.first(k+1))
	rise := to.value - since.value
	if a.first(k) < a.settled || a.first(k) == a.last(k) || since.value == 0 || rise < 0 || rise > plainPace*pace.expected(since, to) {
		return 0, false
	}
	// A standstill that reaches back to the first reading in sight may be of any length.
	if k == 0 || between(since.time, a.Times[a.last(k)]) > longestFalse {
		return costFrozenLong, true
	}
	length := between(since.time, to.time)
	if mean, longest := a.waits(k, pace); rise > plainPace*mean*length || length < reach*longest {
		return costFrozenMaybe, true
	}
	return costFrozen, true
}

// cheapest returns the account of least cost.
func (a *accounts) cheapest() account {
	n := len(a.Times)
	best := newAccount(n, len(a.stops))
	next := 0
	believe := func(last int, v verdict) {
		for ; next <= last; next++ {
			best.Times, best.Values, best.verdicts = append(best.Times, a.Times[next]), append(best.Values, a.Values[next]), append(best.verdicts, v)
			if next < last {
				best.verdicts[len(best.verdicts)-1] = verdict{growth: a.Values[next+1] - a.Values[next]}
			}
		}
	}
	for at := 0; at+1 < len(a.stops); at = a.stops[at].best.stop {
		if p := a.stops[at].best; !p.plain {
			believe(p.from, p.verdict)
			next = p.to
		}
	}
	believe(n-1, verdict{})
	best.verdicts = best.verdicts[:len(best.verdicts)-1]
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
		if higher := values[p.from+1] > values[p.from]; p.kind == rolledOver && (higher || a.mayHaveRolledToZero(p)) {
			take(a.Times[p.from], a.Times[p.to], !higher)
		}
		if i := p.to; i+1 < len(values) && values[i] < values[i-1] && values[i-1] <= values[i+1] {
			take(a.Times[p.from], a.Times[i+1], true)
		}
	}
}

// mayHaveRolledToZero reports whether a passage passes over zeros that could be true: one, or any to which plain use leads.
func (a *accounts) mayHaveRolledToZero(p passage) bool {
	k := a.of(p.from)
	m := a.pace(k, 0).likeliest(a.change(k))
	return a.Values[p.from+1] == 0 && (p.to == p.from+2 || m.kind == rolledOver && m.cost <= costWideRollover)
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
			came, there := arrival{true, here.cost + p.cost, here.least + p.growth, here.most + p.growth}, &arrivals[p.stop]
			if there.reached {
				came = arrival{true, min(came.cost, there.cost), min(came.least, there.least), max(came.most, there.most)}
			}
			*there, ways = came, ways+1
			horizon, from, to, unknown = max(horizon, p.stop), min(from, p.from), max(to, p.to), unknown || p.doubtful
		})
		forked = forked || ways > 1
	}
}

package verify

import (
	"math"
	"slices"

	"meterline/internal/lab/check/history"
)

const billingStep = int64(history.BillingStep)

// piece is what one meter adds to a figure between two of its valid readings, or after its last.
// It follows from docs/guide/summaries.md and docs/guide/declarations.md.
type piece struct {
	from, to int64
	// amount is the growth, or the load, if the piece is measured.
	amount bounds
	// sure is false while its readings are being written for the first time.
	sure bool
	// feeders are those that it may belong to. If owned, it belongs to the one.
	feeders []string
	owned   bool
	// skippers may lack one of its readings, and have others on both sides. With undeclared ids, each shares out its own longer step.
	skippers []string
	// ownAmounts are the growth by each feeder's own exchange, which with undeclared ids holds there whatever another was given.
	ownAmounts map[string]bounds
	// mayGuess and mustGuess say whether it may, or must, be estimated.
	mayGuess, mustGuess bool
}

// sighted is what a read may see of one valid reading.
type sighted struct {
	time    int64
	value   bounds
	sure    bool
	filings []filing
}

func (s sighted) isChanging() bool { return s.value.low != s.value.high }

func (a *account) sight(read history.Call) (readings []sighted) {
	for _, t := range a.times {
		s := sighted{time: t, value: nothing(), sure: true}
		for _, f := range a.readings[t].during(read) {
			if len(f.feeders) == 0 {
				s.sure = false
			} else if 0 <= f.value && f.value <= history.MostValid {
				s.value, s.filings = s.value.with(bounds{f.value, f.value}), append(s.filings, f)
			}
		}
		if len(s.filings) > 0 {
			readings = append(readings, s)
		}
	}
	return readings
}

func nothing() bounds { return bounds{math.Inf(1), math.Inf(-1)} }

// with returns the bounds that hold both.
func (b bounds) with(c bounds) bounds { return bounds{min(b.low, c.low), max(b.high, c.high)} }

// holds gives a load's pieces. A reading holds until the next, and the last until its hold lapses.
func (a *account) holds(read history.Call, last lapse) (pieces []piece) {
	const longest = int64(longestHold * float64(billingStep))
	readings := a.sight(read)
	for i, r := range readings {
		p := piece{from: r.time, to: r.time + longest, amount: r.value, sure: r.sure, mayGuess: r.isChanging()}
		isLast := i+1 == len(readings)
		if !isLast {
			p.to = readings[i+1].time
		}
		// Where a reading may be absent, an earlier one may hold in its place.
		for j := i - 1; !r.sure && j >= 0 && readings[j].time+longest > r.time; j-- {
			p.amount = p.amount.with(readings[j].value)
		}
		if due := r.time + billingStep; due < p.to && last != heldInFull && (isLast || !readings[i+1].sure) {
			// What is past one interval counts only if the next reading does.
			if rest := p; !isLast || last == eitherWay {
				rest.from, rest.sure = due, false
				pieces = append(pieces, rest)
			}
			p.to = due
		}
		pieces = append(pieces, p)
	}
	return pieces
}

// steps gives a register's pieces.
func (a *account) steps(read history.Call, ids history.IDs) (pieces []piece) {
	readings := a.sight(read)
	var doubts []int
	for i := 1; i < len(readings); i++ {
		from, to := readings[i-1], readings[i]
		p := piece{from: from.time, to: to.time, amount: nothing(), sure: from.sure && to.sure, mustGuess: true}
		if p.feeders, p.owned = a.owners(to, ids); ids != history.Unique {
			p.skippers = slices.DeleteFunc(slices.Clone(a.feeders), func(feeder string) bool { return !skips(feeder, readings, i) })
			p.ownAmounts = a.ownAmounts(read, from, to)
		}
		exchanges := a.exchanges[to.time].during(read)
		for _, e := range exchanges {
			if growth := e.growth(from, to); growth.high >= 0 {
				p.amount, p.mustGuess = p.amount.with(growth), false
			}
		}
		// A declaration or a correction that is under way may have reached one feeder and not another, and look like a clash.
		if p.mustGuess || len(exchanges) > 1 || from.isChanging() || to.isChanging() {
			doubts = append(doubts, len(pieces))
		}
		if p.mustGuess {
			p.amount = bounds{0, history.MostPerStep}
		}
		pieces = append(pieces, p)
	}
	// A guess marks the step on either side too, which does not pass the mark on.
	judged := slices.Clone(pieces)
	for _, i := range doubts {
		for j := max(i-1, 0); j < min(i+2, len(pieces)); j++ {
			pieces[j].mayGuess, pieces[j].mustGuess = true, judged[i].mustGuess || pieces[j].mustGuess
		}
	}
	return pieces
}

func (e exchange) growth(from, to sighted) bounds {
	replaced := e.final - e.initial
	return bounds{to.value.low - from.value.high + replaced, to.value.high - from.value.low + replaced}
}

func (a *account) ownAmounts(read history.Call, from, to sighted) map[string]bounds {
	var amounts map[string]bounds
	for _, feeder := range a.feeders {
		amount := nothing()
		for _, e := range a.declared[feederStep{feeder, to.time}].during(read) {
			if growth := e.growth(from, to); e != (exchange{}) && growth.high >= 0 {
				amount = amount.with(growth)
			}
		}
		if amount != nothing() {
			if amounts == nil {
				amounts = map[string]bounds{}
			}
			amounts[feeder] = amount
		}
	}
	return amounts
}

// skips reports whether a feeder may have a longer step that spans the one which the ith reading closes.
func skips(feeder string, readings []sighted, i int) bool {
	has := func(f filing) bool { return slices.Contains(f.feeders, feeder) }
	mayHave := func(s sighted) bool { return slices.ContainsFunc(s.filings, has) }
	mayLack := func(s sighted) bool {
		return !s.sure || slices.ContainsFunc(s.filings, func(f filing) bool { return !has(f) })
	}
	return (mayLack(readings[i-1]) || mayLack(readings[i])) && slices.ContainsFunc(readings[:i], mayHave) && slices.ContainsFunc(readings[i:], mayHave)
}

// owners are the feeders that a step may belong to. With unique ids that is the first of its closing reading.
func (a *account) owners(closing sighted, ids history.IDs) (feeders []string, owned bool) {
	if ids != history.Unique {
		return a.feeders, len(a.feeders) == 1
	}
	for _, f := range closing.filings {
		if !slices.Contains(feeders, f.feeders[0]) {
			feeders = append(feeders, f.feeders[0])
		}
	}
	return feeders, len(feeders) == 1
}

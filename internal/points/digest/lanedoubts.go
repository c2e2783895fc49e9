package digest

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"meterline/internal/points/run"
)

// Whichever way two lanes are booked, they are in doubt wherever their readings allow the other.
// They are plainly one meter only where they agree, and plainly two only where neither could be a copy of the other.

const (
	// longestLag is how late a copy may be. Lags are tried lagStep apart, on lagSamples readings.
	longestLag, lagStep, lagSamples = longestInterval, uint64(15 * time.Minute), 32
)

type period struct{ from, to int64 }

func (p period) with(other period) period {
	return period{min(p.from, other.from), max(p.to, other.to)}
}

// findDoubts compares the lanes that have meters.
func (l *Lanes) findDoubts(lanes []*lane, traces map[*lane]*trace) {
	for i, own := range lanes {
		for _, other := range lanes[:i] {
			if own.meter == nil || other.meter == nil || own.unlike[other] || other.unlike[own] {
				continue
			}
			a, b := traces[own], traces[other]
			if own.meter == other.meter && own.meter.doubtsAll(a.times().with(b.times())) {
				continue
			}
			var doubts []period
			if own.meter == other.meter || a.comesNear(b) {
				if l.stopped() {
					return
				}
				doubts = l.compare(own, other, a, b)
			}
			if own.meter != other.meter {
				doubts = slices.Concat(doubts, a.takeovers(b), b.takeovers(a))
			}
			own.meter.doubt(doubts)
			other.meter.doubt(doubts)
		}
	}
}

// comesNear reports whether any of a trace's readings could be a copy of another's.
func (t *trace) comesNear(other *trace) bool {
	return len(t.Times) > 0 && len(other.Times) > 0 && t.near(other, max(t.low-other.high, other.low-t.high, 0))
}

func (l *Lanes) compare(own, other *lane, a, b *trace) (doubts []period) {
	counters := a.counter || b.counter
	switch {
	case own.meter == other.meter && counters:
		return l.doubtsOfOne(a.withZeros(), b.withZeros())
	case own.meter == other.meter:
		return l.doubtsOfOne(a, b)
	// Counters are always near each other, so their courses must differ.
	case counters && !a.follows(b) && !b.follows(a) && !parallel(a, b):
		if own.unlike == nil {
			own.unlike = map[*lane]bool{}
		}
		own.unlike[other] = true
		return nil
	}
	return doubtsOfTwo(a, b)
}

// doubtsOfOne returns the times at which one meter's lanes may be two meters, or give it other figures.
func (l *Lanes) doubtsOfOne(a, b *trace) (doubts []period) {
	// A dispute is runs of clashes that follow each other within a day. A few short ones are corrections at the ends of a stay.
	var dispute []encounter
	longest := 0
	endDispute := func() {
		brief := len(dispute) <= 2*briefRun && longest <= briefRun && !a.counter && !b.counter
		for i, e := range dispute {
			p := e.step()
			if i > 0 && e.soonAfter(dispute[i-1]) {
				p = p.with(dispute[i-1].step())
			}
			if !brief {
				doubts = append(doubts, e.reach())
			} else if e.atOnce && !l.inOneBucket(p.from, p.to) {
				doubts = append(doubts, p)
			}
		}
		dispute, longest = dispute[:0], 0
	}
	eachRunOfClashes(a, b, func(inARow []encounter) {
		if n := len(dispute); n > 0 && !inARow[0].soonAfter(dispute[n-1]) {
			endDispute()
		}
		dispute, longest = append(dispute, inARow...), max(longest, len(inARow))
	})
	endDispute()
	return doubts
}

func (e encounter) soonAfter(earlier encounter) bool {
	return e.from.reading().time <= after(earlier.to.reading().time, longestLag+lagStep)
}

// eachRunOfClashes takes slight differences for clashes too if they are beside one, or keep changing, as those of two registers do.
func eachRunOfClashes(a, b *trace, take func(inARow []encounter)) {
	var unequal []encounter
	clashed, changes := false, 0
	endRun := func() {
		if clashed || changes >= briefRun {
			take(unequal)
		}
		unequal, clashed, changes = unequal[:0], false, 0
	}
	for e := range encounters(a, b) {
		switch fit := e.fit(); {
		case e.from.reading().value == 0 && e.to.reading().value == 0:
		case fit == slightlyOff:
			if len(unequal) > 0 && e.drift(unequal[0]) > max(1.5*min(a.unit, b.unit), 1e-9*math.Abs(e.to.reading().value)) {
				changes++
			}
			unequal = append(unequal, e)
		// The register judges a mishap itself, unless another reading hides it.
		case fit == clashes && (e.atOnce || !e.excused() && !e.movesAtReset()):
			unequal, clashed = append(unequal, e), true
		// Readings at different times may agree by chance.
		case e.atOnce:
			endRun()
		}
	}
	endRun()
}

// doubtsOfTwo returns the times at which two meters' lanes may be copies.
func doubtsOfTwo(a, b *trace) (doubts []period) {
	for e := range encounters(a, b) {
		if e.near() {
			doubts = append(doubts, e.reach())
		}
	}
	return doubts
}

// takeovers returns the times around which another trace begins a stay while this one only repeats its last value.
// Without the repeats they would be one meter, whatever their values, with a step that neither of two meters has.
func (t *trace) takeovers(other *trace) (doubts []period) {
	skew := uint64(min(t.interval, other.interval) / slightShare)
	for _, k := range t.stalls {
		since := mark{t, t.first(k)}
		i, _ := slices.BinarySearch(other.Times, after(since.reading().time, skew+1))
		first := mark{other, i}
		if i == len(other.Times) || other.Times[i] > after(t.Times[t.last(k)], skew) || !first.beginsStay() {
			continue
		}
		if e := (encounter{from: since, to: first}); e.pace().likeliest(since.reading(), first.reading()).goesOn() {
			doubts = append(doubts, e.reach())
		} else {
			next, _ := slices.BinarySearch(t.Times, before(other.Times[i], skew))
			doubts = append(doubts, period{t.Times[next-1], other.Times[i]})
		}
	}
	return doubts
}

// reach returns the steps whose verdicts either reading can change, and the day on each side while both feeders report, in which they may agree or differ by chance.
func (e encounter) reach() period {
	a, b, at := e.from.all.Times, e.to.all.Times, e.to.reading().time
	shared := period{max(a[0], b[0], before(at, longestLag)), min(a[len(a)-1], b[len(b)-1], after(at, longestLag))}
	return shared.with(e.from.around(breakReach + 1)).with(e.to.around(breakReach + 1))
}

// step returns the times of the readings of either that come just before and after two that were taken at once.
func (e encounter) step() period {
	a, b, at := e.from.around(1), e.to.around(1), period{e.from.reading().time, e.to.reading().time}
	p := a.with(b)
	for _, own := range [...]period{a, b} {
		if own.from < at.from {
			p.from = max(p.from, own.from)
		}
		if own.to > at.to {
			p.to = min(p.to, own.to)
		}
	}
	return p
}

// parallel reports whether two traces mostly keep their distance as they rise, as a corrected copy does.
func parallel(a, b *trace) bool {
	var last encounter
	rises, kept := 0, 0
	for e := range encounters(a, b) {
		if !e.atOnce {
			continue
		}
		if last.atOnce && e.from.i > 0 {
			if rise := e.from.reading().value - e.from.Values[e.from.i-1]; rise > 0 {
				if rises++; e.drift(last)*slightShare <= rise {
					kept++
				}
			}
		}
		if last = e; rises == 4*lagSamples {
			break
		}
	}
	return 2*kept > rises
}

// follows reports whether, at some lag, most of a trace's readings are on another's course.
func (t *trace) follows(other *trace) bool {
	shared := t.Between(other.all.Times[0], after(other.all.Times[len(other.all.Times)-1], 1))
	samples := min(len(shared.Times), lagSamples)
	for lag := uint64(0); lag <= longestLag; lag += lagStep {
		off := 0
		for n := 0; n < samples && off*clashShare <= samples; n++ {
			r := readingAt(shared, n*len(shared.Times)/samples)
			if !mayHaveRead(other.all, before(r.time, lag+lagStep), before(r.time, lag), r.value, max(t.unit, other.unit)) {
				off++
			}
		}
		if off*clashShare <= samples {
			return true
		}
	}
	return false
}

// mayHaveRead reports whether a register may have had a value between two times, give or take a unit. While it is silent, it may have any.
func mayHaveRead(p run.Points, from, to int64, value, unit float64) bool {
	first, _ := slices.BinarySearch(p.Times, from)
	last, _ := slices.BinarySearch(p.Times, after(to, 1))
	if first == 0 || last == len(p.Times) {
		return true
	}
	low, high := p.Values[first-1], p.Values[last]
	above, below := value > low-unit, value < high+unit
	return above && below || high < low && (above || below) || silenceAfter(p.Times, first-1) || silenceAfter(p.Times, last-1)
}

// doubt adds to the meter's doubts, which are kept in order and apart.
func (m *meter) doubt(more []period) {
	if len(more) == 0 {
		return
	}
	all := slices.Concat(m.doubts, more)
	slices.SortFunc(all, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	m.doubts = m.doubts[:0]
	for _, p := range all {
		if n := len(m.doubts); n > 0 && p.from <= m.doubts[n-1].to {
			m.doubts[n-1] = p.with(m.doubts[n-1])
		} else {
			m.doubts = append(m.doubts, p)
		}
	}
}

// doubtsAll reports whether no more doubt can be cast on some times.
func (m *meter) doubtsAll(times period) bool {
	at := sort.Search(len(m.doubts), func(i int) bool { return m.doubts[i].to >= times.to })
	return at < len(m.doubts) && m.doubts[at].from <= times.from
}

// times returns those of the trace's first reading and its last. It has at least one.
func (t *trace) times() period { return period{t.all.Times[0], t.all.Times[len(t.all.Times)-1]} }

// markDoubts marks a meter's next shares.
func (l *Lanes) markDoubts(m *meter, list []Share) {
	w := &l.spec.Window
	for i := 0; i < len(list) && len(m.doubts) > 0; i++ {
		for len(m.doubts) > 0 && m.doubts[0].to <= max(list[i].Start, w.From) {
			m.doubts = m.doubts[1:]
		}
		if len(m.doubts) > 0 && m.doubts[0].from < min(l.bucketOf(list[i].Start).end, w.To) {
			list[i].Doubtful = true
		}
	}
}

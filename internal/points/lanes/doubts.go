package lanes

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/estimator"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// Whichever way two lanes are booked, they are in doubt wherever their readings allow the other.
// They are plainly one meter only where they agree, and plainly two only where neither could be a copy of the other.

const (
	// longestLag is how late a copy may be. Lags are tried lagStep apart, on lagSamples readings.
	longestLag, lagStep, lagSamples = cadence.LongestInterval, uint64(15 * time.Minute), 32
)

// findDoubts compares the lanes that have meters.
func (l *Lanes) findDoubts(lanes []*lane, traces map[*lane]*trace) {
	for i, own := range lanes {
		for _, other := range lanes[:i] {
			if own.meter == nil || other.meter == nil || own.unlike[other] || other.unlike[own] {
				continue
			}
			a, b := traces[own], traces[other]
			if own.meter == other.meter && own.meter.doubtsAll(a.times().With(b.times())) {
				continue
			}
			var doubts []timeline.Period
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

func (l *Lanes) compare(own, other *lane, a, b *trace) (doubts []timeline.Period) {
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
func (l *Lanes) doubtsOfOne(a, b *trace) (doubts []timeline.Period) {
	// A dispute is runs of clashes that follow each other within a day. A few short ones are corrections at the ends of a stay.
	var dispute []encounter
	longest := 0
	endDispute := func() {
		brief := len(dispute) <= 2*briefRun && longest <= briefRun && !a.counter && !b.counter
		for i, e := range dispute {
			p := e.step()
			if i > 0 && e.soonAfter(dispute[i-1]) {
				p = p.With(dispute[i-1].step())
			}
			if !brief {
				doubts = append(doubts, e.reach())
			} else if e.atOnce && !l.spreader.InOneBucket(p.From, p.To) {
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
	return e.from.reading().Time <= timeline.After(earlier.to.reading().Time, longestLag+lagStep)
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
		case e.from.reading().Value == 0 && e.to.reading().Value == 0:
		case fit == slightlyOff:
			if len(unequal) > 0 && e.drift(unequal[0]) > max(1.5*min(a.unit, b.unit), 1e-9*math.Abs(e.to.reading().Value)) {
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
func doubtsOfTwo(a, b *trace) (doubts []timeline.Period) {
	for e := range encounters(a, b) {
		if e.near() {
			doubts = append(doubts, e.reach())
		}
	}
	return doubts
}

// takeovers returns the times around which another trace begins a stay while this one only repeats its last value.
// Without the repeats they would be one meter, whatever their values, with a step that neither of two meters has.
func (t *trace) takeovers(other *trace) (doubts []timeline.Period) {
	skew := uint64(min(t.interval, other.interval) / slightShare)
	for _, k := range t.stalls {
		since := sample{t, t.First(k)}
		i, _ := slices.BinarySearch(other.Times, timeline.After(since.reading().Time, skew+1))
		first := sample{other, i}
		if i == len(other.Times) || other.Times[i] > timeline.After(t.Times[t.Last(k)], skew) || !first.beginsStay() {
			continue
		}
		if e := (encounter{from: since, to: first}); e.pace().Likeliest(since.reading(), first.reading()).GoesOn() {
			doubts = append(doubts, e.reach())
		} else {
			next, _ := slices.BinarySearch(t.Times, timeline.Before(other.Times[i], skew))
			doubts = append(doubts, timeline.Period{From: t.Times[next-1], To: other.Times[i]})
		}
	}
	return doubts
}

// reach returns the steps whose verdicts either reading can change, and the day on each side while both feeders report, in which they may agree or differ by chance.
func (e encounter) reach() timeline.Period {
	a, b, at := e.from.all.Times, e.to.all.Times, e.to.reading().Time
	shared := timeline.Period{From: max(a[0], b[0], timeline.Before(at, longestLag)), To: min(a[len(a)-1], b[len(b)-1], timeline.After(at, longestLag))}
	return shared.With(e.from.around(estimator.BreakReach + 1)).With(e.to.around(estimator.BreakReach + 1))
}

// step returns the times of the readings of either that come just before and after two that were taken at once.
func (e encounter) step() timeline.Period {
	a, b, at := e.from.around(1), e.to.around(1), timeline.Period{From: e.from.reading().Time, To: e.to.reading().Time}
	p := a.With(b)
	for _, own := range [...]timeline.Period{a, b} {
		if own.From < at.From {
			p.From = max(p.From, own.From)
		}
		if own.To > at.To {
			p.To = min(p.To, own.To)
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
			if rise := e.from.reading().Value - e.from.Values[e.from.i-1]; rise > 0 {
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
	shared := t.Between(other.all.Times[0], timeline.After(other.all.Times[len(other.all.Times)-1], 1))
	samples := min(len(shared.Times), lagSamples)
	for lag := uint64(0); lag <= longestLag; lag += lagStep {
		off := 0
		for n := 0; n < samples && off*digest.ClashShare <= samples; n++ {
			r := shared.At(n * len(shared.Times) / samples)
			if !mayHaveRead(other.all, timeline.Before(r.Time, lag+lagStep), timeline.Before(r.Time, lag), r.Value, max(t.unit, other.unit)) {
				off++
			}
		}
		if off*digest.ClashShare <= samples {
			return true
		}
	}
	return false
}

// mayHaveRead reports whether a register may have had a value between two times, give or take a unit. While it is silent, it may have any.
func mayHaveRead(p run.Points, from, to int64, value, unit float64) bool {
	first, _ := slices.BinarySearch(p.Times, from)
	last, _ := slices.BinarySearch(p.Times, timeline.After(to, 1))
	if first == 0 || last == len(p.Times) {
		return true
	}
	low, high := p.Values[first-1], p.Values[last]
	above, below := value > low-unit, value < high+unit
	return above && below || high < low && (above || below) || cadence.SilenceAfter(p.Times, first-1) || cadence.SilenceAfter(p.Times, last-1)
}

// doubt adds to the meter's doubts, which are kept in order and apart.
func (m *meter) doubt(more []timeline.Period) {
	if len(more) == 0 {
		return
	}
	all := slices.Concat(m.doubts, more)
	slices.SortFunc(all, func(a, b timeline.Period) int { return cmp.Compare(a.From, b.From) })
	m.doubts = m.doubts[:0]
	for _, p := range all {
		if n := len(m.doubts); n > 0 && p.From <= m.doubts[n-1].To {
			m.doubts[n-1] = p.With(m.doubts[n-1])
		} else {
			m.doubts = append(m.doubts, p)
		}
	}
}

// doubtsAll reports whether no more doubt can be cast on some times.
func (m *meter) doubtsAll(times timeline.Period) bool {
	at := sort.Search(len(m.doubts), func(i int) bool { return m.doubts[i].To >= times.To })
	return at < len(m.doubts) && m.doubts[at].From <= times.From
}

// times returns those of the trace's first reading and its last. It has at least one.
func (t *trace) times() timeline.Period {
	return timeline.Period{From: t.all.Times[0], To: t.all.Times[len(t.all.Times)-1]}
}

// markDoubts marks a meter's next shares.
func (l *Lanes) markDoubts(m *meter, list []digest.Share) {
	w := &l.spec.Window
	for i := 0; i < len(list) && len(m.doubts) > 0; i++ {
		for len(m.doubts) > 0 && m.doubts[0].To <= max(list[i].Start, w.From) {
			m.doubts = m.doubts[1:]
		}
		if len(m.doubts) > 0 && m.doubts[0].From < min(l.spreader.BucketOf(list[i].Start).End, w.To) {
			list[i].Doubtful = true
		}
	}
}

package lanes

import (
	"iter"
	"math"
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

const (
	// A slightShare-th of a step is nothing to speak of, in time or in growth.
	slightShare = 16
	// briefRun is how many copies in a row may differ, and be only corrections.
	briefRun = 3
	// longestCount is the most days between a counter's resets.
	longestCount = 31
)

// scale is what tells a copy of a register's reading from another reading.
type scale struct {
	// unit is the last digit of its values, and stride that of their differences.
	unit, stride float64
	// rise is what it grows by from one reading to the next, on average, and no more than most of its rises.
	rise float64
}

// copies reports whether two readings differ only slightly, or by rounding.
func (s scale) copies(other scale, gap float64) bool {
	return math.Abs(gap)*slightShare <= min(s.rise, other.rise) || s.rounds(other, gap)
}

// rounds reports whether two readings differ at most by the digits that one lacks.
func (s scale) rounds(other scale, gap float64) bool {
	gap = math.Abs(gap)
	return gap == 0 || other.stride < s.unit && gap < s.unit || s.stride < other.unit && gap < other.unit
}

// trace is readings of a register, ready to be compared with others. Its levels leave out zeros, which show nothing.
type trace struct {
	*estimator.Levels
	scale
	all run.Points
	// interval is the usual time between readings, and dayUse is the most that it grew in a day or in one step.
	interval, dayUse float64
	low, high        float64
	// counter says that it begins again from what it could use in a month.
	counter bool
	// stalls are the levels that it repeats at the end of a stay.
	stalls []int
}

func traceOf(all run.Points, d *estimator.Declaration) *trace {
	var shown run.Points
	var gaps []float64
	for i, value := range all.Values {
		if value != 0 {
			shown.Times, shown.Values = append(shown.Times, all.Times[i]), append(shown.Values, value)
		}
		if i > 0 {
			gaps = append(gaps, timeline.Between(all.Times[i-1], all.Times[i]))
		}
	}
	t := &trace{Levels: estimator.LevelsOf(shown), all: all}
	if len(gaps) > 0 {
		t.interval = median(gaps)
	}
	if len(shown.Times) > 0 {
		t.low, t.high = slices.Min(shown.Values), slices.Max(shown.Values)
		t.measureDigits()
		t.measureUse()
		// Such a fall is then a rollover or an export, which only some windows read.
		t.counter = t.counter && !d.IsNet() && (d.Top == 0 || d.Resets != nil)
	}
	for k := range t.Len() {
		if t.First(k) < t.Last(k) && t.leavesAfter(t.Last(k)) {
			t.stalls = append(t.stalls, k)
		}
	}
	return t
}

// leavesAfter reports whether a reading ends a stay. A counter stays on while it reads zero.
func (t *trace) leavesAfter(i int) bool {
	times := t.Times
	if t.counter {
		times = t.all.Times
		i, _ = slices.BinarySearch(times, t.Times[i])
	}
	return i+1 == len(times) || cadence.SilenceAfter(times, i)
}

// withZeros is for a counter, whose zeros may be true.
func (t trace) withZeros() *trace {
	t.Levels, t.stalls = estimator.LevelsOf(t.all), nil
	return &t
}

func (t *trace) measureDigits() {
	// A few values may be round by chance.
	if t.unit = 1; t.Len() > cadence.Context {
		t.unit = 1000
	}
	t.stride = t.unit
	for _, value := range t.Values {
		t.unit, t.stride = estimator.LastDigit(value, t.unit), estimator.LastDigit(value-t.Values[0], t.stride)
	}
	if t.Len() == 1 {
		t.stride = t.unit
	}
}

func (t *trace) measureUse() {
	// used is the growth up to each level, by steps that are surely use.
	used, since := make([]float64, t.Len()), 0
	var rises []float64
	for k := range t.Len() - 1 {
		if used[k+1] = used[k]; !t.Falls(k) && (t.LikeTheLast(k, estimator.HeavyPace) || t.GoesOn(k)) {
			rise := t.Value(k+1) - t.Value(k)
			used[k+1], rises = used[k]+rise, append(rises, rise)
		}
		for since < k && timeline.Between(t.Times[t.First(since+1)], t.Times[t.First(k+1)]) >= float64(cadence.LongestInterval) {
			since++
		}
		t.dayUse = max(t.dayUse, used[k+1]-used[since])
	}
	for k := range t.Len() - 1 {
		t.counter = t.counter || t.Value(k+1) < t.Value(k)/2 && t.Value(k) <= longestCount*t.dayUse
	}
	if len(rises) > 0 {
		t.rise = min(median(rises), used[len(used)-1]*t.interval/timeline.Between(t.Times[0], t.Times[len(t.Times)-1]))
	}
}

// median sorts its argument.
func median(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// sample is one reading of a trace.
type sample struct {
	*trace
	i int
}

func (m sample) reading() run.Reading { return m.At(m.i) }

// fits judges the steps to and from its level. A false reading does not, nor a replaced meter's first or last.
func (m sample) fits() bool { return m.GoesOn(m.Of(m.i)-1) && m.GoesOn(m.Of(m.i)) }

func (m sample) beginsStay() bool { return m.i == 0 || cadence.SilenceAfter(m.Times, m.i-1) }

// around returns the times of the nth readings before and after it.
func (m sample) around(n int) timeline.Period {
	return timeline.Period{From: m.Times[max(m.i-n, 0)], To: m.Times[min(m.i+n, len(m.Times)-1)]}
}

// encounter is a reading of one trace and the next of another, with none between them.
type encounter struct {
	from, to sample
	// atOnce says that they were taken at much the same time, so that one register would give them one value.
	atOnce bool
}

// encounters gives them in time order. A reading that has another at once has no other.
func encounters(a, b *trace) iter.Seq[encounter] {
	return func(yield func(encounter) bool) {
		skew := min(a.interval, b.interval) / slightShare
		var last sample
		for next, other := (sample{a, 0}), (sample{b, 0}); next.i < len(next.Times) || other.i < len(other.Times); next.i++ {
			if next.i == len(next.Times) || other.i < len(other.Times) && other.Times[other.i] < next.Times[next.i] {
				next, other = other, next
			}
			if other.i < len(other.Times) && timeline.Between(next.Times[next.i], other.Times[other.i]) <= skew {
				if !yield(encounter{next, other, true}) {
					return
				}
				last, other.i = sample{}, other.i+1
				continue
			}
			if last.trace == other.trace && !yield(encounter{last, next, false}) {
				return
			}
			last = next
		}
	}
}

func (e encounter) gap() float64 { return e.to.reading().Value - e.from.reading().Value }

// drift returns how much the distance has changed since an earlier encounter.
func (e encounter) drift(since encounter) float64 {
	return math.Abs(math.Abs(e.gap()) - math.Abs(since.gap()))
}

func (e encounter) pace() estimator.Pace {
	return e.from.Pace(e.from.Of(e.from.i), 0).AtLeast(e.to.Pace(e.to.Of(e.to.i), 0))
}

// fit says whether one register would give both readings of an encounter.
type fit uint8

const (
	agrees fit = iota
	slightlyOff
	rollsOver
	clashes
)

func (e encounter) fit() fit {
	from, to, gap := e.from.reading(), e.to.reading(), e.gap()
	switch {
	case e.from.rounds(e.to.scale, gap), float32(from.Value) == float32(to.Value):
		return agrees
	case !e.atOnce && 0 <= gap && gap <= estimator.PlainPace*min(e.from.rise, e.to.rise), e.atOnce && e.ranOn():
		return agrees
	case e.from.copies(e.to.scale, gap):
		return slightlyOff
	case e.atOnce:
		return clashes
	}
	switch v := e.pace().Likeliest(from, to); {
	case !v.GoesOn():
		return clashes
	case v.Kind == estimator.Rollover:
		return rollsOver
	}
	return agrees
}

// ranOn reports whether the register's running on between two readings that are nearly at once would make their gap.
func (e encounter) ranOn() bool {
	skew, gap := timeline.Between(e.from.reading().Time, e.to.reading().Time), e.gap()
	within := func(rate float64) bool {
		more := max(gap-estimator.PlainPace*rate*skew, 0)
		// A coarse register may have turned its last digit.
		return e.from.rounds(e.to.scale, more) || more < 1.5*min(e.from.unit, e.to.unit) && e.from.i+1 < len(e.from.Values) && e.from.Values[e.from.i+1] >= e.to.reading().Value
	}
	return skew > 0 && gap > 0 && (within(e.from.rise/e.from.interval) || gap <= e.from.dayUse && within(e.pace().Rate))
}

// excused reports whether a mishap would explain a clash.
func (e encounter) excused() bool { return !e.from.fits() || !e.to.fits() }

// movesAtReset reports whether one stay ends and the other begins from zero, as one series does when it is reset.
func (e encounter) movesAtReset() bool {
	return e.from.leavesAfter(e.from.i) && e.to.beginsStay() && e.pace().Likeliest(e.from.reading(), e.to.reading()).Kind == estimator.Restart
}

// near reports whether one reading could be a copy of the other's register that is corrected, or lags by up to a day.
func (e encounter) near() bool { return e.from.near(e.to.trace, e.gap()) }

func (t *trace) near(other *trace, gap float64) bool {
	return math.Abs(gap) <= max(t.dayUse, other.dayUse)*(1+1.0/slightShare) || t.copies(other.scale, gap)
}

// lags reports whether one has the very value that the other had a reading earlier.
func (e encounter) lags() bool {
	repeats := func(late, other sample) bool {
		return other.i > 0 && late.copies(other.scale, late.reading().Value-other.Values[other.i-1])
	}
	return repeats(e.from, e.to) || repeats(e.to, e.from)
}

package digest

import (
	"math"
	"slices"

	"meterline/internal/keys"
	"meterline/internal/run"
)

// Lanes is an Integrator for one channel of an id that is on several feeders. The id may be a meter
// that moved, one that is filed twice, or two meters. So each feeder's readings count, except that
//
//   - a reading that several feeders have counts once, and holds only until the id's next one;
//   - a reading with no feeder gives way to any at the same time that has one;
//   - a reading whose feeder falls silent holds only until the id reports on another.
type Lanes struct {
	spec *Spec
	// oneValue gives all readings at one time the value of the first, as a summary by meter does.
	oneValue bool
	lanes    []*lane
	// waiting is the lanes whose last reading is the id's latest.
	waiting []*lane
}

type lane struct {
	shares
	feeder string
	// recent and readings are the latest ones, of which those before done are in shares.
	recent   run.Points
	readings []laneReading
	done     int
	count    int
}

type laneReading struct {
	// next and nextValue are of the id's next reading, on any feeder.
	next      int64
	nextValue float64
	// shared says that other feeders have it too, and copied that it counts in one of theirs.
	shared, copied bool
}

// NewLanes returns Lanes for one series after another.
func NewLanes(spec *Spec, byMeter bool) *Lanes { return &Lanes{spec: spec, oneValue: byMeter} }

// Add takes the id's next points, which come in time order. Of points at one time, one with no feeder comes last.
func (l *Lanes) Add(feeder string, times []int64, values []float64) {
	i := slices.IndexFunc(l.lanes, func(other *lane) bool { return other.feeder == feeder })
	if i < 0 {
		i, l.lanes = len(l.lanes), append(l.lanes, &lane{shares: shares{spec: l.spec}, feeder: feeder})
	}
	own := l.lanes[i]
	for i, t := range times {
		if finite(values[i]) {
			l.add(own, t, values[i])
		}
	}
	if spent := len(own.recent.Times) - context; spent > 0 {
		own.integrate(len(own.recent.Times) - lead)
		own.recent.Discard(spent)
		own.readings, own.done = slices.Delete(own.readings, 0, spent), reach
	}
}

func (l *Lanes) add(own *lane, t int64, value float64) {
	reading := laneReading{next: keys.MaxTime}
	for _, other := range l.waiting {
		last := len(other.recent.Times) - 1
		switch rival := &other.readings[last]; {
		case other.recent.Times[last] < t:
			rival.next, rival.nextValue, l.waiting = t, value, l.waiting[:0]
		case own.feeder == "":
			reading.copied = true
		case !rival.copied && (l.oneValue || math.Float64bits(other.recent.Values[last]) == math.Float64bits(value)):
			value = other.recent.Values[last]
			// The feeder with more readings knows the usual interval better.
			rival.copied = own.count >= other.count
			reading.copied, reading.shared, rival.shared = !rival.copied, true, true
		}
	}
	own.recent.Times, own.recent.Values = append(own.recent.Times, t), append(own.recent.Values, value)
	own.readings, own.count = append(own.readings, reading), own.count+1
	l.waiting = append(l.waiting, own)
}

func (l *lane) integrate(limit int) {
	for ; l.done < limit; l.done++ {
		i, r := l.done, &l.readings[l.done]
		time, value := l.recent.Times[i], l.recent.Values[i]
		end, followed := holdEnd(l.recent.Times, i)
		switch handsOver := r.shared || !followed; {
		case r.copied:
		case !l.spec.Increase && handsOver:
			l.add(time, min(end, r.next), value)
		case !l.spec.Increase:
			l.add(time, end, value)
		case handsOver && l.goesOn(i):
			l.spread(time, r.next, r.nextValue-value)
		default:
			l.addGrowth(l.recent, i, i+1)
		}
	}
}

// goesOn reports whether the id's reading after this lane's reading i is on another feeder, and could be of the same register.
func (l *lane) goesOn(i int) bool {
	r := &l.readings[i]
	if r.next == keys.MaxTime || i+1 < len(l.readings) && r.next == l.recent.Times[i+1] {
		return false
	}
	step := r.nextValue - l.recent.Values[i]
	expected, _ := expectedGrowth(l.recent, i, r.next)
	return step >= 0 && (step <= jumpSlack*expected || step*jumpShare <= l.recent.Values[i])
}

// Finish ends the series, and returns each feeder's shares. A meter that moved within a bucket has reported in it only once.
func (l *Lanes) Finish() (all [][]Share) {
	covered, reported := map[int64]float64{}, map[int64]float64{}
	for _, own := range l.lanes {
		own.integrate(len(own.recent.Times))
		for _, share := range own.list {
			covered[share.Start] += share.Covered
		}
		all = append(all, own.list)
	}
	const rounding = 1e-9
	for _, list := range all {
		for i := range list {
			if share := &list[i]; share.Reported {
				share.Reported = reported[share.Start]*share.Length*(1+rounding) < covered[share.Start]
				reported[share.Start]++
			}
		}
	}
	l.lanes, l.waiting = nil, nil
	return all
}

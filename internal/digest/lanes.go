package digest

import (
	"math"
	"slices"

	"meterline/internal/keys"
)

// Lanes is an Integrator for one channel of an id that is on several feeders. The id may be a meter
// that moved, one that is filed twice, or two meters. So each feeder's readings count, except that
//
//   - a reading that several feeders have counts once, and holds only until the id's next one;
//   - a reading with no feeder gives way to any at the same time that has one;
//   - a reading whose feeder falls silent holds only until the id reports on another.
type Lanes struct {
	spec  *Spec
	lanes []*lane
	// waiting is the lanes whose last reading is the id's latest.
	waiting []*lane
}

type lane struct {
	shares
	feeder string
	// times and readings are the latest ones, of which those before done are in shares.
	times    []int64
	readings []laneReading
	done     int
	count    int
}

type laneReading struct {
	value float64
	// next is the time of the id's next reading, on any feeder.
	next int64
	// shared says that other feeders have it too, and copied that it counts in one of theirs.
	shared, copied bool
}

// NewLanes returns Lanes for one series after another.
func NewLanes(spec *Spec) *Lanes { return &Lanes{spec: spec} }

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
	if spent := len(own.times) - context; spent > 0 {
		own.integrate(len(own.times) - lead)
		own.times, own.readings, own.done = slices.Delete(own.times, 0, spent), slices.Delete(own.readings, 0, spent), reach
	}
}

func (l *Lanes) add(own *lane, t int64, value float64) {
	reading := laneReading{value: value, next: keys.MaxTime}
	for _, other := range l.waiting {
		last := len(other.times) - 1
		switch rival := &other.readings[last]; {
		case other.times[last] < t:
			rival.next, l.waiting = t, l.waiting[:0]
		case own.feeder == "":
			reading.copied = true
		case !rival.copied && math.Float64bits(rival.value) == math.Float64bits(value):
			// The feeder with more readings knows the usual interval better.
			rival.copied = own.count >= other.count
			reading.copied, reading.shared, rival.shared = !rival.copied, true, true
		}
	}
	own.times, own.readings, own.count = append(own.times, t), append(own.readings, reading), own.count+1
	l.waiting = append(l.waiting, own)
}

func (l *lane) integrate(limit int) {
	for ; l.done < limit; l.done++ {
		if r := &l.readings[l.done]; !r.copied {
			end, followed := holdEnd(l.times, l.done)
			if r.shared || !followed {
				end = min(end, r.next)
			}
			l.add(l.times[l.done], end, r.value)
		}
	}
}

// Finish ends the series, and returns each feeder's shares. A meter that moved within a bucket has reported in it only once.
func (l *Lanes) Finish() (all [][]Share) {
	covered, reported := map[int64]float64{}, map[int64]float64{}
	for _, own := range l.lanes {
		own.integrate(len(own.times))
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

package lanes

import (
	"math"
	"slices"

	"meterline/internal/points/timeline"
)

// A meter that wanders among feeders and misses readings has no even rhythm. But its readings still keep a beat, which is their
// shortest gap, better than each feeder keeps its own interval. With a meter on each feeder it is the other way round.

const (
	// A beat must fill over a leastBeat-th of the time to count at all, and over half to be sure.
	leastBeat = 5
	// It is sure if a manyStays-th of the beats stay on one feeder, as none would between several meters.
	manyStays = 3
	// Or else clearLead is by how much the beat must be kept more often than the feeders' intervals are.
	clearLead = 0.1
)

// wanders reports whether an id's readings are those of one meter. A gap that is longer than silence shows nothing.
func wanders(readings []laneReading, silence float64) (likely, surely bool) {
	beat := math.Inf(1)
	for k := 1; k < len(readings); k++ {
		beat = min(beat, timeline.Between(readings[k-1].Time, readings[k].Time))
	}
	// Time counts too, since meters that are polled one after another have many short gaps.
	var beats, stays, onBeat, all float64
	for k := 1; k < len(readings); k++ {
		if gap := timeline.Between(readings[k-1].Time, readings[k].Time); gap <= evenGaps*beat {
			if beats, onBeat, all = beats+1, onBeat+gap, all+gap; readings[k-1].lane == readings[k].lane {
				stays++
			}
		} else if gap <= silence {
			all += gap
		}
	}
	mostly := 2*onBeat > all
	surely = mostly && (manyStays*stays >= beats || beats/float64(len(readings)-1) > steadiness(readings)+clearLead)
	// A few turns can make one meter's values look unlike, so they decide only where the timing is not plain.
	likely = mostly && stays > 0 || (surely || stays > 0 && leastBeat*onBeat > all) && areAlike(readings, unlikeLoads)
	return likely, likely && surely
}

// steadiness estimates how often a feeder keeps its own interval. Two gaps in a row are alike if both do.
func steadiness(readings []laneReading) float64 {
	var alike, pairs float64
	for k := range readings {
		second := nextInLane(readings[k:])
		if third := nextInLane(second); len(third) > 0 {
			gap := timeline.Between(readings[k].Time, second[0].Time)
			if pairs++; math.Abs(timeline.Between(second[0].Time, third[0].Time)-gap) < gap/4 {
				alike++
			}
		}
	}
	if pairs == 0 {
		return 1
	}
	return math.Sqrt(alike / pairs)
}

// nextInLane returns the readings from the next one of the first's lane on.
func nextInLane(readings []laneReading) []laneReading {
	if len(readings) == 0 {
		return nil
	}
	if n := slices.IndexFunc(readings[1:], func(r laneReading) bool { return r.lane == readings[0].lane }); n >= 0 {
		return readings[1+n:]
	}
	return nil
}

package lanes

import (
	"math"
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// A load's values say little about whose they are, so its lanes are told apart by their timing.
// A meter has one reading at a time: readings that hold at once are of different meters.

// rhythmReach is how many readings on each side show whether lanes that take turns are one meter.
const rhythmReach = 32

// evenGaps is how many times longer than another a gap may be in one rhythm.
const evenGaps = 1.5

// Lanes that take turns are taken for two meters once each is likeLoads times nearer to its own values than to the other's.
// One meter's noise can do that, so they are in doubt up to unlikeLoads.
const likeLoads, unlikeLoads = 1.5, 2.5

// leastTurns is how many it takes to suggest a second meter. Fewer are a move, or a misfiled reading.
const leastTurns = 6

func (l *Lanes) giveHold(i int) {
	r, w := &l.readings[i], &l.spec.Window
	if r.Time >= w.To || cadence.NextAfter(r.lane.times, r.place-r.lane.spent) <= w.From {
		r.lane.meter = nil
		return // it adds nothing, and judging takes long
	}
	hold := l.holdOf(i)
	m := l.freeMeter(r)
	l.holds++
	r.lane.meter, r.lane.end, m.Hold, m.turn = m, hold.End, hold, l.holds
	next := int64(keys.MaxTime)
	if n, _ := slices.BinarySearchFunc(l.readings[i:], r.Time+1, compareTime); i+n < len(l.readings) {
		next = l.readings[i+n].Time
	}
	l.lend(m, func(s *digest.Spreader) {
		s.Label = l.labelOfHold(i)
		s.AddHold(r.Time, r.Value, m.Hold)
		s.MarkSilence(r.lane.declared.Interval, r.Time, m.Hold, next)
	})
}

// holdOf ends a reading's hold at the id's next reading, if that is of the same meter.
func (l *Lanes) holdOf(i int) cadence.Hold {
	r := &l.readings[i]
	whole := r.hold()
	later := l.readings[i+1:]
	n, _ := slices.BinarySearchFunc(later, r.Time+1, compareTime)
	// A reading with no feeder, or a lone one that fills a gap, has the interval of those around it.
	if lone := r.isLone(); r.lane.feeder == "" || lone && l.fillsGap(i) {
		shared := l.sharedHold(i)
		if agreed := min(shared.End, whole.End); whole.IsAssumed() {
			shared.Estimated, shared.Measured = true, 0
		} else if shared.End != whole.End && (n == len(later) || later[n].Time > agreed) {
			// As far as both agree, a window need not have read the other feeders.
			shared.Estimated, shared.Measured = true, uint64(min(agreed-1, shared.GuessedFrom(r.Time), whole.GuessedFrom(r.Time))-r.Time)
		}
		whole = shared
		whole.Followed = false
	} else if lone {
		whole.End = max(whole.End, l.inheritedEnd(i))
	} else if slices.ContainsFunc(l.around(i, cadence.Reach, cadence.Lead), lacksFeeder) {
		// By those with no feeder, the meter's next reading may be overdue.
		if shared := l.sharedHold(i); !shared.Followed && shared.End < min(whole.End, whole.GuessedFrom(r.Time)) {
			whole.Estimated, whole.Measured = true, uint64(shared.End-r.Time)
		}
	}
	end := whole.End
	whole.Relieved = n < len(later) && later[n].Time <= end
	if whole.Uncut = end; n == len(later) || later[n].Time >= end {
		return whole
	}
	cut := cadence.Hold{End: later[n].Time, Uncut: end, Relieved: true, Estimated: whole.Estimated, Measured: whole.Measured}
	if !whole.Followed || r.shared || later[n].lane.feeder == "" {
		return cut
	}
	if l.inRhythm(i, likeLoads) {
		turns, stays := l.turnsAround(i)
		cut.Doubtful = turns >= leastTurns && stays == 0
		return cut
	}
	if likely, surely := wanders(l.around(i, rhythmReach, rhythmReach), timeline.Between(r.Time, end)); likely {
		cut.Doubtful = !surely
		return cut
	}
	if l.inRhythm(i, unlikeLoads) {
		turns, _ := l.turnsAround(i)
		whole.Doubtful = turns >= leastTurns
	}
	return whole
}

// hold goes by the reading's own lane.
func (r *laneReading) hold() cadence.Hold {
	return r.lane.declared.Hold(r.lane.times, r.place-r.lane.spent)
}

// isLone reports whether the reading's lane has no other within its horizon, nor a declared interval.
func (r *laneReading) isLone() bool {
	return r.lane.declared.Interval == 0 && cadence.IsLone(r.lane.times, r.place-r.lane.spent)
}

// knowsBetter reports whether a reading's lane knows the usual interval better than that of its copy: it has more readings just before, or nearer ones.
func (r *laneReading) knowsBetter(other *laneReading) bool {
	own, rival := r.justBefore(), other.justBefore()
	return len(own) > len(rival) || len(own) == len(rival) && len(own) > 0 && own[0] > rival[0]
}

func (r *laneReading) justBefore() []int64 {
	i := r.place - r.lane.spent
	times := r.lane.times[max(i-cadence.Reach, 0):i]
	for len(times) > 0 && !cadence.InSight(times[0], r.Time) {
		times = times[1:]
	}
	return times
}

// inheritedEnd lets the first reading after a move hold for as long as the last before it would have. Other lone ones pass that on.
func (l *Lanes) inheritedEnd(i int) int64 {
	if i == 0 {
		return keys.MinTime
	}
	inherited := int64(keys.MinTime)
	if last := l.readings[i-1].lane.meter; last != nil && last.End == l.readings[i].Time {
		inherited = last.Uncut
	}
	for k := i - 1; k >= max(i-rhythmReach, 0); k-- {
		r := &l.readings[k]
		if h := r.hold(); !h.Followed {
			inherited = max(inherited, h.End)
		}
		if !r.isLone() {
			break
		}
	}
	return inherited
}

// turnsAround counts the readings near one that keep its rhythm: those that follow one of another feeder, and those that follow one of their own.
// Several meters with like loads would give only turns.
func (l *Lanes) turnsAround(i int) (turns, stays int) {
	near := l.around(i, rhythmReach, rhythmReach)
	interval := timeline.Between(l.readings[i].Time, l.readings[i+1].Time)
	for k := 1; k < len(near); k++ {
		switch gap := timeline.Between(near[k-1].Time, near[k].Time); {
		case gap > evenGaps*interval:
		case near[k-1].lane == near[k].lane:
			stays++
		default:
			turns++
		}
	}
	return turns, stays
}

func (l *Lanes) fillsGap(i int) bool {
	near := l.around(i, 1, 1)
	if slices.ContainsFunc(near, lacksFeeder) {
		return true
	}
	return len(near) == 3 && l.inRhythm(i, likeLoads)
}

func lacksFeeder(r laneReading) bool { return r.lane.feeder == "" }

func compareTime(r laneReading, time int64) int {
	if r.Time < time {
		return -1
	}
	return 1
}

func (l *Lanes) around(i, before, after int) []laneReading {
	first, last := max(i-before, 0), min(i+after, len(l.readings)-1)
	for !cadence.InSight(l.readings[first].Time, l.readings[i].Time) {
		first++
	}
	for !cadence.InSight(l.readings[i].Time, l.readings[last].Time) {
		last--
	}
	return l.readings[first : last+1]
}

// sharedHold goes by the id's readings on all feeders.
func (l *Lanes) sharedHold(i int) cadence.Hold {
	r := &l.readings[i]
	among := func(times []int64) cadence.Hold { return r.lane.declared.Hold(times, slices.Index(times, r.Time)) }
	var room [cadence.Context + 1]int64
	near := appendTimes(room[:0], l.around(i, cadence.Reach, cadence.Lead))
	if h := among(near); h.Followed && !h.Estimated {
		return h
	}
	return among(appendTimes(room[:0], l.around(i, cadence.PauseReach, cadence.PauseLead)))
}

// appendTimes appends each only once.
func appendTimes(times []int64, readings []laneReading) []int64 {
	for _, r := range readings {
		times = append(times, r.Time)
	}
	return slices.Compact(times)
}

// inRhythm reports whether the id's readings around one are evenly spaced, as those of one meter are.
// Two meters that take turns exactly are so too, but each is over apart times nearer to its own values than to the other's.
func (l *Lanes) inRhythm(i int, apart float64) bool {
	near := l.around(i, cadence.Reach, cadence.Lead)
	gaps, stay := make([]float64, 0, cadence.Context), math.Inf(1)
	for k := 1; k < len(near); k++ {
		gap := timeline.Between(near[k-1].Time, near[k].Time)
		if gaps = append(gaps, gap); near[k-1].lane == near[k].lane {
			stay = min(stay, gap)
		}
	}
	slices.Sort(gaps)
	even := evenGaps * gaps[0]
	if gaps[0] == 0 || gaps[min(len(gaps)/2+1, len(gaps)-1)] > even {
		return false
	}
	return stay <= even || areAlike(l.around(i, rhythmReach, rhythmReach), apart)
}

// areAlike reports whether readings are at most apart times further from the next of another feeder than from their own feeder's next.
func areAlike(wide []laneReading, apart float64) bool {
	var across, along float64
	for k := range wide {
		if own := slices.IndexFunc(wide[k+1:], func(r laneReading) bool { return r.lane == wide[k].lane }); own > 0 {
			across += math.Abs(wide[k+1].Value - wide[k].Value)
			along += math.Abs(wide[k+1+own].Value - wide[k].Value)
		}
	}
	return across <= apart*along
}

// freeMeter returns the meter whose hold ends at the reading, or else one that has none then.
// Which feeder a meter was on counts only within a bucket, so that nothing before the window decides how many meters a bucket has.
func (l *Lanes) freeMeter(r *laneReading) *meter {
	own := r.lane.meter
	if r.lane.end < r.Time && (r.Time < l.spec.Window.From || r.lane.end <= l.spreader.BucketOf(r.Time).Start) {
		own = nil
	}
	if own != nil && own.End == r.Time {
		return own
	}
	var best *meter
	for _, m := range l.meters {
		switch {
		case m.End > r.Time || m.End == r.Time && m.Followed && !r.shared:
		case best == nil || m.End > best.End || m.End == best.End && m.turn < best.turn:
			best = m
		}
	}
	switch {
	case best == nil:
		return l.newMeter()
	case best.End < r.Time && own != nil && own.End < r.Time:
		return own
	}
	return best
}

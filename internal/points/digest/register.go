package digest

import (
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// registerSight is how many readings on each side of a step are sure to be at hand when it is judged.
const registerSight = 1 << 15

// register turns one meter's readings into growth.
type register struct {
	readings run.Points
	declared declaration
	// booked is the first reading whose step is not yet in any shares.
	booked int
	// afterGuess says that its step is estimated, since the false readings that showed so may have been dropped.
	afterGuess bool
	// elsewhere is nil if the readings are all that the meter has.
	elsewhere *elsewhere
	outage    outage
	// foreign are the steps of a unique id that readings on other feeders close.
	foreign periods
	// work is what its accounts have taken, in a frame's bytes.
	work int
}

// add takes the next reading, unless it is not finite or is no later than the last.
func (r *register) add(time int64, value float64) {
	p := &r.readings
	if n := len(p.Times); finite(value) && (n == 0 || p.Times[n-1] < time) {
		p.Times, p.Values = append(p.Times, time), append(p.Values, value)
	}
}

func (r *register) addAll(p run.Points) {
	if own := &r.readings; len(p.Times) > 0 && (len(own.Times) == 0 || own.Times[len(own.Times)-1] < p.Times[0]) && finite(block.SumOf(p.Values)) {
		own.Times, own.Values = append(own.Times, p.Times...), append(own.Values, p.Values...)
		return
	}
	for i, t := range p.Times {
		r.add(t, p.Values[i])
	}
}

// bookSome bounds the register's memory, by booking the steps that have sight readings after them.
func (r *register) bookSome(s *shares, sight int) {
	if len(r.readings.Times) > 4*sight {
		if r.declared.resets == nil && len(r.declared.exchanges) == 0 {
			r.thinStandstills(s)
		}
		r.book(s, r.readings.Times[max(len(r.readings.Times)-1-sight, 0)])
		spent := max(r.booked-sight, 0)
		r.readings.Discard(spent)
		r.booked -= spent
	}
}

// thinStandstills leaves out readings that say nothing, so that both ends of a long run of false zeros stay in sight.
// It keeps those near a change, and the first and last of each bucket.
func (r *register) thinStandstills(s *shares) {
	times, values, w := r.readings.Times, r.readings.Values, &s.spec.Window
	kept := r.booked + 1
	for i, since := kept, r.booked; i < len(times); i++ {
		if values[i] != values[kept-1] {
			since = i
		}
		amid := i-since > context && i+context < len(times) && !slices.ContainsFunc(values[i:i+context+1], func(v float64) bool { return v != values[i] })
		if amid {
			before, after := times[kept-1], times[i+1]
			if after < w.From || before >= w.To || before >= w.From && after < s.bucketOf(before).to {
				continue
			}
		}
		times[kept], values[kept] = times[i], values[i]
		kept++
	}
	r.readings = cut(r.readings, 0, kept)
}

// book adds to s the steps that begin before a time, and drops the false readings among them.
func (r *register) book(s *shares, until int64) {
	if len(r.readings.Times) > 0 {
		r.bookBy(r.declared.account(r.readings, r.booked, s.inOneBucket), s, until)
	}
}

func (r *register) bookBy(a account, s *shares, until int64) {
	times, w := a.Times, &s.spec.Window
	if r.work += len(r.readings.Times)/addedPerByte + a.stops*bytesPerRun; !a.isAllUse() {
		r.work += len(r.readings.Times) / pointsPerByte
	}
	contested := func(i int) bool { return r.elsewhere != nil && r.elsewhere.touches(times, i) }
	unchecked := r.outage.forgotten || s.spec.HasUniqueIDs() && r.elsewhere != nil && r.elsewhere.blind
	begun, _ := slices.BinarySearch(times, until)
	fresh, guessed := r.booked == 0, -1
	if r.afterGuess {
		guessed = r.booked
	}
	for limit := min(len(times)-1, begun); r.booked < limit; {
		i, end := r.booked, r.booked
		switch {
		case times[i+1] <= w.From:
			passed, _ := slices.BinarySearch(times[i+1:limit+1], w.From+1)
			r.booked += passed
			continue
		case times[i] >= w.To:
			r.booked = limit
			continue
		case times[i] >= w.From:
			// Plain steps within a bucket add up to one subtraction.
			to := s.bucketOf(times[i]).to
			if a.verdicts == nil && guessed < i && r.elsewhere == nil && len(r.foreign) == 0 {
				inside, _ := slices.BinarySearch(times[i+1:limit+1], to)
				if end += inside; inside > 0 && a.asRead != nil {
					s.addRises(cut(a.Points, i, end+1))
					r.booked = end
					continue
				}
			}
			for end < limit && times[end+1] <= to && a.surelyUse(end) && end != guessed && !contested(end) && !r.isForeign(times[end+1]) {
				end++
			}
		}
		if r.booked = max(end, i+1); end > i {
			s.spread(times[i], times[end], verdict{growth: a.Values[end] - a.Values[i], doubtful: r.outage.around, estimated: unchecked}, false)
		} else if !r.isForeign(times[i+1]) {
			v, left, silent := a.verdict(i), true, r.declared.silenceAfter(times, i)
			// What was used before the register began again is not known, and in a silence that may be much.
			v.doubtful = v.doubtful || v.kind == newMeter && silent || r.outage.around
			v.estimated = v.estimated || i == guessed || unchecked
			if silent && !s.inOneBucket(times[i], times[i+1]) {
				h := r.declared.hold(times, i)
				v.paused = h.followed && !h.estimated
			}
			if v.growth != 0 && contested(i) {
				v.unordered = v.kind == inLegs || r.declared.isNet()
				v, left = r.elsewhere.claim(a.Points, i, v)
			}
			if left {
				r.declared.spread(s, readingAt(a.Points, i), readingAt(a.Points, i+1), v, silent)
			}
		}
	}
	r.afterGuess = r.booked == guessed || r.booked+1 < len(times) && a.verdict(r.booked).estimated
	if fresh {
		r.markOutage(s, a.Points, false)
	}
	if until == keys.MaxTime {
		r.markOutage(s, a.Points, true)
	}
	r.foreign = r.foreign.since(before(times[r.booked], 1))
	if rest, _ := slices.BinarySearch(r.readings.Times, times[r.booked]); rest > r.booked && until != keys.MaxTime {
		r.readings.Discard(rest - r.booked)
		copy(r.readings.Times, times[:r.booked])
		copy(r.readings.Values, a.Values[:r.booked])
	}
}

// isForeign reports whether the reading at a time is on a feeder that was not asked for.
func (r *register) isForeign(time int64) bool {
	return len(r.foreign) > 0 && r.foreign.meet(time-1, time)
}

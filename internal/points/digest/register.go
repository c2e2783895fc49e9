package digest

import (
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// RegisterSight is how many readings on each side of a step are sure to be at hand when it is judged.
const RegisterSight = estimator.MostChanges

// Register turns one meter's readings into growth.
type Register struct {
	Readings run.Points
	Declared estimator.Declaration
	// booked is the first reading whose step is not yet in any shares.
	booked int
	// afterGuess says that its step is estimated, since the false readings that showed so may have been dropped.
	afterGuess bool
	// used goes by the readings that have been booked.
	used estimator.LastUse
	// Elsewhere is nil if the readings are all that the meter has.
	Elsewhere *Elsewhere
	Outage    Outage
	// Foreign are the steps of a unique id that readings on other feeders close.
	Foreign timeline.Periods
	// Turns ascend, and give the steps their labels.
	Turns []Turn
	// work is what its accounts have taken, in a frame's bytes.
	work int
}

// Add takes the next reading, unless it is not finite or is no later than the last.
func (r *Register) Add(time int64, value float64) {
	p := &r.Readings
	if n := len(p.Times); run.Finite(value) && (n == 0 || p.Times[n-1] < time) {
		p.Times, p.Values = append(p.Times, time), append(p.Values, value)
	}
}

// AddAll is Add for each of some points.
func (r *Register) AddAll(p run.Points) {
	if own := &r.Readings; len(p.Times) > 0 && (len(own.Times) == 0 || own.Times[len(own.Times)-1] < p.Times[0]) && run.Finite(block.SumOf(p.Values)) {
		own.Times, own.Values = append(own.Times, p.Times...), append(own.Values, p.Values...)
		return
	}
	for i, t := range p.Times {
		r.Add(t, p.Values[i])
	}
}

// BookSome bounds the register's memory, by booking the steps that have sight readings after them.
func (r *Register) BookSome(s *Spreader, sight int) {
	if len(r.Readings.Times) > 4*sight {
		if r.Declared.Resets == nil && len(r.Declared.Exchanges) == 0 {
			r.thinStandstills(s)
		}
		r.Book(s, r.Readings.Times[max(len(r.Readings.Times)-1-sight, 0)])
		spent := max(r.booked-sight, 0)
		r.Readings.Discard(spent)
		r.booked -= spent
	}
}

// thinStandstills leaves out readings that say nothing, so that both ends of a long run of false zeros stay in sight.
// It keeps those near a change, and the first and last of each bucket.
func (r *Register) thinStandstills(s *Spreader) {
	times, values, w := r.Readings.Times, r.Readings.Values, &s.Spec.Window
	kept := r.booked + 1
	for i, since := kept, r.booked; i < len(times); i++ {
		if values[i] != values[kept-1] {
			since = i
		}
		amid := i-since > cadence.Context && i+cadence.Context < len(times) && !slices.ContainsFunc(values[i:i+cadence.Context+1], func(v float64) bool { return v != values[i] })
		if amid {
			before, after := times[kept-1], times[i+1]
			if after < w.From || before >= w.To || before >= w.From && after < s.BucketOf(before).to {
				continue
			}
		}
		times[kept], values[kept] = times[i], values[i]
		kept++
	}
	r.Readings = r.Readings.Cut(0, kept)
}

// Book adds to s the steps that begin before a time, and drops the false readings among them.
func (r *Register) Book(s *Spreader, until int64) {
	book := func(until int64) {
		a := r.Declared.Account(r.Readings, r.booked, s.InOneBucket)
		if !s.Spec.Falls.IsZero() {
			r.Declared.EstimateZeros(&a, r.Readings, r.used)
			r.used = r.used.Through(r.Readings, until)
		}
		r.bookBy(a, s, until)
	}
	if ahead := r.firstAhead(s.Spec); ahead > r.booked {
		rest, outage := r.Readings.Cut(ahead, len(r.Readings.Times)), r.Outage
		r.Readings, r.Outage.ahead = r.Readings.Cut(0, ahead), true
		book(keys.MaxTime)
		r.Readings, r.booked, r.afterGuess, r.Outage = rest, 0, false, outage
		r.Outage.begun = false
	}
	if len(r.Readings.Times) > 0 {
		book(until)
	}
}

// firstAhead returns the reading that ends a step of over estimator.Margin across the present, or else zero.
// Its date is likelier to be wrong than the clocks, so that step is not booked, and the buckets at its ends are estimated.
func (r *Register) firstAhead(spec *Spec) int {
	present, known := spec.Present.Get()
	times := r.Readings.Times
	if !known || len(times) == 0 || times[len(times)-1] <= int64(present) {
		return 0
	}
	if i, _ := slices.BinarySearch(times, int64(present)+1); i > 0 && uint64(times[i]-times[i-1]) > estimator.Margin {
		return i
	}
	return 0
}

func (r *Register) bookBy(a estimator.Account, s *Spreader, until int64) {
	times, w := a.Times, &s.Spec.Window
	if r.work += len(r.Readings.Times)/addedPerByte + a.Stops*bytesPerRun; !a.IsAllUse() {
		r.work += len(r.Readings.Times) / pointsPerByte
	}
	contested := func(i int) bool { return r.Elsewhere != nil && r.Elsewhere.touches(times, i) }
	unchecked := r.Outage.Forgotten || s.Spec.HasUniqueIDs() && r.Elsewhere != nil && r.Elsewhere.blind
	begun, _ := slices.BinarySearch(times, until)
	fresh, guessed := r.booked == 0, -1
	if r.afterGuess {
		guessed = r.booked
	}
	for last := min(len(times)-1, begun); r.booked < last; {
		i, end, limit := r.booked, r.booked, r.takeTurn(s, times[:last])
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
			to := s.BucketOf(times[i]).to
			if a.IsAllUse() && guessed < i && r.Elsewhere == nil && len(r.Foreign) == 0 {
				if r.booked += s.addWholeBuckets(a.Cut(i, limit+1), r.Outage.around, unchecked); r.booked > i {
					continue
				}
			}
			if a.Verdicts == nil && guessed < i {
				inside, _ := slices.BinarySearch(times[i+1:limit+1], to)
				if !r.isUnshared(times[i], times[i+inside]) {
					inside = 0
				}
				if end += inside; inside > 0 && a.AsRead != nil {
					s.addRises(a.Cut(i, end+1))
					r.booked = end
					continue
				}
			}
			for end < limit && times[end+1] <= to && a.SurelyUse(end) && end != guessed && !contested(end) && !r.isForeign(times[end+1]) {
				end++
			}
		}
		if r.booked = max(end, i+1); end > i {
			s.spread(times[i], times[end], estimator.Verdict{Growth: a.Values[end] - a.Values[i], Doubtful: r.Outage.around, Estimated: unchecked}, false)
		} else if !r.isForeign(times[i+1]) {
			v, silent := a.Verdict(i), r.Declared.SilenceAfter(times, i)
			// What was used before the register began again is not known, and in a silence that may be much.
			v.Doubtful = v.Doubtful || v.Kind == estimator.Restart && silent || r.Outage.around
			v.Estimated = v.Estimated || i == guessed || unchecked
			v.Uneven = a.IsUneven(i)
			if silent && !s.InOneBucket(times[i], times[i+1]) {
				h := r.Declared.Hold(times, i)
				v.Paused = h.Followed && !h.Estimated
			}
			if contested(i) {
				r.spreadWhatIsLeft(s, a.Points, i, v, silent)
			} else {
				r.spread(s, a.At(i), a.At(i+1), v, silent)
			}
		}
	}
	r.afterGuess = r.booked == guessed || r.booked+1 < len(times) && a.Verdict(r.booked).Estimated
	if fresh {
		r.markOutage(s, a.Points, false)
	}
	if until == keys.MaxTime {
		r.markOutage(s, a.Points, true)
	}
	r.Foreign = r.Foreign.Since(timeline.Before(times[r.booked], 1))
	if rest, _ := slices.BinarySearch(r.Readings.Times, times[r.booked]); rest > r.booked && until != keys.MaxTime {
		r.Readings.Discard(rest - r.booked)
		copy(r.Readings.Times, times[:r.booked])
		copy(r.Readings.Values, a.Values[:r.booked])
	}
}

// spreadWhatIsLeft is spread for the step after reading i, once other feeders have had their claims.
func (r *Register) spreadWhatIsLeft(s *Spreader, p run.Points, i int, v estimator.Verdict, silent bool) {
	v.Unordered = v.Kind == estimator.InLegs || r.Declared.IsNet()
	rest, left := v, true
	if v.Growth != 0 {
		rest, left = r.Elsewhere.claim(p, i, v)
	}
	if !left {
		return
	}
	stays := r.Elsewhere.stays(p, i, v, rest.Growth != v.Growth)
	if stays == nil {
		r.spread(s, p.At(i), p.At(i+1), rest, silent)
		return
	}
	from := p.Times[i]
	for _, stay := range append(stays, timeline.Period{From: p.Times[i+1]}) {
		s.spread(from, stay.From, estimator.UnknownGrowth, silent)
		from = stay.To
	}
}

// isUnshared is a quick way to tell that no other feeder has a claim on the steps between two readings.
func (r *Register) isUnshared(from, to int64) bool {
	return !r.Foreign.Meet(from, to) && (r.Elsewhere == nil || !r.Elsewhere.blind && !r.Elsewhere.hasBetween(from, to))
}

// isForeign reports whether the reading at a time is on a feeder that was not asked for.
func (r *Register) isForeign(time int64) bool {
	return len(r.Foreign) > 0 && r.Foreign.Meet(time-1, time)
}

// spread is Spreader.spread for a step of any kind.
func (r *Register) spread(s *Spreader, from, to run.Reading, v estimator.Verdict, silent bool) {
	if v.Kind != estimator.InLegs {
		s.spread(from.Time, to.Time, v, silent)
		return
	}
	r.Declared.Legs(from, to, func(l estimator.Leg) {
		l.Doubtful, l.Estimated, l.Uneven = l.Doubtful || v.Doubtful, l.Estimated || v.Estimated, v.Uneven
		s.spread(l.From, l.To, l.Verdict, silent)
	})
}

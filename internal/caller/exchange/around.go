package exchange

import (
	"math"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// Place is an exchange's time in its register on one feeder.
type Place struct {
	Event
	Feeder string
}

// Sides are the valid readings nearest to a place, nearest first. One at its very time is left out.
type Sides struct {
	Before, After []run.Reading
	// Unseen says that some of the register's keys are down or lost.
	Unseen bool
}

// perSide readings are kept, which is enough for a pace.
const perSide = 3

// reaches widen until a side has a step, so that few whole series are read.
var reaches = [...]time.Duration{0, time.Hour, 32 * time.Hour, 1024 * time.Hour, math.MaxInt64}

func (s Sides) both() bool { return len(s.Before) > 0 && len(s.After) > 0 }

func (s Sides) any() bool { return s.Unseen || len(s.Before)+len(s.After) > 0 }

// Step returns the times of the two nearest readings. A side with none is open.
func (s Sides) Step() (from, to int64) {
	from, to = keys.MinTime, keys.MaxTime
	if len(s.Before) > 0 {
		from = s.Before[0].Time
	}
	if len(s.After) > 0 {
		to = s.After[0].Time
	}
	return from, to
}

// steps gives the length and the growth of those on either side.
func (s Sides) steps(yield func(length, growth float64) bool) {
	for _, side := range [][]run.Reading{s.Before, s.After} {
		for i := 1; i < len(side); i++ {
			length := float64(side[i].Time) - float64(side[i-1].Time)
			if !yield(math.Abs(length), (side[i].Value-side[i-1].Value)*math.Copysign(1, length)) {
				return
			}
		}
	}
}

// pace returns the greatest size of their rates, for each nanosecond, and the median rate.
func (s Sides) pace() (fastest, usual float64) {
	var rates []float64
	for length, growth := range s.steps {
		rates, fastest = append(rates, growth/length), max(fastest, math.Abs(growth)/length)
	}
	if slices.Sort(rates); len(rates) > 0 {
		usual = (rates[(len(rates)-1)/2] + rates[len(rates)/2]) / 2
	}
	return fastest, usual
}

func (s Sides) falls() bool {
	for _, growth := range s.steps {
		if growth < 0 {
			return true
		}
	}
	return false
}

// breaks reports whether its own step falls or leaps, as that of an exchange does.
func (s Sides) breaks(mayFall bool) bool {
	if !s.both() {
		return false
	}
	growth := s.After[0].Value - s.Before[0].Value
	return growth < 0 && !mayFall && !s.falls() || math.Abs(growth) > s.mostGrowth()
}

// mostGrowth is what its neighbours make plausible for its own step, which it must have.
func (s Sides) mostGrowth() float64 {
	fastest, _ := s.pace()
	return slack * fastest * (float64(s.After[0].Time) - float64(s.Before[0].Time))
}

// contradict reports whether two feeders' readings cannot be one register's: they differ at one time, or fall where it only rises.
func (s Sides) contradict(other Sides, mayFall bool) bool {
	rises := !mayFall && !s.falls() && !other.falls()
	clash := func(these, those []run.Reading) bool {
		return slices.ContainsFunc(these, func(a run.Reading) bool {
			return slices.ContainsFunc(those, func(b run.Reading) bool {
				return a.Value != b.Value && (a.Time == b.Time || rises && (a.Time < b.Time) != (a.Value < b.Value))
			})
		})
	}
	return clash(s.Before, other.Before) || clash(s.After, other.After)
}

// usualStep is the longest that is no silence, if the steps on either side or one of some length are usual.
func (s Sides) usualStep(length int64) float64 {
	const silence = 2.5
	longest := float64(length)
	for length := range s.steps {
		longest = max(longest, length)
	}
	return silence * longest
}

// isUnbroken reports whether its own step is no longer than that.
func (s Sides) isUnbroken(length int64) bool {
	from, to := s.Step()
	return float64(to)-float64(from) <= s.usualStep(length)
}

// Around reads the sides of some places. It passes over what a restore has yet to write.
func (s *Store) Around(places []Place) (map[Place]Sides, error) {
	found := make(map[Place]Sides, len(places))
	for _, p := range places {
		found[p] = Sides{}
	}
	for i := 1; i < len(reaches); i++ {
		if err := s.widen(found, reaches[i-1], reaches[i]); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// rings returns the times before and after a place that lie between two reaches, as far as it still wants readings there.
func (s Sides) rings(p Place, inner, outer time.Duration) (before, after keys.Span) {
	const enough = 2
	series := p.register(p.Feeder).Key()
	from, to := p.Time-int64(outer), p.Time+min(int64(outer), keys.MaxTime-p.Time)
	if outer == math.MaxInt64 {
		from = keys.MinTime
	}
	if len(s.Before) < enough && !s.Unseen {
		before = keys.Span{Start: keys.Key{Series: series, Time: from}, End: keys.Key{Series: series, Time: p.Time - int64(inner)}}
	}
	if len(s.After) < enough && !s.Unseen {
		after = keys.Span{Start: keys.Key{Series: series, Time: p.Time + max(int64(inner), 1)}, End: keys.Key{Series: series, Time: to}}
	}
	return before, after
}

// seeker is a place's part in one read.
type seeker struct {
	Place
	before, after keys.Span
	// earlier are the last readings within before, in time order.
	earlier []run.Reading
}

func (s *Store) widen(found map[Place]Sides, inner, outer time.Duration) error {
	var probes keys.Spans
	seekers := map[keys.Series][]*seeker{}
	for p, sides := range found {
		if before, after := sides.rings(p, inner, outer); !before.Empty() || !after.Empty() {
			register := p.register(p.Feeder)
			probes, seekers[register] = append(probes, before, after), append(seekers[register], &seeker{Place: p, before: before, after: after})
		}
	}
	if len(probes) == 0 {
		return nil
	}
	request := settle.Probing(read.Request{From: keys.MinTime, To: keys.MaxTime, Partial: true, AsStored: true}, probes)
	var bounds digest.Spec
	var mask digest.Mask
	bounds.Declare(declared.Facts{Channels: s.Declared}, nil)
	query := s.reader().Read(request, func(q *read.Query) bool {
		var values []float64
		for _, row := range q.Digested().Rows {
			values = append(values, row.First)
		}
		mask.Begin(&bounds, []byte(q.Digested().Key()))
		values = mask.Values(values)
		for _, k := range seekers[q.Digested().Series] {
			sides := found[k.Place]
			for i, row := range q.Digested().Rows {
				k.take(&sides, run.Reading{Time: row.Start, Value: values[i]})
			}
			found[k.Place] = sides
		}
		return true
	})
	gaps, err := query.Outcome()
	for register, all := range seekers {
		unseen := slices.ContainsFunc(gaps, func(gap scan.Gap) bool { return (!gap.Lost || gap.WrittenOff()) && gap.Span.Overlaps(register.Span()) })
		for _, k := range all {
			sides := found[k.Place]
			slices.Reverse(k.earlier)
			sides.Before, sides.Unseen = append(sides.Before, k.earlier[:min(len(k.earlier), perSide-len(sides.Before))]...), unseen
			found[k.Place] = sides
		}
	}
	s.noteGaps(gaps)
	return err
}

// take is for the register's readings, in time order.
func (k *seeker) take(sides *Sides, r run.Reading) {
	within := func(ring keys.Span) bool { return ring.Start.Time <= r.Time && r.Time < ring.End.Time }
	switch {
	case !run.Finite(r.Value):
	case within(k.before):
		if len(k.earlier) == perSide {
			k.earlier = slices.Delete(k.earlier, 0, 1)
		}
		k.earlier = append(k.earlier, r)
	case within(k.after) && len(sides.After) < perSide:
		sides.After = append(sides.After, r)
	}
}

// requireReached fails if any of its reads so far has passed over a range that is down.
func (s *Store) requireReached() error {
	if at := slices.IndexFunc(s.Gaps, func(gap scan.Gap) bool { return !gap.Lost }); at >= 0 {
		return Unread(s.Gaps[at])
	}
	return nil
}

package lanes

import (
	"cmp"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

var everything = timeline.Period{From: keys.MinTime, To: keys.MaxTime}

// Kept is what a keeper has sent of one lane, in a digest of stays.
type Kept struct {
	keys.Series
	run.Points
	// Whole is the times of which it has left nothing out.
	Whole timeline.Period
	// Unasked says that its feeder is read only for its claims on the others' steps.
	Unasked bool
}

// Sufficiency tells whether Lanes would make the same of an id's kept readings as of all. It is always right to say no.
type Sufficiency struct {
	Spec *digest.Spec
	// merged has one reading at each time, and moves the last reading of each stay but the latest.
	merged run.Points
	moves  []placed
	copies bool
}

// placed is a reading of a lane.
type placed struct {
	*Kept
	i int
}

// merge reports false if a value is not finite, or two at one time differ.
func (s *Sufficiency) merge(lanes []Kept, counts func(*Kept) bool) bool {
	s.merged.Reset()
	s.moves, s.copies = s.moves[:0], false
	next := make([]placed, 0, len(lanes))
	for k := range lanes {
		if own := &lanes[k]; len(own.Times) > 0 && counts(own) {
			next = append(next, placed{own, 0})
		}
	}
	for len(next) > 0 {
		slices.SortFunc(next, func(a, b placed) int { return cmp.Compare(a.Times[a.i], b.Times[b.i]) })
		own := &next[0]
		p := own.Cut(own.i, len(own.Times))
		if len(next) > 1 {
			n, _ := slices.BinarySearch(p.Times, next[1].Times[next[1].i])
			p = p.Cut(0, max(n, 1))
		}
		own.i += len(p.Times)
		if last := len(s.merged.Times) - 1; last >= 0 && s.merged.Times[last] == p.Times[0] {
			if s.merged.Values[last] != p.Values[0] {
				return false
			}
			p, s.copies = p.Cut(1, len(p.Times)), true
		}
		s.merged.Times, s.merged.Values = append(s.merged.Times, p.Times...), append(s.merged.Values, p.Values...)
		if len(next) > 1 {
			s.moves = append(s.moves, placed{own.Kept, own.i - 1})
		}
		if own.i == len(own.Times) {
			next = next[1:]
		}
	}
	return run.Finite(block.SumOf(s.merged.Values))
}

func anyLane(*Kept) bool { return true }

// HasCopies reports whether two lanes may have readings at one time.
func (s *Sufficiency) HasCopies(lanes []Kept) bool { return !s.merge(lanes, anyLane) || s.copies }

// OfLoads is for a load whose lanes each fit the margins, and have been read from there until a time.
// Only turns and strays are judged by readings further off, so plain moves need none.
func (s *Sufficiency) OfLoads(lanes []Kept, until int64) bool {
	if s.HasCopies(lanes) {
		return false
	}
	_, horizon := s.Spec.Horizon()
	first, end := digest.Edges(s.merged.Times).Inside(s.Spec.Window)
	if first < cadence.Lead || until < horizon && len(s.merged.Times)-end < cadence.Lead {
		return false
	}
	if s.Spec.HasUniqueIDs() {
		return true
	}
	rule := s.Spec.DeclarationOf(lanes[0].Key()).Interval
	return !slices.ContainsFunc(lanes, func(own Kept) bool { return own.Feeder == "" }) && !slices.ContainsFunc(s.moves, func(last placed) bool {
		h := rule.Hold(last.Times, last.i)
		return h.Followed || h.IsAssumed() || h.End >= until
	})
}

// OfRegister is for one that has been read to its margins. It returns the times of the asked lanes' readings that are then to be added.
// Those must be plain use, and lie between all that was left out, as a keeper's must for it to leave blocks undecoded.
func (s *Sufficiency) OfRegister(lanes []Kept) (core timeline.Period, suffice bool) {
	isOwn := func(lane *Kept) bool { return !lane.Unasked || s.Spec.HasUniqueIDs() }
	if core = everything; !slices.ContainsFunc(lanes, func(lane Kept) bool { return lane.Whole != everything }) {
		return core, true
	}
	var outage digest.Outage
	for k := range lanes {
		key := lanes[k].Key()
		if len(s.Spec.DeclarationOf(key).Exchanges) > 0 {
			return core, false
		}
		if whole := lanes[k].Whole; isOwn(&lanes[k]) {
			outage.Note(&s.Spec.Outages, key)
			core = timeline.Period{From: max(core.From, whole.From), To: min(core.To, whole.To)}
		}
	}
	if !s.merge(lanes, isOwn) || core != everything && (!slices.IsSorted(s.merged.Values) || !estimator.OnlyUse(s.merged.Between(core.From, core.To))) {
		return core, false
	}
	// A claim on a step goes by all the other feeder's readings in it and near it.
	times := s.merged.Times
	first, end := digest.Edges(times).Inside(s.Spec.Window)
	if first == len(times) || end == 0 {
		return core, true
	}
	from, to := times[max(first-1-digest.AbsenceReach, 0)], times[min(end+digest.AbsenceReach, len(times)-1)]
	open := first == 0 && !outage.IsRuledOut(false) || end == len(times) && !outage.IsRuledOut(true)
	return core, !slices.ContainsFunc(lanes, func(other Kept) bool {
		return !isOwn(&other) && other.Whole != everything && (open || from < other.Whole.From || to >= other.Whole.To || len(other.Between(from, to+1).Times) > 0)
	})
}

package digest

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// If a step reaches beyond what is read, the bucket at its near end lacks its share. Spec.Outages says where that may be so.

// Outage is what Spec.Outages says of one register.
type Outage struct {
	before, after, around bool
	begun, ended, ahead   bool
	// Forgotten says that it is among Spec.Forgotten.
	Forgotten bool
}

// Note takes a series that has readings of the register.
func (o *Outage) Note(all *Outages, series string) {
	o.before, o.after, o.around = o.before || all.Before.Has(series), o.after || all.After.Has(series), o.around || all.Around.Has(series)
	o.begun, o.ended = o.begun || !all.SoughtBefore || all.Begun.Has(series), o.ended || !all.SoughtAfter || all.Ended.Has(series)
	o.ahead = o.ahead || all.Ahead.Has(series)
}

// IsRuledOut reports whether the register is known to have no step before its first reading, or after its last.
func (o *Outage) IsRuledOut(later bool) bool {
	if later {
		return !o.after && o.ended && !o.ahead
	}
	return !o.before && o.begun
}

// HasForgotten reports whether a series is of one of those meters.
func (s *Spec) HasForgotten(series string) bool {
	n := sort.Search(len(s.Forgotten), func(i int) bool { return s.Forgotten[i] > series })
	return n > 0 && strings.HasPrefix(series, s.Forgotten[n-1])
}

// Has reports whether a key is in the set.
func (s *SeriesSet) Has(series string) bool {
	_, found := slices.BinarySearch(s.Keys, series)
	return found || s.All
}

func (o *Outages) sets() []*SeriesSet {
	return []*SeriesSet{&o.Before, &o.After, &o.Around, &o.Begun, &o.Ended, &o.Ahead}
}

func (o *Outages) namesAny() bool {
	return slices.ContainsFunc(o.sets(), func(set *SeriesSet) bool { return len(set.Keys) > 0 })
}

// cutTo drops the series that have no keys in a span.
func (o *Outages) cutTo(span keys.Span) {
	for _, set := range o.sets() {
		from, _ := slices.BinarySearch(set.Keys, span.Start.Series)
		to, _ := slices.BinarySearch(set.Keys, span.End.Series+"\x00")
		set.Keys = set.Keys[from:max(from, to)]
	}
}

func onEmptyFeeder(series []byte) bool {
	return string(keys.FirstID(series)) == keys.EmptyFeeder.Start.Series
}

// markOutage marks the bucket of the first of the register's readings, or of the last, unless the meter spent the margin beyond on another feeder.
// It is in doubt if there is an outage, and estimated if none has been ruled out.
func (r *Register) markOutage(s *Spreader, p run.Points, last bool) {
	found, cleared := r.Outage.before, r.Outage.begun
	near, end := p.Cut(0, min(AbsenceReach, len(p.Times))), p.At(0)
	if n := len(p.Times); last {
		found, cleared = r.Outage.after, r.Outage.ended && !r.Outage.ahead
		near, end = p.Cut(max(n-AbsenceReach, 0), n), p.At(n-1)
	}
	if w := &s.Spec.Window; !found && (cleared || r.isForeign(end.Time)) || end.Time <= w.From || end.Time >= w.To {
		return
	}
	start := s.BucketOf(end.Time).Start
	at, listed := slices.BinarySearchFunc(s.List, start, func(share Share, start int64) int { return cmp.Compare(share.Start, start) })
	if !listed || start >= end.Time || r.Elsewhere.claimsMargin(s.Spec, near, last) {
		return
	}
	for ; at < len(s.List) && s.List[at].Start == start; at++ {
		s.List[at].Doubtful, s.List[at].Estimated = s.List[at].Doubtful || found, true
	}
}

// claimsMargin is claim for a step between own's readings and the far end of a margin, with the most growth that is plain use.
func (e *Elsewhere) claimsMargin(spec *Spec, own run.Points, later bool) bool {
	if e == nil || len(own.Times) < 2 {
		return false
	}
	from, to := spec.Margins()
	n := len(own.Times)
	end, far, place, step, sign := own.At(0), from, 0, 0, -1.0
	if later {
		end, far, place, step, sign = own.At(n-1), to, n, n-1, 1
	}
	growth := estimator.PlainPace * estimator.LevelsOf(own).Pace(0, 0).Rate * timeline.Between(min(end.Time, far), max(end.Time, far))
	own = run.Points{Times: slices.Insert(slices.Clone(own.Times), place, far), Values: slices.Insert(slices.Clone(own.Values), place, end.Value+sign*growth)}
	_, left := e.claim(own, step, estimator.Verdict{Growth: growth})
	return !left
}

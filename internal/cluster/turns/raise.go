package turns

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// ofVersion4 reports whether the range has yet to log version 5. Its entries replay with a merged row taken for each pair's own.
func (r *Record) ofVersion4() bool { return r.Room.IsZero() }

// MayHaveFalseTurns reports whether a meter may have come to the empty feeder under a merged row of version 4. It then has its neighbours' From,
// and a correction after that time would not be looked up. A Resurvey ends that, since it yields every row there.
func (r *Record) MayHaveFalseTurns() bool {
	return r.ofVersion4() && slices.ContainsFunc(r.rowsIn(keys.EmptyFeeder), func(row Row) bool { return row.merged() && !row.Yielded })
}

// AtVersion5 returns the record after the entry that begins that version.
//
// With unique ids, version 4 may have let a merged row give a restored meter a turn that it never took, so after a restore those of named feeders yield.
// The empty feeder's are sound, since a leader first ends any false turns there.
// The empty feeder is disputed until a survey has compared its readings, unless it cannot have hidden a correction.
func (r *Record) AtVersion5(at whereabouts.Stamp, span keys.Span, restored bool) *Record {
	if !r.ofVersion4() {
		return r
	}
	next := r.edit()
	format.Put(&next.Room, roomOfVersion5)
	next.Rows = slices.Clone(r.Rows)
	rows := next.rowsIn(keys.NamedFeeders)
	for i := range rows {
		if restored && r.Rule.IDs == declared.IDsUnique && rows[i].merged() {
			rows[i].yieldAll(at)
		}
	}
	if r.inFirstSurvey() || len(r.rowsIn(keys.EmptyFeeder)) == 0 && r.Rule.Version == 0 && r.Resurveyed == 0 && !r.Forgetful {
		return next
	}
	disputed := next.Disputing(at, keys.Spans{span}.Within(keys.EmptyFeeder))
	if r.Unsurveyed.Empty() && !r.Forgetful && !disputed.Unsurveyed.Empty() {
		disputed.Rows = next.Rows
		format.Put(&disputed.Comparing, true)
	}
	return disputed
}

// inFirstSurvey reports whether the range has been under survey since it began to take turns. All its writes have then been looked up.
func (r *Record) inFirstSurvey() bool { return r.Resurveyed == 0 && !r.Unsurveyed.Empty() }

// SurveysOldCopies reports whether the empty feeder is barred until it has been rid of the copies that an earlier release left there.
func (r *Record) SurveysOldCopies() bool {
	return r.inFirstSurvey() || r.Disputed().Overlaps(r.Unsurveyed)
}

package turns

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// ofVersion4 reports whether the range must still take a merged row for each pair's own, as its other seats may.
func (r *Record) ofVersion4() bool { return r.Room.IsZero() }

// AtVersion5 returns the record after the entry that begins that version.
//
// With unique ids, version 4 may have let a merged row give a restored meter a turn that it never took, so after a restore those of named feeders yield.
// The empty feeder's keep their turns, since the leader has audited them.
// The empty feeder is disputed until a survey has compared its readings, unless it cannot have hidden a correction.
func (r *Record) AtVersion5(at whereabouts.Stamp, span keys.Span, restored bool) *Record {
	if !r.ofVersion4() {
		return r
	}
	next := r.edit()
	_ = next.Room.Set(format.V5{}, roomOfVersion5) // which that version allows
	next.Rows = slices.Clone(r.Rows)
	rows := next.rowsIn(keys.NamedFeeders)
	for i := range rows {
		if restored && r.Rule.IDs == declared.IDsUnique && rows[i].merged() {
			rows[i].Yielded, rows[i].Turn = true, at
		}
	}
	if r.inFirstSurvey() || len(r.rowsIn(keys.EmptyFeeder)) == 0 && r.Rule.Version == 0 && r.Resurveyed == 0 && !r.Forgetful {
		return next
	}
	disputed := next.Disputing(at, keys.Spans{span}.Within(keys.EmptyFeeder))
	if r.Unsurveyed.Empty() && !r.Forgetful && !disputed.Unsurveyed.Empty() {
		disputed.Rows = next.Rows
		_ = disputed.Comparing.Set(format.V5{}, true) // which that version allows
	}
	return disputed
}

// OnlyCompares reports whether the last survey to be ordered is the upgrade's, which looks for hidden corrections and does not doubt the rows.
func (r *Record) OnlyCompares() bool { return !r.Comparing.IsZero() && !r.Forgetful }

// inFirstSurvey reports whether the range has been under survey since it began to take turns. All its writes have then been looked up.
func (r *Record) inFirstSurvey() bool { return r.Resurveyed == 0 && !r.Unsurveyed.Empty() }

// Wary is as in a Job.
func (r *Record) Wary() bool { return r.ofVersion4() && !r.inFirstSurvey() }

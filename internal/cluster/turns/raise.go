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
// Merged rows yield wherever version 4 may have let them give a turn that was never taken:
// on the empty feeder, and with unique ids on any to which a restore has written.
// The empty feeder is disputed until a survey has compared its readings, unless it cannot have hidden a correction.
func (r *Record) AtVersion5(at whereabouts.Stamp, span keys.Span) *Record {
	if !r.ofVersion4() {
		return r
	}
	next := r.edit()
	_ = next.Room.Set(format.V5{}, roomOfVersion5) // which that version allows
	next.Rows = slices.Clone(r.Rows)
	rows := next.Rows
	if r.Rule.IDs != declared.IDsUnique {
		rows = next.rowsIn(keys.EmptyFeeder)
	}
	for i := range rows {
		if rows[i].merged() {
			rows[i].Yielded, rows[i].Turn = true, at
		}
	}
	if !r.inFirstSurvey() && (len(r.rowsIn(keys.EmptyFeeder)) > 0 || r.Rule.Version != 0 || r.Resurveyed != 0 || r.Forgetful) {
		return next.Disputing(at, keys.Spans{span}.Within(keys.EmptyFeeder))
	}
	return next
}

// inFirstSurvey reports whether the range has been under survey since it began to take turns. All its writes have then been looked up.
func (r *Record) inFirstSurvey() bool { return r.Resurveyed == 0 && !r.Unsurveyed.Empty() }

// Wary is as in a Job.
func (r *Record) Wary() bool { return r.ofVersion4() && !r.inFirstSurvey() }

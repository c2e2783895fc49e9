package turns

import (
	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

// A writer asks for the turn from its earliest reading on, and the others keep the times before that. So a switched meter's
// backlog goes to its old feeder beside the live readings of the new one, and neither owes. journal/turns-by-time.md has the reasons.

// stayBytes is what a Stay adds to a row.
const stayBytes = 56

func (t Times) empty() bool { return t.From >= t.To }

func (t Times) intersect(other Times) Times {
	if t = (Times{max(t.From, other.From), min(t.To, other.To)}); t.empty() {
		return Times{}
	}
	return t
}

// covers takes ascending times.
func (t Times) covers(times []int64) bool { return t.From <= times[0] && times[len(times)-1] < t.To }

// onsetOf returns the i-th, or the earliest time if there are none.
func onsetOf(onsets format.Field[format.V6, Onsets], i int) int64 {
	if all, isSet := onsets.Get(); isSet {
		return all[i]
	}
	return keys.MinTime
}

// stay spells out what a row with none means.
func (row *Row) stay() Stay {
	stay, isSet := row.Stay.Get()
	if !isSet && !row.Yielded {
		stay.Times = AllTimes
	}
	return stay
}

// stayOf is for one of the row's pairs or series.
func stayOf[T keys.Text](row *Row, series T) Stay {
	if Unnamed(series) {
		return (&Row{Yielded: row.Yielded}).stay()
	}
	return row.stay()
}

// setStay stores none that Yielded implies.
func (row *Row) setStay(stay Stay) {
	if row.Stay = (format.Field[format.V6, Stay]{}); stay != row.stay() {
		format.Put(&row.Stay, stay)
	}
}

func (row *Row) yieldAll(at whereabouts.Stamp) {
	row.Yielded, row.Turn = true, at
	row.setStay(Stay{})
}

// yield gives up the times from an onset on. What is known of the others stays true.
func (row *Row) yield(at whereabouts.Stamp, onset int64) {
	kept := stayOf(row, row.Start)
	kept.Times = kept.Times.intersect(Times{keys.MinTime, onset})
	if row.yieldAll(at); kept.Times.empty() || Unnamed(row.Start) {
		row.From = keys.MaxTime
	} else {
		row.setStay(kept)
	}
}

// take is for a write whose joined feeders have yielded from an onset on. Unless it lacked the turn, they may have done so long ago.
// It then gains no times, and keeps only those: a pair that had yet to be written may have kept some that were never its own.
func (row *Row) take(at whereabouts.Stamp, onset int64, lacked bool) {
	times := Times{onset, keys.MaxTime}
	if !lacked {
		times = times.intersect(stayOf(row, row.Start).Times)
	}
	row.Yielded, row.Turn, row.From = times.To < keys.MaxTime, at, keys.MaxTime
	row.setStay(Stay{Times: times})
}

// stayWith returns the stay of two rows that are merged at a stamp.
//
// A write may be registered for some of its meters alone, and takes the turn of any other that it finds without one.
// That is harmless if the meter had the turn for all times. Otherwise the write must be turned back.
func (row *Row) stayWith(b *Row, at whereabouts.Stamp) Stay {
	own, other := row.stay(), b.stay()
	both := Stay{Times: own.Times.intersect(other.Times), Narrowed: max(own.Narrowed, other.Narrowed)}
	for _, times := range []Times{own.Times, other.Times} {
		if times != AllTimes && !times.empty() && times != both.Times {
			both.Narrowed = at
		}
	}
	if !own.Gap.empty() || !other.Gap.empty() {
		both.Gap = row.clearTimes().intersect(b.clearTimes())
	}
	return both
}

// clearTimes returns some at which a write leaves no debt.
func (row *Row) clearTimes() Times {
	if gap := row.stay().Gap; !gap.empty() {
		return gap
	}
	return Times{row.From, keys.MaxTime}
}

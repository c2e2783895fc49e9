package turns

import (
	"slices"
	"sort"

	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

// merged reports whether the row covers more than one pair.
func (row *Row) merged() bool { return row.End != keys.Under(row.Start).End.Series }

// with returns a row from the start of one to the end of another, with the duties of both.
func (row Row) with(b Row, at whereabouts.Stamp) Row {
	both := Row{
		Start: row.Start, End: b.End, Yielded: row.Yielded || b.Yielded, Turn: max(row.Turn, b.Turn), From: max(row.From, b.From),
		Moved: max(row.Moved, b.Moved), MovedBefore: max(row.MovedBefore, b.MovedBefore),
	}
	both.setStay(row.stayWith(&b, at))
	return both
}

func (r *Record) rowsIn(span keys.Span) []Row {
	rows := r.Rows[sort.Search(len(r.Rows), func(i int) bool { return span.Start.Series < r.Rows[i].End }):]
	return rows[:sort.Search(len(rows), func(i int) bool { return !keys.First(rows[i].Start).Less(span.End) })]
}

// HasRows reports whether any pair in a span may have joined feeders.
func (r *Record) HasRows(span keys.Span) bool { return len(r.rowsIn(span)) > 0 }

// withRows gives each of some ascending pairs a row of its own, which edit may change.
func (r *Record) withRows(at whereabouts.Stamp, pairs []string, edit func(i int, row *Row)) *Record {
	if len(pairs) == 0 {
		return r
	}
	old, rows := slices.Clone(r.Rows), make([]Row, 0, len(r.Rows)+len(pairs))
	for i, pair := range pairs {
		before := sort.Search(len(old), func(i int) bool { return pair < old[i].End })
		rows, old = append(rows, old[:before]...), old[before:]
		row, end := r.newRow(pair), keys.Under(pair).End.Series
		if len(old) > 0 && old[0].Start <= pair {
			if row = old[0]; row.Start < pair {
				row.End = pair
				rows = append(rows, row)
			}
			if old[0].merged() && !r.ofVersion4() {
				row = row.with(r.newRow(pair), at)
			}
			if old[0].Start = end; end == old[0].End {
				old = old[1:]
			}
		}
		row.Start, row.End = pair, end
		edit(i, &row)
		rows = append(rows, row)
	}
	next := r.edit()
	next.Rows = r.room().fit(append(rows, old...), at)
	return next
}

// newRow says no more than the lack of a row. A reading that was deleted from the empty feeder may now come to another.
func (r *Record) newRow(pair string) Row {
	if Unnamed(pair) && r.Deleted != 0 {
		return Row{From: keys.MinTime, Moved: r.Deleted, MovedBefore: keys.MaxTime}
	}
	return Row{From: keys.MinTime, MovedBefore: keys.MinTime}
}

func (r *Record) yielding(at whereabouts.Stamp, spans []keys.Span, onsets format.Field[format.V6, Onsets]) *Record {
	var pairs []string
	var earliest Onsets
	for i, span := range spans {
		if pair, last := PairOf(span.Start.Series), len(pairs)-1; last >= 0 && pairs[last] == pair {
			earliest[last] = min(earliest[last], onsetOf(onsets, i))
		} else {
			pairs, earliest = append(pairs, pair), append(earliest, onsetOf(onsets, i))
		}
	}
	return r.withRows(at, pairs, func(i int, row *Row) { row.yield(at, earliest[i]) })
}

// AfterLoss yields every turn, since an accepted loss may have taken the entries that did.
func (r *Record) AfterLoss(at whereabouts.Stamp) *Record {
	next := r.edit()
	next.Rows, next.Forgetful = slices.Clone(r.Rows), true
	for i := range next.Rows {
		next.Rows[i].yieldAll(at)
	}
	return next
}

// Removing notes a delete, or with dropped the dropping of replaced copies.
func (r *Record) Removing(at whereabouts.Stamp, selections []keys.Selection, dropped bool) *Record {
	next := r
	for _, selection := range selections {
		span, before := selection.Span.Intersect(keys.EmptyFeeder), selection.To
		if span.Empty() {
			continue
		}
		if next == r {
			next = r.edit()
			next.Rows = slices.Clone(r.Rows)
		}
		// No query has read unsurveyed keys. So an earlier release's entries change nothing, whichever of them a seat replays.
		if !dropped && (!r.Unsurveyed.Covers(span) || r.SurveyIsPassable()) {
			next.Deleted = at
		}
		if span.Start.Series == span.End.Series {
			before = min(before, span.End.Time)
		}
		rows := next.rowsIn(span)
		for i := range rows {
			rows[i].Moved, rows[i].MovedBefore = at, max(rows[i].MovedBefore, before)
		}
	}
	return next
}

// Moved returns the latest Row.Moved that may concern a selection.
func (r *Record) Moved(selection *keys.Selection) (latest whereabouts.Stamp) {
	rows := r.rowsIn(selection.Span)
	for i := range rows {
		if selection.From < rows[i].MovedBefore {
			latest = max(latest, rows[i].Moved)
		}
	}
	return latest
}

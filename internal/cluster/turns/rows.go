package turns

import (
	"slices"
	"sort"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

const (
	// maxRowBytes bounds a record's rows, which are part of every snapshot of the range. Those that await a payment may take more for that moment.
	maxRowBytes, maxUnpaidRowBytes = 512 << 10, 4 << 20
	// A row takes rowBytes beside its keys.
	rowBytes = 40
)

func (r *Record) rowsIn(span keys.Span) []Row {
	rows := r.Rows[sort.Search(len(r.Rows), func(i int) bool { return span.Start.Series < r.Rows[i].End }):]
	return rows[:sort.Search(len(rows), func(i int) bool { return !keys.First(rows[i].Start).Less(span.End) })]
}

// withRows gives each of some ascending pairs a row of its own, which edit may change.
func (r *Record) withRows(pairs []string, edit func(i int, row *Row)) *Record {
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
			if old[0].Start = end; end == old[0].End {
				old = old[1:]
			}
		}
		row.Start, row.End = pair, end
		edit(i, &row)
		rows = append(rows, row)
	}
	next := r.edit()
	next.Rows = fitted(append(rows, old...), maxRowBytes)
	return next
}

// newRow says no more than the lack of a row. A reading that was deleted from the empty feeder may now come to another.
func (r *Record) newRow(pair string) Row {
	if Unnamed(pair) && r.Deleted != 0 {
		return Row{From: keys.MinTime, Moved: r.Deleted, MovedBefore: keys.MaxTime}
	}
	return Row{From: keys.MinTime, MovedBefore: keys.MinTime}
}

// fitted merges neighbours until the rows fit. A merged row also covers the keys between its meters, where no write ever takes the turn
// and no payment lowers From. So rows that are settled go first, then those that have yielded, and those that await a payment last.
func fitted(rows []Row, room int) []Row {
	if bytesOf(rows) <= room {
		return rows
	}
	unpaid := func(row *Row) bool { return !row.Yielded && row.From == keys.MaxTime }
	room += min(bytesOf(slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return !unpaid(&row) })), maxUnpaidRowBytes)
	for _, alike := range []func(a, b *Row) bool{
		func(a, b *Row) bool {
			return a.From != keys.MaxTime && b.From != keys.MaxTime && !a.Yielded && !b.Yielded
		},
		func(a, b *Row) bool { return a.Yielded && b.Yielded },
		func(a, b *Row) bool { return !unpaid(a) && !unpaid(b) },
		func(_, _ *Row) bool { return true },
	} {
		for before := 0; before != len(rows) && bytesOf(rows) > room; {
			before, rows = len(rows), mergePairs(rows, alike)
		}
	}
	return rows
}

func mergePairs(rows []Row, alike func(a, b *Row) bool) []Row {
	merged := rows[:0]
	for i := 0; i < len(rows); i++ {
		a := rows[i]
		if i+1 < len(rows) && alike(&a, &rows[i+1]) {
			i++
			b := rows[i]
			a = Row{a.Start, b.End, a.Yielded || b.Yielded, max(a.Turn, b.Turn), max(a.From, b.From), max(a.Moved, b.Moved), max(a.MovedBefore, b.MovedBefore)}
		}
		merged = append(merged, a)
	}
	return merged
}

func bytesOf(rows []Row) (bytes int) {
	for i := range rows {
		bytes += rowBytes + len(rows[i].Start) + len(rows[i].End)
	}
	return bytes
}

func (r *Record) turning(at whereabouts.Stamp, pairs []string, yielded bool) *Record {
	return r.withRows(slices.Compact(pairs), func(_ int, row *Row) { row.Yielded, row.Turn, row.From = yielded, at, keys.MaxTime })
}

func (r *Record) yielding(at whereabouts.Stamp, spans []keys.Span) *Record {
	pairs := make([]string, len(spans))
	for i, span := range spans {
		pairs[i] = PairOf(span.Start.Series)
	}
	return r.turning(at, pairs, true)
}

// AfterLoss yields every turn, since an accepted loss may have taken the entries that did.
func (r *Record) AfterLoss(at whereabouts.Stamp) *Record {
	next := r.edit()
	next.Rows, next.Forgetful = slices.Clone(r.Rows), true
	for i := range next.Rows {
		next.Rows[i].Yielded, next.Rows[i].Turn = true, at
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
		if !dropped && !r.Unsurveyed.Covers(span) {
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

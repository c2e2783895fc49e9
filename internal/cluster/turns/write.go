package turns

import (
	"slices"
	"sort"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// eachWithRow visits the series of a batch that have rows. Most ranges have none, and their batches are not read.
func (r *Record) eachWithRow(points batch.Batch, visit func(position uint32, reader *batch.Reader, row *Row)) {
	rows := r.Rows
	if len(rows) == 0 {
		return
	}
	reader := points.Reader()
	for position := uint32(0); reader.Next(); position++ {
		series := reader.Series()
		if len(rows) > 0 && rows[0].End <= string(series) {
			rows = rows[sort.Search(len(rows), func(i int) bool { return string(series) < rows[i].End }):]
		}
		if len(rows) > 0 && rows[0].Start <= string(series) {
			visit(position, &reader, &rows[0])
		}
	}
}

// lacksTurn is always true on the empty feeder, where each write must look its readings up after the others have yielded.
func (row *Row) lacksTurn(series []byte) bool { return row.Yielded || Unnamed(series) }

// MayLackRows reports whether a batch has points with no feeder, of which the record cannot tell that their meters have had none.
func (r *Record) MayLackRows(points batch.Batch) bool {
	if !r.Forgetful && r.Unsurveyed.Empty() {
		return false
	}
	first, _ := points.Bounds()
	return keys.EmptyFeeder.Contains(first)
}

// Needs is what a record asks of a write.
type Needs struct {
	// Registered is when the joined feeders must have been asked to yield, at the earliest. It is zero if none need be.
	Registered whereabouts.Stamp
	// Since is the entry that the sender must have known of. An earlier write may have been given up while another feeder had the turn.
	Since uint64
	// Debt says that it would leave one.
	Debt bool
}

// Needs returns what a write of the points needs.
func (r *Record) Needs(points batch.Batch) (needs Needs) {
	r.eachWithRow(points, func(_ uint32, reader *batch.Reader, row *Row) {
		if series := reader.Series(); row.lacksTurn(series) {
			needs.Registered, needs.Debt = max(needs.Registered, row.Turn, 1), needs.Debt || !Unnamed(series)
		} else {
			times, _ := reader.Points()
			needs.Since, needs.Debt = max(needs.Since, row.Turn.Index()), needs.Debt || times[0] < row.From
		}
	})
	return needs
}

// RestoreNeeds is Needs.Registered for a restore's points, if ids are unique. Like those with no feeder they never have
// the turn and leave no debt: their readings are looked up after the others have yielded.
func (r *Record) RestoreNeeds(points batch.Batch) (registered whereabouts.Stamp) {
	r.eachWithRow(points, func(_ uint32, _ *batch.Reader, row *Row) { registered = max(registered, row.Turn, 1) })
	return registered
}

// WithoutTurn returns the positions of the series whose joined feeders must yield, and their ascending pairs.
func (r *Record) WithoutTurn(points batch.Batch, restored bool) (positions []uint32, pairs []string) {
	r.eachWithRow(points, func(position uint32, reader *batch.Reader, row *Row) {
		if series := reader.Series(); restored || row.lacksTurn(series) {
			positions, pairs = append(positions, position), append(pairs, string(PairOf(series)))
		}
	})
	return positions, slices.Compact(pairs)
}

// Saving returns the record after a write that has all it needs. joined are the pairs whose writer has found joined feeders.
// The points from before oldest are not stored.
func (r *Record) Saving(at whereabouts.Stamp, points batch.Batch, joined []string, oldest int64) *Record {
	if len(r.Rows) == 0 && len(joined) == 0 {
		return r
	}
	_, taken := r.WithoutTurn(points, false)
	taken = slices.DeleteFunc(append(taken, joined...), Unnamed)
	slices.Sort(taken)
	unnamed := joined[:sort.Search(len(joined), func(i int) bool { return !Unnamed(joined[i]) })]
	next := r.Joining(unnamed).turning(at, taken, false)

	debt := Debt{Index: at.Index()}
	next.eachWithRow(points, func(_ uint32, reader *batch.Reader, row *Row) {
		times, _ := reader.Points()
		from, _ := slices.BinarySearch(times, oldest)
		if to, _ := slices.BinarySearch(times, row.From); from < to && !Unnamed(reader.Series()) {
			debt.Series = append(debt.Series, Owed{string(reader.Series()), slices.Clone(times[from:to])})
		}
	})
	if len(debt.Series) > 0 {
		next = next.edit()
		next.Debts = append(slices.Clip(next.Debts), debt)
	}
	return next
}

// Joining returns the record after a write that takes no turn has found joined feeders for some ascending pairs.
// A row that is there already keeps its stamp, or such writers would turn each other back.
func (r *Record) Joining(pairs []string) *Record {
	pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair string) bool { return len(r.rowsIn(keys.Under(pair))) > 0 })
	return r.withRows(pairs, func(_ int, row *Row) { row.Yielded = true })
}

// Amending returns the record after a payer has set the values of some points.
func (r *Record) Amending(at whereabouts.Stamp, points batch.Batch) *Record {
	next := r.edit()
	next.Rows = slices.Clone(r.Rows)
	next.eachWithRow(points, func(_ uint32, reader *batch.Reader, row *Row) {
		times, _ := reader.Points()
		row.Moved, row.MovedBefore = at, max(row.MovedBefore, times[len(times)-1]+1)
	})
	return next
}

package turns

import (
	"slices"
	"sort"

	"meterline/internal/base/format"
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

// needsYields is also true of a point with no feeder that another may hold, since that must be looked up after the others have yielded.
func (row *Row) needsYields(reader *batch.Reader) bool {
	if !Unnamed(reader.Series()) && row.Stay.IsZero() {
		return row.Yielded
	}
	times, _ := reader.Points()
	if !Unnamed(reader.Series()) {
		return !row.stay().Times.covers(times)
	} else if row.Yielded {
		return true
	}
	return times[0] < row.From
}

// owed returns those of a series' ascending times that a joined feeder may have too.
func (row *Row) owed(series []byte, times []int64) []int64 {
	shared, _ := slices.BinarySearch(times, row.From)
	gap := stayOf(row, series).Gap
	from, _ := slices.BinarySearch(times[:shared], gap.From)
	to, _ := slices.BinarySearch(times[:shared], gap.To)
	return slices.Concat(times[:from], times[to:shared])
}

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
		if row.needsYields(reader) {
			needs.Registered = max(needs.Registered, row.Turn, row.stay().Narrowed, 1)
			needs.Debt = needs.Debt || row.Yielded || !Unnamed(reader.Series())
		} else {
			times, _ := reader.Points()
			needs.Since, needs.Debt = max(needs.Since, row.Turn.Index()), needs.Debt || len(row.owed(reader.Series(), times)) > 0
		}
	})
	return needs
}

// RestoreNeeds is Needs.Registered for a restore's points, if ids are unique. They never have
// the turn and leave no debt: their readings are looked up after the others have yielded.
func (r *Record) RestoreNeeds(points batch.Batch) (registered whereabouts.Stamp) {
	r.eachWithRow(points, func(_ uint32, _ *batch.Reader, row *Row) { registered = max(registered, row.Turn, 1) })
	return registered
}

// WithoutTurn returns the positions of the series whose joined feeders must yield, and their ascending pairs.
func (r *Record) WithoutTurn(points batch.Batch, restored bool) (positions []uint32, pairs []string) {
	r.eachWithRow(points, func(position uint32, reader *batch.Reader, row *Row) {
		if restored || row.needsYields(reader) {
			positions, pairs = append(positions, position), append(pairs, string(PairOf(reader.Series())))
		}
	})
	return positions, slices.Compact(pairs)
}

// WithRivals returns the positions of the series that need other feeders: to yield, or to be paid a debt.
func (r *Record) WithRivals(points batch.Batch) (positions []uint32) {
	r.eachWithRow(points, func(position uint32, reader *batch.Reader, row *Row) {
		if times, _ := reader.Points(); row.needsYields(reader) || len(row.owed(reader.Series(), times)) > 0 {
			positions = append(positions, position)
		}
	})
	return positions
}

// ReachesBack reports whether a batch has readings from before some turn that their feeder has.
func (r *Record) ReachesBack(points batch.Batch) (reaches bool) {
	r.eachWithRow(points, func(_ uint32, reader *batch.Reader, row *Row) {
		times, _ := reader.Points()
		turn := stayOf(row, reader.Series()).Times
		reaches = reaches || !turn.empty() && times[0] < turn.From
	})
	return reaches
}

// Saving returns the record after a write that has all it needs. joined are the pairs whose writer has found joined feeders,
// and had them yield from the onsets on. The points from before oldest are not stored.
func (r *Record) Saving(at whereabouts.Stamp, points batch.Batch, joined []string, onsets format.Field[format.V6, Onsets], oldest int64) *Record {
	if len(r.Rows) == 0 && len(joined) == 0 {
		return r
	}
	_, lacking := r.WithoutTurn(points, false)
	taken := slices.Concat(lacking, joined)
	slices.Sort(taken)
	// The empty feeder keeps a turn that it has, or writers with no feeder would turn each other back.
	var unproven []string
	taken = slices.DeleteFunc(slices.Compact(taken), func(pair string) bool {
		row := r.rowOf(pair)
		keeps := Unnamed(pair) && row != nil && !row.Yielded
		if keeps && row.merged() && !r.ofVersion4() {
			unproven = append(unproven, pair)
		}
		return keeps
	})
	// But a merged row's From may be that of the pair's neighbours alone, so a payer must find its own.
	next := r.withRows(at, unproven, func(_ int, row *Row) { row.From = keys.MaxTime }).withRows(at, taken, func(i int, row *Row) {
		onset := int64(keys.MinTime)
		if position, isJoined := slices.BinarySearch(joined, taken[i]); isJoined && !Unnamed(taken[i]) {
			onset = onsetOf(onsets, position)
		}
		_, lacked := slices.BinarySearch(lacking, taken[i])
		row.take(at, onset, lacked || r.holdsAll(taken[i])) // its row may have been merged just now
	})

	debt := Debt{Index: at.Index()}
	next.eachWithRow(points, func(_ uint32, reader *batch.Reader, row *Row) {
		times, _ := reader.Points()
		from, _ := slices.BinarySearch(times, oldest)
		owed := row.owed(reader.Series(), times[from:])
		// Points with no feeder have been looked up. One of them is owed when they take the turn, only so that a payer finds From.
		if Unnamed(reader.Series()) {
			_, isUnproven := slices.BinarySearch(unproven, string(PairOf(reader.Series())))
			if owed = owed[:min(len(owed), 1)]; row.Turn != at && !isUnproven {
				return
			}
		}
		if len(owed) > 0 {
			debt.Series = append(debt.Series, Owed{string(reader.Series()), owed})
		}
	})
	if len(debt.Series) > 0 {
		next = next.edit()
		next.Debts = append(slices.Clip(next.Debts), debt)
	}
	return next
}

// rowOf returns the row that covers a pair, or nil.
func (r *Record) rowOf(pair string) *Row {
	if rows := r.rowsIn(keys.Under(pair)); len(rows) > 0 {
		return &rows[0]
	}
	return nil
}

// holdsAll reports whether a pair has the turn for all times, or has no row.
func (r *Record) holdsAll(pair string) bool {
	row := r.rowOf(pair)
	return row == nil || stayOf(row, pair).Times == AllTimes
}

// Joining returns the record after a restore has found joined feeders for some ascending pairs.
// A row that is there already keeps its stamp, or its writes would turn each other back.
func (r *Record) Joining(at whereabouts.Stamp, pairs []string) *Record {
	pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair string) bool {
		row := r.rowOf(pair)
		return row != nil && (row.Yielded && row.Stay.IsZero() || r.ofVersion4())
	})
	return r.withRows(at, pairs, func(_ int, row *Row) { row.yieldAll(row.Turn) })
}

// Amending returns the record after a payer or a restore has set the values of some points.
func (r *Record) Amending(at whereabouts.Stamp, points batch.Batch) *Record {
	next := r.edit()
	next.Rows = slices.Clone(r.Rows)
	next.eachWithRow(points, func(_ uint32, reader *batch.Reader, row *Row) {
		times, _ := reader.Points()
		row.Moved, row.MovedBefore = at, max(row.MovedBefore, times[len(times)-1]+1)
	})
	return next
}

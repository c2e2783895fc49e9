package execute

import "meterline/internal/sql/algebra"

// heldWith is a WITH that is read once for all its uses. It reads no column that none of them does, since the rows of a join to meters depend on that.
type heldWith struct {
	used columns
	// inJoin says that some use is on a side of a join.
	inJoin bool
	rows   *store
}

// heldOf looks through the whole statement at the first call, since a subquery is run before the other uses are prepared.
func (r *Run) heldOf(with *algebra.With) *heldWith {
	if r.held == nil {
		r.held = map[*algebra.With]*heldWith{}
		r.noteUses(r.statement, everyColumn, false)
	}
	return r.held[with]
}

func (r *Run) noteUses(q *algebra.Query, used columns, inJoin bool) {
	q.EachTerm(func(e *expr) {
		if r.tick(); e.Query != nil {
			r.noteUses(e.Query, usedOfSubquery(e), false)
		}
	})
	for i := range q.Steps {
		used = usedBy(q.Steps[len(q.Steps)-1-i], used)
	}
	switch source := q.Source.(type) {
	case algebra.Join:
		width := len(source.Left.Columns)
		used = used.and(columnsIn(source.On))
		r.noteUses(source.Left, used.within(0, width), true)
		r.noteUses(source.Right, used.within(width, len(source.Right.Columns)), true)
		return
	case algebra.Common:
		if r.held[source.With] == nil {
			r.held[source.With] = new(heldWith)
		}
		h := r.held[source.With]
		h.used, h.inJoin = h.used.and(used), h.inJoin || inJoin
	}
	for _, input := range q.Inputs() {
		r.noteUses(input, used, inJoin)
	}
}

// heldRows reads a WITH at its first use, and keeps its rows until the statement ends.
func (r *Run) heldRows(common algebra.Common) *store {
	h := r.heldOf(common.With)
	if h.rows == nil {
		all := r.store()
		var trimmed batch
		for b := range r.open(common.Query, demand{used: h.used}).batches {
			all.add(trim(&trimmed, b, h.used))
		}
		h.rows = all
	}
	return h.rows
}

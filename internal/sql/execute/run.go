// Package execute runs a query. The cluster's engine does all that package pushdown can hand it, and the rest is done here, on batches of columns.
//
// Each step lends its batches to the next. A step that holds rows, such as a grouping, tells its source which columns it keeps them
// apart by. If the source can give its rows in stretches that differ in those, such as a meter at a time, the step holds only one stretch.
package execute

import (
	"context"
	"iter"
	"slices"

	"meterline/internal/caller/query"
	"meterline/internal/points/attribute"
	"meterline/internal/points/digest"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// MaxGroups bounds those that a step holds at once.
const MaxGroups = 1_000_000

// Answer is a *query.Answer.
type Answer interface {
	Next() bool
	Rows() *plan.Rows
	Shared() *digest.SeriesSet
	Err() error
	Explain() query.Explanation
	End()
	Close()
}

// Engine is the cluster.
type Engine struct {
	// Run starts a plan.
	Run        func(context.Context, *plan.Plan) Answer
	Attributes interface {
		AttributeColumns(context.Context) ([]string, error)
		SelectAttributes(context.Context, attribute.Selection) iter.Seq2[attribute.Period, error]
	}
}

type (
	expr  = algebra.Expr
	row   = algebra.Row
	batch = vector.Batch
	// batches lends each batch until it is asked for the next. None is empty.
	batches = iter.Seq[*batch]
)

// Run is one execution of a statement. Its Env is its own, with the budget of its Context.
type Run struct {
	Context    context.Context
	Engine     Engine
	Env        *value.Env
	Parameters []value.Value

	stack []value.Value
	// outer has the current row of each query around the one that is running.
	outer []row
	// members has long constant arrays as sets.
	members map[*expr]map[string]bool
	// statement is the whole query, before it is prepared.
	statement *algebra.Query
	held      map[*algebra.With]*heldWith
	// described is the catalogue with the attributes of the moment.
	described func() catalog.Tables
	key       []byte
	// inJoin is set while a side of a join is being prepared.
	inJoin bool
	// stretches counts those that have begun.
	made, received, stretches int
	totalled                  bool
	read                      query.Explanation
}

// Batches runs a query. It lends each batch until it is asked for the next.
func (r *Run) Batches(q *algebra.Query) iter.Seq[*vector.Batch] {
	r.statement = q
	return r.open(r.prepare(q), demand{used: everyColumn}).batches
}

// demand is what a step asks of its input.
type demand struct {
	used columns
	// apart are the columns by which stretches would help it.
	apart columns
}

// stream is the rows of a source or a step.
type stream struct {
	batches
	// cut, if set, reports whether rows that are alike in some columns always lie in one stretch.
	cut func(columns) bool
}

func (s stream) isCutBy(c columns) bool { return s.cut != nil && s.cut(c) }

// open readies a prepared query. Nothing is read until its batches are asked for.
func (r *Run) open(q *algebra.Query, d demand) stream {
	demands := make([]demand, len(q.Steps))
	for i, step := range slices.Backward(q.Steps) {
		demands[i] = d
		keys, holds := keysOf(step)
		if d = (demand{usedBy(step, d.used), sourcesOf(step, d.apart)}); holds {
			d.apart = keys
		}
	}
	in := r.source(limitedSource(q), d)
	for i, step := range q.Steps {
		in = r.step(in, step, demands[i].used, q.Steps[i+1:])
	}
	return in
}

func (r *Run) step(in stream, step algebra.Step, used columns, later []algebra.Step) (out stream) {
	keys, holds := keysOf(step)
	streams := holds && in.isCutBy(keys)
	if in.cut != nil && (streams || !holds) {
		out.cut = func(c columns) bool { return in.cut(sourcesOf(step, c)) }
	}
	switch step := step.(type) {
	case algebra.Filter:
		out.batches = r.filter(in.batches, step.Condition, used)
	case algebra.Project:
		out.batches = r.project(in.batches, used.pick(step))
	case algebra.Group:
		out.batches = r.hold(in.batches, streams, func() holder { return r.grouping(step) })
	case algebra.Number:
		out.batches = r.hold(in.batches, streams, func() holder { return r.windowing(step.Window, used) })
	case algebra.Sort:
		out.batches = r.hold(in.batches, false, func() holder { return r.sorting(step, later) })
	case algebra.Unique:
		out.batches = r.hold(in.batches, streams, func() holder { return r.choosing(step) })
	case algebra.Limit:
		out.batches = r.limit(in.batches, step)
	}
	return out
}

// newStretch returns a number that no stretch has had.
func (r *Run) newStretch() int {
	r.stretches++
	return r.stretches
}

// tick is for each loop to call whose steps cost about the same.
func (r *Run) tick() { r.Env.Budget.Step(0) }

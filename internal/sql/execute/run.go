// Package execute runs a query. The cluster's engine does all that package pushdown can hand it, and the rest is done here, a row at a time.
package execute

import (
	"context"
	"iter"

	"meterline/internal/caller/query"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/value"
)

// MaxGroups bounds those that a statement holds.
const MaxGroups = 1_000_000

// Answer is a *query.Answer.
type Answer interface {
	Next() bool
	Rows() *plan.Rows
	Err() error
	Explain() query.Explanation
	End()
	Close()
}

// Engine starts a plan.
type Engine func(context.Context, *plan.Plan) Answer

type (
	expr = algebra.Expr
	row  = algebra.Row
	// rows lends each row until it is asked for the next.
	rows = iter.Seq[row]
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
	members        map[*expr]map[string]bool
	held           map[*algebra.With][]row
	key            []byte
	made, received int
	totalled       bool
	read           query.Explanation
}

// Rows runs a query. It lends each row until it is asked for the next.
func (r *Run) Rows(q *algebra.Query) iter.Seq[algebra.Row] { return r.rows(r.prepare(q)) }

func (r *Run) rows(q *algebra.Query) rows {
	in := r.source(limitedSource(q))
	for i, step := range q.Steps {
		switch step := step.(type) {
		case algebra.Filter:
			in = r.filter(in, step.Condition)
		case algebra.Project:
			in = r.project(in, step)
		case algebra.Group:
			in = r.paced(r.group(in, step))
		case algebra.Number:
			in = r.paced(r.number(in, step.Window))
		case algebra.Sort:
			in = r.paced(r.sort(in, step, q.Steps[i+1:]))
		case algebra.Unique:
			in = unique(in, algebra.Sort(step))
		case algebra.Limit:
			in = r.limit(in, step)
		}
	}
	return in
}

// tick is for each loop to call whose steps cost about the same.
func (r *Run) tick() { r.Env.Budget.Step(0) }

// account is the memory that one step holds.
type account struct {
	run *Run
	// widest is the part of bytes that is for the row which it is computing.
	bytes, widest int
}

func (a *account) add(bytes int) {
	a.bytes += bytes
	a.run.Env.Budget.Hold(bytes)
}

const sliceBytes = 32

// keep returns a copy of a row.
func (a *account) keep(lent row) row {
	a.add(sliceBytes + value.Bytes(lent...))
	return append(make(row, 0, len(lent)), lent...)
}

// paced counts each row that a step gives from memory as work.
func (r *Run) paced(in rows) rows {
	return each(in, func(lent row) row {
		r.Env.Budget.Step(value.Bytes(lent...))
		return lent
	})
}

func (a *account) close() { a.add(-a.bytes) }

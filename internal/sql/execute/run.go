// Package execute runs a query. The cluster's engine does all that package pushdown can hand it, and the rest is done here, a row at a time.
package execute

import (
	"context"
	"iter"

	"meterline/internal/base/admission"
	"meterline/internal/caller/query"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// The limits of what a statement holds in order to sort, group and join.
const (
	MaxBytes  = 256 << 20
	MaxGroups = 1_000_000
)

// Answer is a *query.Answer.
type Answer interface {
	Next() bool
	Rows() *plan.Rows
	Err() error
	Explain() query.Explanation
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

// Run is one execution of a statement.
type Run struct {
	Context    context.Context
	Engine     Engine
	Env        *value.Env
	Parameters []value.Value

	stack []value.Value
	// outer has the current row of each query around the one that is running.
	outer []row
	// members has long constant arrays as sets.
	members                              map[*expr]map[string]bool
	key                                  []byte
	held, charged, ticks, made, received int
	totalled                             bool
	read                                 query.Explanation
}

// Rows runs a query. It lends each row until it is asked for the next.
func (r *Run) Rows(q *algebra.Query) iter.Seq[algebra.Row] { return r.rows(r.prepare(q)) }

func (r *Run) rows(q *algebra.Query) rows {
	in := r.source(q.Source)
	for i, step := range q.Steps {
		switch step := step.(type) {
		case algebra.Filter:
			in = r.filter(in, step.Condition)
		case algebra.Project:
			in = r.project(in, step)
		case algebra.Group:
			in = r.group(in, step)
		case algebra.Number:
			in = r.number(in, step.Window)
		case algebra.Sort:
			in = r.sort(in, step, q.Steps[i+1:])
		case algebra.Unique:
			in = unique(in, algebra.Sort(step))
		case algebra.Limit:
			in = r.limit(in, step)
		}
	}
	return in
}

// tick is for each loop to call. Now and then it lets other work have the core, and ends a statement that is cancelled.
func (r *Run) tick() {
	if r.ticks++; r.ticks%4096 == 0 {
		r.pause()
	}
}

func (r *Run) pause() {
	admission.TurnOf(r.Context).Yield()
	if err := context.Cause(r.Context); err != nil {
		panic(sqlerr.From(sqlerr.Canceled, err))
	}
}

// account is the memory that one step holds.
type account struct {
	run   *Run
	bytes int
}

func (a *account) add(bytes int) {
	const unit = 128 << 10
	r := a.run
	a.bytes += bytes
	if r.held += bytes; r.held > MaxBytes {
		panic(sqlerr.New(sqlerr.PastLimit, "the statement needs more than the limit of %d MiB to sort or group; narrow it, or see with EXPLAIN what the keepers cannot do for it", MaxBytes>>20))
	}
	if more := r.held - r.charged; more > unit {
		r.charge(more)
		r.charged = r.held
	}
}

func (r *Run) charge(bytes int) {
	if err := admission.Charge(r.Context, bytes); err != nil {
		panic(sqlerr.From(sqlerr.Busy, err))
	}
}

const sliceBytes = 32

// keep returns a copy of a row.
func (a *account) keep(lent row) row {
	a.add(sliceBytes + value.Bytes(lent...))
	return append(make(row, 0, len(lent)), lent...)
}

func (a *account) close() { a.run.held -= a.bytes }

package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/pushdown"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// prepare computes all that is the same for each row, and then turns each scan into a plan.
func (r *Run) prepare(q *algebra.Query) *algebra.Query {
	ready := *q
	if common, ok := q.Source.(algebra.Common); ok && !common.With.Held {
		ready.Source, ready.Steps = common.Query.Source, slices.Concat(common.Query.Steps, q.Steps)
		return r.prepare(&ready)
	}
	if join, ok := q.Source.(algebra.Join); ok {
		ready.Source, ready.Steps = r.prepareJoin(join, q.Steps)
	}
	ready.Steps = algebra.Map(ready.Steps, func(step algebra.Step) algebra.Step { return step.Map(r.fold) })
	ready.Steps = slices.DeleteFunc(ready.Steps, func(step algebra.Step) bool {
		filter, ok := step.(algebra.Filter)
		return ok && len(filter.Condition.Conjuncts()) == 0
	})
	switch source := q.Source.(type) {
	case algebra.Common:
		defer r.setInJoin(r.heldOf(source.With).inJoin)()
		ready.Source = algebra.Common{Query: r.prepare(source.Query), With: source.With}
	case algebra.Scan:
		source.Args = algebra.Map(source.Args, r.fold)
		ready.Source, ready.Steps = pushdown.Plan(source, ready.Steps, r.Env, r.eval)
	case algebra.Meters:
		source.WholeMeters = r.inJoin
		ready.Source = pushdown.Meters(source, ready.Steps)
	case algebra.Catalog:
		ready.Source = pushdown.Catalog(source, ready.Steps)
	case algebra.Values:
		ready.Source = algebra.Values(algebra.Map(source, func(list []*expr) []*expr { return algebra.Map(list, r.fold) }))
	case algebra.Unnest:
		ready.Source = algebra.Unnest{Array: r.fold(source.Array)}
	case algebra.Series:
		ready.Source = algebra.Series{First: r.fold(source.First), Last: r.fold(source.Last), Step: r.fold(source.Step), Next: source.Next}
	case algebra.Append:
		ready.Source = algebra.Append(algebra.Map(source, r.prepare))
	}
	return &ready
}

// setInJoin returns a function that undoes it.
func (r *Run) setInJoin(inJoin bool) func() {
	before := r.inJoin
	r.inJoin = inJoin
	return func() { r.inJoin = before }
}

// fold makes constants of parameters, of subqueries that stand alone, and of what is computed from constants.
// Like PostgreSQL, it leaves untried what a constant condition rules out, and fails on any other error, rows or none.
func (r *Run) fold(e *expr) *expr {
	if e == nil || e.Kind == algebra.Constant || e.Kind == algebra.Column {
		return e
	}
	switch r.tick(); e.Kind {
	case algebra.And, algebra.Or:
		return r.foldLogic(e)
	case algebra.Case:
		return r.foldCase(e)
	case algebra.Coalesce:
		var args []*expr
		for _, arg := range e.Args {
			if args = append(args, r.fold(arg)); args[len(args)-1].Known() {
				break
			}
		}
		e = e.With(args...)
	case algebra.Scalar, algebra.Exists, algebra.Collect:
		return r.foldSubquery(e.With())
	default:
		e = e.Map(r.fold)
	}
	varies := func(e *expr) bool { return e.Kind != algebra.Constant }
	switch {
	case e.Kind == algebra.Aggregate && builtin.IsPercentile(e.Func.Name) && e.Args[1].Known():
		builtin.Fraction(e.Args[1].Value)
		return e
	case e.Kind == algebra.Call && !e.Func.TakesNull && slices.ContainsFunc(e.Args, func(arg *expr) bool { return arg.Value.Null }):
		return algebra.NewConstant(e.Type, value.Null)
	case e.Over != nil || slices.ContainsFunc(e.Args, varies):
		return e
	}
	return r.constant(e)
}

// foldSubquery puts off a mistake until a row needs the value, as PostgreSQL runs a subquery only then.
func (r *Run) foldSubquery(e *expr) *expr {
	defer r.setInJoin(false)()
	failure := sqlerr.Try(func() {
		if e.Query = r.prepare(e.Query); !e.Correlated() {
			e = r.constant(e)
		}
	})
	if failure == nil {
		return e
	} else if failure.Passing() || failure.Code == sqlerr.PastLimit {
		panic(failure)
	}
	return algebra.Apply(&builtin.Func{Name: "error", Result: e.Type, Eval: func(*value.Env, []value.Value) value.Value { panic(failure) }})
}

func (r *Run) constant(e *expr) *expr {
	v := r.eval(e, nil)
	(&account{run: r}).add(value.Bytes(v))
	return algebra.NewConstant(e.Type, v)
}

func (r *Run) foldLogic(e *expr) *expr {
	decisive := e.Kind == algebra.Or
	var open []*expr
	for _, arg := range e.Args {
		if arg = r.fold(arg); !arg.Known() {
			open = append(open, arg)
		} else if arg.Value.True() == decisive {
			return arg
		}
	}
	switch len(open) {
	case 0:
		return algebra.Truth(!decisive)
	case 1:
		return open[0]
	}
	return e.With(open...)
}

func (r *Run) foldCase(e *expr) *expr {
	var open []*expr
	for pair := range slices.Chunk(e.Args, 2) {
		if first := r.fold(pair[0]); len(pair) == 1 {
			open = append(open, first)
		} else if first.Kind != algebra.Constant {
			open = append(open, first, r.fold(pair[1]))
		} else if first.Value.True() {
			open = append(open, r.fold(pair[1]))
			break
		}
	}
	if len(open) == 1 {
		return open[0]
	}
	return e.With(open...)
}

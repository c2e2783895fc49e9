// Package pushdown hands as much of a query as it can to the cluster's engine, as a plan.
//
// It takes the query's steps in order. Meanwhile it keeps the query's columns as expressions of the plan's
// rows, so a subquery is no boundary. The first step that does not fit ends the plan. What is pushed down must mean
// exactly what the step did; a condition that a plan can only approach narrows the plan and is checked again.
package pushdown

import (
	"slices"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
)

// maxColumnTerms keeps columns that are built on columns from growing without bound.
const maxColumnTerms = 128

// maxInlinedTerms bounds what all the steps grow by when their columns are written out, since each use of one repeats it.
const maxInlinedTerms = 1 << 14

type expr = algebra.Expr

type pusher struct {
	plan.Plan
	zone   *time.Location
	eval   Eval
	budget *budget.Budget
	// clocks has what clockChanges has found, which can mean a walk through centuries.
	clocks map[clockQuestion]clockAnswer
	// columns are those of the steps taken so far.
	columns []*expr
	// unchecked has conditions on the plan's rows that the plan does not apply.
	unchecked []*expr
	// whole says which of the plan's figures are whole numbers.
	whole map[int]bool
	// only has the feeders, meters and channels that are wanted, where not all are.
	only [3]nameSet
	// selectable says which names can be selected without changing the rows that have them.
	selectable plan.Keys
}

// Plan returns the source that stands for a scan, and the steps that are left. Constants must have been folded.
func Plan(scan algebra.Scan, steps []algebra.Step, env *value.Env, eval Eval) (algebra.Source, []algebra.Step) {
	all := scan.Columns()
	p := &pusher{Plan: plan.Plan{Strict: true}, zone: env.Zone, eval: eval, budget: env.Budget, clocks: map[clockQuestion]clockAnswer{}, columns: all, selectable: plan.Series}
	p.Source, p.Select = scan.Of, plan.Select{From: keys.MinTime, To: keys.MaxTime, Apart: true}
	if p.By = scan.By; len(scan.Args) > 0 {
		p.takeArguments(scan.Args)
	}
	if steps = p.take(steps); p.Source == plan.Increases && p.Per == plan.PerMeter && p.selectable&plan.Feeder != 0 {
		p.narrowToFeeders()
	}
	p.Where = whereOf(allOf(p.unchecked), algebra.FirstFigure+p.Source.Figures(), p.By)
	var left []algebra.Step
	if len(p.unchecked) > 0 {
		left = append(left, algebra.Filter{Condition: allOf(p.unchecked)})
	}
	if len(p.Groups) > 0 || len(scan.Args) > 0 || !slices.Equal(p.columns, all) { // SELECT * of points needs no copy
		left = append(left, algebra.Project(p.columns))
	}
	if left = append(left, steps...); !p.selectNames() {
		return algebra.Table{}, left
	}
	return algebra.Remote{Plan: &p.Plan}, left
}

// take returns the steps that it could not.
func (p *pusher) take(steps []algebra.Step) []algebra.Step {
	for grown := 0; len(steps) > 0; steps = steps[1:] {
		correlated := false
		var inline func(*expr) *expr
		inline = func(e *expr) *expr {
			if correlated = correlated || e.Query != nil; e.Kind == algebra.Column {
				grown += p.columns[e.Index].Size() - 1
				return p.columns[e.Index]
			}
			return e.Map(inline)
		}
		inlined := steps[0].Map(inline)
		if correlated || grown > maxInlinedTerms {
			return steps
		}
		switch step := inlined.(type) {
		case algebra.Project:
			if slices.ContainsFunc(step, func(e *expr) bool { return e.Size() > maxColumnTerms }) {
				return steps
			}
			p.columns = step
		case algebra.Filter:
			p.unchecked = append(p.unchecked, slices.DeleteFunc(step.Condition.Conjuncts(), p.filter)...)
		case algebra.Group:
			finish, pushed := p.group(step)
			if !pushed {
				return steps
			} else if len(finish) > 0 {
				return append(finish, steps[1:]...)
			}
		case algebra.Sort:
			p.top(step, steps[1:])
			return steps
		default:
			return steps
		}
	}
	return nil
}

// attempt makes a change to the plan's steps, unless that takes it past a limit. The change must not write into their slices.
func (p *pusher) attempt(change func(*plan.Plan)) bool {
	changed := p.Plan
	changed.Groups = slices.Clone(p.Groups)
	if change(&changed); len(p.By) > 0 || changed.CheckSteps() != nil {
		return false
	}
	p.Plan = changed
	return true
}

// plain reports whether the plan's rows are all the readings of its selection.
func (p *pusher) plain() bool { return p.Source == plan.Readings && !p.HasSteps() }

// top spares a sort the rows that its limit would drop.
func (p *pusher) top(order algebra.Sort, later []algebra.Step) {
	reach, limited := algebra.Reach(later)
	if !limited || len(p.unchecked) > 0 {
		return
	}
	first, column := order[0], p.columns[order[0].Index]
	if by, ok := p.figure(column); ok {
		p.attempt(func(changed *plan.Plan) {
			changed.Top = plan.Top{K: reach, By: by, Least: !first.Descending, NullsFirst: first.NullsFirst, Ties: len(order) > 1}
		})
	} else if p.plain() && isTime(column) && first.Descending && reach == 1 && len(order) == 1 && p.Select.From < p.Select.To {
		from := algebra.NewConstant(value.TimestampTZ, value.OfInt(value.FloorDiv(p.Select.From, 1000)))
		p.Source, p.Windowed, p.unchecked = plan.Latest, true, []*expr{call(">=", column, from)}
	}
}

func isTime(e *expr) bool { return e.Kind == algebra.Column && e.Index == algebra.TimeColumn }

func isFigure(e *expr) bool {
	return e.Kind == algebra.Column && e.Index >= algebra.FirstFigure && e.Type == value.Float8
}

func isColumn(e *expr, index int) bool { return e.Kind == algebra.Column && e.Index == index }

// nameOf returns which name of a series an expression is, if any.
func nameOf(e *expr) plan.Keys {
	if e.Kind != algebra.Column || e.Index >= algebra.TimeColumn {
		return 0
	}
	return 1 << e.Index
}

func allOf(conditions []*expr) *expr {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return algebra.New(algebra.And, value.Bool, conditions...)
}

// call applies a function to arguments that need no cast.
func call(name string, args ...*expr) *expr {
	return algebra.Apply(builtin.Resolve(name, algebra.Map(args, func(e *expr) value.Type { return e.Type })...), args...)
}

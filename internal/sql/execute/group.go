package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

type grouping struct {
	algebra.Group
	// inputs has the keys, and then the Args of each aggregate.
	inputs     *computer
	groups     *numbering
	keys       *store
	aggregates []*aggregate
	count      int
	rows       []int32
	spread     vector.Vector
}

// aggregate is one at work.
type aggregate struct {
	*expr
	states
	memory account
	// seen, if set, numbers its distinct arguments in each group.
	seen *numbering
	*scratch
	result vector.Vector
}

// scratch is the copy of a batch that one aggregate at a time takes. All of a step's share it.
type scratch struct {
	taken  vector.Buffer
	input  batch
	rows   []int32
	spread []vector.Vector
}

func (r *Run) grouping(step algebra.Group) *grouping {
	g := &grouping{Group: step, groups: r.numbering(typesOf(step.Keys)...), keys: r.store()}
	inputs, shared := slices.Clone(step.Keys), new(scratch)
	for _, e := range step.Aggregates {
		a := &aggregate{expr: e, memory: account{run: r}, scratch: shared}
		shared.spread = vector.Sized(shared.spread, max(len(shared.spread), len(e.Args)))
		if a.states = statesOf(e, &a.memory); e.Over.Distinct {
			a.seen = r.numbering(append([]value.Type{value.Int8}, typesOf(e.Args[1:])...)...)
		}
		g.aggregates, inputs = append(g.aggregates, a), append(inputs, e.Args[0])
		for _, arg := range e.Args[1:] {
			if filter := e.Args[0]; len(filter.Conjuncts()) > 0 && len(arg.Args) > 0 || arg.Query != nil { // it could fail on a row that is left out
				arg = algebra.New(algebra.Case, arg.Type, filter, arg, algebra.NewConstant(arg.Type, value.Null))
			}
			inputs = append(inputs, arg)
		}
	}
	if g.inputs = r.computer(inputs...); len(step.Keys) == 0 {
		g.grow()
	}
	return g
}

func (g *grouping) grow() {
	if g.count = g.groups.Len(); g.count > MaxGroups {
		panic(sqlerr.New(sqlerr.PastLimit, "the statement has more than the limit of %d groups", MaxGroups))
	}
	for _, a := range g.aggregates {
		a.resize(g.count)
	}
}

func (g *grouping) take(b *batch) {
	g.inputs.each(b, func(part *batch, _ int, inputs []*vector.Vector) bool {
		keys, args := inputs[:len(g.Keys)], inputs[len(g.Keys):]
		groups := g.groups.number(keys, part.Len)
		if g.groups.Len() > g.count {
			g.rows = vector.Firsts(g.rows[:0], groups, g.count)
			g.grow()
			g.keys.addRows(&batch{Len: part.Len, Columns: keys}, g.rows)
		}
		groups = groups.Spread(part.Len, &g.spread)
		for _, a := range g.aggregates {
			a.take(part.Len, groups, args[0], args[1:len(a.Args)])
			args = args[len(a.Args):]
		}
		return true
	})
}

// take gives the states the rows that pass the filter, and are neither NULL nor repeated.
func (a *aggregate) take(rows int, groups, filter *vector.Vector, args []*vector.Vector) {
	if filter.Constant && !filter.At(0).True() {
		return
	}
	a.memory.run.Env.Budget.Step(8 * rows)
	a.input = batch{Len: rows, Columns: append(append(a.input.Columns[:0], groups), args...)}
	in, all := &a.input, filter.Constant
	if !all {
		a.rows = trueRows(a.rows, filter)
	}
	for _, arg := range args[:len(a.Func.Args)] {
		if len(arg.Nulls) > 0 && !a.Func.TakesNull {
			if all {
				a.rows, all = vector.Count(a.rows, rows), false
			}
			a.rows = slices.DeleteFunc(a.rows, func(row int32) bool { return arg.IsNull(int(row)) })
		}
	}
	if !all {
		in = a.taken.Gather(in, a.rows)
	}
	if a.seen != nil && in.Len > 0 {
		known := a.seen.Len()
		firsts := vector.Firsts(nil, a.seen.number(in.Columns, in.Len), known)
		in = new(vector.Buffer).Gather(in, firsts)
	}
	if in.Len == 0 {
		return
	}
	columns := a.input.Columns
	for i, column := range in.Columns {
		columns[i] = column.Spread(in.Len, &a.spread[i])
	}
	a.add(columns[0].Words, columns[1:])
}

func (g *grouping) ripe() bool {
	bytes := g.keys.memory.bytes
	for _, a := range g.aggregates {
		if bytes += a.memory.bytes; a.seen != nil {
			bytes += a.seen.memory.bytes
		}
	}
	return bytes > ripeBytes
}

func (g *grouping) give(yield func(*batch) bool) bool {
	defer g.forget()
	var view vector.View
	var out batch
	for from := 0; from < g.count; from += out.Len {
		results := account{run: g.inputs.run}
		for _, a := range g.aggregates {
			a.result.Reset(vector.FormOf(a.Type))
		}
		for out.Len = 0; from+out.Len < g.count && out.Len < vector.MaxRows && results.bytes < partBytes; out.Len++ {
			for _, a := range g.aggregates {
				v := a.at(from + out.Len)
				if a.result.Add(v); a.result.Form != vector.Words || len(g.aggregates) > 16 {
					results.add(value.Bytes(v))
					results.run.Env.Budget.Step(value.Bytes(v))
				}
			}
		}
		if out.Columns = out.Columns[:0]; len(g.Keys) > 0 {
			out.Columns = append(out.Columns, view.Slice(&g.keys.Batch, from, from+out.Len).Columns...)
		}
		for _, a := range g.aggregates {
			out.Columns = append(out.Columns, &a.result)
		}
		results.close() // the states, which they may share, are still paid for
		if !yield(&out) {
			return false
		}
	}
	return true
}

func (g *grouping) forget() {
	g.count = 0
	g.groups.empty()
	g.keys.empty()
	for _, a := range g.aggregates {
		if a.resize(0); a.seen != nil {
			a.seen.empty()
		}
		a.memory.close()
	}
}

func (g *grouping) close() {
	g.forget()
	g.inputs.close()
}

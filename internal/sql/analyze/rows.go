package analyze

import (
	"cmp"
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// A row such as (feeder, meter) is no value here. Where rows are compared, they are taken apart.

func isRow(n node) bool { return n.Kind == "RowExpr" && len(n.List("args")) > 0 }

func (s *scope) fields(n node, count int) []*expr {
	if !isRow(n) {
		panic(sqlerr.Unsupported("comparing a ROW with anything else"))
	} else if len(n.List("args")) != count {
		panic(sqlerr.New(sqlerr.Syntax, "unequal number of entries in row expressions"))
	}
	return s.exprs(n.List("args"))
}

func (s *scope) rowOperation(kind, operator string, n node) *expr {
	left := s.exprs(n.Get("lexpr").List("args"))
	with := func(other node) *expr { return s.compareRows(operator, left, s.fields(other, len(left))) }
	switch {
	case kind == "OP" && slices.Contains([]string{"=", "<>", "<", "<=", ">", ">="}, operator):
		return with(n.Get("rexpr"))
	case kind == "IN" && operator == "=":
		return s.logic("OR", algebra.Map(n.List("rexpr"), with)...)
	case kind == "IN":
		return s.logic("AND", algebra.Map(n.List("rexpr"), with)...)
	}
	panic(sqlerr.Unsupported("that operation on a ROW"))
}

func (a *analyzer) compareRows(operator string, left, right []*expr) *expr {
	pairs := make([]*expr, len(left))
	for i := range left {
		pairs[i] = a.call(operator, left[i], right[i])
	}
	switch operator {
	case "=":
		return a.logic("AND", pairs...)
	case "<>":
		return a.logic("OR", pairs...)
	}
	var cases []*expr // the first pair that is not equal decides
	for i := range len(left) - 1 {
		cases = append(cases, a.negateIf(true, algebra.New(algebra.Coalesce, value.Bool, a.call("=", left[i], right[i]), algebra.Truth(false))), pairs[i])
	}
	return algebra.New(algebra.Case, value.Bool, append(cases, pairs[len(left)-1])...)
}

// rowIn is (a, b) IN (SELECT ...), as a search among keys.
func (s *scope) rowIn(n node, query *algebra.Query) *expr {
	if kind := n.Text("subLinkType"); kind != "ANY_SUBLINK" || cmp.Or(n.Name("operName"), "=") != "=" {
		panic(sqlerr.Unsupported("that comparison of a ROW with a subquery"))
	}
	left, right := s.fields(n.Get("testexpr"), len(query.Columns)), columnsOf(query.Columns)
	for i := range left {
		equal := s.call("=", left[i], right[i])
		both := s.unify("IN", equal.Args)
		left[i], right[i] = both[0], both[1]
	}
	query.Steps = append(query.Steps, algebra.Project{algebra.Apply(builtin.RowKey(typesOf(right), false), right...)})
	query.Columns = []value.Column{{Type: value.Text}}
	all := &expr{Kind: algebra.Collect, Type: value.Text.Array(), Query: query}
	return s.quantified(algebra.Any, "=", algebra.Apply(builtin.RowKey(typesOf(left), false), left...), all)
}

// counted returns what count counts in a row, which is never NULL.
func (s *scope) counted(n node) *expr {
	fields := algebra.Map(s.exprs(n.List("args")), s.settle)
	return algebra.Apply(builtin.RowKey(typesOf(fields), true), fields...)
}

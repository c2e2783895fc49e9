package analyze

import (
	"fmt"
	"slices"
	"strings"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// queryTerms is what a query counts for towards MaxTerms, apart from its expressions.
const queryTerms = 100

// query analyzes a SELECT, VALUES or UNION in a scope that has no columns yet.
func (s *scope) query(n node) *algebra.Query {
	b := s.block(n)
	for i, output := range b.outputs {
		if b.outputs[i] = s.settle(output); output.Kind == algebra.Parameter && s.parameters[output.Index] != b.outputs[i].Type {
			panic(sqlerr.New(sqlerr.AmbiguousParameter, "inconsistent types deduced for parameter $%d", output.Index+1))
		}
	}
	return b.finish()
}

// block leaves the outputs open, since the other side of a UNION has a say in their types.
func (s *scope) block(n node) *block {
	if n.Kind != "SelectStmt" {
		panic(sqlerr.Unsupported("%s within another statement", n.Words()))
	}
	refuse(n, "intoClause", "SELECT INTO", "lockingClause", "FOR UPDATE or FOR SHARE")
	s.windows = n.List("windowClause")
	refuse(n.Get("withClause"), "recursive", "WITH RECURSIVE")
	s.spend(queryTerms)
	for _, table := range n.Get("withClause").List("ctes") {
		if query := table.Get("ctequery"); query.Kind != "SelectStmt" {
			panic(sqlerr.Unsupported("%s within WITH", query.Words()))
		}
		s.with = append(s.with, commonTable{table, s.outer, new(algebra.With), map[int]bool{}})
	}
	b := &block{scope: s}
	switch {
	case n.Has("valuesLists"):
		b.passOn(s.values(n.List("valuesLists")))
	case n.Text("op") != "SETOP_NONE":
		b.passOn(s.union(n))
	case isLoneSet(n):
		target := n.List("targetList")[0]
		b.passOn(s.tableFunction(target.Get("val"), targetName(target)))
	default:
		b.Query = s.from(n.List("fromClause"))
		b.targets(n.List("targetList"))
	}
	b.clauses(n)
	return b
}

// isLoneSet recognizes SELECT unnest(...) and SELECT generate_series(...) with no more to them, which mean what they do in FROM.
func isLoneSet(n node) bool {
	targets := n.List("targetList")
	return len(targets) == 1 && slices.Contains([]string{"unnest", "generate_series"}, targets[0].Get("val").Name("funcname")) &&
		!slices.ContainsFunc([]string{"fromClause", "whereClause", "groupClause", "havingClause"}, n.Has)
}

func (s *scope) values(lists []node) *algebra.Query {
	rows := algebra.Map(lists, func(list node) []*expr {
		return algebra.Map(list.List("items"), func(n node) *expr { return s.plain(n, "VALUES") })
	})
	if slices.ContainsFunc(rows, func(row []*expr) bool { return len(row) != len(rows[0]) }) {
		panic(sqlerr.New(sqlerr.Syntax, "VALUES lists must all be the same length"))
	}
	q := &algebra.Query{Source: algebra.Values(rows)}
	for i := range rows[0] {
		for r, e := range s.unify("VALUES", algebra.Map(rows, func(row []*expr) *expr { return row[i] })) {
			rows[r][i] = e
		}
		q.Columns = append(q.Columns, value.Column{Name: fmt.Sprint("column", i+1), Type: rows[0][i].Type})
	}
	return q
}

func (s *scope) union(n node) *algebra.Query {
	if op := strings.TrimPrefix(n.Text("op"), "SETOP_"); op != "UNION" {
		panic(sqlerr.Unsupported("%s", op))
	}
	side := func(field string) *block {
		side := n.Get(field)
		side.Kind = n.Kind
		return s.sibling().block(side)
	}
	left, right := side("larg"), side("rarg")
	if len(left.names) != len(right.names) {
		panic(sqlerr.New(sqlerr.Syntax, "each UNION query must have the same number of columns"))
	}
	q := &algebra.Query{}
	for i, name := range left.names {
		both := s.unify("UNION", []*expr{left.outputs[i], right.outputs[i]})
		for j, b := range []*block{left, right} {
			if !b.distinct && len(b.order)+len(b.distinctOn) == 0 || b.outputs[i].Type == value.Unknown { // else the cast could merge or reorder rows
				b.outputs[i] = both[j]
			}
		}
		q.Columns = append(q.Columns, value.Column{Name: name, Type: both[0].Type})
	}
	if q.Source = (algebra.Append{castTo(left.finish(), q.Columns), castTo(right.finish(), q.Columns)}); !n.Has("all") {
		q.Steps = []algebra.Step{algebra.Group{Keys: columnsOf(q.Columns)}}
	}
	return q
}

// castTo gives a query's rows the types of some columns.
func castTo(q *algebra.Query, columns []value.Column) *algebra.Query {
	if slices.EqualFunc(q.Columns, columns, func(a, b value.Column) bool { return a.Type == b.Type }) {
		return q
	}
	cast := columnsOf(q.Columns)
	for i, e := range cast {
		cast[i] = e.Cast(columns[i].Type, 0)
	}
	q.Steps, q.Columns = append(q.Steps, algebra.Project(cast)), slices.Clone(columns)
	return q
}

func columnsOf(columns []value.Column) (all []*expr) {
	for i, c := range columns {
		all = append(all, algebra.NewColumn(i, c))
	}
	return all
}

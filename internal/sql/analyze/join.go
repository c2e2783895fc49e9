package analyze

import (
	"slices"
	"strings"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// join adds an item to those of a FROM clause so far. how is the zero node for a comma.
func (s *scope) join(left *algebra.Query, columns []column, item, how node) (*algebra.Query, []column) {
	earlier := s.earlier
	s.earlier = slices.Concat(earlier, columns)
	right, more := s.fromItem(item)
	s.earlier = earlier
	refuse(how, "isNatural", "NATURAL JOIN", "alias", "an alias for a JOIN", "join_using_alias", "an alias for USING")
	for _, c := range more {
		if s.env.Budget.Step(len(columns)); c.table != "" && slices.ContainsFunc(columns, func(other column) bool { return other.table == c.table }) {
			panic(sqlerr.New(sqlerr.DuplicateAlias, `table name "%s" specified more than once`, c.table))
		}
	}
	kind := strings.TrimPrefix(how.Text("jointype"), "JOIN_")
	join := algebra.Join{Left: left, Right: right, On: algebra.Truth(true), KeepsLeft: kind == "LEFT" || kind == "FULL", KeepsRight: kind == "RIGHT" || kind == "FULL"}
	both := s.sibling()
	both.columns = slices.Concat(columns, more)
	if checkWidth(len(both.columns)); how.Has("quals") {
		join.On = s.expect(both.plain(how.Get("quals"), "JOIN conditions"), value.Bool, "JOIN/ON")
	}
	q := &algebra.Query{Source: join, Columns: slices.Concat(left.Columns, right.Columns)}
	if how.Has("usingClause") {
		both.using(q, join, how.Names("usingClause"))
	}
	return q, both.columns
}

// using completes a join on some names. A column for each then comes before those of the sides.
func (s *scope) using(q *algebra.Query, join algebra.Join, names []string) {
	all, width := columnsOf(q.Columns), len(join.Left.Columns)
	take := func(name, side string, from, to int) *expr {
		matches := func(c column) bool { return c.Name == name && !c.merged }
		i := from + slices.IndexFunc(s.columns[from:to], matches)
		if i < from {
			panic(sqlerr.New(sqlerr.NoColumn, `column "%s" specified in USING clause does not exist in %s table`, name, side))
		} else if slices.ContainsFunc(s.columns[i+1:to], matches) {
			panic(sqlerr.New(sqlerr.AmbiguousColumn, `common column name "%s" appears more than once in %s table`, name, side))
		}
		s.columns[i].merged = true
		return all[i]
	}
	var equal, merged []*expr
	var columns []column
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			panic(sqlerr.New(sqlerr.DuplicateColumn, `column name "%s" appears more than once in USING clause`, name))
		}
		left, right := take(name, "left", 0, width), take(name, "right", width, len(all))
		pair := s.unify("JOIN/USING", []*expr{left, right})
		e := pair[0]
		if join.KeepsLeft && join.KeepsRight {
			e = algebra.New(algebra.Coalesce, e.Type, pair...)
		} else if join.KeepsRight || !join.KeepsLeft && e != left && pair[1] == right {
			e = pair[1]
		}
		c := value.Column{Name: name, Type: e.Type}
		if left.Type == right.Type && left.Modifier == right.Modifier {
			c.Modifier = left.Modifier
		}
		equal, merged, columns = append(equal, s.call("=", left, right)), append(merged, e), append(columns, column{Column: c})
	}
	join.On, s.columns = s.logic("AND", equal...), append(columns, s.columns...)
	s.spend(len(s.columns))
	q.Source, q.Steps = join, []algebra.Step{algebra.Project(append(merged, all...))}
	q.Columns = algebra.Map(s.columns, func(c column) value.Column { return c.Column })
	for i, e := range merged {
		if e.Kind == algebra.Column {
			s.columns[len(merged)+e.Index].before = len(merged) + e.Index - i
		}
	}
}

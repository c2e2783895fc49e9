package analyze

import (
	"cmp"
	"slices"
	"strings"

	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// from returns the rows of a FROM clause, and puts their columns in scope.
func (s *scope) from(items []node) *algebra.Query {
	if len(items) == 0 {
		return &algebra.Query{Source: algebra.Table{Rows: []algebra.Row{nil}}}
	}
	q, columns := s.fromItem(items[0])
	for _, item := range items[1:] {
		q, columns = s.join(q, columns, item, node{})
	}
	s.columns = columns
	return q
}

func (s *scope) fromItem(n node) (*algebra.Query, []column) {
	refuse(n, "lateral", "LATERAL", "ordinality", "WITH ORDINALITY", "is_rowsfrom", "ROWS FROM", "coldeflist", "a list of column definitions")
	var q *algebra.Query
	var name string
	switch n.Kind {
	case "RangeVar":
		q, name = s.table(n), n.Text("relname")
	case "RangeSubselect":
		q = s.sibling().query(n.Get("subquery"))
	case "RangeFunction":
		call := n.List("functions")[0].List("items")[0]
		name, _ = nameOf(call)
		q = s.tableFunction(call, cmp.Or(n.Get("alias").Text("aliasname"), name))
	case "JoinExpr":
		left, columns := s.fromItem(n.Get("larg"))
		return s.join(left, columns, n.Get("rarg"), n)
	default:
		panic(sqlerr.Unsupported("%s in FROM", n.Words()))
	}
	return q, s.named(q, name, n.Get("alias"))
}

func (s *scope) named(q *algebra.Query, table string, alias node) []column {
	s.spend(len(q.Columns))
	rename(q, alias.Names("colnames"))
	return algebra.Map(q.Columns, func(c value.Column) column { return column{Column: c, table: cmp.Or(alias.Text("aliasname"), table)} })
}

func rename(q *algebra.Query, names []string) {
	if len(names) > len(q.Columns) {
		panic(sqlerr.New(sqlerr.BadReference, "a table has %d columns available but %d columns specified", len(q.Columns), len(names)))
	}
	for i, name := range names {
		q.Columns[i].Name = name
	}
}

func (s *scope) table(n node) *algebra.Query {
	schema, name, pointScans := n.Text("schemaname"), n.Text("relname"), s.pointScans
	for i, common := range slices.Backward(s.with) {
		if schema != "" || common.Text("ctename") != name {
			continue
		}
		inner := &scope{analyzer: s.analyzer, with: slices.Clip(s.with[:i])}
		if common.outer == s.outer { // from any other depth, outer rows would be miscounted
			inner.outer = s.outer
		}
		q := inner.query(common.Get("ctequery"))
		// One that reads only meters is not held either, since each use needs the rows that suit its own join.
		if rename(q, common.Names("aliascolnames")); s.pointScans == pointScans {
			return q
		}
		common.uses[n.Int("location")] = true
		common.with.Held = len(common.uses) > 1 && common.Text("ctematerialized") != "CTEMaterializeNever"
		return &algebra.Query{Source: algebra.Common{Query: q, With: common.with}, Columns: slices.Clone(q.Columns)}
	}
	switch table := catalog.Find(schema, name); {
	case table == nil && (strings.HasPrefix(name, "pg_") || schema == "information_schema"):
		panic(sqlerr.New(sqlerr.NoTable, `relation "%s" of the catalogue is not supported`, name))
	case table == nil:
		panic(sqlerr.New(sqlerr.NoTable, `relation "%s" does not exist`, strings.TrimPrefix(schema+"."+name, ".")))
	case !table.InCluster():
		return &algebra.Query{Source: algebra.Catalog{Table: table}, Columns: slices.Clone(table.Columns)}
	case name == "meters":
		s.scans++
		names := s.env.Attributes()
		return &algebra.Query{Source: algebra.Meters{Names: names, From: keys.MinTime, To: keys.MaxTime}, Columns: catalog.MetersColumns(names)}
	case name == "latest":
		return s.scan(algebra.Scan{Of: plan.Latest})
	}
	return s.scan(algebra.Scan{Of: plan.Readings})
}

func (s *scope) scan(scan algebra.Scan) *algebra.Query {
	s.scans++
	s.pointScans++
	return &algebra.Query{Source: scan, Columns: algebra.Map(scan.Columns(), func(e *expr) value.Column { return value.Column{Name: e.Name, Type: e.Type} })}
}

func (s *scope) tableFunction(call node, name string) *algebra.Query {
	const place = "functions in FROM"
	single := func(source algebra.Source, t value.Type) *algebra.Query {
		return &algebra.Query{Source: source, Columns: []value.Column{{Name: name, Type: t}}}
	}
	switch call.Name("funcname") {
	case "totals":
		return s.figures(plan.Loads, call)
	case "increases":
		return s.figures(plan.Increases, call)
	case "generate_series":
		series := s.series(algebra.Map(call.List("args"), func(n node) *expr { return s.plain(n, place) }))
		return single(series, series.First.Type)
	}
	e := s.settle(s.plain(call, place))
	if e.Calls("unnest") {
		return single(algebra.Unnest{Array: e.Args[0]}, e.Type)
	}
	return single(algebra.Values{{e}}, e.Type)
}

func (s *scope) series(args []*expr) algebra.Series {
	if len(args) == 2 {
		args = append(args, algebra.NewConstant(value.Int4, value.OfInt(1)))
	}
	args = s.call("generate_series", args...).Args
	return algebra.Series{First: args[0], Last: args[1], Step: args[2], Next: s.call("+", args[0].At(0), args[2].At(1))}
}

func (s *scope) figures(of plan.Source, call node) *algebra.Query {
	parameters := algebra.FigureParameters()
	args := s.byName(call, parameters, func(n node) *expr { return s.plain(n, "functions in FROM") })
	if args == nil || args[0] == nil {
		list := algebra.Map(parameters, func(p value.Column) string { return p.Name + " " + p.Type.String() })
		panic(sqlerr.New(sqlerr.NoFunction, "%s takes %s, and then any of %s", call.Name("funcname"), list[0], strings.Join(list[1:], ", ")))
	}
	return s.scan(algebra.Scan{Of: of, Args: args, By: s.attributesIn(args[len(args)-1])})
}

// attributesIn reads the argument by, which may be nil. It names columns, so it must be known now.
func (s *scope) attributesIn(by *expr) (names []string) {
	if by == nil {
		return nil
	}
	elements := by.Value.Elements()
	if by.Kind == algebra.Array && !slices.ContainsFunc(by.Args, func(e *expr) bool { return !e.Known() }) {
		elements = algebra.Map(by.Args, func(e *expr) value.Value { return e.Value })
	} else if !by.Known() {
		panic(sqlerr.New(sqlerr.BadParameter, "by must be written out, as in by => '{transformer}'"))
	}
	known := s.env.Attributes()
	for _, element := range elements {
		if !slices.Contains(known, element.Text) || slices.Contains(names, element.Text) {
			panic(sqlerr.New(sqlerr.NoColumn, `attribute "%.64s" does not exist, or is named twice`, element.Text))
		}
		names = append(names, element.Text)
	}
	return names
}

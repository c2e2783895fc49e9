package analyze

import (
	"cmp"
	"slices"
	"strings"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// block is the clauses of one SELECT, on their way to being steps of its Query.
type block struct {
	*scope
	*algebra.Query
	// outputs has one for each of names, and then those that are only sorted by.
	outputs    []*expr
	names      []string
	keys       []*expr
	having     *expr
	distinct   bool
	distinctOn []int
	order      algebra.Sort
	limit      *algebra.Limit
}

func (b *block) add(step algebra.Step) { b.Steps = append(b.Steps, step) }

func (b *block) output(name string, e *expr) {
	b.names, b.outputs = append(b.names, name), append(b.outputs, e)
	b.spend(1)
	checkWidth(len(b.names))
}

// passOn makes the block SELECT * of a query.
func (b *block) passOn(q *algebra.Query) {
	b.Query, b.columns = q, b.named(q, "", node{})
	for _, e := range columnsOf(q.Columns) {
		b.output(e.Name, e)
	}
}

func (b *block) targets(list []node) {
	for _, target := range list {
		n := target.Get("val")
		if n.Kind != "ColumnRef" || n.Name("fields") != "" {
			b.output(targetName(target), b.whole(n))
			continue
		}
		all := b.matches(n.Names("fields"))
		if len(all) == 0 {
			panic(sqlerr.New(sqlerr.NoTable, `missing FROM-clause entry for "%s*"`, strings.Join(n.Names("fields"), ".")))
		}
		for _, e := range all {
			b.output(e.Name, e)
		}
	}
}

func targetName(target node) string {
	name, _ := nameOf(target.Get("val"))
	return cmp.Or(target.Text("name"), name, "?column?")
}

// nameOf returns the name that PostgreSQL gives a column. A weak one gives way to that of a cast around it.
func nameOf(n node) (name string, strong bool) {
	orWeak := func(inner node, weak string) (string, bool) {
		if name, strong := nameOf(inner); strong {
			return name, true
		}
		return weak, false
	}
	switch n.Kind {
	case "TypeCast":
		return orWeak(n.Get("arg"), n.Get("typeName").Name("names"))
	case "CaseExpr":
		return orWeak(n.Get("defresult"), "case")
	case "A_Indirection", "CollateClause":
		return nameOf(n.Get("arg"))
	case "ColumnRef":
		name = n.Name("fields")
	case "FuncCall":
		name = n.Name("funcname")
	case "A_ArrayExpr":
		name = "array"
	case "CoalesceExpr":
		name = "coalesce"
	case "MinMaxExpr", "SQLValueFunction":
		name = wordOf(n)
	case "A_Expr":
		name = map[string]string{"AEXPR_NULLIF": "nullif"}[n.Text("kind")]
	case "SubLink":
		inner := n.Get("subselect")
		for inner.Has("larg") {
			inner = inner.Get("larg")
		}
		first := "column1"
		if targets := inner.List("targetList"); len(targets) > 0 {
			first = targetName(targets[0])
		}
		name = map[string]string{"EXISTS_SUBLINK": "exists", "ARRAY_SUBLINK": "array", "EXPR_SUBLINK": first}[n.Text("subLinkType")]
	}
	return name, name != ""
}

func (b *block) clauses(n node) {
	if n.Has("whereClause") {
		b.add(algebra.Filter{Condition: b.expect(b.plain(n.Get("whereClause"), "WHERE"), value.Bool, "WHERE")})
	}
	if n.Has("havingClause") {
		b.having = b.expect(noWindow(b.whole(n.Get("havingClause")), "HAVING"), value.Bool, "HAVING")
	}
	for _, by := range n.List("sortClause") {
		b.order = append(b.order, sortKey(by, b.place(&b.outputs, b.item(by.Get("node"), "ORDER BY")), 0))
	}
	for _, by := range n.List("groupClause") {
		switch {
		case isRow(by) && by.Text("row_format") == "COERCE_IMPLICIT_CAST":
			for _, field := range by.List("args") {
				b.place(&b.keys, rowWise(b.item(field, "GROUP BY"), "GROUP BY"))
			}
		case by.Kind != "GroupingSet":
			b.place(&b.keys, rowWise(b.item(by, "GROUP BY"), "GROUP BY"))
		case by.Text("kind") == "GROUPING_SET_EMPTY":
			b.having = cmp.Or(b.having, algebra.Truth(true))
		default:
			panic(sqlerr.Unsupported("ROLLUP, CUBE or GROUPING SETS"))
		}
	}
	for _, on := range n.List("distinctClause") {
		if b.distinct = on.Kind == ""; !b.distinct {
			b.distinctOn = append(b.distinctOn, b.place(&b.outputs, b.item(on, "DISTINCT ON")))
		}
	}
	if n.Text("limitOption") == "LIMIT_OPTION_WITH_TIES" {
		panic(sqlerr.Unsupported("WITH TIES"))
	}
	if n.Has("limitCount") || n.Has("limitOffset") {
		b.limit = &algebra.Limit{Offset: b.count(n.Get("limitOffset"), "OFFSET"), Count: b.count(n.Get("limitCount"), "LIMIT")}
	}
}

// item returns what a clause names: an output by its position or name, or an expression of the input.
func (b *block) item(n node, clause string) *expr {
	found := -1
	switch names := n.Names("fields"); {
	case n.Kind == "A_Const" && !n.Has("ival"):
		panic(sqlerr.New(sqlerr.Syntax, "non-integer constant in %s", clause))
	case n.Kind == "A_Const":
		if found = n.Get("ival").Int("ival") - 1; found < 0 || found >= len(b.names) {
			panic(sqlerr.New(sqlerr.BadReference, "%s position %d is not in select list", clause, found+1))
		}
	case n.Kind == "ColumnRef" && len(names) == 1 && (clause != "GROUP BY" || len(b.matches(names)) == 0):
		for i, name := range b.names {
			if name == names[0] && found < 0 {
				found = i
			} else if name == names[0] && !b.outputs[i].Equal(b.outputs[found]) {
				panic(sqlerr.New(sqlerr.AmbiguousColumn, `%s "%s" is ambiguous`, clause, name))
			}
		}
	}
	if found < 0 {
		return b.settle(b.whole(n))
	}
	b.outputs[found] = b.settle(b.outputs[found])
	return b.outputs[found]
}

func (b *block) count(n node, clause string) *expr {
	e := null()
	if n.Kind != "" {
		e = b.sibling().plain(n, clause)
	}
	if e.Type.Category() == value.Numbers {
		return e.Cast(value.Int8, 0)
	}
	return b.expect(e, value.Int8, clause)
}

func (b *block) finish() *algebra.Query {
	b.number(b.group())
	b.add(algebra.Project(b.outputs))
	b.Columns = make([]value.Column, len(b.names))
	for i, name := range b.names {
		b.Columns[i] = value.Column{Name: name, Type: b.outputs[i].Type, Modifier: b.outputs[i].Modifier}
	}
	hidden := len(b.outputs) > len(b.names)
	if b.distinct && hidden {
		panic(sqlerr.New(sqlerr.BadReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list"))
	} else if b.distinct {
		b.add(algebra.Group{Keys: columnsOf(b.Columns)})
	}
	b.sort()
	if b.limit != nil {
		b.add(*b.limit)
	}
	if hidden {
		b.add(algebra.Project(columnsOf(b.Columns)))
	}
	return b.Query
}

// group adds the grouping, if there is one, and has the outputs refer to its rows. It returns how wide rows are then.
func (b *block) group() (width int) {
	if len(b.keys) == 0 && b.having == nil && !slices.ContainsFunc(b.outputs, func(e *expr) bool { return e.HasKind(algebra.Aggregate) }) {
		return len(b.columns)
	}
	var aggregates []*expr
	var lift func(*expr) *expr
	lift = func(e *expr) *expr {
		b.env.Budget.Step(len(b.keys))
		switch key := slices.IndexFunc(b.keys, e.Equal); {
		case e.Kind == algebra.Constant:
		case key >= 0:
			return e.At(key)
		case e.Kind == algebra.Aggregate:
			return e.At(len(b.keys) + b.place(&aggregates, e))
		case e.Kind == algebra.Column && e.Up == 0:
			panic(sqlerr.New(sqlerr.Grouping, `column "%s.%s" must appear in the GROUP BY clause or be used in an aggregate function`, b.columns[e.Index].table, e.Name))
		case e.Correlated():
			panic(sqlerr.Unsupported("a correlated subquery of groups"))
		}
		return e.Map(lift)
	}
	b.outputs = algebra.Map(b.outputs, lift)
	having := lift(cmp.Or(b.having, algebra.Truth(true)))
	if b.add(algebra.Group{Keys: b.keys, Aggregates: aggregates}); b.having != nil {
		b.add(algebra.Filter{Condition: having})
	}
	return len(b.keys) + len(aggregates)
}

// number adds a column for each window function.
func (b *block) number(width int) {
	var windows []*expr
	var lift func(*expr) *expr
	lift = func(e *expr) *expr {
		if e.Kind == algebra.Window {
			return e.At(width + b.place(&windows, e))
		}
		return e.Map(lift)
	}
	algebra.Map(b.outputs, lift) // only to find them, as their columns depend on their order
	windows = b.alikeTogether(windows)
	b.outputs = algebra.Map(b.outputs, lift)
	for _, window := range windows {
		b.add(algebra.Number{Window: window})
	}
}

// alikeTogether puts windows that sort alike side by side, so that no other's sort reorders their ties.
func (b *block) alikeTogether(windows []*expr) []*expr {
	var kinds [][]*expr
	for _, window := range windows {
		b.env.Budget.Step(len(kinds) + window.Size())
		if i := slices.IndexFunc(kinds, func(kind []*expr) bool { return sortAlike(kind[0], window) }); i >= 0 {
			kinds[i] = append(kinds[i], window)
		} else {
			kinds = append(kinds, []*expr{window})
		}
	}
	return slices.Concat(kinds...)
}

func sortAlike(a, b *expr) bool {
	return slices.EqualFunc(a.Over.Keys, b.Over.Keys, func(x, y algebra.SortKey) bool {
		return x.Descending == y.Descending && x.NullsFirst == y.NullsFirst && a.Args[x.Index].Equal(b.Args[y.Index])
	})
}

func (b *block) sort() {
	leading, missing := 0, slices.Clone(b.distinctOn)
	for ; len(missing) > 0; leading++ {
		if leading == len(b.order) {
			b.order = append(b.order, algebra.SortKey{Index: missing[0]})
		} else if !slices.Contains(b.distinctOn, b.order[leading].Index) {
			panic(sqlerr.New(sqlerr.BadReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"))
		}
		missing = slices.DeleteFunc(missing, func(i int) bool { return i == b.order[leading].Index })
	}
	for i, key := range b.order {
		b.order[i].Type = b.outputs[key.Index].Type
	}
	if leading > 0 {
		b.add(algebra.Unique{Keys: b.order[:leading], Order: b.order[leading:]})
		b.order = b.order[:leading]
	}
	if len(b.order) > 0 {
		b.add(b.order)
	}
}

package analyze

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

func typesOf(list []*expr) []value.Type {
	return algebra.Map(list, func(e *expr) value.Type { return e.Type })
}

// call applies an operator or a function.
func (a *analyzer) call(name string, args ...*expr) *expr {
	isText := func(e *expr) bool { return value.Implicit(e.Type, value.Text) }
	if name == "||" && slices.ContainsFunc(args, isText) && !slices.ContainsFunc(typesOf(args), value.Type.IsArray) {
		args = a.castAll(args, value.Text)
	}
	f := builtin.Resolve(name, typesOf(args)...)
	cast := make([]*expr, len(args))
	for i, arg := range args {
		switch {
		case f.Args[i] == value.AnyArray && arg.Type == value.Unknown:
			panic(undetermined())
		case f.Args[i] == value.AnyArray || f.Args[i] == value.Any:
			cast[i] = a.settle(arg)
		default:
			cast[i] = a.cast(arg, f.Args[i], 0)
		}
	}
	e := algebra.Apply(f, cast...)
	switch f.Result {
	case value.Any:
		e.Type = cast[0].Type.Element()
	case value.AnyArray:
		e.Type = arrayOf(cast[0].Type)
	}
	return e
}

func undetermined() *sqlerr.Error {
	return sqlerr.New(sqlerr.TypeMismatch, "could not determine polymorphic type because input has type unknown")
}

func (s *scope) function(n node) *expr {
	refuse(n, "func_variadic", "VARIADIC")
	if names := n.Names("funcname"); len(names) > 1 && names[0] != "pg_catalog" {
		panic(sqlerr.Unsupported("a function of schema %s", names[0]))
	}
	name, args := n.Name("funcname"), s.exprs(n.List("args"))
	switch t, isType := value.Named(name); {
	case n.Has("over"):
		return s.window(name, n, args)
	case builtin.IsAggregate(name):
		return s.aggregate(name, n, args)
	case n.Has("agg_star") || n.Has("agg_distinct") || n.Has("agg_filter") || n.Has("agg_order"):
		panic(sqlerr.Unsupported("aggregate %s", name))
	case isType && len(args) == 1:
		return s.cast(args[0], t, 0)
	}
	if variadic := builtin.Variadic(name); variadic != nil && len(args) > 0 {
		args = algebra.Map(args, s.settle)
		return algebra.Apply(variadic(typesOf(args)), args...)
	}
	return s.call(name, args...)
}

func (s *scope) aggregate(name string, n node, args []*expr) *expr {
	over, order := &algebra.Over{Distinct: n.Has("agg_distinct")}, n.List("agg_order")
	sorted := algebra.Map(order, func(by node) *expr { return s.expr(by.Get("node")) })
	switch percentile := builtin.IsPercentile(name); {
	case percentile != n.Has("agg_within_group") || percentile && (len(args) != 1 || len(order) != 1):
		panic(sqlerr.New(sqlerr.WrongObject, "a percentile, and no other aggregate, takes a fraction and WITHIN GROUP (ORDER BY value)"))
	case len(args) == 0 && !n.Has("agg_star"):
		panic(sqlerr.New(sqlerr.WrongObject, "%s(*) must be used to call a parameterless aggregate function", name))
	case percentile && (args[0].HasKind(algebra.Column) || args[0].Has((*expr).Correlated)):
		panic(sqlerr.Unsupported("a percentile whose fraction is not a constant"))
	case percentile:
		args = append(args, sorted...)
	}
	if (name == "array_agg" || name == "percentile_disc") && len(args) > 0 && args[len(args)-1].Type == value.Unknown {
		panic(undetermined())
	}
	e, filter := *s.call(name, args...), algebra.Truth(true)
	if n.Has("agg_filter") {
		filter = s.expect(s.expr(n.Get("agg_filter")), value.Bool, "FILTER")
	}
	all := append([]*expr{filter}, e.Args...)
	if n.Has("agg_within_group") {
		sorted = e.Args[1:]
	}
	for i, by := range algebra.Map(sorted, s.settle) {
		over.Keys = append(over.Keys, sortKey(order[i], place(&all, by), by.Type))
	}
	if over.Distinct && len(all) > 1+len(args) {
		panic(sqlerr.New(sqlerr.BadReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"))
	}
	if over.Distinct && e.Func.Keeps { // PostgreSQL finds the distinct values by sorting, and it shows
		over.Keys = append(over.Keys, algebra.SortKey{Index: 1, Type: all[1].Type})
	}
	for _, arg := range all {
		if rowWise(arg, "an aggregate").Has(func(e *expr) bool { return e.Up > 0 }) {
			panic(sqlerr.Unsupported("an aggregate of an outer query's columns"))
		}
	}
	e.Kind, e.Over, e.Name = algebra.Aggregate, over, name
	return e.With(all...)
}

func (s *scope) window(name string, n node, args []*expr) *expr {
	refuse(n, "agg_filter", "FILTER in a window function", "agg_distinct", "DISTINCT in a window function", "agg_order", "ORDER BY in a window function")
	refuse(n.Get("over"), "name", "a named window", "refname", "a named window")
	e := expr{Kind: algebra.Window, Type: value.Int8, Name: name, Over: &algebra.Over{}}
	switch args = algebra.Map(args, s.settle); {
	case (name == "lag" || name == "lead") && len(args) == 1:
		e.Type = args[0].Type
	case !slices.Contains([]string{"row_number", "rank", "dense_rank"}, name) || len(args) > 0:
		panic(sqlerr.Unsupported("%s with those arguments as a window function (OVER)", name))
	}
	e.Func = &builtin.Func{Name: name}
	add := func(by, of node) {
		key := s.settle(s.expr(of))
		e.Over.Keys, args = append(e.Over.Keys, sortKey(by, len(args), key.Type)), append(args, key)
	}
	for _, by := range n.Get("over").List("partitionClause") {
		add(node{}, by)
		e.Over.Partition++
	}
	for _, by := range n.Get("over").List("orderClause") {
		add(by, by.Get("node"))
	}
	return e.With(algebra.Map(args, func(arg *expr) *expr { return noWindow(arg, "a window function") })...)
}

func sortKey(by node, index int, t value.Type) algebra.SortKey {
	refuse(by, "useOp", "ORDER BY with USING")
	key := algebra.SortKey{Index: index, Type: t, Descending: by.Text("sortby_dir") == "SORTBY_DESC"}
	nulls := by.Text("sortby_nulls")
	key.NullsFirst = nulls == "SORTBY_NULLS_FIRST" || key.Descending && nulls != "SORTBY_NULLS_LAST"
	return key
}

// place returns where an expression is in a list, to which it adds it if need be.
func place(list *[]*expr, e *expr) int {
	if i := slices.IndexFunc(*list, e.Equal); i >= 0 {
		return i
	}
	*list = append(*list, e)
	checkWidth(len(*list))
	return len(*list) - 1
}

func checkWidth(columns int) {
	if columns > MaxColumns {
		panic(sqlerr.New(sqlerr.PastLimit, "a row has more than the limit of %d columns", MaxColumns))
	}
}

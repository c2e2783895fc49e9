package analyze

import (
	"cmp"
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
	if _, picks := builtin.PickSign(name); picks && len(args) == 2 {
		args = algebra.Map(args, a.anything)
		return algebra.Apply(builtin.Pick(name, args[0].Type, args[1].Type), args...)
	}
	f := builtin.Resolve(name, typesOf(args)...)
	cast := make([]*expr, len(args))
	for i, arg := range args {
		switch {
		case f.Args[i] == value.AnyArray && arg.Type == value.Unknown:
			panic(undetermined())
		case f.Args[i] == value.AnyArray || f.Args[i] == value.Any:
			cast[i] = a.anything(arg)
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
	name, given := n.Name("funcname"), n.List("args")
	var args []*expr
	switch {
	case name == "count" && len(given) == 1 && isRow(given[0]):
		args = []*expr{s.counted(given[0])}
	case name == "make_interval":
		args = s.intervalFields(n)
	default:
		args = s.exprs(given)
	}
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
		args = algebra.Map(args, s.anything)
		return algebra.Apply(variadic(typesOf(args)), args...)
	}
	return s.call(name, args...)
}

// byName puts a call's arguments in the order of some parameters. One that is not given is nil, and so is the list if they do not fit.
func (s *scope) byName(call node, parameters []value.Column, analyze func(node) *expr) []*expr {
	args, named := make([]*expr, len(parameters)), false
	for i, arg := range call.List("args") {
		if arg.Kind == "NamedArgExpr" {
			i = slices.IndexFunc(parameters, func(p value.Column) bool { return p.Name == arg.Text("name") })
			arg, named = arg.Get("arg"), true
		} else if named {
			return nil
		}
		if i < 0 || i >= len(args) || args[i] != nil {
			return nil
		}
		args[i] = s.expect(analyze(arg), parameters[i].Type, parameters[i].Name)
	}
	return args
}

func (s *scope) intervalFields(call node) []*expr {
	parameters := algebra.Map([]string{"years", "months", "weeks", "days", "hours", "mins"}, func(name string) value.Column { return value.Column{Name: name, Type: value.Int4} })
	args := s.byName(call, append(parameters, value.Column{Name: "secs", Type: value.Float8}), s.expr)
	return algebra.Map(args, func(arg *expr) *expr { return cmp.Or(arg, algebra.NewConstant(value.Int4, value.OfInt(0))) })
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
		over.Keys = append(over.Keys, sortKey(order[i], s.place(&all, by), by.Type))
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

func sortKey(by node, index int, t value.Type) algebra.SortKey {
	refuse(by, "useOp", "ORDER BY with USING")
	key := algebra.SortKey{Index: index, Type: t, Descending: by.Text("sortby_dir") == "SORTBY_DESC"}
	nulls := by.Text("sortby_nulls")
	key.NullsFirst = nulls == "SORTBY_NULLS_FIRST" || key.Descending && nulls != "SORTBY_NULLS_LAST"
	return key
}

// place returns where an expression is in a list, to which it adds it if need be.
func (a *analyzer) place(list *[]*expr, e *expr) int {
	a.env.Budget.Step(len(*list) + e.Size())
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

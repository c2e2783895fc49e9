package analyze

import (
	"slices"
	"strings"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// whole analyzes an expression that is no part of another.
func (s *scope) whole(n node) *expr {
	before := s.prepaid
	e := s.expr(n)
	s.spend(max(e.Size()-(s.prepaid-before), 1))
	s.prepaid = before
	return e
}

// plain is whole, for a place that sees one row at a time.
func (s *scope) plain(n node, place string) *expr { return rowWise(s.whole(n), place) }

func rowWise(e *expr, place string) *expr {
	if e.HasKind(algebra.Aggregate) {
		panic(sqlerr.New(sqlerr.Grouping, "aggregate functions are not allowed in %s", place))
	}
	return noWindow(e, place)
}

func noWindow(e *expr, place string) *expr {
	if e.HasKind(algebra.Window) {
		panic(sqlerr.New(sqlerr.Windowing, "window functions are not allowed in %s", place))
	}
	return e
}

func (s *scope) exprs(list []node) []*expr { return algebra.Map(list, s.expr) }

func (s *scope) expr(n node) *expr {
	e := s.term(n)
	if s.env.Budget.Step(e.Size()); e.Size() > MaxTerms {
		s.spend(e.Size())
	}
	return e
}

func (s *scope) term(n node) *expr {
	switch n.Kind {
	case "A_Const":
		e := constant(n)
		if e.Type == value.Numeric {
			s.keep(value.Bytes(e.Value))
		}
		return e
	case "ParamRef":
		return s.parameter(n.Int("number"))
	case "ColumnRef":
		return s.column(n.Names("fields"))
	case "TypeCast":
		if n.Get("arg").Kind == "A_ArrayExpr" && Type(n.Get("typeName")).IsArray() && !n.Get("typeName").Has("typmods") {
			t := Type(n.Get("typeName"))
			return algebra.New(algebra.Array, t, s.castAll(s.exprs(n.Get("arg").List("elements")), t.Element())...)
		}
		return s.typeCast(n)
	case "A_Expr":
		return s.operation(n)
	case "BoolExpr":
		return s.logic(strings.TrimSuffix(n.Text("boolop"), "_EXPR"), s.exprs(n.List("args"))...)
	case "NullTest":
		return s.negateIf(n.Text("nulltesttype") == "IS_NOT_NULL", s.call(builtin.IsNull, s.expr(n.Get("arg"))))
	case "BooleanTest":
		return s.booleanTest(n.Text("booltesttype"), s.expect(s.expr(n.Get("arg")), value.Bool, "IS"))
	case "FuncCall":
		return s.function(n)
	case "SQLValueFunction":
		return s.keyword(n)
	case "CaseExpr":
		return s.cases(n)
	case "CoalesceExpr":
		args := s.unify("COALESCE", s.exprs(n.List("args")))
		return algebra.New(algebra.Coalesce, args[0].Type, args...)
	case "MinMaxExpr":
		args := s.unify(strings.ToUpper(wordOf(n)), s.exprs(n.List("args")))
		return algebra.Apply(builtin.Extreme(wordOf(n), args[0].Type), args...)
	case "A_ArrayExpr":
		return s.array(s.unify("ARRAY", s.exprs(n.List("elements"))))
	case "A_Indirection":
		steps := n.List("indirection")
		if len(steps) != 1 || steps[0].Kind != "A_Indices" || steps[0].Has("is_slice") {
			panic(sqlerr.Unsupported("a slice, a field or a second subscript"))
		}
		return s.call(builtin.Subscript, s.expr(n.Get("arg")), s.cast(s.expr(steps[0].Get("uidx")), value.Int4, 0))
	case "SubLink":
		return s.subquery(n)
	case "CollateClause":
		if name := n.Name("collname"); !slices.Contains([]string{"default", "C", "POSIX"}, name) {
			panic(sqlerr.Unsupported(`collation "%s"`, name))
		}
		e := s.expr(n.Get("arg"))
		s.expect(e, value.Text, "COLLATE")
		return e
	}
	panic(sqlerr.Unsupported("%s", n.Words()))
}

// wordOf returns the keyword of GREATEST, CURRENT_DATE and their like.
func wordOf(n node) string {
	_, word, _ := strings.Cut(strings.TrimSuffix(n.Text("op"), "_N"), "_")
	return strings.ToLower(word)
}

func (s *scope) keyword(n node) *expr {
	t, isTime := map[string]value.Type{
		"current_date": value.Date, "current_timestamp": value.TimestampTZ, "localtimestamp": value.Timestamp, "localtime": value.Time,
	}[wordOf(n)]
	if isTime {
		return s.call("now").Cast(t, value.Modifier(min(n.Int("typmod"), 6)+1))
	}
	return s.call(wordOf(n))
}

func (a *analyzer) logic(word string, args ...*expr) *expr {
	args = algebra.Map(args, func(e *expr) *expr { return a.expect(e, value.Bool, word) })
	switch word {
	case "AND":
		return algebra.New(algebra.And, value.Bool, args...)
	case "OR":
		return algebra.New(algebra.Or, value.Bool, args...)
	}
	return a.call(builtin.Not, args...)
}

func (a *analyzer) negateIf(negate bool, e *expr) *expr {
	if negate {
		return a.call(builtin.Not, e)
	}
	return e
}

func (a *analyzer) booleanTest(test string, e *expr) *expr {
	if strings.HasSuffix(test, "UNKNOWN") {
		e = a.call(builtin.IsNull, e)
	} else {
		e = algebra.New(algebra.Coalesce, value.Bool, a.negateIf(strings.HasSuffix(test, "FALSE"), e), algebra.Truth(false))
	}
	return a.negateIf(strings.HasPrefix(test, "IS_NOT"), e)
}

func (a *analyzer) array(elements []*expr) *expr {
	if len(elements) == 0 {
		panic(sqlerr.New(sqlerr.TypeMismatch, "cannot determine type of empty array"))
	}
	return algebra.New(algebra.Array, arrayOf(elements[0].Type), elements...)
}

func arrayOf(t value.Type) value.Type {
	if t.IsArray() {
		panic(value.ManyDimensions())
	}
	return t.Array()
}

func (s *scope) cases(n node) *expr {
	var subject *expr
	if n.Has("arg") {
		subject = s.settle(s.expr(n.Get("arg")))
	}
	results := []*expr{null()} // ELSE has the first say in the type
	if n.Has("defresult") {
		results[0] = s.expr(n.Get("defresult"))
	}
	var args []*expr
	for _, when := range n.List("args") {
		condition := s.expr(when.Get("expr"))
		if subject != nil {
			condition = s.call("=", subject, condition)
		}
		args, results = append(args, s.expect(condition, value.Bool, "CASE/WHEN"), nil), append(results, s.expr(when.Get("result")))
	}
	results = s.unify("CASE", results)
	for i, result := range results[1:] {
		args[2*i+1] = result
	}
	return algebra.New(algebra.Case, results[0].Type, append(args, results[0])...)
}

func (s *scope) operation(n node) *expr {
	name, kind := n.Name("name"), strings.TrimPrefix(n.Text("kind"), "AEXPR_")
	if !n.Has("lexpr") {
		return s.call(name, s.expr(n.Get("rexpr")))
	} else if isRow(n.Get("lexpr")) {
		return s.rowOperation(kind, name, n)
	}
	left := s.expr(n.Get("lexpr"))
	switch kind {
	case "OP", "LIKE", "ILIKE":
		return s.call(name, left, s.expr(n.Get("rexpr")))
	case "OP_ANY":
		return s.quantified(algebra.Any, name, left, s.expr(n.Get("rexpr")))
	case "OP_ALL":
		return s.quantified(algebra.All, name, left, s.expr(n.Get("rexpr")))
	case "DISTINCT", "NOT_DISTINCT":
		equal := s.call("=", left, s.expr(n.Get("rexpr")))
		return s.negateIf(kind == "DISTINCT", algebra.Apply(builtin.NotDistinct(equal.Func), equal.Args...))
	case "NULLIF":
		equal := s.call("=", left, s.expr(n.Get("rexpr")))
		// PostgreSQL compares integers of any two sizes without a cast, and so dates and timestamps.
		if left.Type == value.Unknown || equal.Args[0].Type.Category() != value.Times && (!left.Type.IsInteger() || !equal.Args[0].Type.IsInteger()) {
			left = equal.Args[0]
		}
		return algebra.New(algebra.Case, left.Type, equal, s.cast(null(), left.Type, 0), left)
	case "IN":
		return s.in(name, left, s.exprs(n.List("rexpr")))
	case "BETWEEN", "NOT_BETWEEN", "BETWEEN_SYM", "NOT_BETWEEN_SYM":
		ends := s.exprs(n.List("rexpr"))
		between := func(low, high *expr) *expr { return s.logic("AND", s.call(">=", left, low), s.call("<=", left, high)) }
		e := between(ends[0], ends[1])
		if strings.HasSuffix(kind, "SYM") {
			e = s.logic("OR", e, between(ends[1], ends[0]))
		}
		return s.negateIf(strings.HasPrefix(kind, "NOT"), e)
	}
	panic(sqlerr.Unsupported("%s", kind))
}

func (a *analyzer) in(operator string, left *expr, list []*expr) *expr {
	kind, word := algebra.Any, "OR"
	if operator == "<>" {
		kind, word = algebra.All, "AND"
	}
	common, conflict := commonType(append([]*expr{left}, list...))
	if conflict == 0 && len(list) > 1 && !slices.ContainsFunc(list, func(e *expr) bool { return e.HasKind(algebra.Column) }) {
		return a.quantified(kind, operator, left, a.array(a.castAll(list, common)))
	}
	return a.logic(word, algebra.Map(list, func(item *expr) *expr { return a.call(operator, left, item) })...)
}

func (a *analyzer) quantified(kind algebra.Kind, operator string, left, array *expr) *expr {
	if !array.Type.IsArray() && array.Type != value.Unknown {
		panic(sqlerr.New(sqlerr.WrongObject, "op ANY/ALL (array) requires array on right side"))
	}
	f := builtin.Resolve(operator, left.Type, array.Type.Element())
	if f.Result != value.Bool {
		panic(sqlerr.New(sqlerr.WrongObject, "op ANY/ALL (array) requires operator to yield boolean"))
	}
	return expr{Kind: kind, Type: value.Bool, Func: f}.With(a.cast(left, f.Args[0], 0), a.cast(array, arrayOf(f.Args[1]), 0))
}

func (s *scope) subquery(n node) *expr {
	inner, scans, terms := s.sibling(), s.scans, s.terms
	inner.outer = &link{scope: s}
	query, kind := inner.query(n.Get("subselect")), strings.TrimSuffix(n.Text("subLinkType"), "_SUBLINK")
	query.Terms = s.terms - terms
	s.prepaid += query.Terms
	if query.Correlated = inner.outer.used; query.Correlated && s.scans > scans {
		panic(sqlerr.Unsupported("a correlated subquery of readings"))
	}
	switch {
	case kind == "EXISTS":
		return &expr{Kind: algebra.Exists, Type: value.Bool, Query: query}
	case isRow(n.Get("testexpr")):
		return s.rowIn(n, query)
	case len(query.Columns) != 1:
		panic(sqlerr.New(sqlerr.Syntax, "subquery must return only one column"))
	case kind == "EXPR":
		return &expr{Kind: algebra.Scalar, Type: query.Columns[0].Type, Modifier: query.Columns[0].Modifier, Query: query}
	}
	all := &expr{Kind: algebra.Collect, Type: arrayOf(query.Columns[0].Type), Query: query}
	switch {
	case kind == "ARRAY":
		return all
	case kind == "ALL":
		return s.quantified(algebra.All, n.Name("operName"), s.expr(n.Get("testexpr")), all)
	case n.Has("operName"):
		return s.quantified(algebra.Any, n.Name("operName"), s.expr(n.Get("testexpr")), all)
	}
	return s.quantified(algebra.Any, "=", s.expr(n.Get("testexpr")), all)
}

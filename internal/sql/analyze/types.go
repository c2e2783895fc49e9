package analyze

import (
	"strconv"
	"strings"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

func constant(n node) *expr {
	switch {
	case n.Has("ival"):
		return algebra.NewConstant(value.Int4, value.OfInt(n.Get("ival").Int("ival")))
	case n.Has("boolval"):
		return algebra.Truth(n.Get("boolval").Has("boolval"))
	case n.Has("sval"):
		return algebra.NewConstant(value.Unknown, value.OfText(n.Get("sval").Text("sval")))
	case n.Has("isnull"):
		return null()
	}
	refuse(n, "bsval", "a bit string")
	text := n.Get("fval").Text("fval")
	if whole, err := strconv.ParseInt(text, 10, 32); err == nil {
		return algebra.NewConstant(value.Int4, value.OfInt(whole))
	} else if whole, err := strconv.ParseInt(text, 10, 64); err == nil {
		return algebra.NewConstant(value.Int8, value.OfInt(whole))
	}
	return algebra.NewConstant(value.Numeric, value.Numeric.Parse(text, nil))
}

func null() *expr { return algebra.NewConstant(value.Unknown, value.Null) }

func (a *analyzer) parameter(number int) *expr {
	if number < 1 || number > MaxParameters {
		panic(sqlerr.New(sqlerr.NoParameter, "there is no parameter $%d", number))
	}
	for len(a.parameters) < number {
		a.parameters = append(a.parameters, value.Unknown)
	}
	return &expr{Kind: algebra.Parameter, Index: number - 1, Type: a.parameters[number-1]}
}

// Type returns the type that a TypeName stands for.
func Type(name syntax.Node) value.Type {
	t, ok := value.Named(name.Name("names"))
	if !ok {
		panic(sqlerr.Unsupported(`type "%s"`, name.Name("names")))
	} else if name.Has("arrayBounds") {
		return t.Array()
	}
	return t
}

func (s *scope) typeCast(n node) *expr {
	e, to := s.expr(n.Get("arg")), Type(n.Get("typeName"))
	numbers := algebra.Map(n.Get("typeName").List("typmods"), func(n node) int { return int(value.Int4.Parse(Literal(n, value.Text, s.env).Text, nil).Int) })
	if len(numbers) == 0 {
		plain := *s.cast(e, to, 0)
		if plain.Modifier != 0 {
			return algebra.New(algebra.Coalesce, to, &plain) // the same value, with no modifier
		}
		return &plain
	}
	if to == value.Interval && e.Type == value.Unknown && e.Known() && len(numbers) == 1 {
		const anyPrecision = 0xffff
		return &expr{Type: to, Modifier: value.Modifier(numbers[0]<<16|anyPrecision) + 1, Value: spanOfFields(e.Value.Text, numbers[0])}
	}
	modifier, ok := to.Modifier(numbers...)
	if !ok {
		panic(sqlerr.Unsupported("that modifier of type %s", to))
	}
	return s.cast(e, to, modifier)
}

// spanOfFields reads a literal such as INTERVAL '1' DAY, whose last field is both its unit and its precision.
func spanOfFields(text string, fields int) value.Value {
	const month, year, day, hour, minute, second = 1 << 1, 1 << 2, 1 << 3, 1 << 10, 1 << 11, 1 << 12
	unit, ok := map[int]string{
		year: "year", month: "month", year | month: "month", day: "day", hour: "hour", minute: "minute", hour | minute: "minute",
		day | hour: "hour", day | hour | minute: "minute", second: "second", hour | minute | second: "second", day | hour | minute | second: "second",
	}[fields]
	if !ok {
		panic(sqlerr.Unsupported("an interval with those fields"))
	}
	if days, hours, both := strings.Cut(strings.TrimSpace(text), " "); both && fields == day|hour && strings.Trim(days+hours, "+-0123456789") == "" {
		text = days + " days " + hours
	}
	span := value.OfSpan(value.ParseSpan(text, unit))
	if unit == "second" {
		return span
	}
	return builtin.TruncateSpan(value.OfText(unit), span)
}

// cast is also where a quoted literal is read, and where a parameter gets its type.
func (a *analyzer) cast(e *expr, to value.Type, m value.Modifier) *expr {
	switch {
	case e.Type != value.Unknown:
	case e.Kind == algebra.Parameter:
		if a.parameters[e.Index] == value.Unknown {
			a.parameters[e.Index] = to
		}
		e = a.parameter(e.Index + 1)
	case e.Value.Null:
		e = algebra.NewConstant(to, value.Null)
	default:
		a.env.Budget.Step(len(e.Value.Text))
		e = algebra.NewLiteral(to, to.Parse(e.Value.Text, a.env))
		a.keep(value.Bytes(e.Value))
	}
	return e.Cast(to, m)
}

// settle makes text of what nothing has given a type.
func (a *analyzer) settle(e *expr) *expr {
	if e.Type == value.Unknown {
		return a.cast(e, value.Text, 0)
	}
	return e
}

// anything is settle for an argument that may have any type, and so gives a parameter none.
func (a *analyzer) anything(e *expr) *expr {
	if e.Kind == algebra.Parameter && e.Type == value.Unknown {
		panic(sqlerr.New(sqlerr.NoParameterType, "could not determine data type of parameter $%d", e.Index+1))
	}
	return a.settle(e)
}

// expect casts an expression, if PostgreSQL would do that unasked.
func (a *analyzer) expect(e *expr, t value.Type, place string) *expr {
	if !value.Implicit(e.Type, t) {
		panic(sqlerr.New(sqlerr.TypeMismatch, "argument of %s must be type %s, not type %s", place, t, e.Type))
	}
	return a.cast(e, t, 0)
}

// commonType returns the type that some expressions can all have, and else one that conflicts with it.
func commonType(list []*expr) (common, conflict value.Type) {
	common = value.Unknown
	for _, e := range list {
		switch {
		case e.Type == value.Unknown:
		case common != value.Unknown && common.Category() != e.Type.Category():
			return common, e.Type
		case !common.Preferred() && value.Implicit(common, e.Type) && !value.Implicit(e.Type, common):
			common = e.Type
		}
	}
	if common == value.Unknown {
		common = value.Text
	}
	for _, e := range list {
		if !value.Implicit(e.Type, common) {
			return common, e.Type
		}
	}
	return common, 0
}

func (a *analyzer) castAll(list []*expr, to value.Type) []*expr {
	return algebra.Map(list, func(e *expr) *expr { return a.cast(e, to, 0) })
}

// unify gives some expressions their common type.
func (a *analyzer) unify(place string, list []*expr) []*expr {
	common, conflict := commonType(list)
	if conflict != 0 {
		panic(sqlerr.New(sqlerr.TypeMismatch, "%s types %s and %s cannot be matched", place, common, conflict))
	}
	return a.castAll(list, common)
}

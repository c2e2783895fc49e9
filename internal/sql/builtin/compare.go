package builtin

import (
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// The names of what SQL writes with keywords.
const (
	Not    = "NOT"
	IsNull = "ISNULL"
)

// comparisons says whether each holds for less, equal and greater.
var comparisons = map[string][3]bool{
	"=": {false, true, false}, "<>": {true, false, true}, "<": {true, false, false},
	"<=": {true, true, false}, ">": {false, false, true}, ">=": {false, true, true},
}

// Comparison returns whether an operator holds for less, equal and greater, if it is one.
func Comparison(name string) (holds [3]bool, is bool) {
	holds, is = comparisons[name]
	return holds, is
}

func (l library) addComparisons() {
	for _, t := range (types{
		value.Text, value.TimestampTZ, value.Float8, value.Int8, value.Int4, value.Int2, value.Float4, value.Numeric, value.Bool,
		value.Name, value.Char, value.OID, value.Date, value.Time, value.Timestamp, value.Interval,
		value.Text.Array(), value.Int4.Array(), value.Float8.Array(), value.OID.Array(),
	}) {
		order := t.Order()
		for name, holds := range comparisons {
			compare := func(_ *value.Env, v []value.Value) value.Value { return value.OfBool(holds[order(v[0], v[1])+1]) }
			for _, pair := range operands(t) {
				l.add(name, pair, value.Bool, compare)
			}
		}
	}
	l.unary(Not, value.Bool, value.Bool, func(v value.Value) value.Value { return value.OfBool(!v.True()) })
	l.define(IsNull, Func{Args: types{value.Any}, Result: value.Bool, TakesNull: true, Eval: func(_ *value.Env, v []value.Value) value.Value {
		return value.OfBool(v[0].Null)
	}})
}

// operands lists the pairs that are worked on as t. A real beside any other number is a double.
func operands(t value.Type) []types {
	if t == value.Float8 {
		return []types{{t, t}, {value.Float4, t}, {t, value.Float4}}
	}
	return []types{{t, t}}
}

// Extreme returns GREATEST or LEAST, for any number of arguments.
func Extreme(name string, t value.Type) *Func {
	order := t.Sorting(name == "greatest", false)
	return &Func{Name: name, Result: t, TakesNull: true, Eval: func(_ *value.Env, args []value.Value) value.Value {
		first := value.Null
		for _, v := range args {
			if order(v, first) < 0 {
				first = v
			}
		}
		return first
	}}
}

// NotDistinct returns IS NOT DISTINCT FROM, given =.
func NotDistinct(equal *Func) *Func {
	return &Func{Name: "NOT_DISTINCT", Args: equal.Args, Result: value.Bool, TakesNull: true, Eval: func(env *value.Env, v []value.Value) value.Value {
		if v[0].Null || v[1].Null {
			return value.OfBool(v[0].Null == v[1].Null)
		}
		return equal.Eval(env, v)
	}}
}

// RowKey returns a function whose results are equal just where its arguments all are. They are not fit to show.
// A comparison with a row that has a NULL may be NULL itself, which no key can tell, so that is refused unless NULLs count as equal.
func RowKey(fields []value.Type, nullsAreEqual bool) *Func {
	return &Func{Name: "ROW", Args: fields, Result: value.Text, TakesNull: true, Eval: func(_ *value.Env, v []value.Value) value.Value {
		var key []byte
		for i, t := range fields {
			if key = t.AppendKey(key, v[i]); v[i].Null && !nullsAreEqual {
				panic(sqlerr.Unsupported("a NULL in a ROW that is compared with a subquery's"))
			}
		}
		return value.OfText(string(key))
	}}
}

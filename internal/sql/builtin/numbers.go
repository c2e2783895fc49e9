package builtin

import (
	"cmp"
	"math"

	"github.com/shopspring/decimal"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

func same(v value.Value) value.Value { return v }

func divisor[T int64 | float64](n T) T {
	if n == 0 {
		panic(value.DivisionByZero())
	}
	return n
}

func (l library) addIntegers() {
	for _, t := range (types{value.Int4, value.Int8, value.Int2}) {
		operator := func(names string, eval func(a, b int64) (result int64, exact bool)) {
			l.binary(names, t, t, t, func(a, b value.Value) value.Value { return t.Integer(eval(a.Int, b.Int)) })
		}
		operator("+", func(a, b int64) (int64, bool) { return a + b, (a+b < a) == (b < 0) })
		operator("-", func(a, b int64) (int64, bool) { return a - b, (a-b > a) == (b < 0) })
		operator("*", func(a, b int64) (int64, bool) { return a * b, a == 0 || a*b/a == b && (a != -1 || b != math.MinInt64) })
		operator("/", func(a, b int64) (int64, bool) { return a / divisor(b), a != math.MinInt64 || b != -1 })
		operator("% mod", func(a, b int64) (int64, bool) { return a % divisor(b), true })
		l.unary("+", t, t, same)
		l.unary("-", t, t, func(v value.Value) value.Value { return t.Integer(-v.Int, v.Int != math.MinInt64) })
		l.unary("abs @", t, t, func(v value.Value) value.Value { return t.Integer(max(v.Int, -v.Int), v.Int != math.MinInt64) })
	}
}

func infinite(x float64) bool { return math.IsInf(x, 0) }

func divide(a, b float64) float64 {
	if math.IsNaN(a) {
		return a
	}
	return a / divisor(b)
}

func negate(x float64) float64 { return -x }

func sign(x float64) float64 {
	if math.IsNaN(x) {
		return x
	}
	return float64(cmp.Compare(x, 0))
}

func (l library) addFloats() {
	function := func(names string, t value.Type, eval func(float64) float64) {
		l.unary(names, t, t, func(v value.Value) value.Value { return value.OfFloat(eval(v.Float())) })
	}
	for _, t := range (types{value.Float8, value.Float4}) {
		operator := func(name string, eval func(a, b float64) (result float64, mayBeZero bool)) {
			for _, pair := range operands(t) {
				l.add(name, pair, t, func(_ *value.Env, v []value.Value) value.Value {
					result, mayBeZero := eval(v[0].Float(), v[1].Float())
					return t.Real(result, infinite(v[0].Float()) || infinite(v[1].Float()), mayBeZero)
				})
			}
		}
		operator("+", func(a, b float64) (float64, bool) { return a + b, true })
		operator("-", func(a, b float64) (float64, bool) { return a - b, true })
		operator("*", func(a, b float64) (float64, bool) { return a * b, a == 0 || b == 0 })
		operator("/", func(a, b float64) (float64, bool) { return divide(a, b), a == 0 || infinite(b) })
		l.unary("+", t, t, same)
		function("-", t, negate)
		function("abs @", t, math.Abs)
	}
	function("floor", value.Float8, math.Floor)
	function("ceil ceiling", value.Float8, math.Ceil)
	function("round", value.Float8, math.RoundToEven)
	function("trunc", value.Float8, math.Trunc)
	function("sqrt", value.Float8, squareRoot)
	function("sign", value.Float8, func(x float64) float64 {
		if math.IsNaN(x) {
			return 0
		}
		return sign(x)
	})
	l.add("width_bucket", types{value.Float8, value.Float8, value.Float8, value.Int4}, value.Int4, widthBucket)
	l.refuse("width_bucket", types{value.Numeric, value.Numeric, value.Numeric, value.Int4}, value.Int4)
	l.add("pi", nil, value.Float8, func(*value.Env, []value.Value) value.Value { return value.OfFloat(math.Pi) })
	l.binary("^ power pow", value.Float8, value.Float8, value.Float8, power)
}

func widthBucket(_ *value.Env, v []value.Value) value.Value {
	x, first, last, count := v[0].Float(), v[1].Float(), v[2].Float(), v[3].Int
	if first > last {
		x, first, last = -x, -first, -last
	}
	switch {
	case count <= 0 || math.IsNaN(x) || !(first < last) || infinite(last-first):
		panic(sqlerr.New(sqlerr.BadBucket, "width_bucket takes a count above zero, different and finite bounds, and no NaN"))
	case x < first:
		return value.OfInt(0)
	case x >= last:
		return value.Int4.Integer(count+1, true)
	}
	return value.OfInt(int64(float64(count)*(x-first)/(last-first) + 1))
}

func squareRoot(x float64) float64 {
	if x < 0 {
		panic(sqlerr.New(sqlerr.BadPower, "cannot take square root of a negative number"))
	}
	return math.Sqrt(x)
}

// power gives only results that need no rounding. The last digit of any other depends on PostgreSQL's C library.
func power(base, exponent value.Value) value.Value {
	x, n := base.Float(), exponent.Float()
	product, exact := 1.0, n == math.Trunc(n) && n >= 0 && n <= 64
	for ; exact && n > 0; n-- {
		exact, product = math.FMA(product, x, -float64(product*x)) == 0, product*x
	}
	if !exact {
		panic(sqlerr.New(sqlerr.NotSupported, "a power that is not whole and exact is not supported; write x * x, or sqrt(x)"))
	}
	return value.Float8.Real(product, false, x == 0)
}

// addNumerics leaves NaN and the infinities to floats, whose rules for them are the same.
func (l library) addNumerics() {
	const t = value.Numeric
	operator := func(names string, exact func(a, b decimal.Decimal) decimal.Decimal, endless func(a, b float64) float64) {
		l.binary(names, t, t, t, func(a, b value.Value) value.Value {
			if a.Finite() && b.Finite() {
				return value.OfDecimal(exact(a.Decimal(), b.Decimal()))
			}
			return value.NumericOf(endless(a.Approximate(), b.Approximate()), -1)
		})
	}
	operator("+", decimal.Decimal.Add, func(a, b float64) float64 { return a + b })
	operator("-", decimal.Decimal.Sub, func(a, b float64) float64 { return a - b })
	operator("*", decimal.Decimal.Mul, func(a, b float64) float64 { return a * b })
	operator("/", func(a, b decimal.Decimal) decimal.Decimal {
		return value.Quotient(value.OfDecimal(a), value.OfDecimal(b)).Decimal()
	}, divide)
	l.binary("% mod", t, t, t, remainder)
	function := func(names string, exact func(decimal.Decimal) decimal.Decimal, endless func(float64) float64) {
		l.unary(names, t, t, func(v value.Value) value.Value {
			if v.Finite() {
				return value.OfDecimal(exact(v.Decimal()))
			}
			return value.NumericOf(endless(v.Approximate()), -1)
		})
	}
	l.unary("+", t, t, same)
	function("-", decimal.Decimal.Neg, negate)
	function("abs @", decimal.Decimal.Abs, math.Abs)
	function("floor", decimal.Decimal.Floor, math.Floor)
	function("ceil ceiling", decimal.Decimal.Ceil, math.Ceil)
	function("sign", func(d decimal.Decimal) decimal.Decimal { return decimal.New(int64(d.Sign()), 0) }, sign)
	for name, round := range map[string]func(value.Value, int64) value.Value{"round": value.Round, "trunc": truncate} {
		l.unary(name, t, t, func(v value.Value) value.Value { return round(v, 0) })
		l.binary(name, t, value.Int4, t, func(v, scale value.Value) value.Value { return round(v, scale.Int) })
	}
	l.refuse("sqrt", types{t}, t)
	l.refuse("^ power pow", types{t, t}, t)
}

func remainder(a, b value.Value) value.Value {
	switch {
	case b.Finite() && b.Decimal().IsZero() && !math.IsNaN(a.Approximate()):
		panic(value.DivisionByZero())
	case a.Finite() && b.Finite():
		_, rest := a.Decimal().QuoRem(b.Decimal(), 0)
		return value.Round(value.OfDecimal(rest), int64(max(a.Scale(), b.Scale())))
	case a.Finite() && infinite(b.Approximate()):
		return a
	}
	return value.NumericOf(math.NaN(), -1)
}

func truncate(v value.Value, scale int64) value.Value {
	if v.Finite() && scale < int64(v.Scale()) {
		places := int32(max(scale, -value.MaxDigits+1))
		v = value.OfDecimal(decimal.NewFromBigInt(v.Decimal().Shift(places).BigInt(), -places))
	}
	return value.Round(v, scale)
}

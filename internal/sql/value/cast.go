package value

import (
	"math"
	"slices"
	"strconv"

	"meterline/internal/sql/sqlerr"
)

// Conversion changes a value that is not NULL.
type Conversion func(Value, *Env) Value

// Implicit reports whether PostgreSQL casts one type to another unasked.
func Implicit(from, to Type) bool {
	widens := func(ladder ...Type) bool {
		i := slices.Index(ladder, from)
		return i >= 0 && i < slices.Index(ladder, to)
	}
	switch {
	case from == to || from == Unknown || to == Any:
		return true
	case from.IsArray():
		return to == AnyArray || to.IsArray() && Implicit(from.Element(), to.Element())
	case from.Category() == Strings:
		return to == Text || (from == Text || from == Varchar) && (to == Varchar || to == Name || to == RegClass)
	case to == OID || to.isReference():
		return from.IsInteger() || from == OID || to == OID && from.isReference()
	}
	return widens(Int2, Int4, Int8, Numeric, Float4, Float8) || widens(Date, Timestamp, TimestampTZ) || widens(Time, Interval)
}

// Cast returns the conversion from one type to another.
func Cast(from, to Type) Conversion {
	counts := func(t Type) bool { return t.IsInteger() || t == OID || t.isReference() }
	measures := func(t Type) bool { return t.IsInteger() || t.IsFloat() || t == Numeric }
	switch {
	case from == to:
		return func(v Value, _ *Env) Value { return v }
	case from.IsArray() && to.IsArray():
		return eachElement(Cast(from.Element(), to.Element()))
	case from == Bool && to.Category() == Strings:
		return func(v Value, _ *Env) Value { return OfText(strconv.FormatBool(v.True())) }
	case from == Unknown || from.Category() == Strings || to.Category() == Strings || from == Numeric && to.IsFloat():
		return func(v Value, env *Env) Value { return to.Parse(from.Print(v, env), env) }
	case counts(from) && to.isReference():
		return func(v Value, env *Env) Value { return to.Reference(v.Int, env) }
	case counts(from) && counts(to) || from == Bool && to == Int4:
		return func(v Value, _ *Env) Value { return to.Integer(v.Int, true) }
	case from == Int4 && to == Bool:
		return func(v Value, _ *Env) Value { return OfBool(v.Int != 0) }
	case measures(from) && measures(to):
		return castNumber(from, to)
	case from.Category() == Times && to.Category() == Times && from != Time && (from != Date || to != Time):
		return castMoment(from, to)
	case from == Time && to == Interval:
		return func(v Value, _ *Env) Value { return OfSpan(Span{Micros: v.Int}) }
	case from == Interval && to == Time:
		return func(v Value, _ *Env) Value { return OfInt(FloorMod(v.Span().Micros, Day)) }
	}
	panic(sqlerr.New(sqlerr.CannotCast, "cannot cast type %s to %s", from, to))
}

func eachElement(convert Conversion) Conversion {
	return func(v Value, env *Env) Value {
		all := gathering{budget: env.Budget}
		for _, element := range v.Elements() {
			if !element.Null {
				element = convert(element, env)
			}
			all.add(element)
		}
		return all.array()
	}
}

func (t Type) holds(n int64) bool {
	return t == Int8 || t == Int4 && n == int64(int32(n)) || t == Int2 && n == int64(int16(n)) || t == OID && n == int64(uint32(n))
}

// Integer returns an integer that has been computed, if that was exact and the type holds it.
func (t Type) Integer(n int64, exact bool) Value {
	if !exact || !t.holds(n) {
		panic(sqlerr.New(sqlerr.OutOfRange, "%s out of range", t))
	}
	return OfInt(n)
}

// Real returns a float that has been computed. It may be infinite, or zero, only if its operands explain that.
func (t Type) Real(x float64, mayBeInfinite, mayBeZero bool) Value {
	if t == Float4 {
		x = float64(float32(x))
	}
	if math.IsInf(x, 0) && !mayBeInfinite {
		panic(sqlerr.New(sqlerr.OutOfRange, "value out of range: overflow"))
	} else if x == 0 && !mayBeZero {
		panic(sqlerr.New(sqlerr.OutOfRange, "value out of range: underflow"))
	}
	return OfFloat(x)
}

func castNumber(from, to Type) Conversion {
	return func(v Value, _ *Env) Value {
		switch x := v.Float(); {
		case from.IsInteger() && to == Numeric:
			return Scaled(v.Int, 0)
		case from.IsInteger() && to == Float4:
			return OfFloat(float64(float32(v.Int))) // by way of a double it would be rounded twice
		case from.IsInteger():
			return to.Real(float64(v.Int), false, true)
		case from == Numeric && !v.Finite():
			panic(sqlerr.New(sqlerr.NotSupported, "cannot convert %s to %s", numericText(v), to))
		case from == Numeric:
			n := v.Decimal().Round(0).BigInt()
			return to.Integer(n.Int64(), n.IsInt64())
		case to == Numeric:
			_, digits := from.floatSize()
			return NumericOf(x, digits)
		case to.IsInteger():
			return to.Integer(int64(math.RoundToEven(x)), x >= -1<<63 && x < 1<<63)
		default:
			return to.Real(x, math.IsInf(x, 0), x == 0)
		}
	}
}

func castMoment(from, to Type) Conversion {
	return func(v Value, env *Env) Value {
		if from == TimestampTZ && to != from {
			v.Int = Local(v.Int, env.Zone)
		}
		switch {
		case Endless(v.Int) && to == Time:
			return Null
		case Endless(v.Int) || from == to:
		case to == Date:
			v.Int -= FloorMod(v.Int, Day)
		case to == Time:
			v.Int = FloorMod(v.Int, Day)
		case to == TimestampTZ:
			v.Int = Instant(v.Int, env.Zone)
		}
		return v
	}
}

// Fit rounds or cuts a value as a cast to the type with that modifier does.
func (t Type) Fit(v Value, m Modifier) Value {
	switch {
	case m == 0 || v.Null:
	case t == Numeric:
		v = Round(v, int64(m.scale()))
		if d := v.Decimal(); !v.Finite() && v.Int != notANumber || !d.IsZero() && int32(d.NumDigits())-v.Scale() > m.precision()-m.scale() {
			panic(sqlerr.New(sqlerr.OutOfRange, "numeric field overflow"))
		}
	case t == Varchar:
		letters := []rune(v.Text)
		v.Text = string(letters[:min(len(letters), int(m.length()))])
	case !Endless(v.Int):
		unit := int64(math.Pow10(6 - int(m.Wire())))
		half := unit / 2
		if t != Time && v.Int < Year2000 {
			half = (unit - 1) / 2 // halves round away from there
		}
		v.Int = FloorDiv(v.Int+half, unit) * unit
	}
	return v
}

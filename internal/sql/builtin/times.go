package builtin

import (
	"math"
	"time"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// clockOf returns the zone whose calendar a type's values follow.
func clockOf(t value.Type, env *value.Env) *time.Location {
	if t == value.TimestampTZ {
		return env.Zone
	}
	return time.UTC
}

func (l library) addTimeArithmetic() {
	const span = value.Interval
	shifts := func(from, to value.Type, shift func(*value.Env, int64, value.Span) int64) {
		l.commuting("+", from, span, to, func(env *value.Env, a, b value.Value) value.Value { return value.OfInt(shift(env, a.Int, b.Span())) })
		l.add("-", types{from, span}, to, func(env *value.Env, v []value.Value) value.Value {
			return value.OfInt(shift(env, v[0].Int, v[1].Span().Negated()))
		})
	}
	for _, pair := range []types{{value.TimestampTZ, value.TimestampTZ}, {value.Timestamp, value.Timestamp}, {value.Date, value.Timestamp}} {
		shifts(pair[0], pair[1], func(env *value.Env, moment int64, s value.Span) int64 { return s.After(moment, clockOf(pair[0], env)) })
	}
	shifts(value.Time, value.Time, func(_ *value.Env, clock int64, s value.Span) int64 { return value.FloorMod(clock+s.Micros, value.Day) })
	for _, t := range (types{value.TimestampTZ, value.Timestamp}) {
		l.binary("-", t, t, span, func(a, b value.Value) value.Value {
			return value.OfSpan(value.Span{Days: between(a, b) / value.Day, Micros: between(a, b) % value.Day})
		})
	}
	l.binary("-", value.Time, value.Time, span, func(a, b value.Value) value.Value { return value.OfSpan(value.Span{Micros: between(a, b)}) })
	l.binary("-", value.Date, value.Date, value.Int4, func(a, b value.Value) value.Value { return value.OfInt(between(a, b) / value.Day) })
	after := func(date value.Value, s value.Span) value.Value { return value.OfInt(s.After(date.Int, time.UTC)) }
	l.commuting("+", value.Date, value.Int4, value.Date, func(_ *value.Env, a, b value.Value) value.Value { return after(a, value.Span{Days: b.Int}) })
	l.commuting("+", value.Date, value.Time, value.Timestamp, func(_ *value.Env, a, b value.Value) value.Value { return after(a, value.Span{Micros: b.Int}) })
	l.binary("-", value.Date, value.Int4, value.Date, func(a, b value.Value) value.Value { return after(a, value.Span{Days: -b.Int}) })

	l.binary("+", span, span, span, func(a, b value.Value) value.Value { return value.OfSpan(a.Span().Plus(b.Span())) })
	l.binary("-", span, span, span, func(a, b value.Value) value.Value { return value.OfSpan(a.Span().Plus(b.Span().Negated())) })
	l.unary("-", span, span, func(v value.Value) value.Value { return value.OfSpan(v.Span().Negated()) })
	l.commuting("*", span, value.Float8, span, func(_ *value.Env, a, b value.Value) value.Value {
		return value.OfSpan(a.Span().Scale(func(x float64) float64 { return x * b.Float() }))
	})
	l.binary("/", span, value.Float8, span, func(a, b value.Value) value.Value {
		return value.OfSpan(a.Span().Scale(func(x float64) float64 { return x / divisor(b.Float()) }))
	})

	l.add("now transaction_timestamp", nil, value.TimestampTZ, func(env *value.Env, _ []value.Value) value.Value { return value.OfInt(env.Now) })
	l.add("statement_timestamp", nil, value.TimestampTZ, func(env *value.Env, _ []value.Value) value.Value { return value.OfInt(env.Started) })
	l.unary("to_timestamp", value.Float8, value.TimestampTZ, fromEpoch)
	for _, t := range (types{value.Text, span}) {
		l.binary("timezone", t, value.TimestampTZ, value.Timestamp, func(zone, v value.Value) value.Value { return value.OfInt(value.Local(v.Int, ZoneOf(t, zone))) })
		l.binary("timezone", t, value.Timestamp, value.TimestampTZ, func(zone, v value.Value) value.Value { return value.OfInt(value.Instant(v.Int, ZoneOf(t, zone))) })
	}
}

// ZoneOf returns the zone that a text or an interval stands for after AT TIME ZONE.
func ZoneOf(t value.Type, v value.Value) *time.Location {
	if t != value.Interval {
		return value.ZoneOrAbbreviation(v.Text)
	} else if s := v.Span(); s.Months != 0 || s.Days != 0 {
		panic(sqlerr.New(sqlerr.BadParameter, "interval time zone must not include months or days"))
	}
	return value.FixedZone(v.Span().Micros)
}

func between(later, earlier value.Value) int64 {
	if value.Endless(later.Int) || value.Endless(earlier.Int) {
		panic(sqlerr.New(sqlerr.TimeOutOfRange, "cannot subtract infinite timestamps"))
	}
	return later.Int - earlier.Int
}

func fromEpoch(v value.Value) value.Value {
	switch seconds := v.Float(); {
	case math.IsNaN(seconds):
		panic(sqlerr.New(sqlerr.TimeOutOfRange, "timestamp cannot be NaN"))
	case math.IsInf(seconds, 1):
		return value.OfInt(value.Doom)
	case math.IsInf(seconds, -1):
		return value.OfInt(value.Dawn)
	default:
		since2000 := min(max(seconds, -1e12), 1e12) - float64(value.Year2000/value.Second)
		return value.OfInt(value.Moment(value.Year2000 + int64(math.RoundToEven(since2000*1e6))))
	}
}

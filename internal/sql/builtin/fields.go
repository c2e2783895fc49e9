package builtin

import (
	"math"
	"time"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// addFields adds what makes times and intervals field by field.
func (l library) addFields() {
	const n, x, span = value.Int4, value.Float8, value.Interval
	l.add("make_date", types{n, n, n}, value.Date, func(_ *value.Env, v []value.Value) value.Value { return value.OfInt(makeDate(v)) })
	l.add("make_time", types{n, n, x}, value.Time, func(_ *value.Env, v []value.Value) value.Value { return value.OfInt(makeTime(v)) })
	for name, t := range map[string]value.Type{"make_timestamp": value.Timestamp, "make_timestamptz": value.TimestampTZ} {
		l.add(name, types{n, n, n, n, n, x}, t, func(env *value.Env, v []value.Value) value.Value {
			return value.OfInt(value.Instant(makeDate(v)+makeTime(v[3:]), clockOf(t, env)))
		})
	}
	l.add("make_interval", types{n, n, n, n, n, n, x}, span, func(_ *value.Env, v []value.Value) value.Value {
		seconds := value.Span{Micros: value.Second}.Scale(func(part float64) float64 { return part * v[6].Float() })
		return value.OfSpan(seconds.Plus(value.Span{Months: 12*v[0].Int + v[1].Int, Days: 7*v[2].Int + v[3].Int, Micros: v[4].Int*value.Hour + v[5].Int*value.Minute}))
	})
	for _, t := range (types{value.TimestampTZ, value.Timestamp}) {
		l.add("age", types{t, t}, span, func(env *value.Env, v []value.Value) value.Value {
			return value.OfSpan(age(v[0], v[1], clockOf(t, env)))
		})
	}
	for _, t := range (types{value.TimestampTZ, value.Timestamp, value.Date}) {
		l.unary("isfinite", t, value.Bool, func(v value.Value) value.Value { return value.OfBool(!value.Endless(v.Int)) })
	}
}

func badField() *sqlerr.Error {
	return sqlerr.New(sqlerr.TimeOutOfRange, "date/time field value out of range")
}

func makeDate(v []value.Value) int64 {
	date := value.Midnight(int(v[0].Int), time.Month(v[1].Int), int(v[2].Int))
	if _, month, day := value.Civil(date).Date(); v[0].Int == 0 || int64(month) != v[1].Int || int64(day) != v[2].Int {
		panic(badField())
	}
	return value.Moment(date)
}

func makeTime(v []value.Value) int64 {
	micros := math.RoundToEven(v[2].Float() * 1e6)
	clock := v[0].Int*value.Hour + v[1].Int*value.Minute + int64(micros)
	if !(micros >= 0 && micros <= 60e6) || min(v[0].Int, v[1].Int) < 0 || v[1].Int > 59 || clock > value.Day {
		panic(badField())
	}
	return clock
}

// age subtracts the fields of a zone's calendar. A month that is borrowed is as long as the earlier time's.
func age(later, earlier value.Value, zone *time.Location) value.Span {
	if value.Endless(later.Int) || value.Endless(earlier.Int) {
		panic(sqlerr.New(sqlerr.TimeOutOfRange, "timestamp out of range"))
	} else if later.Int < earlier.Int {
		return age(earlier, later, zone).Negated()
	}
	to, from := value.Local(later.Int, zone), value.Local(earlier.Int, zone)
	toYear, toMonth, toDay := value.Civil(to).Date()
	year, month, day := value.Civil(from).Date()
	clock := value.FloorMod(to, value.Day) - value.FloorMod(from, value.Day)
	s := value.Span{Months: int64(12*(toYear-year) + int(toMonth-month)), Days: int64(toDay-day) + value.FloorDiv(clock, value.Day), Micros: value.FloorMod(clock, value.Day)}
	for ; s.Days < 0; s.Months-- {
		s.Days += int64(value.Civil(value.Midnight(year, month+1, 0)).Day())
	}
	return s
}

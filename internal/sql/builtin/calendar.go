package builtin

import (
	"math"
	"slices"
	"strings"
	"time"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// AMonday is a midnight at which a week begins.
const AMonday = 4 * value.Day

func (l library) addCalendar() {
	for _, t := range (types{value.TimestampTZ, value.Timestamp}) {
		l.add("date_bin", types{value.Interval, t, t}, t, dateBin)
		l.add("date_trunc", types{value.Text, t}, t, func(env *value.Env, v []value.Value) value.Value {
			return dateTrunc(t, v[0].Text, v[1].Int, clockOf(t, env))
		})
	}
	l.add("date_trunc", types{value.Text, value.TimestampTZ, value.Text}, value.TimestampTZ, func(_ *value.Env, v []value.Value) value.Value {
		return dateTrunc(value.TimestampTZ, v[0].Text, v[1].Int, value.ZoneOrAbbreviation(v[2].Text))
	})
	l.binary("date_trunc", value.Text, value.Interval, value.Interval, TruncateSpan)
	for _, t := range (types{value.TimestampTZ, value.Timestamp, value.Date, value.Time, value.Interval}) {
		l.add("extract", types{value.Text, t}, value.Numeric, func(env *value.Env, v []value.Value) value.Value {
			if x, endless := endlessField(t, v[0].Text, v[1]); endless && !x.Null {
				return value.NumericOf(x.Float(), -1)
			} else if endless {
				return x
			}
			return value.Scaled(extract(t, v[0].Text, v[1], env))
		})
		l.add("date_part", types{value.Text, t}, value.Float8, func(env *value.Env, v []value.Value) value.Value {
			as := t
			if t == value.Date {
				as = value.Timestamp
			}
			if x, endless := endlessField(as, v[0].Text, v[1]); endless {
				return x
			}
			n, scale := extract(as, v[0].Text, v[1], env)
			unit := math.Pow10(int(scale))
			if name, _ := value.Unit(v[0].Text); name == "epoch" && t != value.Interval || scale == 0 {
				return value.OfFloat(float64(n) / unit)
			} else if name == "epoch" {
				return value.OfFloat(float64(v[1].Span().Micros)/unit + float64(n-v[1].Span().Micros)/unit)
			}
			return value.OfFloat(float64(n-n%value.Second)/unit + float64(n%value.Second)/unit) // PostgreSQL rounds twice
		})
	}
}

// Stride returns the length of date_bin's buckets.
func Stride(s value.Span) int64 {
	switch length := float64(s.Days)*float64(value.Day) + float64(s.Micros); {
	case s.Months != 0:
		panic(sqlerr.New(sqlerr.NotSupported, "timestamps cannot be binned into intervals containing months or years"))
	case length <= 0:
		panic(sqlerr.New(sqlerr.TimeOutOfRange, "stride must be greater than zero"))
	case length >= 1<<62:
		panic(sqlerr.New(sqlerr.TimeOutOfRange, "interval out of range"))
	}
	return s.Days*value.Day + s.Micros
}

func dateBin(_ *value.Env, v []value.Value) value.Value {
	moment, origin := v[1].Int, v[2].Int
	if value.Endless(moment) {
		return v[1]
	} else if value.Endless(origin) {
		panic(sqlerr.New(sqlerr.TimeOutOfRange, "origin out of range"))
	}
	return value.OfInt(value.Moment(moment - value.FloorMod(moment-origin, Stride(v[0].Span()))))
}

func badUnit(t value.Type, unit string) *sqlerr.Error {
	if _, length := value.Unit(unit); length != (value.Span{}) || slices.Contains(strings.Fields("dow isodow doy isoyear julian timezone timezone_hour timezone_minute"), unit) {
		return sqlerr.New(sqlerr.NotSupported, `unit "%s" not supported for type %s`, unit, t)
	}
	return sqlerr.New(sqlerr.BadParameter, `unit "%.64s" not recognized for type %s`, unit, t)
}

// endlessField returns a field of an infinite time, as a float: infinite if the field only ever grows, and else NULL.
func endlessField(t value.Type, word string, v value.Value) (_ value.Value, endless bool) {
	if t == value.Interval || !value.Endless(v.Int) {
		return v, false
	}
	extract(t, word, value.OfInt(0), &value.Env{Zone: time.UTC}) // which fails if there is no such field
	if unit, length := value.Unit(word); unit == "epoch" || unit == "isoyear" || length.Months >= 12 {
		return value.OfFloat(math.Inf(int(v.Int >> 63))), true
	}
	return value.Null, true
}

func dateTrunc(t value.Type, word string, instant int64, zone *time.Location) value.Value {
	if value.Endless(instant) {
		return value.OfInt(instant)
	}
	local := value.Local(instant, zone)
	switch unit, length := value.Unit(word); {
	case length.Micros > 0: // keeps the offset, so an hour that comes twice is two
		return value.OfInt(instant - value.FloorMod(local, length.Micros))
	case length.Days > 0:
		local -= value.FloorMod(local-AMonday, length.Days*value.Day)
	case length.Months > 0:
		year, month, _ := value.Civil(local).Date()
		months, first := int64(12*year+int(month)-1), int64(12)
		if unit == "decade" {
			first = 0
		}
		local = value.Midnight(0, time.Month(1+months-value.FloorMod(months-first, length.Months)), 1)
	default:
		panic(badUnit(t, unit))
	}
	return value.OfInt(value.Instant(local, zone))
}

// TruncateSpan is date_trunc of an interval.
func TruncateSpan(word, v value.Value) value.Value {
	s := v.Span()
	switch unit, length := value.Unit(word.Text); {
	case length.Micros > 0:
		s.Micros -= s.Micros % length.Micros
	case length.Days == 1:
		s.Micros = 0
	case length.Months > 0:
		s = value.Span{Months: s.Months - s.Months%length.Months}
	default:
		panic(badUnit(value.Interval, unit))
	}
	return value.OfSpan(s)
}

// extract returns a field as n / 10^scale.
func extract(t value.Type, word string, v value.Value, env *value.Env) (n int64, scale int32) {
	unit := word
	if word != "epoch" {
		unit, _ = value.Unit(word)
	}
	var ok bool
	switch {
	case t == value.Interval:
		n, scale, ok = spanField(unit, v.Span())
	case unit == "epoch" && t == value.Date:
		return v.Int / value.Second, 0
	case unit == "epoch":
		return v.Int, 6
	case t == value.Date:
		n, ok = dateField(unit, v.Int)
	case t == value.Time:
		n, scale, ok = clockField(unit, v.Int)
	default:
		local := value.Local(v.Int, clockOf(t, env))
		if n, scale, ok = clockField(unit, value.FloorMod(local, value.Day)); !ok {
			n, ok = dateField(unit, local)
		}
		if offset := local - v.Int; !ok && t == value.TimestampTZ {
			n, ok = map[string]int64{"timezone": offset / value.Second, "timezone_hour": offset / value.Hour, "timezone_minute": offset / value.Minute % 60}[unit]
		}
	}
	if !ok {
		panic(badUnit(t, unit))
	}
	return n, scale
}

func clockField(unit string, micros int64) (n int64, scale int32, ok bool) {
	switch unit {
	case "hour":
		return micros / value.Hour, 0, true
	case "minute":
		return micros / value.Minute % 60, 0, true
	case "second":
		return micros % value.Minute, 6, true
	case "millisecond":
		return micros % value.Minute, 3, true
	}
	return micros % value.Minute, 0, unit == "microsecond"
}

func dateField(unit string, local int64) (_ int64, ok bool) {
	var n int
	switch date := value.Civil(local); unit {
	case "day":
		n = date.Day()
	case "dow":
		n = int(date.Weekday())
	case "isodow":
		n = int(date.Weekday()+6)%7 + 1
	case "doy":
		n = date.YearDay()
	case "week":
		_, n = date.ISOWeek()
	case "isoyear":
		n, _ = date.ISOWeek()
	case "month":
		n = int(date.Month())
	case "quarter":
		n = int(date.Month()+2) / 3
	case "year":
		n = date.Year()
	case "decade":
		n = date.Year() / 10
	case "century":
		n = (date.Year() + 99) / 100
	case "millennium":
		n = (date.Year() + 999) / 1000
	default:
		return 0, false
	}
	return int64(n), true
}

func spanField(unit string, s value.Span) (n int64, scale int32, ok bool) {
	switch _, length := value.Unit(unit); {
	case unit == "epoch":
		quarterDays := s.Months/12*1461 + s.Months%12*120 + s.Days*4
		if math.Abs(float64(quarterDays)*float64(value.Day/4)+float64(s.Micros)) >= 1<<63 {
			panic(sqlerr.Unsupported("the epoch of so long an interval"))
		}
		return quarterDays*(value.Day/4) + s.Micros, 6, true
	case unit == "day":
		return s.Days, 0, true
	case unit == "month":
		return s.Months % 12, 0, true
	case unit == "quarter":
		return s.Months%12/3 + 1, 0, true
	case length.Months >= 12:
		return s.Months / length.Months, 0, true
	}
	return clockField(unit, s.Micros)
}

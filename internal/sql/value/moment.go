package value

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"meterline/internal/sql/sqlerr"
)

// Lengths of time, in microseconds.
const (
	Second int64 = 1e6
	Minute       = 60 * Second
	Hour         = 60 * Minute
	Day          = 24 * Hour
)

// Some moments. PostgreSQL counts from Year2000.
const (
	Dawn     int64 = math.MinInt64 // -infinity
	Doom     int64 = math.MaxInt64 // infinity
	Year2000       = 946684800 * Second

	year1, year10000 = -62135596800 * Second, 253402300800 * Second
)

// Endless reports whether a date or timestamp is infinite.
func Endless(moment int64) bool { return moment == Dawn || moment == Doom }

// Moment checks a finite date or timestamp that has been computed.
func Moment(micros int64) int64 {
	if micros < year1 || micros >= year10000 {
		panic(outsideYears())
	}
	return micros
}

func outsideYears() *sqlerr.Error { return sqlerr.Unsupported("a time outside the years 1 to 9999") }

// Civil returns the calendar's view of a timestamp with no zone.
func Civil(local int64) time.Time { return time.UnixMicro(local).UTC() }

// Midnight returns a date. Months and days out of range carry over.
func Midnight(year int, month time.Month, day int) int64 {
	if year < -10_000 || year > 20_000 {
		panic(outsideYears())
	}
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC).UnixMicro()
}

func appendPair(dst []byte, n int64) []byte {
	if n > 99 {
		return strconv.AppendInt(dst, n, 10)
	}
	return append(dst, byte('0'+n/10), byte('0'+n%10))
}

func appendClock(dst []byte, micros int64) []byte {
	dst = append(appendPair(dst, micros/Hour), ':')
	dst = append(appendPair(dst, micros/Minute%60), ':')
	dst = appendPair(dst, micros/Second%60)
	if micros %= Second; micros != 0 {
		dst = append(dst, '.')
		for unit := Second / 10; micros != 0; micros, unit = micros%unit, unit/10 {
			dst = append(dst, byte('0'+micros/unit))
		}
	}
	return dst
}

func (t Type) appendMoment(dst []byte, moment int64, zone *time.Location) []byte {
	var offset int64
	switch {
	case moment == Dawn:
		return append(dst, "-infinity"...)
	case moment == Doom:
		return append(dst, "infinity"...)
	case t == TimestampTZ:
		offset = Offset(moment, zone)
	}
	year, month, day := Civil(Moment(moment + offset)).Date()
	dst = append(appendPair(appendPair(dst, int64(year/100)), int64(year%100)), '-')
	dst = appendPair(append(appendPair(dst, int64(month)), '-'), int64(day))
	if t != Date {
		dst = appendClock(append(dst, ' '), FloorMod(moment+offset, Day))
	}
	if t == TimestampTZ {
		dst = appendOffset(dst, offset)
	}
	return dst
}

func appendOffset(dst []byte, offset int64) []byte {
	sign := byte('+')
	if offset < 0 {
		sign, offset = '-', -offset
	}
	dst = appendPair(append(dst, sign), offset/Hour)
	for unit := Hour; unit > Second && offset%unit != 0; unit /= 60 {
		dst = appendPair(append(dst, ':'), offset%unit/(unit/60))
	}
	return dst
}

var momentForm = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(?:(\d{4})[-/](\d\d?)[-/](\d\d?))?(?:(?:^|[Tt]| +)(\d\d?):(\d\d?)(?::(\d\d?)(\.\d*)?)?(?: *([AaPp])[Mm]\b)?)? *([-+][\d:]+|[A-Za-z][\w/+:-]*)?$`)
})

func number(digits string) int64 {
	n, _ := strconv.ParseInt("0"+digits, 10, 64) // too many digits give the greatest number
	return n
}

// fraction returns the microseconds of a text such as ".25".
func fraction(text string) int64 {
	x, _ := strconv.ParseFloat("0"+text, 64)
	return int64(math.RoundToEven(x * 1e6))
}

func (t Type) parseMoment(text string, env *Env) int64 {
	text = strings.Trim(text, spaces)
	if moment, ok := t.namedMoment(strings.ToLower(text), env); ok {
		return moment
	}
	parts := momentForm().FindStringSubmatch(text)
	if parts == nil && t != Time {
		parts = momentForm().FindStringSubmatch(respell(text, env))
	}
	// A minus that follows the day at once is taken for a fourth part of the date.
	if parts == nil || t == Time && (parts[4] == "" || parts[1] != "") || t != Time && parts[1] == "" ||
		parts[4] == "" && strings.HasPrefix(parts[9], "-") && !strings.HasSuffix(parts[0], " "+parts[9]) ||
		parts[8] != "" && parts[9] != "" && !strings.HasSuffix(parts[0], " "+parts[9]) { // PM-08 is taken for a zone's name
		panic(unreadable(t, text, "2026-01-31 12:00:00+01"))
	}
	year, month, day := int(number(parts[1])), time.Month(number(parts[2])), int(number(parts[3]))
	date := Midnight(year, month, day)
	hour, half := number(parts[4]), strings.ToUpper(parts[8])
	if half != "" && hour <= 12 {
		hour = hour%12 + 12*int64(strings.Count(half, "P"))
	}
	clock := hour*Hour + number(parts[5])*Minute + number(parts[6])*Second + fraction(parts[7])
	if parts[1] != "" && (year == 0 || Civil(date).Month() != month) || clock > Day || half != "" && number(parts[4]) > 12 || number(parts[5]) > 59 || number(parts[6]) > 60 {
		panic(sqlerr.New(sqlerr.TimeOutOfRange, `date/time field value out of range: "%.64s"`, text))
	}
	zone := env.Zone
	if parts[9] != "" {
		zone = zoneOfLiteral(parts[9])
	}
	switch t {
	case Date:
		return date
	case Time:
		return clock
	case Timestamp:
		return date + clock
	}
	return date + clock - offsetAt(date+clock, zone) // which may be just outside the years, as when 9999-12-31 stands for no end
}

const decimalDigits = "0123456789"

// unreadable allows that PostgreSQL knows more ways to write a time.
func unreadable(t Type, text, example string) *sqlerr.Error {
	if strings.ContainsAny(text, decimalDigits) {
		return sqlerr.New(sqlerr.NotSupported, `"%.64s" is invalid for type %s, or its form is not supported; write it like %s`, text, t, example)
	}
	failure := badText(t, text)
	failure.Code = sqlerr.BadTime
	return failure
}

func (t Type) namedMoment(word string, env *Env) (moment int64, ok bool) {
	var days int64
	switch word {
	case "infinity":
		return Doom, t != Time
	case "-infinity":
		return Dawn, t != Time
	case "epoch":
		return 0, t != Time
	case "now":
		return castMoment(TimestampTZ, t)(OfInt(env.Now), env).Int, true
	case "yesterday":
		days = -1
	case "tomorrow":
		days = 1
	case "today":
	default:
		return 0, false
	}
	return castMoment(Date, t)(OfInt((FloorDiv(Local(env.Now, env.Zone), Day)+days)*Day), env).Int, t != Time
}

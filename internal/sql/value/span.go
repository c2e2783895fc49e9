package value

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"meterline/internal/sql/sqlerr"
)

// Span is an interval. Its parts are apart because months and days vary in length.
type Span struct{ Months, Days, Micros int64 }

// OfSpan returns an interval.
func OfSpan(s Span) Value { return Value{more: s.Plus(Span{})} }

// Span returns an interval.
func (v Value) Span() Span {
	s, _ := v.more.(Span)
	return s
}

func spanOutOfRange() *sqlerr.Error {
	return sqlerr.New(sqlerr.TimeOutOfRange, "interval out of range")
}

// level returns the form in which spans compare: a month is 30 days, and a day 24 hours.
func (s Span) level() Span {
	return Span{Days: 30*s.Months + s.Days + FloorDiv(s.Micros, Day), Micros: FloorMod(s.Micros, Day)}
}

// Plus adds two spans.
func (s Span) Plus(other Span) Span {
	sum := Span{s.Months + other.Months, s.Days + other.Days, s.Micros + other.Micros}
	if !Int4.holds(sum.Months) || !Int4.holds(sum.Days) || (sum.Micros < s.Micros) != (other.Micros < 0) || sum.Micros == math.MinInt64 {
		panic(spanOutOfRange())
	}
	return sum
}

// Negated returns the span backwards.
func (s Span) Negated() Span { return Span{-s.Months, -s.Days, -s.Micros} }

func whole(x float64) int64 {
	if !(math.Abs(x) < 1<<63) {
		panic(spanOutOfRange())
	}
	return int64(x)
}

// Scale multiplies or divides each part. Fractions of months and days pass down, rounded as PostgreSQL does.
func (s Span) Scale(by func(float64) float64) Span {
	toMicro := func(x float64) float64 { return math.RoundToEven(x*1e6) / 1e6 }
	months, monthPart := math.Modf(by(float64(s.Months)))
	days, dayPart := math.Modf(by(float64(s.Days)))
	moreDays := toMicro(monthPart * 30)
	seconds := toMicro((dayPart + moreDays - math.Trunc(moreDays)) * 86400)
	carried := math.Trunc(seconds / 86400)
	micros := math.RoundToEven(by(float64(s.Micros)) + float64((seconds-carried*86400)*1e6))
	return Span{whole(months), whole(days + carried + math.Trunc(moreDays)), whole(micros)}
}

// After returns the instant that is the span later, by a zone's calendar.
func (s Span) After(instant int64, zone *time.Location) int64 {
	if Endless(instant) {
		return instant
	}
	if s.Months != 0 {
		local := Local(instant, zone)
		year, month, day := Civil(local).Date()
		year, month = year+int(s.Months/12), month+time.Month(s.Months%12)
		instant = Instant(min(Midnight(year, month, day), Midnight(year, month+1, 0))+FloorMod(local, Day), zone)
	}
	const beyond = year10000 - year1 // clamping to it prevents overflow, and is still refused
	if s.Days != 0 {
		instant = Instant(Local(instant, zone)+min(max(s.Days, -beyond/Day), beyond/Day)*Day, zone)
	}
	return Moment(instant + min(max(s.Micros, -beyond), beyond))
}

func (s Span) appendText(dst []byte) []byte {
	start, afterMinus := len(dst), false
	begin := func(n int64) {
		if len(dst) > start {
			dst = append(dst, ' ')
		}
		if n < 0 {
			dst = append(dst, '-')
		} else if afterMinus {
			dst = append(dst, '+')
		}
		afterMinus = n < 0
	}
	for i, n := range [...]int64{s.Months / 12, s.Months % 12, s.Days} {
		if n != 0 {
			begin(n)
			if dst = fmt.Appendf(dst, "%d %s", max(n, -n), [...]string{"year", "mon", "day"}[i]); n != 1 {
				dst = append(dst, 's')
			}
		}
	}
	if s.Micros != 0 || len(dst) == start {
		begin(s.Micros)
		dst = appendClock(dst, max(s.Micros, -s.Micros))
	}
	return dst
}

var units = [...]struct {
	name, others string
	length       Span
}{
	{"hour", " h hr hrs hours ", Span{Micros: Hour}},
	{"day", " d days ", Span{Days: 1}},
	{"minute", " m min mins minutes ", Span{Micros: Minute}},
	{"second", " s sec secs seconds ", Span{Micros: Second}},
	{"week", " w weeks ", Span{Days: 7}},
	{"month", " mon mons months ", Span{Months: 1}},
	{"quarter", " qtr ", Span{Months: 3}},
	{"year", " y yr yrs years ", Span{Months: 12}},
	{"millisecond", " ms msec msecs msecond mseconds milliseconds ", Span{Micros: 1000}},
	{"microsecond", " us usec usecs usecond useconds microseconds ", Span{Micros: 1}},
	{"decade", " dec decs decades ", Span{Months: 120}},
	{"century", " c cent centuries ", Span{Months: 1200}},
	{"millennium", " mil mils millennia ", Span{Months: 12000}},
}

// Unit returns the usual name of a unit of time, and its length. Any other word has none, and comes back in lower case.
func Unit(word string) (name string, length Span) {
	word = strings.ToLower(word)
	for i := range units {
		if u := &units[i]; word == u.name || !strings.Contains(word, " ") && strings.Contains(u.others, " "+word+" ") {
			return u.name, u.length
		}
	}
	return word, Span{}
}

var (
	spanPart = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^([-+]?) *(?:(\d+):([0-5]?\d)(?::([0-5]?\d|60)(\.\d*)?)?(?: +|$)|(\d*)(\.\d*)? *([a-z]*)[ ,]*)`)
	})
	yearsAndMonths = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^([-+]?)(\d+)-(1[01]|0?\d)(?: +|$)`) })
	isoSpan        = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(strings.ReplaceAll(`^P(?:#Y)?(?:#M)?(?:#W)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?$`, "#", `(-?[\d.]+)`))
	})
)

// ParseSpan reads an interval. A last number with no unit has the one that is given.
func ParseSpan(text, bareUnit string) (sum Span) {
	bad := func() *sqlerr.Error { return unreadable(Interval, text, "1 day 2 hours") }
	rest, ago := strings.CutSuffix(strings.Trim(strings.ToLower(text), "@"+spaces), " ago")
	if parts := isoSpan().FindStringSubmatch(text); parts != nil {
		rest = ""
		for i, unit := range [...]string{"y ", "mon ", "w ", "d ", "h ", "m ", "s "} {
			if parts[i+1] != "" {
				rest += parts[i+1] + unit
			}
		}
	}
	if parts := yearsAndMonths().FindStringSubmatch(rest); parts != nil {
		rest = parts[1] + parts[2] + "y " + parts[1] + parts[3] + "mon " + rest[len(parts[0]):]
	}
	seen, afterClock := map[string]bool{}, false
	once := func(units ...string) {
		for _, unit := range units {
			if seen[unit] {
				panic(bad())
			}
			seen[unit] = true
		}
	}
	for more := true; more; more = rest != "" {
		parts := spanPart().FindStringSubmatch(rest)
		rest = rest[len(parts[0]):]
		var part Span
		if parts[2] != "" {
			afterClock = true
			once("hour", "minute", "second", "millisecond", "microsecond")
			part = Span{Micros: Hour}.times(parts[2], "").Plus(Span{Micros: number(parts[3])*Minute + number(parts[4])*Second + fraction(parts[5])})
		} else {
			if parts[8] == "" && rest == "" {
				parts[8] = bareUnit
			} else if parts[8] == "" && spanPart().FindStringSubmatch(rest)[2] != "" {
				parts[8] = "day"
			}
			unit, length := Unit(parts[8])
			if once(unit); length == (Span{}) || unit == "quarter" || parts[6] == "" && len(parts[7]) < 2 {
				panic(bad())
			}
			if afterClock && strings.Trim(parts[7], ".0") != "" { // PostgreSQL drops the hours of such a fraction
				panic(bad())
			}
			if part = length.times(parts[6], parts[7]); unit == "second" && strings.Trim(parts[7], ".0") != "" {
				once("millisecond", "microsecond")
			}
		}
		if (parts[1] == "-") != ago {
			part = part.Negated()
		}
		sum = sum.Plus(part)
	}
	return sum
}

// times multiplies a unit by a number's digits and decimals.
func (s Span) times(digits, decimals string) Span {
	n := number(digits)
	whole(float64(n) * float64(s.Months+s.Days+s.Micros))
	part, _ := strconv.ParseFloat("0"+decimals, 64)
	product := Span{n * s.Months, n * s.Days, n * s.Micros}
	if s.Months > 1 {
		return product.Plus(Span{Months: int64(math.RoundToEven(part * float64(s.Months)))})
	}
	days, dayPart := math.Modf(part * float64(30*s.Months+s.Days))
	return product.Plus(Span{Days: int64(days), Micros: int64(math.Ceil(dayPart*float64(Day) + part*float64(s.Micros) - 0.5))})
}

package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"meterline/internal/points/keys"
)

// TimeFormat is the unit of times that are numbers, or the order of written dates.
type TimeFormat string

// The formats that are not Unix units.
const (
	yearFirst  TimeFormat = "ymd"
	dayFirst   TimeFormat = "dmy"
	monthFirst TimeFormat = "mdy"
	excelDays  TimeFormat = "excel"
)

// TimeFormats lists the valid formats.
var TimeFormats = []TimeFormat{"s", "ms", "us", "ns", yearFirst, dayFirst, monthFirst, excelDays}

func (f TimeFormat) isOrder() bool { return f == yearFirst || f == dayFirst || f == monthFirst }

// unit is zero unless f is a Unix unit.
func (f TimeFormat) unit() time.Duration {
	switch f {
	case "s":
		return time.Second
	case "ms":
		return time.Millisecond
	case "us":
		return time.Microsecond
	case "ns":
		return time.Nanosecond
	}
	return 0
}

// stamp is a time as a file gives it. If local, nanos is what a clock on the wall showed, read as UTC.
type stamp struct {
	nanos int64
	local bool
}

// timeParser reads the times of one column.
type timeParser struct {
	format TimeFormat
	// given means that the user chose the format, so unlikely years are believed.
	given bool
	// date is the last date read, up to its time of day, and midnight its start.
	date     string
	midnight int64
}

func (p *timeParser) parse(text string) (stamp, error) {
	if unit := p.format.unit(); unit != 0 {
		nanos, ok := parseUnix(text, unit)
		if !ok {
			return stamp{}, fmt.Errorf("%.40q is not a Unix time in %s", text, p.format)
		}
		if !p.given && !isLikely(nanos) {
			return stamp{}, fmt.Errorf("%s is not between 1990 and 2100 as a Unix time in %s; if it is right, pass --time-format %[2]s", text, p.format)
		}
		return stamp{nanos: nanos}, nil
	}
	if p.format == excelDays {
		return parseExcel(text)
	}
	if clock, sameDay := strings.CutPrefix(text, p.date); sameDay && p.date != "" {
		if seconds, ok := plainClock(clock); ok {
			return stamp{p.midnight + seconds*1e9, len(clock) == len("15:04:05")}, nil
		}
		if w, ok := scanClock(clock); ok {
			return stamp{p.midnight + int64(w.clock-w.offset), !w.zoned}, nil
		}
	}
	w, ok := scanWritten(text)
	switch {
	case ok:
		at, err := w.stamp(text, p.format)
		if proven := w.provenOrder(); err != nil && !p.given && proven != "" && proven != cmp.Or(p.format, dayFirst) {
			err = ambiguity{fmt.Errorf("%w, which earlier rows were taken to have; pass --time-format dmy or --time-format mdy", err)}
		}
		if err == nil && at.nanos > keys.MinTime+2*day && at.nanos < keys.MaxTime-2*day { // so that no time of that day overflows
			p.date, p.midnight = text[:w.clockAt], at.nanos-int64(w.clock-w.offset)
		}
		return at, err
	case endsInZoneName(text):
		return stamp{}, ambiguity{fmt.Errorf("%.60q ends in a zone's name, which is not read; write its offset, or remove it and pass --tz", text)}
	case text == "":
		return stamp{}, errors.New("the time is empty")
	case p.format == "" && isNumber(text):
		return stamp{}, fmt.Errorf("%.40q is not plainly a time; --time-format says what it counts: s, ms, us, ns, or excel for spreadsheet days", text)
	}
	return stamp{}, fmt.Errorf("%.40q is not a date and time", text)
}

// plainClock reads 15:04:05 and 15:04:05Z, the usual forms, as scanClock does but faster.
func plainClock(text string) (seconds int64, ok bool) {
	if len(text) != 8 && (len(text) != 9 || text[8] != 'Z') || text[2] != ':' || text[5] != ':' {
		return 0, false
	}
	h1, h2, m1, m2, s1, s2 := text[0]-'0', text[1]-'0', text[3]-'0', text[4]-'0', text[6]-'0', text[7]-'0'
	ok = h1 < 3 && max(h2, m2, s2) < 10 && max(m1, s1) < 6 && h1*10+h2 < 24
	return (int64(h1*10+h2)*60+int64(m1*10+m2))*60 + int64(s1*10+s2), ok
}

const year1990, year2100 int64 = 631152000e9, 4102444800e9

func isLikely(nanos int64) bool { return nanos >= year1990 && nanos < year2100 }

// parseUnix keeps a fraction exact, which a float64 would not.
func parseUnix(text string, unit time.Duration) (int64, bool) {
	s := scanner{text: strings.TrimPrefix(text, "-")}
	whole, digits := s.number()
	if digits == 0 || whole >= math.MaxInt64/int64(unit) {
		return 0, false
	}
	nanos := whole*int64(unit) + s.fraction()/int64(time.Second/unit)
	if text[0] == '-' {
		nanos = -nanos
	}
	return nanos, s.done()
}

// parseExcel rounds to the second, as a count of days cannot hold most times exactly.
func parseExcel(text string) (stamp, error) {
	const firstSoundDay, unixEpoch, lastDay = 61, 25569, 130000
	days, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil || !(days >= firstSoundDay && days < lastDay) {
		return stamp{}, fmt.Errorf("%.40q is not a spreadsheet's day number", text)
	}
	return stamp{int64(math.Round((days-unixEpoch)*86400)) * 1e9, true}, nil
}

// numericFormat returns the format in which a number is a likely date, if there is one.
func numericFormat(cell string) TimeFormat {
	if len(cell) != len("YYYYMMDDHH") && isCompactDate(cell) {
		return yearFirst
	}
	for _, format := range TimeFormats[:4] {
		if nanos, ok := parseUnix(cell, format.unit()); ok && isLikely(nanos) {
			return format
		}
	}
	return ""
}

func isDigits(cell string) bool {
	for i := range len(cell) {
		if cell[i]-'0' > 9 {
			return false
		}
	}
	return cell != ""
}

// isCompactDate matches YYYYMMDD, with or without hours, minutes and seconds.
func isCompactDate(cell string) bool {
	if !slices.Contains([]int{8, 10, 12, 14}, len(cell)) || !isDigits(cell) {
		return false
	}
	at, err := (&timeParser{format: yearFirst}).parse(cell)
	return err == nil && isLikely(at.nanos)
}

// isBareNumber is false for one that spells a date. Most times are told by their colon.
func isBareNumber(cell string) bool {
	return strings.IndexByte(cell, ':') < 0 && isNumber(cell) && !isInstant(cell)
}

func looksLikeTime(cell string) bool { return isWrittenTime(cell) || numericFormat(cell) != "" }

// isWrittenTime goes by shape alone, so that a wrong date is reported as one.
func isWrittenTime(cell string) bool {
	_, ok := scanWritten(periodStart(cell))
	return ok && !isNumber(cell) || endsInZoneName(cell)
}

// isBareDate is false for Unix seconds that only have the shape of YYYYMMDD00.
func isBareDate(cell string) bool {
	w, ok := scanWritten(cell)
	return ok && w.clock == 0 && !w.zoned && (len(cell) != len("YYYYMMDDHH") || !isDigits(cell) || isCompactDate(cell))
}

func isMidnight(cell string) bool {
	w, ok := scanClock(cell)
	return ok && w.clock == 0 && !w.zoned
}

func isClock(cell string) bool {
	_, ok := scanClock(periodStart(cell))
	return ok
}

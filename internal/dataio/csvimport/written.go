package csvimport

import (
	"fmt"
	"math"
	"strings"
	"time"

	"meterline/internal/points/keys"
)

// written is a date and time taken apart, before the order of day and month is known.
type written struct {
	parts [3]int64
	// order is set if the text itself shows it, by a long year or a leading month's name.
	order                                  TimeFormat
	dotted, namedMonth, shortYear, compact bool
	// clockAt is where the time of day begins, or zero if none stands apart.
	clockAt int
	clock   time.Duration
	offset  time.Duration
	zoned   bool
	// halfDay means that the time of day says AM or PM.
	halfDay bool
	// weekday counts only if the text names one.
	weekday    time.Weekday
	hasWeekday bool
}

// scanWritten reads dates such as 2024-01-31, 31.01.2024, 1/31/24, 31 Jan 2024,
// Jan 31, 2024 and 20240131, each with an optional weekday, time of day and zone.
func scanWritten(text string) (w written, ok bool) {
	s := scanner{text: text}
	w.weekday, w.hasWeekday = s.weekdayName()
	// SUN 20240107 is likelier a serial number.
	if !s.date(&w) || w.hasWeekday && w.compact {
		return w, false
	}
	if s.done() {
		return w, true
	}
	if !s.skip("T ,_") {
		return w, false
	}
	w.clockAt = s.at
	ok = s.clock(&w) && s.done()
	return w, ok
}

// scanClock reads a time of day, with an optional zone.
func scanClock(text string) (w written, ok bool) {
	s := scanner{text: text}
	ok = s.clock(&w) && s.done()
	return w, ok
}

// allows reports whether the date can be read in an order.
func (w written) allows(order TimeFormat) bool {
	switch {
	case w.order != "":
		return order == w.order
	case order == monthFirst:
		return !w.namedMonth
	}
	return order == dayFirst || w.shortYear
}

// provenOrder returns the order of a date with a long year that is valid in only one.
func (w written) provenOrder() TimeFormat {
	switch {
	case w.order != "" || w.shortYear:
	case w.parts[0] > 12 && w.parts[1] <= 12:
		return dayFirst
	case w.parts[1] > 12 && w.parts[0] <= 12:
		return monthFirst
	}
	return ""
}

func (w written) stamp(text string, order TimeFormat) (stamp, error) {
	switch {
	case w.order != "":
		order = w.order
	case order != "" && !w.allows(order):
		return stamp{}, fmt.Errorf("%.40q is not a date in the order %s", text, order)
	case order != "":
	case w.shortYear:
		return stamp{}, ambiguity{fmt.Errorf("%.40q does not show which part is the year; pass --time-format dmy, mdy or ymd", text)}
	case w.dotted:
		order = dayFirst
	default:
		return stamp{}, ambiguity{fmt.Errorf("%.40q could be day first or month first; pass --time-format dmy or --time-format mdy", text)}
	}
	year, month, day := w.parts[0], w.parts[1], w.parts[2]
	switch order {
	case dayFirst:
		year, day = day, year
	case monthFirst:
		year, month, day = day, year, month
	}
	if w.shortYear {
		year = 1969 + (year+31)%100
	}
	date := time.Date(int(year), time.Month(month), int(day), 0, 0, 0, 0, time.UTC)
	if month < 1 || month > 12 || day < 1 || day > 28 && date.Day() != int(day) {
		return stamp{}, fmt.Errorf("%.40q is not a date in the order %s", text, order)
	}
	if w.hasWeekday && w.weekday != date.Weekday() {
		return stamp{}, fmt.Errorf("%.40q says %s, but %s is a %s", text, w.weekday, date.Format(time.DateOnly), date.Weekday())
	}
	if w.compact && year < 1900 {
		return stamp{}, fmt.Errorf("%.40q would be in the year %d; write the year in four digits", text, year)
	}
	at := date.Add(w.clock - w.offset)
	// Only a time with its zone may come so near the ends of time that working with it would overflow.
	if isEdgeYear(year) && (!w.zoned || at.Before(earliest) || !at.Before(latest)) {
		return stamp{}, fmt.Errorf("%.40q is outside the years 1678 to 2261", text)
	}
	return stamp{at.UnixNano(), !w.zoned}, nil
}

var earliest, latest = time.Unix(0, keys.MinTime), time.Unix(0, keys.MaxTime)

func isEdgeYear(year int64) bool { return year < 1678 || year > 2261 }

// scanner consumes text from the front.
type scanner struct {
	text string
	at   int
}

func (s *scanner) done() bool { return s.at == len(s.text) }

func (s *scanner) peek() byte {
	if s.done() {
		return 0
	}
	return s.text[s.at]
}

func (s *scanner) take(c byte) bool {
	if s.peek() != c {
		return false
	}
	s.at++
	return true
}

// skip consumes a run of the given bytes, and reports whether there was one.
func (s *scanner) skip(set string) bool {
	start := s.at
	for !s.done() && s.peek()-'0' > 9 && strings.IndexByte(set, s.peek()) >= 0 {
		s.at++
	}
	return s.at > start
}

// word consumes text that matches in any case.
func (s *scanner) word(word string) bool {
	end := s.at + len(word)
	if end > len(s.text) || !strings.EqualFold(s.text[s.at:end], word) {
		return false
	}
	s.at = end
	return true
}

// number returns math.MaxInt64 on overflow.
func (s *scanner) number() (n int64, digits int) {
	var sum uint64
	for ; s.peek()-'0' <= 9; s.at++ {
		sum = sum*10 + uint64(s.peek()-'0')
		digits++
	}
	if digits > 19 || sum > math.MaxInt64 {
		return math.MaxInt64, digits
	}
	return int64(sum), digits
}

// fraction returns an optional fraction, in billionths.
func (s *scanner) fraction() (billionths int64) {
	if s.take('.') || s.take(',') {
		for scale := int64(1e8); s.peek()-'0' <= 9; s.at, scale = s.at+1, scale/10 {
			billionths += int64(s.peek()-'0') * scale
		}
	}
	return billionths
}

func (s *scanner) monthName() (int64, bool) {
	for month := time.January; month <= time.December; month++ {
		if s.word(month.String()) || s.word(month.String()[:3]) {
			return int64(month), true
		}
	}
	return 0, false
}

// weekdayName takes only a word that stands apart, as serial numbers begin with such letters too.
func (s *scanner) weekdayName() (time.Weekday, bool) {
	start := s.at
	for day := time.Sunday; day <= time.Saturday && s.peek()-'0' > 9; day++ {
		if (s.word(day.String()) || s.word(day.String()[:3])) && s.skip(" ,.") {
			return day, true
		}
		s.at = start
	}
	return 0, false
}

func (s *scanner) date(w *written) bool {
	var digits [3]int
	named := none
	for i := range w.parts {
		if i > 0 {
			mark := s.peek()
			if !s.skip("-/. ,") || named == none && (mark == ' ' || mark == ',') && s.peek()-'0' <= 9 {
				return false
			}
			w.dotted = mark == '.'
		}
		if w.parts[i], digits[i] = s.number(); digits[i] == 0 {
			var ok bool
			if w.parts[i], ok = s.monthName(); !ok || named != none {
				return false
			}
			named = i
		} else if i == 0 && digits[0] >= 8 {
			return w.splitCompact(w.parts[0], digits[0]) && (digits[0] == 8 || s.done())
		}
	}
	switch {
	case digits[1] > 2 || named == 2:
		return false
	case digits[0] == 4:
		w.order = yearFirst
		return digits[2] <= 2
	case named == 0:
		w.order = monthFirst
	case named == 1 && digits[2] == 4:
		w.order = dayFirst
	}
	w.namedMonth, w.shortYear = named != none, digits[2] == 2
	return digits[0] <= 2 && (digits[2] == 4 || w.shortYear)
}

func (w *written) splitCompact(n int64, digits int) bool {
	if digits > 14 || digits%2 != 0 {
		return false
	}
	for ; digits < 14; digits += 2 {
		n *= 100
	}
	w.parts, w.order, w.compact = [3]int64{n / 1e10, n / 1e8 % 100, n / 1e6 % 100}, yearFirst, true
	return w.setClock(n/1e4%100, n/100%100, n%100, 0)
}

// setClock allows 24:00, which ends the day in many meter files.
func (w *written) setClock(hour, minute, second, nanos int64) bool {
	w.clock = time.Duration((hour*3600+minute*60+second)*1e9 + nanos)
	return hour <= 24 && minute < 60 && second < 60 && w.clock <= 24*time.Hour
}

func (s *scanner) clock(w *written) bool {
	hour, digits := s.number()
	if digits == 6 && w.order == yearFirst {
		return w.setClock(hour/1e4, hour/100%100, hour%100, s.fraction()) && s.zone(w)
	}
	if digits == 0 || digits > 2 || !s.take(':') {
		return false
	}
	minute, digits := s.number()
	var second, nanos int64
	if digits == 2 && s.take(':') {
		second, digits = s.number()
		nanos = s.fraction()
	}
	if !s.done() && s.peek() != 'Z' {
		s.skip(" ")
		s.word("\u202f")
		if pm := s.word("pm") || s.word("p.m."); pm || s.word("am") || s.word("a.m.") {
			if hour > 12 {
				return false
			}
			if hour, w.halfDay = hour%12, true; pm {
				hour += 12
			}
		}
	}
	return digits == 2 && w.setClock(hour, minute, second, nanos) && s.zone(w)
}

// zone takes no abbreviations but UTC and GMT, as the others have several meanings.
func (s *scanner) zone(w *written) bool {
	s.skip(" ")
	w.zoned = s.take('Z') || s.word("utc") || s.word("gmt")
	west := s.take('-')
	if !west && !s.take('+') {
		return true
	}
	hours, digits := s.number()
	var minutes int64
	if digits == 4 {
		hours, minutes, digits = hours/100, hours%100, 2
	} else if s.take(':') {
		minutes, digits = s.number()
	}
	if w.zoned, w.offset = true, time.Duration(hours*60+minutes)*time.Minute; west {
		w.offset = -w.offset
	}
	return digits >= 1 && digits <= 2 && isOffset(w.offset) && minutes < 60
}

// isOffset leaves out what no zone has, such as the end of 10:30-10:45.
func isOffset(offset time.Duration) bool {
	switch offset {
	case -150 * time.Minute, -210 * time.Minute, -270 * time.Minute, -570 * time.Minute:
		return true
	}
	return offset >= 0 && offset <= 14*time.Hour || offset < 0 && offset >= -12*time.Hour && offset%time.Hour == 0
}

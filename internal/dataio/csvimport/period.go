package csvimport

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"meterline/internal/points/keys"
)

// PeriodEdge says at which end of its period a reading is saved.
type PeriodEdge string

// NoPeriods says that what looks like periods is not: a dash begins an offset, and numbered columns are channels.
const (
	PeriodStart PeriodEdge = "start"
	PeriodEnd   PeriodEdge = "end"
	NoPeriods   PeriodEdge = "none"
)

func (e PeriodEdge) chosen() bool { return e == PeriodStart || e == PeriodEnd }

// cutPeriod splits text such as 10:30-10:45, either side of which may have a date.
// An offset can have the same shape.
func cutPeriod(text string) (start, end string, ok bool) {
	colon := strings.IndexByte(text, ':')
	if colon < 0 {
		return "", "", false
	}
	dash := strings.IndexFunc(text[colon:], func(r rune) bool { return r == '-' || r == '–' || r == '/' })
	if dash < 0 {
		return "", "", false
	}
	_, size := utf8.DecodeRuneInString(text[colon+dash:])
	start, end = text[:colon+dash], text[colon+dash+size:]
	if strings.Count(start, ":") > strings.Count(end, ":") {
		return "", "", false
	}
	start, end = strings.TrimSpace(start), strings.TrimSpace(end)
	if !isInstant(end) || strings.HasSuffix(start, "UTC") || strings.HasSuffix(start, "GMT") {
		return "", "", false
	}
	return start, end, true
}

func isInstant(text string) bool {
	_, dated := scanWritten(text)
	_, clock := scanClock(text)
	return dated || clock
}

// periodStart returns the text itself if it is no period.
func periodStart(text string) string {
	if start, _, ok := cutPeriod(text); ok {
		return start
	}
	return text
}

// dashesAreOffsets reports whether times such as 04:45-05:00 show that they are no periods: all end in
// some zone's offset, and either two different times share one, or they are ISO 8601 and not evenly long.
func dashesAreOffsets(times []string) bool {
	starts, lengths := map[time.Duration]time.Duration{}, map[time.Duration]bool{}
	shared, iso := false, true
	for _, text := range times {
		start, _, ok := cutPeriod(text)
		if !ok {
			continue
		}
		w, ok := scanWritten(text)
		if !ok {
			return false
		}
		if clock, ok := starts[w.offset]; ok && clock != w.clock {
			shared = true
		}
		starts[w.offset], lengths[w.clock+w.offset] = w.clock, true
		iso = iso && start[w.clockAt-1] == 'T'
	}
	return shared || iso && (len(starts) == 1 || len(lengths) > 1)
}

// timeReader turns the text of times and periods into moments.
type timeReader struct {
	options *Options
	parser  timeParser
	zone    zoneTable
	// offsets means that 04:45-05:00 is a time with its offset.
	offsets bool
	// oddDays has the days on which the clocks change, where a series has a reading after that. It is true if the series
	// also has one under a number that the wall clock does not give that day, which shows that it counts elapsed time.
	oddDays map[oddDay]bool
}

// oddDay is the start of such a day, and the hash of a series.
type oddDay struct {
	from   int64
	series uint64
}

func (t *timeReader) isLocal(text string) bool {
	if !t.offsets {
		text = periodStart(text)
	}
	stamp, err := t.parser.parse(text)
	return err == nil && stamp.local
}

// read sets a moment in place. Returning one through each caller took longer than parsing it.
func (t *timeReader) read(at *moment, text string) (err error) {
	if t.options.PeriodEdge.chosen() {
		*at, err = t.period(text)
		return err
	}
	stamp, err := t.parser.parse(text)
	if err != nil || !t.offsets && !stamp.local && text[len(text)-1] != 'Z' {
		if _, _, ok := cutPeriod(text); ok && t.options.PeriodEdge != NoPeriods {
			advice := "pass --period-edge start or end to say when its reading is saved"
			if err == nil {
				advice += ", or --period-edge none if it ends in an offset"
			}
			return ambiguity{fmt.Errorf("%.60q looks like a period; %s", text, advice)}
		}
	}
	if err != nil {
		return err
	}
	if t.options.Midnight == DayEnd {
		if w, _ := scanWritten(text); w.clock == 0 {
			stamp.nanos += day
		}
	}
	return t.place(at, stamp)
}

func (t *timeReader) place(at *moment, stamp stamp) (err error) {
	if offset, known := t.zone.steadyOffset(stamp); known {
		at.set(stamp, offset)
		return nil
	}
	*at, err = t.zone.place(stamp)
	return err
}

func (t *timeReader) period(text string) (moment, error) {
	start, end, ok := cutPeriod(text)
	if !ok {
		return moment{}, fmt.Errorf("%.60q is not a period, though --period-edge is given", text)
	}
	from, err := t.parser.parse(start)
	if err != nil {
		return moment{}, err
	}
	opening, _ := scanWritten(start)
	closing, undated := scanClock(end)
	if undated {
		end = start[:opening.clockAt] + end
	}
	to, err := t.parser.parse(end)
	if err != nil {
		return moment{}, err
	}
	if !undated {
		closing, _ = scanWritten(end)
	}
	// A zone that is written once is that of both ends. AM or PM need not be.
	switch {
	case opening.halfDay != closing.halfDay:
		return moment{}, ambiguity{fmt.Errorf("%.60q says AM or PM of only one end; write it after both, or use the 24-hour clock", text)}
	case from.local && !to.local:
		from = stamp{nanos: from.nanos - int64(closing.offset)}
	case to.local && !from.local:
		to = stamp{nanos: to.nanos - int64(opening.offset)}
	}
	at, err := t.zone.place(from)
	if err != nil || t.options.PeriodEdge == PeriodStart {
		return at, err
	}
	// A short period is as long as it is written, even if the clocks change at its end.
	if at.length = to.nanos - from.nanos; at.length > 0 && at.length <= int64(time.Hour) {
		at.lateLength = at.length
		return at, nil
	}
	for _, days := range []int64{0, day} {
		until, err := t.zone.place(stamp{to.nanos + days, to.local})
		if err != nil {
			return moment{}, err
		}
		for _, instant := range []int64{until.early, until.late} {
			if at.length = instant - at.early; at.length > 0 && (days == 0 || undated) {
				if at.lateLength = instant - at.late; at.lateLength <= 0 {
					at.lateLength = at.length
				}
				return at, nil
			}
		}
	}
	return moment{}, fmt.Errorf("%.60q does not plainly end after it starts", text)
}

// numbered counts periods from the day's local midnight, so a day on which the clocks change has fewer or more.
func (t *timeReader) numbered(source keys.Series, date, number string, filled func() bool) (moment, error) {
	o := t.options
	midnight, err := t.parser.parse(date)
	if err != nil {
		return moment{}, err
	}
	if midnight.local && midnight.nanos%day != 0 {
		return moment{}, fmt.Errorf("%.40q has a time of day as well as a period's number", date)
	}
	n, err := strconv.Atoi(number)
	if err != nil || n < 0 {
		return moment{}, fmt.Errorf("%.40q is not a period's number", number)
	}
	if !o.PeriodsFromZero {
		if n--; n < 0 {
			return moment{}, ambiguity{errors.New("there is a period 0; if that is a day's first, pass --periods-from-zero")}
		}
	}
	from, to := t.zone.dayStart(midnight), t.zone.dayStart(stamp{midnight.nanos + day, midnight.local})
	if periods := int((to - from) / int64(o.Period)); n >= periods {
		return moment{}, ambiguity{fmt.Errorf("%.40s has only %d periods of %s, and no number %s; check --period and --tz", date, periods, o.Period, number)}
	}
	if to-from != day && !o.PeriodsElapsed && filled() {
		if err := t.noteOddDay(source, from, to, int64(n)*int64(o.Period)); err != nil {
			return moment{}, err
		}
	}
	if o.PeriodEdge == PeriodEnd {
		n++
	}
	at := from + int64(n)*int64(o.Period)
	return moment{early: at, late: at, local: midnight.local}, nil
}

// noteOddDay takes a reading whose period begins at so much time into the day [from, to).
func (t *timeReader) noteOddDay(source keys.Series, from, to, into int64) error {
	changed, _ := time.Unix(0, to-1).In(t.options.Zone).ZoneBounds()
	change, skipped := changed.UnixNano()-from, day-(to-from)
	if into < change || change < 0 {
		return nil
	}
	key := oddDay{from, maphash.Comparable(seriesSeed, source)}
	if t.oddDays[key] = t.oddDays[key] || into >= day || into < change+skipped; len(t.oddDays) > maxFollowed {
		return errTooManySeries
	}
	return nil
}

// finish asks about periods that could follow the clock on the wall, and would then be misplaced after it changed.
func (t *timeReader) finish() error {
	first := int64(keys.MaxTime)
	for odd, elapsed := range t.oddDays {
		if !elapsed {
			first = min(first, odd.from)
		}
	}
	if first == keys.MaxTime {
		return nil
	}
	date, length := time.Unix(0, first).In(t.options.Zone), "short"
	if date.AddDate(0, 0, 1).Sub(date) > 24*time.Hour {
		length = "long"
	}
	return fmt.Errorf("%s is a %s day in %s, but some series has only periods that fit the wall clock too; if they count the time since midnight, pass --periods-elapsed; "+
		"if the meter keeps standard time, pass its offset, as in --tz +01:00", date.Format(time.DateOnly), length, t.options.Zone)
}

// minNumberedSlots is the hours of the shortest day.
const minNumberedSlots = 23

// findSlots sees whether a row is a day, with a column for each part of it.
func (l *layout) findSlots(o *Options) error {
	if o.PeriodEdge == NoPeriods {
		return nil
	}
	if l.clockColumn != none || !l.mostly(l.timeColumn, isBareDate) {
		if i := slices.IndexFunc(l.values, func(v valueColumn) bool { return isClock(l.names[v.index]) }); i >= 0 {
			return fmt.Errorf("%s is named after a time of day, but %s is no plain date such as 2026-01-31; write it so, or pass --period-edge none if they are channels",
				l.describe(l.values[i].index), l.describe(l.timeColumn))
		}
		return nil
	}
	clocks, stems := []valueColumn(nil), map[string][]valueColumn{}
	var numbered []valueColumn
	for i, v := range l.values {
		name := l.names[v.index]
		if clockInName.MatchString(name) {
			clocks = append(clocks, valueColumn{index: v.index, slot: name})
		} else if parts := numberedName.FindStringSubmatch(name); parts != nil || name == "" {
			stem, number := "", strconv.Itoa(i+1)
			if parts != nil {
				stem, number = parts[1]+"#"+parts[3], parts[2]
			}
			if stems[stem] = append(stems[stem], valueColumn{index: v.index, slot: number}); len(stems[stem]) > len(numbered) {
				numbered = stems[stem]
			}
		}
	}
	slots := clocks
	switch {
	case len(clocks) > 0:
		if odd := slices.IndexFunc(clocks, func(v valueColumn) bool { return !isClock(v.slot) }); odd >= 0 {
			return fmt.Errorf("%s seems to be named after a time of day; head it with the time alone, as in 02:15, or pass --period-edge none if it is a channel", l.describe(clocks[odd].index))
		}
		// Columns that are named after the ends of their periods finish at the next midnight.
		if last := &clocks[len(clocks)-1]; isMidnight(last.slot) && len(clocks) > 1 && o.Midnight != DayStart {
			last.slot = "24:00"
		}
		if err := l.checkSlotOrder(clocks); err != nil {
			return err
		}
	case o.Period != 0 && len(numbered) > 0:
		if slots = numbered; l.names[slots[0].index] == "" {
			if err := l.checkUnnamedSlots(slots, o); err != nil {
				return err
			}
		}
	case len(numbered) >= minNumberedSlots:
		return fmt.Errorf("the %d columns from %s on look like a day's periods; give their length, as in --period 30m --period-edge start, or pass --period-edge none if they are channels",
			len(numbered), l.describe(numbered[0].index))
	default:
		return nil
	}
	for _, v := range l.values {
		if slices.ContainsFunc(slots, func(slot valueColumn) bool { return slot.index == v.index }) {
			continue
		}
		if !isTotal(l.names[v.index]) {
			return fmt.Errorf("%s holds numbers, but is no part of the day; pass --ignore-column %s, or name it as --meter-column or --channel-column", l.describe(v.index), l.flagFor(v.index))
		}
		o.notef("%s holds totals, and was left out", l.describe(v.index))
	}
	l.values, l.slotted = slots, true
	return nil
}

// checkUnnamedSlots refuses to number too few periods by their order, if a column before the last was left out.
func (l *layout) checkUnnamedSlots(slots []valueColumn, o *Options) error {
	if int64(len(slots))*int64(o.Period) >= day {
		return nil
	}
	roles := l.findRoles()
	for column := min(l.timeColumn, slots[0].index); column < slots[len(slots)-1].index; column++ {
		if l.names[column] == "" && roles[column] == leftOut {
			return fmt.Errorf("%s is left out, but may be one of the day's periods; give each period's column its number with --columns, as in date,1,2,3", l.describe(column))
		}
	}
	return nil
}

// checkSlotOrder refuses a day that runs past midnight, as a gas day does. Only the repeated hour may step back.
func (l *layout) checkSlotOrder(slots []valueColumn) error {
	var previous time.Duration
	for _, v := range slots {
		w, _ := scanClock(periodStart(v.slot))
		if w.clock < previous-time.Hour {
			return fmt.Errorf("%s follows a later time of day, so its date is in doubt; give each reading a row with its own date", l.describe(v.index))
		}
		previous = w.clock
	}
	return nil
}

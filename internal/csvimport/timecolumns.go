package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var timeNames = []string{"time", "timestamp", "date", "datetime", "ts", "unix", "unixtime", "unixtimestamp", "epoch", "utc", "datum", "zeit", "zeitstempel"}

// isTimeName also takes "Time (UTC)" and "timestamp_ms".
func isTimeName(name string) bool {
	name, _, _ = strings.Cut(strings.ReplaceAll(name, "[", "("), "(")
	name = plainName(name)
	for _, suffix := range []string{"", "utc", "local", "s", "ms", "us", "ns"} {
		if base, ok := strings.CutSuffix(name, suffix); ok && slices.Contains(timeNames, base) {
			return true
		}
	}
	return false
}

func (l *layout) timeText(cells []string) string {
	text := cells[l.timeColumn]
	if l.clockColumn != none && l.times.options.Midnight == DayEnd && isMidnight(cells[l.clockColumn]) {
		text += " 24:00"
	} else if l.clockColumn != none {
		text += " " + cells[l.clockColumn]
	}
	if l.suffixColumn != none {
		text += " " + cells[l.suffixColumn]
	}
	return text
}

// timeOf reads the time of a row or, if it is a whole day, of one slot.
func (l *layout) timeOf(cells []string, slot string) (moment, error) {
	switch numbered := l.times.options.Period != 0; {
	case numbered && l.slotted:
		return l.times.numbered(cells[l.timeColumn], slot)
	case numbered && l.clockColumn != none:
		return l.times.numbered(cells[l.timeColumn], cells[l.clockColumn])
	case l.slotted:
		return l.times.read(cells[l.timeColumn] + " " + slot)
	}
	return l.times.read(l.timeText(cells))
}

func (l *layout) findTimes(f *file, o *Options) (err error) {
	l.timeColumn, l.clockColumn, l.suffixColumn = none, none, none
	l.times = timeReader{options: o, zone: zoneTable{zone: o.Zone}, longDays: map[int64]int{}}
	if o.Period != 0 && (o.Period < time.Second || day%int64(o.Period) != 0) {
		return fmt.Errorf("--period: a day cannot be cut into periods of %s", o.Period)
	}
	if o.Period != 0 && !o.PeriodEdge.chosen() {
		return errors.New("--period needs --period-edge start or end, to say when a period's reading is saved")
	}
	var others []int
	switch len(o.TimeColumns) {
	case 0:
		others, err = l.chooseTimeColumns(o)
	case 2:
		if l.clockColumn, err = l.take("--time-column", o.TimeColumns[1]); err != nil {
			return err
		}
		fallthrough
	case 1:
		l.timeColumn, err = l.take("--time-column", o.TimeColumns[0])
	default:
		err = errors.New("--time-column takes one column, or a date column and a time of day")
	}
	if err != nil {
		return err
	}
	if l.clockColumn == none && l.mostly(l.timeColumn, isBareDate) {
		if err := l.findClockColumn(o); err != nil {
			return err
		}
	}
	if o.Midnight == DayEnd && l.clockColumn == none {
		return errors.New("--midnight end is for a file whose time of day has a column of its own")
	}
	if err := l.findTimeFormat(f, o); err != nil {
		return err
	}
	if err := l.findZone(o); err != nil {
		return err
	}
	if err := l.checkAgreement(others); err != nil {
		return err
	}
	for _, i := range l.free() {
		if isTimeName(l.names[i]) && l.mostly(i, looksLikeTime) {
			l.taken[i] = true
			o.notef("%s is a second time, and was left out", l.describe(i))
		}
	}
	l.order = l.findOrder()
	return nil
}

// chooseTimeColumns sets the likeliest column, and returns others that could serve.
func (l *layout) chooseTimeColumns(o *Options) (others []int, err error) {
	var named, written, unnamed []int
	for _, i := range l.free() {
		switch {
		case l.mostly(i, isClock):
		case l.mostly(i, isWrittenTime):
			written = append(written, i)
		case isTimeName(l.names[i]) && l.mostly(i, hasDigit):
			named = append(named, i)
		case l.mostly(i, looksLikeTime) && !idName.MatchString(plainName(l.names[i])):
			unnamed = append(unnamed, i)
		}
	}
	// A Unix time goes first, as it does not depend on a zone.
	candidates := append(named, written...)
	if len(candidates) == 0 {
		candidates = unnamed
	}
	if free := l.free(); len(candidates) == 0 && len(free) > 0 && l.names[free[0]] == "" && o.TimeFormat != "" {
		candidates = free[:1]
	}
	if len(candidates) == 0 {
		return nil, errors.New("no column holds dates or Unix times; name it with --time-column, and for spreadsheet day numbers add --time-format excel")
	}
	l.timeColumn = candidates[0]
	l.use(l.timeColumn)
	return candidates[1:], nil
}

func (l *layout) findClockColumn(o *Options) error {
	clocks := slices.DeleteFunc(l.free(), func(i int) bool {
		if o.Period != 0 {
			return !partName.MatchString(plainName(l.names[i]))
		}
		return !l.mostly(i, isClock)
	})
	if len(clocks) > 1 {
		return fmt.Errorf("both %s and %s hold a time of day; choose, as in --time-column %d,%d",
			l.describe(clocks[0]), l.describe(clocks[1]), l.timeColumn+1, clocks[0]+1)
	}
	if len(clocks) == 1 {
		l.clockColumn = clocks[0]
		l.use(l.clockColumn)
	}
	return nil
}

// findTimeFormat settles what no single cell can: the unit of a number, and the order of day and month.
func (l *layout) findTimeFormat(f *file, o *Options) error {
	p := &l.times.parser
	*p = timeParser{format: o.TimeFormat, given: o.TimeFormat != ""}
	cells := l.cellsOf(l.timeColumn)
	if p.given || len(cells) == 0 {
		return nil
	}
	if isDigits(cells[0]) && len(cells[0]) == len("YYYYMMDDHH") && !slices.ContainsFunc(cells, func(cell string) bool { return !isCompactDate(cell) }) && len(cells) > 3 {
		return fmt.Errorf("%s: %s could be Unix seconds or YYYYMMDDHH; pass --time-format s or --time-format ymd", l.describe(l.timeColumn), cells[0])
	}
	first := periodStart(cells[max(0, slices.IndexFunc(cells, looksLikeTime))])
	if p.format = numericFormat(first); p.format != "" || !needsOrder(first) {
		return nil
	}
	f.lookAhead(l.separator, func(r row) bool {
		if r.line >= l.firstLine && l.timeColumn < len(r.cells) {
			p.format = provenOrder(periodStart(r.cells[l.timeColumn]))
		}
		return p.format == ""
	})
	return nil
}

var (
	timeSuffix = regexp.MustCompile(`^(?i:am|pm|z|utc|(utc|gmt)? ?[-+]\d\d?:\d\d)$`)
	zoneName   = regexp.MustCompile(`^(tz|timezone|zeitzone|(utc|gmt|tz)offset(hours|minutes)?)$`)
	zoneText   = regexp.MustCompile(`\b([CEW]ES?T|MES?Z|[ACEMP][SDP]T|BST|IST|JST|A[CEW][SD]T|NZ[SD]T|(UTC|GMT) ?[-+]\d+|(Africa|America|Asia|Australia|Europe|Pacific)/\w+)\b`)
	saysLocal  = regexp.MustCompile(`(?i)local|lokal|ortszeit`)
	saysUTC    = regexp.MustCompile(`(?i)utc|gmt`)
)

// sampleTimes returns the text of the sample's times.
func (l *layout) sampleTimes() (times []string) {
	for _, r := range l.sample {
		if len(r.cells) >= l.minWidth {
			times = append(times, l.timeText(r.cells))
		}
	}
	return times
}

// findZone heeds whatever the file says of its times' zone outside the times themselves.
func (l *layout) findZone(o *Options) error {
	times := l.sampleTimes()
	l.times.offsets = o.PeriodEdge == NoPeriods || dashesAreOffsets(times)
	if !slices.ContainsFunc(times, l.times.isLocal) {
		return nil
	}
	hasClock := o.Period == 0 && (l.clockColumn != none || !l.mostly(l.timeColumn, isBareDate))
	for _, i := range l.free() {
		switch {
		case l.mostly(i, isNumber) && !zoneName.MatchString(plainName(l.names[i])):
		case hasClock && l.suffixColumn == none && l.mostly(i, timeSuffix.MatchString):
			l.suffixColumn, l.times.offsets = i, true
			l.use(i)
		case o.Zone == nil && l.all(i, isUTC):
		case zoneName.MatchString(plainName(l.names[i])) || l.mostly(i, func(cell string) bool { return zoneText.FindString(cell) == cell || timeSuffix.MatchString(cell) }):
			return fmt.Errorf("%s gives the times' zone in a form that is not read; if all rows share a zone, name it with --tz and pass --ignore-column %d", l.describe(i), i+1)
		}
	}
	for _, i := range []int{l.timeColumn, l.clockColumn} {
		if i == none || !slices.ContainsFunc(l.sampleTimes(), l.times.isLocal) {
			continue
		}
		switch local := zoneText.MatchString(l.names[i]) || saysLocal.MatchString(l.names[i]); {
		case local && o.Zone == nil:
			return fmt.Errorf("%s is in local time; name the zone with --tz", l.describe(i))
		case !local && saysUTC.MatchString(l.names[i]) && o.Zone != nil && o.Zone != time.UTC:
			return fmt.Errorf("%s is in UTC, but --tz names %s; drop the flag, or rename the column", l.describe(i), o.Zone)
		}
	}
	return nil
}

func isUTC(cell string) bool { return cell == "UTC" || cell == "Z" }

// checkAgreement lets a file give its times twice, if they are the same times.
func (l *layout) checkAgreement(others []int) error {
	for _, other := range others {
		compared := 0
		for _, r := range l.sample {
			if len(r.cells) < max(l.minWidth, other+1) {
				continue
			}
			a, err := l.timeOf(r.cells, "")
			if err != nil {
				continue
			}
			agrees := func(format TimeFormat) bool {
				stamp, err := (&timeParser{format: format}).parse(r.cells[other])
				b, zoneErr := l.times.zone.place(stamp)
				return err == nil && zoneErr == nil && (a.early == b.early || a.late == b.late)
			}
			if compared++; !slices.ContainsFunc(TimeFormats, agrees) && !isMissing(r.cells[other]) {
				compared = 0
				break
			}
		}
		if compared == 0 {
			return fmt.Errorf("both %s and %s could be the time, and they do not agree; choose with --time-column", l.describe(l.timeColumn), l.describe(other))
		}
		l.taken[other] = true
	}
	return nil
}

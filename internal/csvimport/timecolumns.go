package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	if l.clockColumn == none {
		return cells[l.timeColumn]
	}
	return cells[l.timeColumn] + " " + cells[l.clockColumn]
}

func (l *layout) findTimes(f *file, o *Options) (err error) {
	l.timeColumn, l.clockColumn = none, none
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
		if err := l.findClockColumn(); err != nil {
			return err
		}
	}
	if err := l.findTimeFormat(f, o); err != nil {
		return err
	}
	if err := l.checkAgreement(others, o); err != nil {
		return err
	}
	for _, i := range l.free() {
		if isTimeName(l.names[i]) && l.mostly(i, looksLikeTime) {
			l.taken[i] = true
			o.notef("%s is a second time, and was left out", l.describe(i))
		}
	}
	l.newestFirst = l.runsBackward()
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
		case l.mostly(i, looksLikeTime):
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

func (l *layout) findClockColumn() error {
	clocks := slices.DeleteFunc(l.free(), func(i int) bool { return !l.mostly(i, isClock) })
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
	l.times = timeParser{format: o.TimeFormat, given: o.TimeFormat != ""}
	cells := l.cellsOf(l.timeColumn)
	if l.times.given || len(cells) == 0 {
		return nil
	}
	if isDigits(cells[0]) && len(cells[0]) == len("YYYYMMDDHH") && !slices.ContainsFunc(cells, func(cell string) bool { return !isCompactDate(cell) }) && len(cells) > 3 {
		return fmt.Errorf("%s: %s could be Unix seconds or YYYYMMDDHH; pass --time-format s or --time-format ymd", l.describe(l.timeColumn), cells[0])
	}
	first := cells[max(0, slices.IndexFunc(cells, looksLikeTime))]
	if l.times.format = numericFormat(first); l.times.format != "" || !needsOrder(first) {
		return nil
	}
	f.lookAhead(l.separator, func(r row) bool {
		if r.line >= l.firstLine && l.timeColumn < len(r.cells) {
			l.times.format = provenOrder(r.cells[l.timeColumn])
		}
		return l.times.format == ""
	})
	return nil
}

// checkAgreement lets a file give its times twice, if they are the same times.
func (l *layout) checkAgreement(others []int, o *Options) error {
	clock := newLocalClock(o, false, nil)
	place := func(p timeParser, text string) (moment, bool) {
		stamp, err := p.parse(text)
		if err != nil {
			return moment{}, false
		}
		at, err := clock.place(stamp)
		return at, err == nil
	}
	for _, other := range others {
		compared := 0
		for _, r := range l.sample {
			if len(r.cells) < max(l.minWidth, other+1) {
				continue
			}
			a, okA := place(l.times, l.timeText(r.cells))
			if !okA {
				continue
			}
			agrees := func(format TimeFormat) bool {
				b, ok := place(timeParser{format: format}, r.cells[other])
				return ok && (a.early == b.early || a.late == b.late)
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

func (l *layout) runsBackward() bool {
	var previous int64
	trend := 0
	for _, r := range l.sample {
		if len(r.cells) < l.minWidth {
			continue
		}
		if stamp, err := l.times.parse(l.timeText(r.cells)); err == nil {
			if previous != 0 {
				trend += cmp.Compare(stamp.nanos, previous)
			}
			previous = stamp.nanos
		}
	}
	return trend < 0
}

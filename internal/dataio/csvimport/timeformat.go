package csvimport

import (
	"fmt"
	"slices"
	"time"
)

// findTimeFormat settles what no single cell can: the unit of a number, and the order of a date's parts.
func (l *layout) findTimeFormat(f source, o *Options) error {
	p := &l.times.parser
	*p = timeParser{format: o.TimeFormat, given: o.TimeFormat != ""}
	cells := l.cellsOf(l.timeColumn)
	if len(cells) == 0 {
		return nil
	}
	first := periodStart(cells[max(0, slices.IndexFunc(cells, looksLikeTime))])
	w, isWritten := scanWritten(first)
	// someDate looks through the file for a date that fits.
	someDate := func(fits func(written) bool) (found bool) {
		f.lookAhead(l.separator, func(r row) bool {
			if r.line >= l.firstLine && l.timeColumn < len(r.cells) {
				date, ok := scanWritten(periodStart(r.cells[l.timeColumn]))
				found = ok && fits(date)
			}
			return !found
		})
		return found
	}
	if p.given {
		if isWritten && p.format.isOrder() && !someDate(func(date written) bool { return date.allows(p.format) }) {
			return fmt.Errorf("--time-format %s: %.40q is not written in that order; drop the flag", p.format, first)
		}
		return nil
	}
	if err := l.checkIsUnix(first); err != nil {
		return err
	}
	if p.format = numericFormat(first); p.format == "" && isWritten && w.order == "" && !w.shortYear {
		someDate(func(date written) bool { p.format = date.provenOrder(); return p.format != "" })
	}
	return nil
}

// checkIsUnix asks about ten digits that spell a date and a time of day, as few Unix times do, and about twelve that spell two.
func (l *layout) checkIsUnix(first string) error {
	for _, form := range []struct{ name, layout, remedy string }{
		{"YYYYMMDDHH", "2006010215", "--time-format ymd"},
		{"YYMMDDhhmm", "0601021504", "write them as YYYYMMDDhhmm"},
		{"DDMMYYhhmm", "0201061504", "write them as YYYYMMDDhhmm"},
		{"MMDDYYhhmm", "0102061504", "write them as YYYYMMDDhhmm"},
	} {
		if l.timesSpell(form.layout) {
			return fmt.Errorf("%s: %s could be Unix seconds or %s; pass --time-format s or %s", l.describe(l.timeColumn), first, form.name, form.remedy)
		}
	}
	if isInstant(first) && l.timesSpell("060102150405") {
		return fmt.Errorf("%s: %s could be YYYYMMDDhhmm or YYMMDDhhmmss; pass --time-format ymd or write the year in full", l.describe(l.timeColumn), first)
	}
	return nil
}

func (l *layout) timesSpell(form string) bool {
	return l.nearlyAll(l.timeColumn, func(cell string) bool {
		if len(cell) != len(form) {
			return false
		}
		at, err := time.Parse(form, cell)
		return err == nil && at.Year() >= 1990 && at.Year() < 2050
	})
}

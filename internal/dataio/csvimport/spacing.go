package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Between spaces, a blank cell is no cell and one of two words is two. So a header or a row can have
// the right number of cells and mean other columns. Wherever the text allows that, a flag must decide.

// gap is what stands before a cell.
type gap struct {
	// wide leaves room for a blank cell. joins is one space between unquoted cells, which could be one cell's words.
	wide, joins bool
}

// gapsOf takes the bytes at which a line's cells begin. Its last gap is that before the line end.
func gapsOf(line string, starts []int) []gap {
	gaps := make([]gap, len(starts)+1)
	for i, start := range starts {
		before := strings.TrimRight(line[:start], " ")
		spaces := start - len(before)
		gaps[i].wide = spaces > min(i, 1)
		gaps[i].joins = i > 0 && spaces == 1 && !strings.HasSuffix(before, `"`) && !strings.HasPrefix(line[start:], `"`)
	}
	gaps[len(starts)].wide = strings.HasSuffix(line, " ")
	return gaps
}

const blankAdvice = "; write - for a missing value and put two words in quotes or, if every row has all its cells, pass --no-blank-cells"

// checkSpacing refuses a row in which one column could be blank, and two cells be one. No cell can move past the time, which would not be read.
func (r *reader) checkSpacing(record row) error {
	if record.gaps == nil {
		return ambiguity{errors.New("the row is too long, or has too many lines, for its spacing to be checked" + blankAdvice)}
	}
	for from, to := 0, 0; to < len(record.gaps); to++ {
		if to < len(record.gaps)-1 && r.roles[to] != holdsTime {
			continue
		}
		if second := r.findPair(record, from, to); second != none {
			return ambiguity{fmt.Errorf("by its spacing, a column may be blank and %.40q one cell"+blankAdvice, record.cells[second-1]+" "+record.cells[second])}
		}
		from = to + 1
	}
	return nil
}

// findPair returns the second of two cells in [from, to) that could be one, or none.
func (r *reader) findPair(record row, from, to int) int {
	firstWide, lastWide, lastSaved := to, from, from
	for i := from; i <= to; i++ {
		if record.gaps[i].wide {
			firstWide, lastWide = min(firstWide, i), i
		}
		if i < to && r.roles[i] != leftOut {
			lastSaved = i
		}
	}
	for second := from + 1; second < to; second++ {
		if !record.gaps[second].joins {
			continue
		}
		first := second - 1
		// In a column of values, two numbers are one cell only if they spell one.
		fit := func(column int) bool {
			a, b := record.cells[first], record.cells[second]
			return r.roles[column] != holdsValue || !isNumber(a) || !isNumber(b) || !strings.ContainsAny(a, ".,") && isNumber(a+" "+b)
		}
		// A blank at the line's end may leave no trace.
		blankLast := to == len(record.gaps)-1 && r.roles[first] == leftOut && first < lastSaved
		if firstWide < second && fit(second) || lastWide > second && fit(first) || blankLast {
			return second
		}
	}
	return none
}

const namesAdvice = "; name every column with --columns, the date and the time of day apart, as in date,time,kw"

// checkNameCount refuses a header that does not have a word for each cell.
func (l *layout) checkNameCount() error {
	if slices.ContainsFunc(l.sample, func(r row) bool { return r.width() == len(l.names) }) {
		return nil
	}
	return fmt.Errorf("between spaces, the header has %d names and line %d has %d cells"+namesAdvice, len(l.names), l.sample[0].line, l.sample[0].width())
}

// These match the plain name of a column that continues the time.
var (
	clockName  = regexp.MustCompile(`^(utc|local|read|reading|start|end)?(time|timeofday|clock|hour|hhmm|hhmmss|period|interval|zeit|uhrzeit|heure|hora|ora|tijd|tid)(utc|local)?$`)
	suffixName = regexp.MustCompile(`^(ampm|half|zone|utc)$`)
)

// checkTimeNames refuses a header that may have a word for each cell only since the time is several cells, and some name several words.
func (l *layout) checkTimeNames() error {
	parts := []int{l.clockColumn, l.suffixColumn}
	for _, side := range l.sides {
		if side.role == saysTimesAreUTC {
			parts = append(parts, side.index)
		}
	}
	for _, part := range parts {
		if part == none {
			continue
		}
		name := plainName(l.names[part])
		// "Time Stamp" and "time (UTC)" are one name, in as many words as it has cells.
		continues := part == l.timeColumn+1 && isTimeName(l.names[l.timeColumn]+l.names[part])
		if !continues && !clockName.MatchString(name) && !suffixName.MatchString(name) && !zoneName.MatchString(name) {
			return fmt.Errorf("%s holds part of the time, so the names may be one column too far left"+namesAdvice, l.describe(part))
		}
	}
	return nil
}

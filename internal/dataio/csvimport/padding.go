package csvimport

import (
	"fmt"
	"regexp"
	"slices"
)

// A row with blank cells past the table's may be padded, as spreadsheets do to some rows and loggers to all.
// Or a comma has split one of its numbers, and pushed an empty cell out. Only the file's other rows can tell.

var (
	thousandsComma = regexp.MustCompile(`^[-+]?[1-9]\d{0,2},\d{3}(\.\d*)?$`)
	decimalComma   = regexp.MustCompile(`^[-+]?\d+,\d+$`)
)

// widths is what a file's rows show of that.
type widths struct {
	// A row is plain if it has no cell past the table's, and overfull if one of those is not blank.
	plain, padded, overfull int
	// surelyPads says that some padded row has no two cells that could be one number. The counts then stop.
	surelyPads bool
	// joinable counts, for each value column, the plain rows in which it could be one number with the next. grouped counts those with thousands.
	joinable, grouped []int
}

func (l *layout) wrongWidth(cells []string) error {
	return fmt.Errorf("the table has %d columns, but this row has %d", len(l.names), len(cells))
}

func (l *layout) isPadded(cells []string) bool {
	return len(cells) > len(l.names) && (&row{cells: cells[len(l.names):]}).blank()
}

// joined returns the number that the column's cell and the next could be, if any.
func (v valueColumn) joined(cells []string) string {
	if v.index+1 < len(cells) {
		if number := cells[v.index] + "," + cells[v.index+1]; decimalComma.MatchString(number) || thousandsComma.MatchString(number) {
			return number
		}
	}
	return ""
}

func (l *layout) surveyWidths(f *file) widths {
	w := widths{joinable: make([]int, len(l.values)), grouped: make([]int, len(l.values))}
	add := func(r row) bool {
		if r.line >= l.firstLine {
			w.add(l, r.cells)
		}
		return !w.surelyPads
	}
	if f.again != nil {
		f.split(f.again(), l.separator).visit(add)
	} else {
		slices.Values(l.sample)(add) // the head's bytes are gone by now
	}
	return w
}

func (w *widths) add(l *layout, cells []string) {
	switch {
	case len(cells) < l.minWidth || l.isTotals(cells) || !slices.ContainsFunc(l.values, func(v valueColumn) bool { return isNumber(cells[v.index]) }):
	case l.isPadded(cells):
		w.padded++
		w.surelyPads = !slices.ContainsFunc(l.values, func(v valueColumn) bool { return v.joined(cells) != "" })
	case len(cells) > len(l.names):
		w.overfull++
	default:
		w.plain++
		for i, v := range l.values {
			if number := v.joined(cells); number != "" {
				if w.joinable[i]++; thousandsComma.MatchString(number) {
					w.grouped[i]++
				}
			}
		}
	}
}

// checkPadding refuses a padded row with two cells that could be one number, unless such rows or such cells are usual in the file.
func (l *layout) checkPadding(cells []string) error {
	w := l.widths()
	if w.surelyPads || w.plain == 0 && w.overfull < w.padded {
		return nil
	}
	for i, v := range l.values {
		if number := v.joined(cells); number != "" && (2*w.joinable[i] <= w.plain+w.overfull || w.grouped[i] == 0 && thousandsComma.MatchString(number)) {
			return fmt.Errorf("%w; if %.40s is one number, put it in quotes, and if not, take the last comma away", l.wrongWidth(cells), number)
		}
	}
	return nil
}

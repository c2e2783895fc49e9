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
	decimalComma   = regexp.MustCompile(`^[-+]?(\d+|[1-9]\d{0,2}(\.\d{3})+),\d+([eE][-+]?\d+)?$`)
)

// widths is what a file's rows show of that.
type widths struct {
	// overfull counts the rows with a cell past the table's that is not blank. byPads has the others, by how many blank ones they have there.
	overfull int
	byPads   map[int]*rowsOfAWidth
}

type rowsOfAWidth struct {
	count int
	// sure says that one of them has no two cells that could be one number.
	sure  bool
	pairs []pairs
}

// pairs counts the rows in which a value column could be one number with the next, those of them with thousands, and those in which the next is surely a cell of its own.
type pairs struct{ joinable, grouped, apart int }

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
	w := widths{byPads: map[int]*rowsOfAWidth{}}
	add := func(r row) bool {
		if r.line >= l.firstLine {
			w.add(l, r.cells)
		}
		return true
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
	case len(cells) > len(l.names) && !l.isPadded(cells):
		w.overfull++
	default:
		pads := max(len(cells)-len(l.names), 0)
		if w.byPads[pads] == nil {
			w.byPads[pads] = &rowsOfAWidth{pairs: make([]pairs, len(l.values))}
		}
		w.byPads[pads].add(l, cells)
	}
}

func (r *rowsOfAWidth) add(l *layout, cells []string) {
	sure := true
	for i, v := range l.values {
		p, number := &r.pairs[i], v.joined(cells)
		if number != "" {
			if p.joinable, sure = p.joinable+1, false; thousandsComma.MatchString(number) {
				p.grouped++
			}
		}
		if (number == "" || len(cells) <= len(l.names)) && v.index+1 < len(cells) && cells[v.index+1] != "" {
			p.apart++
		}
	}
	r.count, r.sure = r.count+1, r.sure || sure
}

// mayBeSplit judges a number that value column i and the next could be, in a row with so many pads. It would have widened one of the narrower rows.
func (w *widths) mayBeSplit(pads, i int, number string) bool {
	var seen pairs
	narrower, padded, surelyPads := 0, 0, false
	for others, rows := range w.byPads {
		p := rows.pairs[i]
		if seen.apart += p.apart; others < pads {
			narrower, seen.joinable, seen.grouped = narrower+rows.count, seen.joinable+p.joinable, seen.grouped+p.grouped
		} else {
			padded, surelyPads = padded+rows.count, surelyPads || rows.sure
		}
	}
	if surelyPads && seen.apart > 0 || narrower == 0 && (surelyPads || w.overfull < padded) {
		return false
	}
	return 2*seen.joinable <= narrower+w.overfull || seen.grouped == 0 && thousandsComma.MatchString(number)
}

// checkPadding refuses a padded row with two cells that could be one number, unless such rows or such cells are usual in the file.
func (l *layout) checkPadding(cells []string) error {
	for i, v := range l.values {
		if number := v.joined(cells); number != "" && new(l.widths()).mayBeSplit(len(cells)-len(l.names), i, number) {
			return fmt.Errorf("%w; if %.40s is one number, put it in quotes, and if not, take the last comma away", l.wrongWidth(cells), number)
		}
	}
	return nil
}

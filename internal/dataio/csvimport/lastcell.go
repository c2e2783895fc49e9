package csvimport

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
)

// CSV needs no line end after its last row, and many programs write none. But a file that was cut
// within a row's last cell ends so too. That cell must therefore be as long as any in its column.

// cellSize counts a cell's characters, less a sign, and those after its decimal mark.
type cellSize struct{ length, decimals int }

func (r *reader) sizeOf(column int, cell string) cellSize {
	if r.roles[column] != holdsValue {
		return cellSize{length: len(cell)}
	}
	// While the mark is unknown, no number has shown a comma.
	return sizeOfNumber(cell, cmp.Or(r.numbers.mark, '.'))
}

func sizeOfNumber(cell string, decimalMark byte) cellSize {
	if cell != "" && (cell[0] == '-' || cell[0] == '+') {
		cell = cell[1:]
	}
	if mark := strings.IndexByte(cell, decimalMark); mark >= 0 {
		return cellSize{len(cell), len(cell) - mark}
	}
	return cellSize{length: len(cell)}
}

func (s cellSize) atLeast(other cellSize) cellSize {
	return cellSize{max(s.length, other.length), max(s.decimals, other.decimals)}
}

// fills reports whether no cell so far goes on where this one ends. A cut takes the decimals first, so a value that has some has all its other digits.
func (s cellSize) fills(longest cellSize) bool {
	if longest.decimals > 0 {
		return s.decimals >= longest.decimals
	}
	return s.length >= longest.length
}

func errMayBeCut(cell string) error {
	return ambiguity{fmt.Errorf("the file ends in %.40q with no line end, so it may be cut short; if it is whole, pass --whole-file or add a line end", cell)}
}

// checkLastCell is for every row, as each shows how long its last cell can be.
func (r *reader) checkLastCell(record *row) error {
	column := len(record.cells) - 1
	if column >= len(r.roles) || r.roles[column] == leftOut || r.options.WholeFile {
		return nil
	}
	cell := record.cells[column]
	size := r.sizeOf(column, cell)
	isWord := r.roles[column] == holdsValue && size.decimals == 0 && !isDigits(cell) && !hasDigit(cell) && strings.ContainsFunc(cell, unicode.IsLetter)
	switch {
	case isWord: // such as NaN, which no cut leaves of a number
	case !record.unended:
		r.longest = r.longest.atLeast(size)
	case size.fills(r.longest) && (r.longest != cellSize{} || cell == ""): // a first cell has nothing to go by
		r.options.notef("the last row has no line end; %.40q is as long as any cell above it, and was taken as whole", cell)
	default:
		return errMayBeCut(cell)
	}
	return nil
}

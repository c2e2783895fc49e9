package csvimport

import (
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
)

// storedRows is a block of a Parquet file.
type storedRows struct {
	use *columnUse
	// line is the one before the first.
	group, line, count int
	// err takes the place of all its rows.
	err error
	// columns has the cells as they are stored. cells and numbers have them row by row, but cells only for the rows that are spelt.
	columns [][]parquet.Value
	cells   []string
	numbers []storedNumber
	spelt   []bool
	// sequel marks those rows, and times has their times.
	sequel []bool
	times  []int64

	rows, ends []int
	room       []byte
}

// storedNumber is a reading that needs no parsing, if it is exact.
type storedNumber struct {
	value float64
	exact bool
}

// prepare spells all rows but the sequels, which are seldom looked at.
func (s *storedRows) prepare() {
	width := len(s.columns)
	s.cells, s.numbers = resized(s.cells, s.count*width), resized(s.numbers, s.count*width)
	s.spelt, s.sequel, s.times = resized(s.spelt, s.count), resized(s.sequel, s.count), resized(s.times, s.count)
	s.findSequels()
	for _, column := range s.use.needed {
		if s.use.isNumber[column] {
			s.takeNumbers(column)
		}
	}
	s.rows = s.rows[:0]
	for i, sequel := range s.sequel {
		if s.spelt[i] = !sequel; !sequel {
			s.rows = append(s.rows, i)
		}
	}
	s.spell()
}

func resized[T any](list []T, length int) []T { return slices.Grow(list[:0], length)[:length] }

func (s *storedRows) takeNumbers(column int) {
	c, cells := &s.use.columns[column], s.columns[column]
	for i := range cells {
		number, isNull := &s.numbers[i*len(s.columns)+column], cells[i].IsNull()
		if *number = (storedNumber{}); !isNull {
			number.value, number.exact = c.number(&cells[i])
		}
		if !isNull && !number.exact || math.IsInf(number.value, 0) {
			s.sequel[i] = false
		}
	}
}

// all goes on after the line that a row has when it comes back, as a reader may have taken its sequels.
func (s *storedRows) all(yield func(*row, error) bool) (more bool) {
	if s.count == 0 {
		return true
	} else if s.err != nil {
		return yield(&row{line: s.line + 1}, s.err)
	}
	width, next := len(s.columns), &row{line: s.line, idsQuoted: s.use.exactNames, block: s}
	for i := 0; i < s.count; i = next.line - s.line {
		if !s.spelt[i] {
			s.rows = s.rows[:0]
			for j := i; j < s.count && !s.spelt[j]; j++ {
				s.rows, s.spelt[j] = append(s.rows, j), true
			}
			s.spell()
		}
		next.line, next.cells, next.numbers = s.line+i+1, s.cells[i*width:][:width], s.numbers[i*width:][:width]
		if !yield(next, nil) {
			return false
		}
	}
	return true
}

// spell fills in the cells of s.rows.
func (s *storedRows) spell() {
	for _, column := range s.use.needed {
		switch c, cells := s.use.columns[column], s.columns[column]; {
		case s.use.isNumber[column]:
			s.spellNumbers(column, &c)
		case column == s.use.timeColumn:
			c, cells = s.use.times(s)
			fallthrough
		case column != s.use.nanosColumn:
			s.spellColumn(column, &speller{parquetColumn: &c, keepsSpaces: s.use.exactNames}, cells)
		}
	}
}

// spellNumbers writes out only what may be no float64, so that it is judged as in CSV. Any other cell just says whether it has a reading.
func (s *storedRows) spellNumbers(column int, c *parquetColumn) {
	for _, i := range s.rows {
		at, cell := i*len(s.columns)+column, &s.columns[column][i]
		switch number := s.numbers[at]; {
		case cell.IsNull():
			s.cells[at] = ""
		case !number.exact:
			s.cells[at] = string(c.appendDecimal(nil, cell))
		case math.IsNaN(number.value):
			s.cells[at] = "NaN"
		default:
			s.cells[at] = "0"
		}
	}
}

// spellColumn makes one string for all its cells. One that repeats the last has its address, and so compares quickly.
func (s *storedRows) spellColumn(column int, spelling *speller, cells []parquet.Value) {
	const repeated = -1
	s.room, s.ends = s.room[:0], s.ends[:0]
	for n, i := range s.rows {
		if n > 0 && spelling.same(&cells[i], &cells[s.rows[n-1]]) {
			s.ends = append(s.ends, repeated)
		} else {
			s.room = spelling.append(s.room, &cells[i])
			s.ends = append(s.ends, len(s.room))
		}
	}
	text, cell, start := string(s.room), "", 0
	for n, end := range s.ends {
		if end != repeated {
			cell, start = text[start:end], end
		}
		s.cells[s.rows[n]*len(s.columns)+column] = cell
	}
}

package export

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"strings"
	"unicode/utf8"

	"meterline/client"
	"meterline/internal/base/decimal"
	"meterline/internal/base/safetext"
)

// TextFormats are the formats that listings come in.
var TextFormats = []Format{Table, CSV, JSON}

// column is one column of a sheet. A table starts it width wide, and widens it as needed.
type column struct {
	name  string
	width int
}

// withNames returns the columns of a series' names, and then the others.
func withNames(others ...column) []column {
	return append([]column{{"feeder", 6}, {"meter", 8}, {"channel", 12}}, others...)
}

// sheet writes rows of named columns in a text format, with the same endings as points have.
type sheet struct {
	out     *buffer
	format  Format
	subject string
	columns []column
	// before is the text in front of each column's cell.
	before []string
	rows   int64
}

func newSheet(out io.Writer, format Format, subject string, columns []column) *sheet {
	s := &sheet{out: newBuffer(out), format: format, subject: subject, columns: columns}
	names := make([]string, len(columns))
	for i, c := range columns {
		names[i] = string(appendCell(nil, c.name))
		switch format {
		case CSV:
			s.before = append(s.before, ","[:min(i, 1)])
		case Table:
			s.before = append(s.before, "  "[:min(2*i, 2)])
		case JSON:
			s.before = append(s.before, "{,"[min(i, 1):][:1]+string(appendString(nil, c.name))+":")
		default:
			panic("export: " + subject + " cannot be written as " + string(format))
		}
	}
	switch format {
	case CSV:
		s.out.data = append(s.out.data, strings.Join(names, ",")+"\n"...)
	case JSON:
		s.out.data = append(s.out.data, `{"`+subject+`":[`...)
	}
	return s
}

// appendNames appends the first cells of a row.
func (s *sheet) appendNames(dst []byte, names ...string) []byte {
	for i, name := range names {
		dst = s.appendName(dst, i, name)
	}
	return dst
}

func (s *sheet) appendName(dst []byte, column int, name string) []byte {
	switch dst = append(dst, s.before[column]...); {
	case s.format == JSON:
		return appendString(dst, name)
	case s.format == Table:
		return s.pad(append(dst, safetext.Line(name)...), column, len(dst))
	case name == "" && len(s.columns) == 1:
		return append(dst, `""`...) // readers skip an empty line
	}
	return appendCell(dst, name)
}

// pad fills out a table's cell, which began at start.
func (s *sheet) pad(row []byte, column, start int) []byte {
	if s.format != Table {
		return row
	}
	c, length := &s.columns[column], utf8.RuneCount(row[start:])
	c.width = max(c.width, length)
	return append(row, strings.Repeat(" ", c.width-length)...)
}

func (s *sheet) appendNumber(row []byte, column int, value float64) []byte {
	row = append(row, s.before[column]...)
	if s.format == JSON && !(math.Abs(value) <= math.MaxFloat64) {
		return append(decimal.Append(append(row, '"'), value), '"')
	}
	return s.pad(decimal.Append(row, value), column, len(row))
}

func (s *sheet) appendNothing(row []byte, column int) []byte {
	if row = append(row, s.before[column]...); s.format == JSON {
		return append(row, "null"...)
	} else if s.format == CSV && len(s.columns) == 1 {
		return s.appendName(row, column, "")
	}
	return s.pad(row, column, len(row))
}

// beginRow returns the output so far, to append a row to and give to endRow.
func (s *sheet) beginRow() []byte {
	row := s.out.data
	switch {
	case s.format == JSON && s.rows == 0:
		return append(row, '\n')
	case s.format == JSON:
		return append(row, ",\n"...)
	case s.format == Table && s.rows == 0:
		for i, c := range s.columns {
			row = append(row, s.before[i]...)
			row = s.pad(append(row, strings.ToUpper(c.name)...), i, len(row))
		}
		return append(bytes.TrimRight(row, " "), '\n')
	}
	return row
}

func (s *sheet) endRow(row []byte) error {
	switch s.format {
	case JSON:
		row = append(row, '}')
	case Table:
		row = append(bytes.TrimRight(row, " "), '\n')
	default:
		row = append(row, '\n')
	}
	s.out.data = row
	if s.rows++; s.out.full() {
		return s.out.flushRows()
	}
	return nil
}

func (s *sheet) Finish(missing []client.Gap) error {
	switch s.format {
	case JSON:
		s.out.data = jsonSyntax{}.appendEnding(s.out.data, missing)
	case CSV:
		const markColumns = 5
		for i := range missing {
			mark := csvSyntax{}.appendEnding(s.out.data, missing[i:i+1])
			s.out.data = append(mark[:len(mark)-1], strings.Repeat(",", max(len(s.columns)-markColumns, 0))+"\n"...)
		}
	default:
		if s.rows == 0 && len(missing) == 0 {
			s.out.data = fmt.Appendf(s.out.data, "no %s\n", s.subject)
		}
		for _, gap := range missing {
			s.out.data = fmt.Appendf(s.out.data, "PARTIAL ANSWER: %s\n", safetext.Line(describe(gap)))
		}
	}
	return s.out.close()
}

func (s *sheet) Fail(reason error) { s.out.spoil(failedText(s.format, reason, len(s.columns))) }

const cutShort = "ERROR: this answer is cut short"

func failedText(format Format, reason error, columns int) []byte {
	switch format {
	case JSON:
		return jsonSyntax{}.failure(reason)
	case CSV:
		return failedCSV(reason, columns)
	default:
		return []byte(cutShort + "\n")
	}
}

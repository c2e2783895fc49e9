package csvimport

import (
	"bytes"
	"errors"
	"regexp"
	"strings"

	"golang.org/x/text/transform"
)

// What package export writes.
const (
	exportHeader = "feeder,meter,channel,time,value"
	tableHeader  = "FEEDER METER CHANNEL TIME VALUE"
	emptyTable   = "no points\n"
	exportIDs    = 2
	exportNames  = 3
	failureMark  = "ERROR: this answer is cut short"
	partialMark  = "PARTIAL ANSWER"
)

var (
	errFailedExport  = errors.New("this export failed before its end, so readings are missing from it; export again")
	errPartialExport = errors.New("this export is marked as partial, so readings are missing from it; export again, or delete the marks to import what it has")
	errCutExport     = errors.New("this export stops in mid-row, so it was cut short; export again or, if you know that it is whole, end its last row with a line end")
	errInexactTable  = errors.New("this export is a table, which does not spell every name exactly, nor an empty one; export again with --format csv")
)

var (
	tableStart = regexp.MustCompile(`^` + strings.ReplaceAll(tableHeader, " ", "  +") + `(\n|$)`)
	// fiveCells matches the start of a row of readings, and gives its time.
	fiveCells  = regexp.MustCompile(`^(?:(?:[^,"\n#]*|(?:"[^"]*")+),){3}([^,"\n]*\d[^,"\n]*),`)
	exportTime = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z$`)
)

// origin is what the start of a file says of who wrote it.
type origin struct {
	// hasExportHeader means that the first line is that of our CSV.
	hasExportHeader bool
	// isExport means that the first row is as we write it too, or that the file is our table.
	isExport, isTable bool
}

func originOf(start []byte) origin {
	if tableStart.Match(start) {
		return origin{isExport: true, isTable: true}
	}
	header, rows, _ := bytes.Cut(start, []byte("\n"))
	if string(header) != exportHeader {
		return origin{}
	}
	first := fiveCells.FindSubmatch(rows)
	return origin{hasExportHeader: true, isExport: first == nil || exportTime.Match(first[1])}
}

// wasExport also knows one that has since been given a byte-order mark or CR LF.
func wasExport(start []byte) bool {
	return originOf(bytes.ReplaceAll(bytes.TrimPrefix(start, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))).isExport
}

func (f *file) isEmptyExport() bool {
	return f.complete && (string(bytes.TrimSpace(f.head)) == exportHeader || string(f.head) == emptyTable)
}

// markOf returns the error that a line stands for, if it is one that ends a failed or partial answer.
func markOf(line string) error {
	switch line = strings.TrimLeft(line, "\"\x00# "); {
	case strings.HasPrefix(line, failureMark):
		return errFailedExport
	case strings.HasPrefix(line, partialMark):
		return errPartialExport
	}
	return nil
}

// markIn is markOf for a row that gives no reading. It also knows a cut row that runs on into a mark or another export.
func markIn(cells []string) error {
	line := strings.Join(cells, " ")
	if strings.Contains(line, failureMark) {
		return errFailedExport
	}
	if len(cells) > exportNames+2 && (strings.HasSuffix(line, tableHeader) || strings.HasSuffix(strings.Join(cells, ","), exportHeader)) {
		return errCutExport
	}
	return markOf(line)
}

// wholeRows fails at its end, unless that is a line end. So the last row of a cut export is never taken.
type wholeRows struct{ endWatch }

func (w *wholeRows) Read(p []byte) (int, error) {
	n, err := w.endWatch.Read(p)
	if w.inMidLine() {
		err = errCutExport
	}
	return n, err
}

// plainTable passes on the rows of our table for as long as runs of spaces split them into the very names.
type plainTable struct{ transform.NopResetter }

func (plainTable) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	for line := range bytes.Lines(src) {
		ended := line[len(line)-1] == '\n'
		switch {
		case !ended && !atEOF:
			return read, read, transform.ErrShortSrc
		case len(line) > len(dst)-read:
			return read, read, transform.ErrShortDst
		case ended && !splitsExactly(line):
			if mark := markOf(string(line)); mark != nil {
				return read, read, mark
			}
			return read, read, errInexactTable
		}
		read += copy(dst[read:], line)
	}
	return read, read, nil
}

// splitsExactly is false for a row with an empty name, or one that is escaped, quoted or has a space in it.
func splitsExactly(line []byte) bool {
	for i, c := range line {
		switch {
		case c == '\\' || c == '"' || c == '\'' && (i == 0 || line[i-1] == ' '):
			return false
		case c == ' ' && (i == 0 || line[i-1] != ' ' && line[i+1] != ' '):
			return string(line) == emptyTable
		}
	}
	return true
}

// quoteMarker carries an export's quoted names past encoding/csv, which does not say whether a cell
// was quoted, and drops carriage returns. It uses zero bytes, which no name holds: one
// begins each quoted cell, and any other stands for a carriage return.
type quoteMarker struct {
	quoted, justClosed, midCell bool
}

func (m *quoteMarker) Reset() { *m = quoteMarker{} }

func (m *quoteMarker) Transform(dst, src []byte, _ bool) (written, read int, err error) {
	if !m.quoted && len(src) > 0 && len(src) <= len(dst) && bytes.IndexByte(src, '"') < 0 {
		m.justClosed, m.midCell = false, isMidCell(src[len(src)-1])
		return copy(dst, src), len(src), nil
	}
	for _, c := range src {
		if written+2 > len(dst) {
			return written, read, transform.ErrShortDst
		}
		dst[written] = c
		written, read = written+1, read+1
		closes := c == '"' && m.quoted
		switch {
		case closes || c == '"' && m.justClosed:
			m.quoted = !closes
		case c == '"' && !m.midCell:
			m.quoted, dst[written] = true, 0
			written++
		case c == '\r' && m.quoted:
			dst[written-1] = 0
		}
		m.justClosed, m.midCell = closes, isMidCell(c)
	}
	return written, read, nil
}

func isMidCell(previous byte) bool { return previous != ',' && previous != '\n' }

// unmark undoes quoteMarker.
func unmark(cell string) (text string, quoted bool) {
	if text, quoted = strings.CutPrefix(cell, "\x00"); quoted {
		text = strings.ReplaceAll(text, "\x00", "\r")
	}
	return text, quoted
}

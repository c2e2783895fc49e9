package csvimport

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const (
	// maxRowBytes keeps an unclosed quote from pulling a whole file into memory.
	maxRowBytes = 4 << 20
	// blockBytes is how much text is split into cells ahead of its use.
	blockBytes = 128 << 10
)

var errQuoting = errors.New("a quotation mark is misplaced or never closed")

// row is one record, with its cells trimmed.
type row struct {
	line  int
	cells []string
	// numbers is set if the file stores numbers as such. A cell whose number is exact only stands in for it.
	numbers []storedNumber
	// block is set if sequels may follow it there.
	block *storedRows
	// idsQuoted means that it is under an export's header, and has its first two cells in quotes.
	idsQuoted bool
	// unended means that it is the last, and neither a line end nor a quotation mark closes it.
	unended bool
	// gaps is set if it is one line that is parted by spaces.
	gaps []gap
}

func (r *row) blank() bool { return r.width() == 0 }

// width leaves out empty cells at the end.
func (r *row) width() int {
	n := len(r.cells)
	for n > 0 && r.cells[n-1] == "" {
		n--
	}
	return n
}

func (r *row) filled() (cells int) {
	for _, cell := range r.cells {
		if cell != "" {
			cells++
		}
	}
	return cells
}

type rows struct {
	// csv reads from text, and takes no more of it than a row.
	csv   *csv.Reader
	text  *bufio.Reader
	limit io.LimitedReader
	end   *endWatch
	// line is the last that was read, and passed counts those that csv has not seen.
	line, passed int
	// marked means that the text has been through a quoteMarker, and exported that its quotes are sound.
	marked, exported bool
}

// endWatch notes how a text ends.
type endWatch struct {
	io.Reader
	last  byte
	ended bool
}

func (w *endWatch) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if w.ended = errors.Is(err, io.EOF); n > 0 {
		w.last = p[n-1]
	}
	return n, err
}

func (w *endWatch) inMidLine() bool { return w.ended && w.last != '\n' }

func newRows(text io.Reader, separator rune) *rows {
	end := &endWatch{Reader: text}
	r := &rows{limit: io.LimitedReader{R: end}, end: end}
	r.text = bufio.NewReaderSize(&r.limit, blockBytes)
	r.csv = csv.NewReader(r.text)
	r.csv.Comma, r.csv.FieldsPerRecord, r.csv.ReuseRecord = separator, -1, true
	// Trimming joins runs of spaces, as wanted, but would swallow empty cells between tabs.
	r.csv.TrimLeadingSpace = separator != '\t'
	return r
}

// next returns a row that is valid until the next call.
func (r *rows) next() (row, error) {
	r.limit.N = maxRowBytes
	ahead, _ := r.text.Peek(len(failureMark) + 2) // the decoder gives its error again, to csv
	var mark error
	if len(ahead) > 0 && strings.IndexByte(`"#EP`, ahead[0]) >= 0 {
		mark = markOf(string(ahead))
	}
	var line string
	if r.csv.Comma == ' ' {
		line = r.peekLine()
	}
	cells, err := r.csv.Read()
	if mark != nil && err != nil {
		return row{}, mark
	}
	if r.limit.N == 0 {
		return row{}, fmt.Errorf("the row after line %d is over %d MiB long; is a quotation mark not closed?", r.line, maxRowBytes>>20)
	}
	if err != nil {
		syntax, ok := errors.AsType[*csv.ParseError](err)
		if !ok {
			return row{}, err
		}
		bad := row{line: r.passed + syntax.StartLine}
		if r.line = r.passed + syntax.Line; r.line > bad.line {
			return bad, ambiguity{fmt.Errorf("%w, and takes in the lines up to %d", errQuoting, r.line)}
		}
		if _, err := r.text.Peek(1); err != nil && errors.Is(syntax.Err, csv.ErrQuote) {
			return bad, ambiguity{fmt.Errorf("%w at the end, so the file may be cut short", errQuoting)}
		}
		return bad, errQuoting
	}
	first, _ := r.csv.FieldPos(0)
	last, _ := r.csv.FieldPos(len(cells) - 1)
	r.line = r.passed + last + strings.Count(cells[len(cells)-1], "\n")
	if r.line > r.passed+first && !r.exported && r.swallowsRows(cells) {
		return row{line: r.passed + first}, ambiguity{fmt.Errorf("%w, and takes in what look like rows, up to line %d; remove it or, if the cell is right, its line ends", errQuoting, r.line)}
	}
	idsQuoted := r.marked
	for i, cell := range cells {
		quoted := false
		if r.marked {
			cell, quoted = unmark(cell)
		}
		idsQuoted = idsQuoted && (quoted || i >= exportIDs)
		if !quoted || i >= exportNames {
			cell = strings.TrimSpace(cell)
		}
		if len(cell) > 2 && strings.HasPrefix(cell, `="`) && strings.HasSuffix(cell, `"`) {
			cell = cell[2 : len(cell)-1]
		}
		cells[i] = cell
	}
	read := row{line: r.passed + first, cells: cells, idsQuoted: idsQuoted, unended: r.end.inMidLine() && r.end.last != '"' && r.text.Buffered() == 0}
	if line != "" && r.line == read.line {
		starts := make([]int, read.width())
		for i := range starts {
			_, column := r.csv.FieldPos(i)
			starts[i] = min(column-1, len(line))
		}
		read.gaps = gapsOf(line, starts)
	}
	return read, nil
}

// peekLine returns the next line that is not empty, or nothing if that does not end within a block.
func (r *rows) peekLine() string {
	for size := 256; size <= blockBytes; size *= 2 {
		ahead, err := r.text.Peek(size) // the decoder gives its error again, to csv
		if line, _, ended := bytes.Cut(bytes.TrimLeft(ahead, "\r\n"), []byte("\n")); ended || err != nil {
			return string(bytes.TrimSuffix(line, []byte("\r")))
		}
	}
	return ""
}

// swallowsRows reports whether a cell of several lines is likelier the rows between two stray quotation marks.
func (r *rows) swallowsRows(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool {
		if !strings.Contains(cell, "\n") || !strings.ContainsRune(cell, r.csv.Comma) {
			return false
		}
		pieces := strings.FieldsFunc(cell, func(c rune) bool { return c == '\n' || c == r.csv.Comma })
		has := func(fits func(string) bool) bool {
			return slices.ContainsFunc(pieces, func(piece string) bool { return fits(strings.TrimSpace(piece)) })
		}
		return has(looksLikeTime) || strings.Count(cell, string(r.csv.Comma)) >= len(cells)-1 && has(isNumber)
	})
}

// visit passes over errors, which the real reading will meet and report.
func (r *rows) visit(visit func(row) (more bool)) (stopped bool) {
	for {
		row, err := r.next()
		if err != nil && !errors.Is(err, errQuoting) {
			return false
		}
		if !row.blank() && !visit(row) {
			return true
		}
	}
}

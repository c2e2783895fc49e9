package csvimport

import (
	"bytes"
	"errors"
	"strings"

	"golang.org/x/text/transform"
)

// What package export writes.
const (
	exportHeader = "feeder,meter,channel,time,value"
	exportNames  = 3
	failureMark  = "ERROR: this answer is cut short"
	partialMark  = "# PARTIAL ANSWER"
)

var (
	errFailedExport  = errors.New("this export failed before its end, so readings are missing from it; export again")
	errPartialExport = errors.New("this export is marked as partial, so readings are missing from it; export again, or delete the marks to import what it has")
)

func (f *file) isEmptyExport() bool {
	return f.complete && string(bytes.TrimSpace(f.head)) == exportHeader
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

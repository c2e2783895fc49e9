package csvimport

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"meterline/internal/base/scratch"
)

// headBytes is how much of a file its layout is worked out from.
const headBytes = 256 << 10

// file is a source of text, as UTF-8, with its head at hand.
type file struct {
	origin
	// endsItsRows means that a last row with no line end was cut.
	endsItsRows bool
	encoding    encoding.Encoding
	text        *bufio.Reader
	// head ends at a line end. It is valid until lastRead is called.
	head     []byte
	complete bool
	// again gives the whole text once more. It is nil for a long pipe, until keep is called.
	again func() io.Reader
	kept  *os.File
}

func openFile(in io.Reader, encodingName string) (*file, error) {
	return openText(in, encodingName, func(start []byte) (origin, bool) { return originOf(start), wasExport(start) })
}

func openText(in io.Reader, encodingName string, identify func(start []byte) (_ origin, endsItsRows bool)) (*file, error) {
	f := &file{encoding: encoding.Nop}
	if raw, ok := in.(interface {
		io.ReaderAt
		io.Seeker
	}); ok {
		if start, err := raw.Seek(0, io.SeekCurrent); err == nil {
			f.again = func() io.Reader { return f.decode(io.NewSectionReader(raw, start, math.MaxInt64-start)) }
		}
	}
	if encodingName != "" {
		var err error
		if f.encoding, err = htmlindex.Get(encodingName); err != nil {
			return nil, fmt.Errorf("--encoding: %q is unknown; try windows-1252 or utf-16le", encodingName)
		}
	}
	buffered := bufio.NewReaderSize(in, blockBytes)
	start, err := buffered.Peek(blockBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.HasPrefix(start, []byte("\ufeff")) && f.encoding != encoding.Nop && f.encoding != unicode.UTF8 {
		return nil, errors.New("--encoding: the file has the byte-order mark of UTF-8; drop the flag")
	}
	f.origin, f.endsItsRows = identify(start)
	f.text = bufio.NewReaderSize(f.decode(buffered), headBytes)
	f.head, err = f.text.Peek(headBytes)
	if f.complete = errors.Is(err, io.EOF); err != nil && !f.complete {
		return nil, err
	}
	switch {
	case bytes.HasPrefix(f.head, []byte("PK\x03\x04")):
		return nil, errors.New("this is a zip archive or a spreadsheet; save it as CSV")
	case bytes.HasPrefix(f.head, []byte("\x1f\x8b")):
		return nil, errors.New("this is a gzip file; unpack it, or pipe it in, with - for its name")
	case bytes.IndexByte(f.head, 0) >= 0 && !f.hasExportHeader:
		return nil, errors.New("the file holds zero bytes, so it is not UTF-8 text; if it is UTF-16, pass --encoding utf-16le")
	case len(bytes.TrimSpace(f.head)) == 0:
		return nil, errors.New("the file is empty")
	}
	if f.complete {
		f.again = func() io.Reader { return bytes.NewReader(f.head) }
		f.head = bytes.Clone(f.head)
	} else {
		f.head = f.head[:bytes.LastIndexByte(f.head, '\n')+1]
	}
	return f, nil
}

// keep copies a pipe to a temporary file, so that it can be read again.
func (f *file) keep() (err error) {
	if f.again != nil {
		return nil
	}
	if f.kept, err = scratch.File(); err == nil {
		_, err = io.Copy(f.kept, f.text)
	}
	if _, ofFile := errors.AsType[*os.PathError](err); ofFile {
		return fmt.Errorf("times with no zone are all checked before any is saved, and for a pipe that takes a temporary file: %w; set TMPDIR to a folder with room", err)
	}
	f.again = func() io.Reader { return io.NewSectionReader(f.kept, 0, math.MaxInt64) }
	f.head, f.text = nil, bufio.NewReader(f.again())
	return err
}

func (f *file) close() {
	if f.kept != nil {
		scratch.Discard(f.kept)
	}
}

func (f *file) decode(in io.Reader) io.Reader {
	if f.endsItsRows {
		in = &wholeRows{endWatch{Reader: in}}
	}
	steps := []transform.Transformer{unicode.BOMOverride(f.encoding.NewDecoder())}
	switch {
	case f.isTable:
		steps = append(steps, plainTable{})
	case f.hasExportHeader:
		steps = append(steps, textFormulas{}, new(quoteMarker))
	default:
		steps = append(steps, textFormulas{})
	}
	return transform.NewReader(bufio.NewReaderSize(in, blockBytes), transform.Chain(append(steps, lineEnds{})...))
}

// textFormulas drops the sign from ="007", which keeps an id's zeros in a spreadsheet but is not CSV.
// In valid CSV, such a quotation mark is followed by another, by a separator or by a line end.
type textFormulas struct{ transform.NopResetter }

func (textFormulas) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	for {
		rest := src[read:]
		sign := bytes.IndexByte(rest, '=')
		if sign < 0 {
			sign = len(rest)
		}
		n := copy(dst[written:], rest[:sign])
		switch written, read, rest = written+n, read+n, rest[n:]; {
		case len(rest) == 0:
			return written, read, nil
		case written == len(dst):
			return written, read, transform.ErrShortDst
		case len(rest) < 3 && !atEOF:
			return written, read, transform.ErrShortSrc
		case len(rest) < 3 || rest[1] != '"' || strings.IndexByte("\",;|:^~ \t\r\n", rest[2]) >= 0:
			dst[written] = '='
			written++
		}
		read++
	}
}

// lineEnds turns a lone carriage return, which encoding/csv does not take for a line end, into a newline.
type lineEnds struct{ transform.NopResetter }

func (lineEnds) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	n := copy(dst, src)
	if n < len(src) {
		err = transform.ErrShortDst
	} else if !atEOF && n > 0 && src[n-1] == '\r' {
		n, err = n-1, transform.ErrShortSrc
	}
	for i := 0; ; i++ {
		skip := bytes.IndexByte(dst[i:n], '\r')
		if skip < 0 {
			return n, n, err
		}
		if i += skip; i+1 == len(src) || src[i+1] != '\n' {
			dst[i] = '\n'
		}
	}
}

func (f *file) writer() origin { return f.origin }

func (f *file) reread(l *layout) rowStream { return f.split(f.again(), l.separator) }

func (f *file) lastRead(l *layout) rowStream { return f.split(f.text, l.separator) }

func (f *file) split(text io.Reader, separator rune) *rows {
	r := newRows(text, separator)
	r.marked, r.exported = f.hasExportHeader, f.isExport
	return r
}

// sample returns the head's rows, but for blank and badly quoted ones.
func (f *file) sample(separator rune) []row {
	var sample []row
	f.split(bytes.NewReader(f.head), separator).visit(func(r row) bool {
		r.cells = slices.Clone(r.cells)
		sample = append(sample, r)
		return true
	})
	return sample
}

// lookAhead visits the whole file if it can be read twice, and else its head.
func (f *file) lookAhead(separator rune, visit func(row) (more bool)) {
	stopped := f.split(bytes.NewReader(f.head), separator).visit(visit)
	if f.again != nil && !stopped && !f.complete {
		f.split(f.again(), separator).visit(visit)
	}
}

package csvimport

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// headBytes is how much of a file its layout is worked out from.
const headBytes = 256 << 10

// file is the input as UTF-8, with its head at hand.
type file struct {
	raw      io.Reader
	encoding encoding.Encoding
	text     *bufio.Reader
	// head ends at a line end. It is valid until rows is called.
	head     []byte
	complete bool
	// isExport means that the first line is the header of our own exports.
	isExport bool
}

func openFile(in io.Reader, encodingName string) (*file, error) {
	f := &file{raw: in, encoding: encoding.Nop}
	if encodingName != "" {
		var err error
		if f.encoding, err = htmlindex.Get(encodingName); err != nil {
			return nil, fmt.Errorf("--encoding: %q is unknown; try windows-1252 or utf-16le", encodingName)
		}
	}
	buffered := bufio.NewReaderSize(in, blockBytes)
	start, err := buffered.Peek(len(exportHeader) + 1)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	f.isExport = string(start) == exportHeader+"\n"
	f.text = bufio.NewReaderSize(f.decode(buffered), headBytes)
	f.head, err = f.text.Peek(headBytes)
	if f.complete = errors.Is(err, io.EOF); err != nil && !f.complete {
		return nil, err
	}
	switch {
	case bytes.HasPrefix(f.head, []byte("PK\x03\x04")):
		return nil, errors.New("this is a zip archive or a spreadsheet; save it as CSV")
	case bytes.HasPrefix(f.head, []byte("\x1f\x8b")):
		return nil, errors.New("this is a gzip file; unpack it, or pipe it to `meterline import -`")
	case bytes.IndexByte(f.head, 0) >= 0 && !f.isExport:
		return nil, errors.New("the file holds zero bytes, so it is not UTF-8 text; if it is UTF-16, pass --encoding utf-16le")
	case len(bytes.TrimSpace(f.head)) == 0:
		return nil, errors.New("the file is empty")
	}
	if !f.complete {
		f.head = f.head[:bytes.LastIndexByte(f.head, '\n')+1]
	}
	return f, nil
}

func (f *file) decode(in io.Reader) io.Reader {
	steps := []transform.Transformer{unicode.BOMOverride(f.encoding.NewDecoder()), textFormulas{}}
	if f.isExport {
		steps = append(steps, new(quoteMarker))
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

func (f *file) rows(separator rune) *rows { return f.split(f.text, separator) }

func (f *file) split(text io.Reader, separator rune) *rows {
	r := newRows(text, separator)
	r.marked = f.isExport
	return r
}

// sample returns the head's rows, but for blank and badly quoted ones.
func (f *file) sample(separator rune) []row {
	var sample []row
	f.split(bytes.NewReader(f.head), separator).visit(func(r row) bool {
		sample = append(sample, row{r.line, append([]string(nil), r.cells...)})
		return true
	})
	return sample
}

// lookAhead visits the whole file if it can be read twice, and else its head.
func (f *file) lookAhead(separator rune, visit func(row) (more bool)) {
	stopped := f.split(bytes.NewReader(f.head), separator).visit(visit)
	if again, ok := f.raw.(io.ReaderAt); ok && !stopped && !f.complete {
		f.split(f.decode(io.NewSectionReader(again, 0, math.MaxInt64)), separator).visit(visit)
	}
}

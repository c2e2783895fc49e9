package csvimport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"strings"
	"unicode/utf8"
)

// block is consecutive rows, and the error that followed them.
type block struct {
	rows    []row
	cells   []string
	err     error
	errLine int
	// plain takes the place of rows if they have no quotes. It passes between cores in a fraction of the bytes.
	plain plainLines
}

type plainLines struct {
	text string
	// ends has the place of each separator and line end.
	ends []uint32
	// line is the one before the first.
	line int
}

func (r *rows) fill(b *block) {
	b.rows, b.cells, b.plain.ends, b.err = b.rows[:0], b.cells[:0], b.plain.ends[:0], nil
	if r.fillPlain(&b.plain) {
		return
	}
	for end := r.csv.InputOffset() + blockBytes; r.csv.InputOffset() < end; {
		next, err := r.next()
		if err != nil {
			b.err, b.errLine = err, next.line
			return
		}
		start := len(b.cells)
		b.cells = append(b.cells, next.cells...)
		next.cells = b.cells[start:]
		b.rows = append(b.rows, next)
	}
}

// fillPlain takes the next lines, unless they have quotes.
func (r *rows) fillPlain(p *plainLines) bool {
	r.limit.N = maxRowBytes
	ahead, _ := r.text.Peek(blockBytes) // the decoder gives its error again, to csv
	ahead = ahead[:bytes.LastIndexByte(ahead, '\n')+1]
	if len(ahead) == 0 || r.csv.Comma == ' ' || r.csv.Comma >= utf8.RuneSelf || bytes.IndexByte(ahead, '"') >= 0 {
		return false
	}
	*p = plainLines{string(ahead), appendEnds(p.ends, ahead, byte(r.csv.Comma)), r.line}
	lines := bytes.Count(ahead, []byte("\n"))
	r.line, r.passed = r.line+lines, r.passed+lines
	_, _ = r.text.Discard(len(ahead)) // they are in the buffer
	return true
}

// appendEnds looks at 64 bytes at a time, with no branch for each, as cells are too short for a search to pay.
func appendEnds(ends []uint32, text []byte, separator byte) []uint32 {
	const each, low = 0x01010101_01010101, 0x7f7f7f7f_7f7f7f7f
	nonZero := func(word uint64) uint64 { return word&low + low | word }
	var padded [64]byte
	for at := 0; at < len(text); at += len(padded) {
		chunk := &padded
		if rest := text[at:]; len(rest) >= len(padded) {
			chunk = (*[64]byte)(rest)
		} else {
			copy(chunk[:], rest)
		}
		var found uint64
		for i := range 8 {
			word := binary.LittleEndian.Uint64(chunk[8*i:])
			tops := ^(nonZero(word^uint64(separator)*each)&nonZero(word^'\n'*each) | low)
			found = found>>8 | tops*0x00020408_10204081&(0xff<<56) // the product lines up the bytes' top bits
		}
		for ; found != 0; found &= found - 1 {
			ends = append(ends, uint32(at+bits.TrailingZeros64(found)))
		}
	}
	return ends
}

// each splits the lines as csv would, and reports whether yield took them all.
func (p *plainLines) each(next *row, yield func(*row, error) bool) bool {
	text, cells, start := p.text, next.cells[:0], uint32(0)
	next.line = p.line
	for _, end := range p.ends {
		cell := text[start:end]
		if cells, start = append(cells, cell), end+1; !isTrim(cell) {
			cells[len(cells)-1] = strings.TrimSpace(cell)
		}
		if text[end] != '\n' {
			continue
		}
		next.line++
		if next.cells = cells; (len(cells) > 1 || cell != "" && cell != "\r") && !yield(next, nil) {
			return false
		}
		cells = cells[:0]
	}
	return true
}

func isTrim(cell string) bool {
	return cell != "" && cell[0]-'!' < '~'-' ' && cell[len(cell)-1]-'!' < '~'-' '
}

// readAhead yields every row, while a second goroutine finds the cells of the next block. A row is valid until the next.
func (r *rows) readAhead(yield func(*row, error) bool) {
	const blocks = 3
	empty, full := make(chan *block, blocks), make(chan *block, blocks)
	defer close(empty)
	for range blocks {
		empty <- new(block)
	}
	go func() {
		for b := range empty {
			r.fill(b)
			last := b.err != nil && !errors.Is(b.err, errQuoting)
			if full <- b; last {
				return
			}
		}
	}()
	var plain row
	for b := range full {
		if !b.plain.each(&plain, yield) {
			return
		}
		for i := range b.rows {
			if !yield(&b.rows[i], nil) {
				return
			}
		}
		if b.err != nil && (errors.Is(b.err, io.EOF) || !yield(&row{line: b.errLine}, b.err) || !errors.Is(b.err, errQuoting)) {
			return
		}
		empty <- b
	}
}

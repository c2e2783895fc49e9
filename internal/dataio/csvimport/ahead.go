package csvimport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"math/bits"
	"strings"
	"sync"
	"unicode/utf8"
)

// block is consecutive rows, and the error that followed them.
type block struct {
	rows    []row
	cells   []string
	err     error
	errLine int
	// plain takes the place of rows if they have no quotes. Another goroutine prepares it, and the draft.
	plain plainLines
	// stored takes their place in Parquet.
	stored   storedRows
	draft    draft
	prepared sync.WaitGroup
}

type plainLines struct {
	text string
	// ends has the place of each separator and line end.
	ends []uint32
	// line is the one before the first.
	line int
}

func (r *rows) fill(b *block, prepare func(*block)) {
	b.rows, b.cells, b.plain.ends, b.err = b.rows[:0], b.cells[:0], b.plain.ends[:0], nil
	if b.draft.end = nil; r.fillPlain(&b.plain) {
		b.prepared.Go(func() {
			b.plain.ends = appendEnds(b.plain.ends, []byte(b.plain.text), byte(r.csv.Comma))
			prepare(b)
		})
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
	p.text, p.line = string(ahead), r.line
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

// all splits the lines as csv would. A row is valid until the next.
func (p *plainLines) all(yield func(*row, error) bool) (more bool) {
	text, next, start := p.text, &row{line: p.line}, uint32(0)
	var cells []string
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

func (b *block) all(yield func(*row, error) bool) {
	if !b.plain.all(yield) || !b.stored.all(yield) {
		return
	}
	for i := range b.rows {
		if !yield(&b.rows[i], nil) {
			return
		}
	}
	if b.err != nil && !errors.Is(b.err, io.EOF) {
		yield(&row{line: b.errLine}, b.err)
	}
}

func (b *block) isLast() bool { return b.err != nil && !errors.Is(b.err, errQuoting) }

func (r *rows) blocks(prepare func(*block)) iter.Seq[*block] {
	return readBlocks(func(b *block) { r.fill(b, prepare) })
}

// readBlocks yields each until the next, while other goroutines fill and prepare later ones.
func readBlocks(fill func(*block)) iter.Seq[*block] {
	return func(yield func(*block) bool) {
		const ahead = 8
		empty, full := make(chan *block, ahead), make(chan *block, ahead)
		defer close(empty)
		for range ahead {
			empty <- new(block)
		}
		go func() {
			defer close(full)
			for b := range empty {
				fill(b)
				if full <- b; b.isLast() {
					return
				}
			}
		}()
		for b := range full {
			if b.prepared.Wait(); !yield(b) {
				return
			}
			empty <- b
		}
	}
}

package csvimport

import (
	"cmp"
	"slices"
)

// Files that were joined, or added to by hand, are padded in blocks. Within a long one, a row is as sound as if that were the whole file.
// But the rows at a seam could be the narrower side's, widened by a split number.

// leastBlock is how many sure rows it takes. Rows that are padded at random seldom have so many of one width together.
const leastBlock = 16

type padBlocks struct {
	// vouched has the lines of the long ones, in order.
	vouched []lineSpan
	current padBlock
}

type lineSpan struct{ first, last int }

// padBlock is consecutive rows with as many pads.
type padBlock struct {
	pads, sure int
	// all has its lines, and inner those from its first sure row to its last.
	all, inner lineSpan
	// The next count unsure rows: before the inner lines, after them, and the most that are together within them.
	leading, trailing, together int
	afterSeam                   bool
}

func (p *padBlocks) add(line, pads int, sure bool) {
	b := &p.current
	if begun := b.all.first > 0; !begun || pads != b.pads {
		p.end(false)
		*b = padBlock{pads: pads, all: lineSpan{first: line}, afterSeam: begun}
	}
	switch b.all.last = line; {
	case !sure:
		b.trailing++
		return
	case b.sure == 0:
		b.inner.first, b.leading = line, b.trailing
	default:
		b.together = max(b.together, b.trailing)
	}
	b.sure, b.inner.last, b.trailing = b.sure+1, line, 0
}

// end takes in the rows at an end of the file, unless they are unlike the rest in being so many.
func (p *padBlocks) end(ofFile bool) {
	b := &p.current
	if b.sure < leastBlock {
		return
	}
	lines := b.inner
	if !b.afterSeam && b.leading <= b.together+1 {
		lines.first = b.all.first
	}
	if ofFile && b.trailing <= b.together+1 {
		lines.last = b.all.last
	}
	p.vouched = append(p.vouched, lines)
}

func (p *padBlocks) vouchFor(line int) bool {
	at, _ := slices.BinarySearchFunc(p.vouched, line, func(s lineSpan, line int) int { return cmp.Compare(s.last, line) })
	return at < len(p.vouched) && p.vouched[at].first <= line
}

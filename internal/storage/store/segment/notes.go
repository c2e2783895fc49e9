package segment

import (
	"bytes"
	"encoding/binary"

	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/figures"
	"meterline/internal/points/run"
)

// A leaf table may end with notes on its pages' blocks: their block.Hours, and then their figures. There they are
// under the leaf's checksum, stay out of the pages that scans send as they lie,
// and are passed over by programs that do not know of them.

// notesWriter gathers one kind for a whole file, since its leaves come last.
type notesWriter struct {
	data []byte
	// ends[i] is where the entries of page i end.
	ends []int
	// entries counts those of the open page, and filled those of them that are not empty.
	entries, filled int
}

// add takes the note, if any, on the given record of the open page.
func (w *notesWriter) add(record int, note []byte) {
	if len(note) == 0 {
		return
	}
	w.data = append(w.data, make([]byte, record-w.entries)...)
	w.data = append(binary.AppendUvarint(w.data, uint64(len(note))), note...)
	w.entries, w.filled = record+1, w.filled+1
}

func (w *notesWriter) closePage() { w.ends, w.entries, w.filled = append(w.ends, len(w.data)), 0, 0 }

func (w *notesWriter) start(page int) int {
	if page == 0 {
		return 0
	}
	return w.ends[page-1]
}

func (w *notesWriter) appendPages(dst []byte, lo, hi int) []byte {
	for _, end := range w.ends[lo:hi] {
		dst = order.AppendUint32(dst, uint32(end-w.start(lo)))
	}
	return append(dst, w.data[w.start(lo):w.start(hi)]...)
}

// notesOfBlocks has both kinds.
type notesOfBlocks struct {
	hours   notesWriter
	figures figuresWriter
	scratch []byte
}

func (n *notesOfBlocks) add(record int, b block.Block) {
	n.scratch = b.AppendHours(n.scratch[:0])
	n.hours.add(record, n.scratch)
	n.figures.queueBlock(record, b)
}

func (n *notesOfBlocks) closePage(records int, oneSeries bool) {
	n.hours.closePage()
	n.figures.queuePageEnd(records, oneSeries)
}

// appendTrailer appends nothing if the pages lo <= i < hi have no notes.
func (n *notesOfBlocks) appendTrailer(dst []byte, lo, hi int) []byte {
	if n.figures.start(lo) < n.figures.start(hi) {
		return n.figures.appendPages(n.hours.appendPages(dst, lo, hi), lo, hi)
	} else if n.hours.start(lo) < n.hours.start(hi) {
		return n.hours.appendPages(dst, lo, hi)
	}
	return dst
}

// pageNotes is the entries of one kind on a page's blocks that are yet to be read.
type pageNotes []byte

// notes returns page i's entries of the kind that begins at an offset in a leaf's names, and where the next kind begins.
func (t *table) notes(ends int64, i int) (_ pageNotes, next int64) {
	data := ends + 4*int64(t.len())
	if data >= int64(len(t.names)) {
		return nil, data
	}
	endOf := func(page int) int64 { return data + int64(order.Uint32(t.names[ends+4*int64(page):])) }
	start, end, next := data, endOf(i), endOf(t.len()-1)
	if i > 0 {
		start = endOf(i - 1)
	}
	if start > end || end > int64(len(t.names)) {
		return nil, next
	}
	return t.names[start:end], next
}

func (t *table) namesEnd() int64 { return int64(order.Uint32(t.entries[len(t.entries)-4:])) }

func (t *table) hours(i int) pageNotes {
	hours, _ := t.notes(t.namesEnd(), i)
	return hours
}

func (t *table) figures(i int) (_ pageNotes, all bool) {
	_, next := t.notes(t.namesEnd(), i)
	if notes, _ := t.notes(next, i); len(notes) > 0 {
		return notes[:len(notes)-1], notes[len(notes)-1] == describesAll
	}
	return nil, false
}

// next returns the entry of the page's next block, or nil.
func (p *pageNotes) next() []byte {
	if len(*p) == 0 {
		return nil
	}
	return p.cut()
}

func (p *pageNotes) cut() (note []byte) {
	size, width := binary.Uvarint(*p)
	if width <= 0 || size > uint64(len(*p)-width) {
		*p = nil
		return nil
	}
	if end := width + int(size); size > 0 {
		note = (*p)[width:end]
	}
	*p = (*p)[width+int(size):]
	return note
}

// standIns returns the notes that may be given in place of a page's blocks, if it has any.
func (c *Cursor) standIns(leaf *table, i int) (notes pageNotes, areFigures bool) {
	if c.FiguresFirst {
		if notes, all := leaf.figures(i); all {
			return notes, true
		}
	}
	if c.HoursFirst && bytes.Equal(leaf.series(i), leaf.series(i+1)) {
		return leaf.hours(i), false
	}
	return nil, false
}

func (c *Cursor) mayGoUnread(leaf *table, i int) bool {
	notes, _ := c.standIns(leaf, i)
	return len(notes) > 0
}

func extentOf(note []byte, isFigures bool) (count int, first, last int64) {
	if isFigures {
		return figures.Extent(note)
	}
	return block.Hours(note).Extent()
}

// leaveUnread starts on page i without opening it, if it holds one series and notes stand in for all its blocks.
func (c *Cursor) leaveUnread(i int) bool {
	notes, areFigures := c.standIns(&c.leaf, i)
	c.ahead = c.ahead[:0]
	for len(notes) > 0 {
		count, first, last := extentOf(notes.cut(), areFigures)
		if c.ahead = append(c.ahead, unreadBlock{count, first, last}); count == 0 {
			break
		}
	}
	if n := len(c.ahead); n == 0 || c.ahead[n-1].count == 0 || c.ahead[n-1].last != c.leaf.maxTime(i) {
		c.ahead = c.ahead[:0]
		return false
	}
	c.leftUnread++
	c.page, c.records, c.unread, c.run.Series = nil, chunk.Reader{}, 0, c.leaf.series(i)
	c.beginNotes(i)
	c.from, c.to = c.sel.Window(c.run.Series)
	return true
}

// unreadBlock is what a note says of its block.
type unreadBlock struct {
	count       int
	first, last int64
}

func (c *Cursor) beginNotes(page int) {
	if c.hours, c.figures = c.leaf.hours(page), nil; c.FiguresFirst {
		c.figures, _ = c.leaf.figures(page)
	}
}

// nextUnread moves to the next block of a page that is unread, and reports whether that is selected.
func (c *Cursor) nextUnread() bool {
	r, b := &c.run, c.ahead[c.unread]
	r.Hours, r.Figures, r.Block, r.Record, r.Source = c.hours.next(), c.figures.next(), nil, nil, (*source)(c)
	r.First, r.Last = b.first, b.last
	c.unread++
	return c.from < c.to && r.First < c.to && r.Last >= c.from
}

// source is a Cursor whose last run is of an unread page.
type source Cursor

func (s *source) Count() int { return s.ahead[s.unread-1].count }

func (s *source) Keep() run.Source {
	return &keptBlock{index: s.index, file: s.file, series: s.run.Series, sequel: (*Cursor)(s).afterAll(), time: s.run.Last, count: s.Count()}
}

// Block checks the page as any read does, and the cursor goes on from there.
func (s *source) Block() (found block.Block, _ error) {
	c := (*Cursor)(s)
	c.reading = true
	given, i := c.unread, c.next-1
	c.readAfterAll++
	c.openPage(i)
	c.from, c.to = c.sel.Window(c.run.Series)
	for ; given > 0 && c.err == nil && c.records.Next(); given-- {
		found = c.records.Block()
		c.hours.next()
		c.figures.next()
	}
	// Damage outside the selection is passed over, but a block that straddles its edge may lie in it.
	if c.err == nil && (given > 0 || c.suspect && found.Verify() != nil) {
		c.damaged(c.leaf.span(i))
	}
	if c.reading = false; c.err != nil {
		return nil, c.err
	}
	return found, nil
}

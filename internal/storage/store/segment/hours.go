package segment

import (
	"bytes"
	"encoding/binary"

	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
)

// A leaf table may end with the block.Hours of its pages' blocks. There they are
// under the leaf's checksum, stay out of the pages that scans send as they lie,
// and are passed over by programs that do not know of them.

// hoursWriter gathers the hours of a whole file, since its leaves come last.
type hoursWriter struct {
	data []byte
	// ends[i] is where the entries of page i end.
	ends []int
	// entries counts those of the open page.
	entries int
	scratch []byte
}

// add takes the given record of the open page.
func (w *hoursWriter) add(record int, b block.Block) {
	if w.scratch = b.AppendHours(w.scratch[:0]); len(w.scratch) == 0 {
		return
	}
	w.data = append(w.data, make([]byte, record-w.entries)...)
	w.data = append(binary.AppendUvarint(w.data, uint64(len(w.scratch))), w.scratch...)
	w.entries = record + 1
}

func (w *hoursWriter) closePage() { w.ends, w.entries = append(w.ends, len(w.data)), 0 }

// appendTrailer appends nothing if the pages lo <= i < hi have no hours.
func (w *hoursWriter) appendTrailer(dst []byte, lo, hi int) []byte {
	start := 0
	if lo > 0 {
		start = w.ends[lo-1]
	}
	if start == w.ends[hi-1] {
		return dst
	}
	for _, end := range w.ends[lo:hi] {
		dst = order.AppendUint32(dst, uint32(end-start))
	}
	return append(dst, w.data[start:w.ends[hi-1]]...)
}

// pageHours is the entries of a page's blocks that are yet to be read.
type pageHours []byte

// hours returns the entries of a leaf table's page i.
func (t *table) hours(i int) pageHours {
	ends := int64(order.Uint32(t.entries[len(t.entries)-4:]))
	data := ends + 4*int64(t.len())
	if data >= int64(len(t.names)) {
		return nil
	}
	start, end := data, data+int64(order.Uint32(t.names[ends+4*int64(i):]))
	if i > 0 {
		start += int64(order.Uint32(t.names[ends+4*int64(i-1):]))
	}
	if start > end || end > int64(len(t.names)) {
		return nil
	}
	return t.names[start:end]
}

// next returns the hours of the page's next block, or nil.
func (p *pageHours) next() block.Hours {
	if len(*p) == 0 {
		return nil
	}
	return p.cut()
}

func (p *pageHours) cut() (hours block.Hours) {
	size, width := binary.Uvarint(*p)
	if width <= 0 || size > uint64(len(*p)-width) {
		*p = nil
		return nil
	}
	if end := width + int(size); size > 0 {
		hours = block.Hours((*p)[width:end])
	}
	*p = (*p)[width+int(size):]
	return hours
}

func (t *table) mayGoUnread(i int) bool {
	return len(t.hours(i)) > 0 && bytes.Equal(t.series(i), t.series(i+1))
}

// leaveUnread starts on page i without opening it, if it holds one series and all its blocks have hours.
func (c *Cursor) leaveUnread(i int) bool {
	if !c.leaf.mayGoUnread(i) {
		return false
	}
	hours := c.leaf.hours(i)
	var last int64
	for rest := hours; len(rest) > 0; {
		var count int
		if count, _, last = rest.cut().Extent(); count == 0 {
			return false
		}
	}
	if last != c.leaf.maxTime(i) {
		return false
	}
	c.leftUnread++
	c.page, c.records, c.hours = nil, chunk.Reader{}, nil
	c.run.Series, c.ahead, c.unread = c.leaf.series(i), hours, 0
	c.from, c.to = c.sel.Window(c.run.Series)
	return true
}

// nextUnread moves to the next block of a page that is unread, and reports whether that is selected.
func (c *Cursor) nextUnread() bool {
	r := &c.run
	r.Hours, r.Block, r.Record, r.Source = c.ahead.cut(), nil, nil, (*source)(c)
	_, r.First, r.Last = r.Hours.Extent()
	c.unread++
	return c.from < c.to && r.First < c.to && r.Last >= c.from
}

// source is a Cursor whose last run is of an unread page.
type source Cursor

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

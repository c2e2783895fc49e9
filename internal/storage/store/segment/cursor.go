package segment

import (
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/storage/store/prefetch"
)

// Cursor is a run.Cursor over the blocks of one file that meet a selection.
// It checks every table and page before it uses a byte of it. Blocks are whole,
// so they may stick out of the selection.
type Cursor struct {
	// HoursFirst, set after Reset, leaves a page unread until a run is asked for its block, if stored hours describe all of it.
	HoursFirst bool
	// FiguresFirst does the same for stored figures, and gives them with every run that has them.
	FiguresFirst bool
	// Lead, set after Reset, may end it early.
	Lead *run.Lead

	index *Index
	file  Mapping
	sel   keys.Selection
	start keys.Key
	// endings are those of the selected channels, if sifts is set.
	endings chunk.Endings
	sifts   bool

	leaf           table
	leafBytes      []byte
	nextLeaf, next int // in the root, and the next page in leaf

	// The leaves before the one and the pages below the offset have been fetched. Unless allAhead, pages with notes were left out.
	leavesAhead int
	pagesAhead  int64
	allAhead    bool
	// leftUnread counts the pages whose notes were given in their place, and readAfterAll those of them that were opened.
	leftUnread, readAfterAll int
	// sequel is shared with the cursors of kept blocks, for which isKept is set.
	sequel  *sequel
	isKept  bool
	fetched int // the page that the processor was last asked for

	page           []byte
	pageSum        uint32 // as it was when the page was opened
	records        chunk.Reader
	hours, figures pageNotes
	// unread counts the runs given so far of a page that has not been opened, and ahead has all its blocks.
	unread  int
	ahead   []unreadBlock
	suspect bool // the page failed its checksum, and only its sound blocks count
	inside  bool // the page's series all lie strictly inside the selection

	from, to int64 // the window of run.Series
	run      run.Run
	done     bool
	reading  bool
	err      error
}

// Reset starts a read of file, whose index is x.
func (c *Cursor) Reset(x *Index, file Mapping, sel keys.Selection) {
	start := startOf(sel)
	*c = Cursor{index: x, file: file, sel: sel, start: start, nextLeaf: x.root.search(start)}
	c.endings, c.sifts = chunk.EndingsOf(sel.Channels)
}

// Err implements run.Cursor. Bad bytes give a *DamageError.
func (c *Cursor) Err() error { return c.err }

// Fault returns the damage to report if a memory fault struck while this
// cursor was reading, and nil if it was not reading.
func (c *Cursor) Fault() *DamageError {
	if !c.reading {
		return nil
	}
	// The leaf table may be what faults, so only the root is safe to ask.
	return &DamageError{c.index.Outline, c.index.root.span(c.nextLeaf - 1)}
}

// Unchanged reports whether the bytes that c is in the middle of are still
// those that it checked. During a pause the system may have dropped them from
// memory, to read them again from a disk that has since gone bad.
func (c *Cursor) Unchanged() bool {
	if c.done || c.page == nil && c.unread == 0 {
		return true
	}
	return (c.page == nil || checksum(c.page) == c.pageSum) && checksum(c.leafBytes) == c.index.root.sum(c.nextLeaf-1)
}

// Next implements run.Cursor.
func (c *Cursor) Next() *run.Run {
	c.reading = true
	r := c.nextRun()
	c.reading = false
	return r
}

func (c *Cursor) nextRun() *run.Run {
	for !c.done {
		if c.unread < len(c.ahead) {
			if c.nextUnread() {
				return &c.run
			}
			continue
		}
		left := len(c.records.Rest())
		if c.sifts && len(c.hours)+len(c.figures) == 0 {
			c.records.PassOver(&c.endings)
		}
		at := len(c.page) - len(c.records.Rest())
		if !c.records.Next() {
			if c.records.Err() != nil {
				c.damaged(c.leaf.span(c.next - 1))
			} else {
				c.nextPage()
			}
			continue
		}
		b, record := c.records.Block(), c.page[at:len(c.page)-len(c.records.Rest())]
		c.run.Hours, c.run.Figures = c.hours.next(), c.figures.next()
		if len(record) > len(b)+1 {
			c.run.Series = c.records.Series()
			if !c.inside {
				c.from, c.to = c.sel.Window(c.run.Series)
				c.done = c.from == c.to && string(c.run.Series) > c.sel.Span.End.Series
			} else if c.from, c.to = c.sel.From, c.sel.To; !c.sel.Admits(c.run.Series) {
				c.to = c.from
			}
		}
		if c.Lead.Ends(c.run.Series, left-len(c.records.Rest())) {
			c.done = true
			break
		}
		if c.from == c.to || c.suspect && b.Verify() != nil {
			continue
		}
		if first, last := b.Times(); first < c.to && last >= c.from {
			c.run.First, c.run.Last, c.run.Block, c.run.Record, c.run.Source = first, last, b, record, nil
			return &c.run
		}
	}
	return nil
}

func (c *Cursor) damaged(span keys.Span) {
	c.done, c.err = true, &DamageError{c.index.Outline, span}
}

func (c *Cursor) nextPage() {
	if !c.seek() {
		return
	}
	if c.next++; !c.HoursFirst && !c.FiguresFirst || !c.leaveUnread(c.next-1) {
		c.openPage(c.next - 1)
	}
}

// seek moves c.next to the next wanted page, if there is one.
func (c *Cursor) seek() bool {
	for !c.done {
		if c.next >= c.leaf.len() {
			c.openLeaf()
		} else if c.done = !c.leaf.before(c.next, c.sel.Span.End); !c.done && c.leaf.wanted(c.next, &c.sel) {
			return true
		} else {
			c.next++
		}
	}
	return false
}

func (c *Cursor) openLeaf() {
	root, i := &c.index.root, c.nextLeaf
	if c.done = i == root.len() || !root.before(i, c.sel.Span.End); c.done {
		return
	}
	c.nextLeaf++
	if !root.wanted(i, &c.sel) {
		return
	}
	c.awaitLeaf(i)
	encoded := root.extent(i, c.file.Bytes)
	leaf, ok := parseTable(encoded)
	if !ok || checksum(encoded) != root.sum(i) {
		c.damaged(root.span(i))
		return
	}
	c.leaf, c.leafBytes, c.next = leaf, encoded, 0
	if root.before(i, c.start) {
		c.next = leaf.search(c.start)
	}
}

func (c *Cursor) openPage(i int) {
	c.awaitPage(i)
	c.unread, c.ahead = 0, c.ahead[:0]
	c.page = c.leaf.extent(i, c.file.Bytes)
	c.records = chunk.NewReader(c.page)
	c.beginNotes(i)
	c.inside = string(c.leaf.series(i)) > c.sel.Span.Start.Series && string(c.leaf.series(i+1)) < c.sel.Span.End.Series
	// A checksum waits for memory most of the time, unless that was asked for a page earlier.
	if i != c.fetched {
		prefetch.Slice(c.page)
	}
	if c.fetched = i + 1; c.fetched < c.leaf.len() && c.leaf.offset(c.fetched) < c.pagesAhead {
		prefetch.Slice(c.leaf.extent(c.fetched, c.file.Bytes))
	}
	c.pageSum = checksum(c.page)
	if c.suspect = c.page == nil || c.pageSum != c.leaf.sum(i); !c.suspect {
		return
	}
	c.hours, c.figures = nil, nil // the records may not be the ones that were counted
	for _, span := range diagnose(c.page, c.leaf.span(i), uint32(c.leaf.extra(i))) {
		if span.Overlaps(c.sel.Span) {
			c.damaged(span)
			return
		}
	}
}

// diagnose narrows the damage in a page that failed its checksum. If the names
// and lengths are intact, only the blocks that fail their own checksums are lost.
func diagnose(page []byte, whole keys.Span, frameSum uint32) []keys.Span {
	var lost []keys.Span
	var frames []byte
	previous, open := whole.Start, false
	records := chunk.NewReader(page)
	for rest := page; records.Next(); rest = records.Rest() {
		b, series := records.Block(), string(records.Series())
		frames = addFrame(frames, rest[:len(rest)-len(records.Rest())-len(b)], len(b))
		if b.Verify() != nil {
			own := keys.Span{Start: keys.First(series), End: keys.First(series + "\x00")}
			lost, open = append(lost, own.Intersect(keys.Span{Start: previous, End: whole.End})), true
			continue
		}
		first, last := b.Times()
		for i := len(lost) - 1; open && i >= 0 && lost[i].Start.Series == series; i-- {
			lost[i] = lost[i].Intersect(keys.Span{Start: whole.Start, End: keys.Key{Series: series, Time: first}})
		}
		previous, open = keys.Key{Series: series, Time: last}.Next(), false
	}
	if records.Err() != nil || checksum(frames) != frameSum || len(lost) == 0 {
		return []keys.Span{whole}
	}
	return lost
}

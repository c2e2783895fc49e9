package segment

import (
	"bytes"
	"cmp"
	"slices"

	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// TileCursor is Cursor for a tiled file. It reads one band at a time, and in that every selected slice side by side.
type TileCursor struct {
	// Lead is as for Cursor.
	Lead *run.Lead

	index *Index
	file  Mapping
	sel   keys.Selection

	// band is the open one, if there are lanes. Those before bandsAhead have been fetched.
	band, nextBand, bandsAhead int
	// trusted is a band whose cells were checked a moment ago, or -1.
	trusted int
	lanes   []lane
	lane    int // the first that may still hold run.Series
	wishes  []cell

	from, to int64 // the window of run.Series
	run      run.Run
	done     bool
	reading  bool
	err      error
}

// lane is a cell, and the first of its records that has not been given.
type lane struct {
	cell    []byte
	sum     uint32
	records chunk.Reader
	record  []byte // nil at the end
}

func (l *lane) advance() {
	at := len(l.cell) - len(l.records.Rest())
	if l.record = nil; l.records.Next() {
		l.record = l.cell[at : len(l.cell)-len(l.records.Rest())]
	}
}

// Reset starts a read of file, whose index is x. It keeps c's memory.
func (c *TileCursor) Reset(x *Index, file Mapping, sel keys.Selection) {
	clear(c.lanes)
	*c = TileCursor{index: x, file: file, sel: sel, trusted: -1, lanes: c.lanes[:0], wishes: c.wishes}
	if x != nil {
		c.nextBand = x.root.search(startOf(sel))
	}
}

// Skip is Reset for the same times, and keys further on. In the same file, it does not check the open band again.
func (c *TileCursor) Skip(x *Index, file Mapping, sel keys.Selection) {
	band, open := c.band, c.index == x && len(c.lanes) > 0 && c.err == nil
	if c.Reset(x, file, sel); open {
		c.trusted, c.bandsAhead = band, band+1
	}
}

// Err implements run.Cursor. Bad bytes give a *DamageError.
func (c *TileCursor) Err() error { return c.err }

// Fault is as for Cursor.
func (c *TileCursor) Fault() *DamageError {
	if !c.reading {
		return nil
	}
	return &DamageError{c.index.Outline, c.index.root.span(c.band)}
}

// Unchanged is as for Cursor.
func (c *TileCursor) Unchanged() bool {
	return !slices.ContainsFunc(c.lanes, func(l lane) bool { return checksum(l.cell) != l.sum })
}

// Next implements run.Cursor.
func (c *TileCursor) Next() *run.Run {
	c.reading = true
	r := c.nextRun()
	c.reading = false
	return r
}

func (c *TileCursor) nextRun() *run.Run {
	for !c.done {
		for c.lane < len(c.lanes) {
			l := &c.lanes[c.lane]
			if l.record == nil || !bytes.Equal(l.records.Series(), c.run.Series) {
				c.lane++
				continue
			}
			b, record := l.records.Block(), l.record
			if c.done = c.Lead.Ends(c.run.Series, len(record)); c.done {
				return nil
			}
			if l.advance(); c.from == c.to {
				continue
			}
			if first, last := b.Times(); first < c.to && last >= c.from {
				c.run.First, c.run.Last, c.run.Block, c.run.Record = first, last, b, record
				return &c.run
			}
		}
		c.nextSeries()
	}
	return nil
}

// nextSeries moves to the least series that is left in the band, or else opens the next band.
func (c *TileCursor) nextSeries() {
	var least []byte
	for i := range c.lanes {
		if l := &c.lanes[i]; l.records.Err() != nil {
			c.damaged()
			return
		} else if l.record != nil && (least == nil || bytes.Compare(l.records.Series(), least) < 0) {
			least = l.records.Series()
		}
	}
	if least == nil {
		c.openBand()
		return
	}
	c.run.Series, c.lane = least, 0
	c.from, c.to = c.sel.Window(least)
	c.done = c.from == c.to && string(least) > c.sel.Span.End.Series
}

func (c *TileCursor) damaged() {
	c.done, c.err = true, &DamageError{c.index.Outline, c.index.root.span(c.band)}
}

// seek moves nextBand to the next wanted one, if there is any.
func (c *TileCursor) seek() bool {
	for root := &c.index.root; c.nextBand < root.len() && root.before(c.nextBand, c.sel.Span.End); c.nextBand++ {
		if root.wanted(c.nextBand, &c.sel) {
			return true
		}
	}
	return false
}

func (c *TileCursor) openBand() {
	if c.done = !c.seek(); c.done {
		return
	}
	if c.file.Pager != nil && c.nextBand >= c.bandsAhead {
		c.WantPages()
		c.file.Pager.Fetch()
		c.file.grow()
	}
	c.band, c.nextBand, c.lanes = c.nextBand, c.nextBand+1, c.lanes[:0]
	for i, end := c.index.cellsBetween(c.band, c.sel.From, c.sel.To); i < end; i++ {
		place := c.index.cell(i)
		if place.size == 0 {
			continue
		}
		if place.offset+place.size > int64(len(c.file.Bytes)) {
			c.damaged()
			return
		}
		l := lane{cell: c.file.Bytes[place.offset : place.offset+place.size], sum: place.sum}
		if c.band != c.trusted && checksum(l.cell) != l.sum {
			c.damaged()
			return
		}
		l.records = chunk.NewReader(l.cell)
		for l.advance(); l.record != nil && string(l.records.Series()) < c.sel.Span.Start.Series; {
			l.advance()
		}
		c.lanes = append(c.lanes, l)
	}
	c.lane = len(c.lanes)
}

// bandsTogether are fetched at once, so that a long read is not made of single cells.
// They are counted from the file's start, since such a read begins anew for each reply.
const bandsTogether = 4

// WantTables has nothing to do.
func (*TileCursor) WantTables() {}

// WantPages is as for Cursor.
func (c *TileCursor) WantPages() {
	if c.file.Pager == nil || !c.seek() || c.nextBand < c.bandsAhead {
		return
	}
	root, band, bytes := &c.index.root, c.nextBand, int64(0)
	for c.wishes = c.wishes[:0]; band < root.len() && root.before(band, c.sel.Span.End); band++ {
		if bytes > c.file.Ahead && (band%bandsTogether == 0 || c.file.Ahead == 0) {
			break
		}
		if !root.wanted(band, &c.sel) {
			continue
		}
		for i, end := c.index.cellsBetween(band, c.sel.From, c.sel.To); i < end; i++ {
			place := c.index.cell(i)
			c.wishes, bytes = append(c.wishes, place), bytes+place.size
		}
	}
	c.bandsAhead = band
	slices.SortFunc(c.wishes, func(a, b cell) int { return cmp.Compare(a.offset, b.offset) })
	w := wishes{file: &c.file}
	for _, place := range c.wishes {
		w.add(place.offset, place.offset+place.size)
	}
	w.send()
}

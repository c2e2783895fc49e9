package head

import (
	"slices"
	"unsafe"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/storage/store/prefetch"
)

// Cursor is a run.Cursor over a head's points that meet a selection. It sees
// at least what was applied before Reset. It copies a few streams at a time
// under the lock, and decodes them outside it.
type Cursor struct {
	// Encode asks for every run as a block, made for speed and not for size,
	// which later cursors may then reuse.
	Encode bool
	// Newest lets it leave out any point but a series' last.
	Newest bool
	// Lead, set after Reset, may end it early.
	Lead *run.Lead

	head *Head
	sel  keys.Selection

	resume []byte // the least series not yet copied
	done   bool
	copied []copiedStream
	next   int
	arena  arena

	room *looseRoom
	// spare is unused memory for blocks. None is reused, as a block must outlive the next call.
	spare   []byte
	touched ref
	tail    run.Run
	runs    []run.Run // of the current series
	chains  []run.Slice
	inputs  []run.Cursor
	merger  run.Merger
	series  run.Cursor // over the current series, or nil
}

type copiedStream struct {
	name []byte
	id   id
	stream
}

// Reset starts a read of h, and keeps c's memory. A nil h only lets go of the last head.
func (c *Cursor) Reset(h *Head, sel keys.Selection) {
	clear(c.copied)
	clear(c.runs[:cap(c.runs)])
	clear(c.chains[:cap(c.chains)])
	c.merger.Reset(nil, 0, 0)
	c.tail, c.Lead = run.Run{}, nil
	c.head, c.sel, c.done, c.series, c.arena = h, sel, h == nil, nil, arena{}
	c.resume, c.copied, c.next = append(c.resume[:0], sel.Span.Start.Series...), c.copied[:0], 0
}

// Err implements run.Cursor.
func (c *Cursor) Err() error { return c.merger.Err() }

// Next implements run.Cursor.
func (c *Cursor) Next() *run.Run {
	for {
		if c.series != nil {
			if r := c.series.Next(); r != nil || c.Err() != nil {
				return r
			}
			c.series = nil
		}
		switch {
		case c.next < len(c.copied):
			c.next++
			if r := c.openSeries(c.next - 1); r != nil {
				return r
			}
		case c.done:
			return nil
		case c.Lead.Ends(c.resume, lockedSeries*int(unsafe.Sizeof(copiedStream{}))):
			c.done = true
		default:
			c.copyStreams()
			c.warm()
		}
	}
}

func (c *Cursor) copyStreams() {
	h, t := c.head, c.head.table
	t.mu.RLock()
	defer t.mu.RUnlock()
	clear(c.copied)
	c.copied, c.next, c.arena = c.copied[:0], 0, h.arena
	var some bool
	c.resume, some = c.sel.SkipFrom(c.resume)
	if c.done = !some || h.minTime >= c.sel.To || h.maxTime < c.sel.From; c.done {
		return
	}
	p, end := t.seek(c.resume), targetOf([]byte(c.sel.Span.End.Series)).high
	for visited := 0; ; visited, p.at = visited+1, p.at+1 {
		e := t.order.entryAt(&p)
		if c.done = e == nil || e.high >= end && string(t.name(e.id)) > c.sel.Span.End.Series; c.done {
			return
		}
		if visited == lockedSeries {
			c.resume = append(c.resume[:0], t.name(e.id)...)
			return
		}
		if s := h.stream(e.id); s != nil && !s.empty() {
			c.copied = append(c.copied, copiedStream{t.name(e.id), e.id, *s})
		}
	}
}

// warm loads the copied streams' latest spills side by side, so that the cache misses overlap.
func (c *Cursor) warm() {
	var links [lockedSeries]ref
	for i := range c.copied {
		s := &c.copied[i]
		if links[i] = s.spilled; s.sealed != 0 {
			prefetch.Slice(c.arena.at(s.sealed)[:linkBytes+1])
		}
	}
	depth := 2
	if c.sel.From == keys.MinTime && !c.Newest {
		depth = maxLoose
	}
	for more := ref(1); more != 0 && depth > 0; depth-- {
		more = 0
		for i, link := range links[:len(c.copied)] {
			if link != 0 {
				spill := c.arena.at(link)
				links[i] = ref(words.Uint32(spill))
				more, c.touched = more|links[i], c.touched+ref(spill[linkBytes+tokenBytes-1])
			}
		}
	}
}

// openSeries returns the only run of a copied stream, or else sets c.series if it has any.
func (c *Cursor) openSeries(i int) *run.Run {
	s, from, to := &c.copied[i], c.sel.From, c.sel.To
	if i == 0 || i == len(c.copied)-1 || c.sel.Sifts() {
		from, to = c.sel.Window(s.name)
	}
	if from >= to {
		return nil
	}
	if c.Newest && s.count > 0 && s.newest < to {
		from = max(from, s.newest)
	}
	hasTail := s.count > 0 && s.newest >= from
	if hasTail {
		if c.Encode {
			c.cachedTail(s, from)
		} else {
			c.looseTail(s, from)
		}
		hasTail = c.tail.First < to
	}
	if s.sealed == 0 && hasTail {
		return &c.tail
	}
	c.runs = appendSealed(c.runs[:0], &c.arena, s.sealed, s.name, from, to)
	slices.Reverse(c.runs)
	if hasTail {
		c.runs = append(c.runs, c.tail)
	}
	c.chainRuns(from, to)
	return nil
}

// looseTail sets c.tail to the loose points from a time on. There must be some.
func (c *Cursor) looseTail(s *copiedStream, from int64) {
	if c.room == nil {
		c.room = new(looseRoom)
	}
	points := s.decode(&c.arena, from, c.room)
	n, t := len(points.times), &c.tail
	t.Series, t.First, t.Last, t.Block, t.Times, t.Values = s.name, points.times[0], s.newest, nil, nil, nil
	if !c.Encode && (n >= block.QuickPoints || c.Newest) {
		t.Times, t.Values = points.times, points.form.floats(points.numbers)
		return
	}
	if need := block.QuickRoom(n); cap(c.spare) < need {
		c.spare = make([]byte, 0, max(spareBytes, need))
	}
	b, quick := c.spare, false
	if points.form != formBits {
		b, quick = block.AppendQuick(b, points.times, points.numbers, points.form.decimal())
	}
	if !quick {
		b = block.Append(b, points.times, points.form.floats(points.numbers))
	}
	t.Block, c.spare = b[:len(b):len(b)], b[len(b):]
}

const spareBytes = 16 << 10

// chainRuns cuts the runs, which are in order of arrival, into ascending
// chains, and merges those if there are several.
func (c *Cursor) chainRuns(from, to int64) {
	c.chains, c.inputs = c.chains[:0], c.inputs[:0]
	start := 0
	for i := range c.runs {
		if i+1 == len(c.runs) || c.runs[i+1].First <= c.runs[i].Last {
			c.chains, start = append(c.chains, c.runs[start:i+1]), i+1
		}
	}
	for i := range c.chains {
		c.inputs = append(c.inputs, &c.chains[i])
	}
	if len(c.inputs) == 1 {
		c.series = c.inputs[0]
	} else if len(c.inputs) > 1 {
		c.merger.Reset(c.inputs, from, to)
		c.series = &c.merger
	}
}

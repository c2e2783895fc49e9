package head

import (
	"slices"

	"meterline/internal/keys"
	"meterline/internal/store/run"
)

// Cursor is a run.Cursor over a head's points that meet a selection. It sees
// at least what was applied before Reset. It copies a few streams at a time
// under the lock, and decodes them outside it.
type Cursor struct {
	// Encode asks for every run as a block, which later cursors may then reuse.
	Encode bool

	head *Head
	sel  keys.Selection

	resume []byte // the least series not yet copied
	done   bool
	copied []copiedStream
	next   int
	arena  arena

	room    run.Points
	encoded []byte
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
	clear(c.copied[:cap(c.copied)])
	clear(c.runs[:cap(c.runs)])
	clear(c.chains[:cap(c.chains)])
	c.merger.Reset(nil, 0, 0)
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
			c.openSeries(&c.copied[c.next])
			c.next++
		case c.done:
			return nil
		default:
			c.copyStreams()
		}
	}
}

func (c *Cursor) copyStreams() {
	h, t := c.head, c.head.table
	t.mu.RLock()
	defer t.mu.RUnlock()
	c.copied, c.next, c.arena = c.copied[:0], 0, h.arena
	if c.done = h.minTime >= c.sel.To || h.maxTime < c.sel.From; c.done {
		return
	}
	p := t.seek(c.resume)
	for visited := 0; ; visited, p.at = visited+1, p.at+1 {
		i := t.idAt(&p)
		if c.done = i == none || string(t.name(i)) > c.sel.Span.End.Series; c.done {
			return
		}
		if visited == lockedSeries {
			c.resume = append(c.resume[:0], t.name(i)...)
			return
		}
		if s := h.stream(i); s != nil && !s.empty() {
			c.copied = append(c.copied, copiedStream{t.name(i), i, *s})
		}
	}
}

func (c *Cursor) openSeries(s *copiedStream) {
	from, to := c.sel.Window(s.name)
	if from == to {
		return
	}
	c.runs = c.runs[:0]
	for at := s.sealed; at != 0; {
		b, earlier := sealedBlock(&c.arena, at)
		if r := run.OfBlock(s.name, b); r.First < to && r.Last >= from {
			c.runs = append(c.runs, r)
		}
		at = earlier
	}
	slices.Reverse(c.runs)
	if s.count > 0 && s.newest >= from {
		var tail run.Run
		if c.Encode {
			tail = c.cachedTail(s, from)
		} else {
			tail = c.looseTail(s, from)
		}
		if tail.First < to {
			c.runs = append(c.runs, tail)
		}
	}
	c.chainRuns(from, to)
}

// looseTail returns the loose points from a time on. There must be some.
func (c *Cursor) looseTail(s *copiedStream, from int64) run.Run {
	if c.room.Times == nil {
		c.room = looseRoom()
	}
	loose := s.decode(&c.arena, from, c.room)
	loose = loose.Between(from, keys.MaxTime)
	return run.OfPoints(s.name, loose.Times, loose.Values)
}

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

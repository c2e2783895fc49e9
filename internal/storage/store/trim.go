package store

import (
	"bytes"
	"errors"

	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

const (
	// One excerpt may take 1/excerptShare of the memory for all.
	excerptShare = 4
	// A block of at least wholePoints goes into a page as it is, unless much of it lies outside the window.
	wholePoints = 64
	// runsPerYield take a few hundredths of a millisecond to cut.
	runsPerYield = 16
)

var errNoRoom = errors.New("no room for the excerpt")

// makePages reads part of an excerpt. It returns nil if that fails, for whatever
// reason: the plain scan that follows will meet anything that matters. yield and waiter may be nil.
func (s *Store) makePages(x *excerpt, span keys.Span, yield func(), waiter Waiter) []*page {
	sel, limit := x.sel, s.engine.options.ExcerptBytes
	sel.Span = span
	sc := s.startScan(x.view, sel, everyLayer)
	if sc == nil {
		return nil
	}
	defer sc.Close()
	sc.SetWaiter(waiter)
	room := min(limit/excerptShare, limit-s.engine.excerptBytes.Load())
	t := trimmer{from: sel.From, to: sel.To, pageBytes: s.engine.options.PageBytes, pages: []*page{{span: span}}}
	err := sc.reader.guard(func() error {
		for i, r := 1, sc.reader.runs.Next(); r != nil; i, r = i+1, sc.reader.runs.Next() {
			if i%runsPerYield == 0 && yield != nil {
				yield()
			}
			if err := t.add(r); err != nil {
				return err
			}
			if int64(t.bytes+len(t.chunk)) > room {
				return errNoRoom
			}
		}
		return sc.reader.runs.Err()
	})
	if err != nil {
		return nil
	}
	return t.finish()
}

// trimmer makes pages that hold little more than a window, in as few blocks as it
// can. A plain scan sends a stored hour for the sake of five minutes, since cutting
// it would cost more than sending it. For an answer that is sent many times, it pays.
type trimmer struct {
	from, to  int64
	pageBytes int

	pages []*page
	bytes int    // in all but the last page
	chunk []byte // of the last page

	series           []byte
	named            bool // chunk's last record is of series
	pending, decoded run.Points
}

func (t *trimmer) add(r *run.Run) error {
	if !bytes.Equal(r.Series, t.series) {
		if t.encodePending(); len(t.chunk) >= t.pageBytes {
			t.beginPage(keys.First(string(r.Series)))
		}
		t.series, t.named = append(t.series[:0], r.Series...), false
	}
	inside := uint64(min(r.Last, t.to-1) - max(r.First, t.from))
	if r.Block != nil && r.Count() >= wholePoints && inside >= uint64(r.Last-r.First)/4*3 {
		t.encodePending()
		t.beginRecord(r.Count())
		t.chunk = append(t.chunk, r.Block...)
		return nil
	}
	t.decoded.Reset()
	if err := t.decoded.Append(r); err != nil {
		return err
	}
	wanted := t.decoded.Between(t.from, t.to)
	if len(t.pending.Times)+len(wanted.Times) > block.MaxPoints {
		t.encodePending()
	}
	return t.pending.Append(&run.Run{Times: wanted.Times, Values: wanted.Values})
}

func (t *trimmer) beginRecord(points int) {
	name := t.series
	if t.named {
		name = nil
	}
	p := t.pages[len(t.pages)-1]
	t.chunk, t.named, p.points, p.runs = chunk.AppendHeader(t.chunk, name), true, p.points+points, p.runs+1
}

func (t *trimmer) encodePending() {
	if n := len(t.pending.Times); n > 0 {
		t.beginRecord(n)
		t.chunk = block.Append(t.chunk, t.pending.Times, t.pending.Values)
		t.pending.Reset()
	}
}

func (t *trimmer) beginPage(at keys.Key) {
	last := t.pages[len(t.pages)-1]
	t.pages = append(t.pages, &page{span: keys.Span{Start: at, End: last.span.End}})
	last.span.End, last.chunk = at, bytes.Clone(t.chunk)
	t.bytes, t.chunk = t.bytes+len(t.chunk), t.chunk[:0]
}

// finish joins a short last page to the one before, or else a page that kept growing would shed scraps.
func (t *trimmer) finish() []*page {
	t.encodePending()
	n := len(t.pages) - 1
	last := t.pages[n]
	if n == 0 || len(t.chunk) >= t.pageBytes/2 {
		last.chunk = bytes.Clone(t.chunk)
		return t.pages
	}
	p := t.pages[n-1]
	p.span.End, p.chunk, p.points, p.runs = last.span.End, append(p.chunk, t.chunk...), p.points+last.points, p.runs+last.runs
	return t.pages[:n]
}

// sample draws the first key of one of a page's blocks, for the load's samples.
func (p *page) sample(load *loadSampler) (series []byte, time int64, ok bool) {
	chosen := 0
	for next := 0; next < p.runs; next = load.nextCandidate(chosen) {
		chosen = next
	}
	records := chunk.NewReader(p.chunk)
	for range chosen + 1 {
		if !records.Next() {
			return nil, 0, false
		}
	}
	time, _ = records.Block().Times()
	return records.Series(), time, true
}

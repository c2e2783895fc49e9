package store

import (
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// In an outage, thousands of clients ask for the last minutes of one feeder. A
// store keeps such an answer ready, as an excerpt: pages of chunk that tile the
// span. Two things let it be shared.
//
// No two "last five minutes" are the same, so windows are rounded outward to a
// grid. Blocks may always stick out of a selection, and the client cuts them.
//
// Readings never stop, so a write spoils only the pages that it lands in, and the
// next scan makes those again. Apply marks them before it returns, and so before
// any read check that needs the write can end. A scan of an excerpt therefore sees
// all that a plain one would be sure to. Any other change makes a new view, whose
// scans do not find the excerpts of the old.

const (
	// AgeEvery is how often Engine.Age should be called.
	AgeEvery = time.Second

	maxExcerpts = 64 // a store
	// The grid is at most a sixteenth of the window, and at most 17 s.
	gridShareBits, maxGridBits = 4, 34
	// A window is recent unless it ends this long before the store's present.
	// Older ones are mostly whole blocks in files, which are sent with no copy.
	recentFor = time.Minute
	// Sending keptRunsPerRead runs of an excerpt costs about as much as reading one.
	keptRunsPerRead = 8
)

// excerpts are a store's, including those that have not yet been asked for often enough to be made.
type excerpts struct {
	// inUse spares the writes to most stores the lock.
	inUse atomic.Bool
	// mu guards all, the marked fields of each, and their pages' stale flags. It is never held across disk work.
	mu  sync.Mutex
	all []*excerpt
}

type excerpt struct {
	view *view
	sel  keys.Selection

	// Guarded by excerpts.mu.
	// making is set while one scan passes over the pages to bring them up to date, and closed after that. passes counts those that have begun.
	making chan struct{}
	passes int
	asks   int     // since the last Age
	pages  []*page // replaced, never changed
	bytes  int64
	// unfit means that it is not recent, is too large, or could not be read.
	unfit bool
}

// page is a chunk with all that its excerpt selects in a span.
type page struct {
	span         keys.Span
	chunk        []byte
	points, runs int
	stale        bool
}

// onGrid widens a selection's window to the grid.
func onGrid(sel keys.Selection) keys.Selection {
	mask := int64(1)<<min(max(bits.Len64(uint64(sel.To-sel.From))-1-gridShareBits, 0), maxGridBits) - 1
	sel.From &^= mask
	if last := (sel.To - 1) | mask; last < keys.MaxTime {
		sel.To = last + 1
	} else {
		sel.To = keys.MaxTime
	}
	return sel
}

// recentPages returns up-to-date pages that hold all of the scan's selection, or nil if it is to be read in the plain way.
func (sc *Scan) recentPages() []*page {
	s, sel := sc.store, sc.reader.sel
	if sel.From >= sel.To || sel.Span.Empty() || keys.OneMeter(sel.Span) || s.pinned {
		return nil
	}
	x := s.excerpts.ask(sc.view, onGrid(sel), s.engine.options.ShareAfter)
	if x == nil {
		return nil
	}
	// A pass that begins after this scan did has all that the scan must see. So this waits for two at most.
	for enough := s.excerpts.nextPass(x); ; {
		pages, making, mine := s.excerpts.claim(x, enough)
		switch {
		case mine:
			return s.refresh(x, sc.yield, sc.reader.fetcher.waiter)
		case making == nil:
			return pages
		}
		sc.standAside(func() { <-making })
	}
}

// refresh makes the pass that its caller has claimed. One is enough: a page that goes stale behind it has a write that came later.
func (s *Store) refresh(x *excerpt, yield func(), waiter Waiter) []*page {
	defer s.excerpts.endPass(x)
	for next := 0; ; {
		pages, from, to := s.excerpts.takeStale(x, next)
		if from == to {
			return pages
		}
		fresh := s.makePages(x, keys.Span{Start: pages[from].span.Start, End: pages[to-1].span.End}, yield, waiter)
		s.engine.excerptBytes.Add(s.excerpts.replace(x, from, to, fresh))
		next = from + len(fresh)
	}
}

func (xs *excerpts) nextPass(x *excerpt) int {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	return x.passes + 1
}

// claim returns pages that are as new as a given pass would make them. Otherwise it returns a pass to wait for, or begins the caller's own.
func (xs *excerpts) claim(x *excerpt, enough int) (pages []*page, making <-chan struct{}, mine bool) {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	switch {
	case x.making != nil && x.passes <= enough:
		return nil, x.making, false
	case x.passes >= enough || !slices.ContainsFunc(x.pages, func(p *page) bool { return p.stale }):
		return x.pages, nil, false
	}
	x.making = make(chan struct{})
	x.passes++
	return nil, nil, true
}

func (xs *excerpts) endPass(x *excerpt) {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	close(x.making)
	x.making = nil
}

// ask counts a scan, and returns its excerpt if it is to have one.
func (xs *excerpts) ask(v *view, sel keys.Selection, shareAfter int) *excerpt {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	at := slices.IndexFunc(xs.all, func(x *excerpt) bool {
		return x.view == v && x.sel.From == sel.From && x.sel.To == sel.To && x.sel.Span == sel.Span && slices.Equal(x.sel.Channels, sel.Channels)
	})
	if at < 0 {
		if at = len(xs.all); at == maxExcerpts {
			return nil
		}
		xs.all = append(xs.all, &excerpt{view: v, sel: sel})
	}
	x := xs.all[at]
	if x.asks++; x.pages == nil && !x.unfit && x.asks >= shareAfter {
		if x.unfit = apart(sel.To, v.present(), recentFor); !x.unfit {
			x.pages = []*page{{span: sel.Span, stale: true}}
			xs.inUse.Store(true)
		}
	}
	if x.pages == nil {
		return nil
	}
	return x
}

func (v *view) present() int64 {
	if v.head.Series() == 0 {
		return v.clock.now
	}
	return max(v.clock.now, v.head.Present())
}

// takeStale finds the first stretch of stale pages from next on. It clears their
// flags, so that a write during their making shows.
func (xs *excerpts) takeStale(x *excerpt, next int) (pages []*page, from, to int) {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	for from = next; from < len(x.pages) && !x.pages[from].stale; {
		from++
	}
	for to = from; to < len(x.pages) && x.pages[to].stale; to++ {
		x.pages[to].stale = false
	}
	return x.pages, from, to
}

// replace puts fresh pages in place of some, or with none gives the excerpt up. It returns the bytes gained.
func (xs *excerpts) replace(x *excerpt, from, to int, fresh []*page) int64 {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	before := x.bytes
	if fresh == nil {
		x.pages, x.bytes, x.unfit = nil, 0, true
		return -before
	}
	for _, old := range x.pages[from:to] {
		x.bytes -= int64(len(old.chunk))
		for _, p := range fresh {
			p.stale = p.stale || old.stale && old.span.Overlaps(p.span)
		}
	}
	for _, p := range fresh {
		x.bytes += int64(len(p.chunk))
	}
	x.pages = slices.Concat(x.pages[:from], fresh, x.pages[to:])
	return x.bytes - before
}

// spoil marks the pages that a batch lands in. The batch must be in the head already.
func (xs *excerpts) spoil(b batch.Batch) {
	if !xs.inUse.Load() {
		return
	}
	xs.mu.Lock()
	defer xs.mu.Unlock()
	b.Walk(func(readings []batch.Reading) {
		first, last := readings[0].Key().Series(), readings[len(readings)-1].Key().Series()
		for _, x := range xs.all {
			if !x.meets(first, last) {
				continue
			}
			for i := range readings {
				x.spoil(readings[i].Key().Series(), readings[i].Time, readings[i].Time)
			}
		}
	}, func(series []byte, times []int64, _ []float64) {
		for _, x := range xs.all {
			x.spoil(series, times[0], times[len(times)-1])
		}
	})
}

// meets reports whether x may have pages for some series from first to last.
func (x *excerpt) meets(first, last []byte) bool {
	return x.pages != nil && string(last) >= x.sel.Span.Start.Series && string(first) <= x.sel.Span.End.Series
}

func (x *excerpt) spoil(series []byte, first, last int64) {
	if last >= x.sel.From && first < x.sel.To && x.meets(series, series) {
		// Every page but the first begins where a series does.
		later := x.pages[1:]
		x.pages[sort.Search(len(later), func(i int) bool { return later[i].span.Start.Series > string(series) })].stale = true
	}
}

// Age forgets the excerpts that are no longer much asked for, and the changes that are over a store's share. It notes which stores are at rest.
func (e *Engine) Age() {
	var bytes int64
	for _, s := range e.Stores() {
		s.ageArrangement()
		s.ageDeletions()
		s.ageFilter()
		s.ageRoster()
		s.lookUps.age()
		bytes += s.excerpts.age(s.view.Load(), e.options.ShareAfter/2)
	}
	e.excerptBytes.Store(bytes)
	e.shareChanges()
}

// ExcerptBytes returns the memory that ready answers take.
func (e *Engine) ExcerptBytes() int64 { return e.excerptBytes.Load() }

func (xs *excerpts) age(current *view, leastAsks int) (bytes int64) {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	xs.all = slices.DeleteFunc(xs.all, func(x *excerpt) bool { return x.view != current || x.asks < leastAsks })
	inUse := false
	for _, x := range xs.all {
		x.asks, bytes, inUse = 0, bytes+x.bytes, inUse || x.pages != nil
	}
	xs.inUse.Store(inUse)
	return bytes
}

// nextPages is Next for a scan that has an excerpt.
func (sc *Scan) nextPages() Piece {
	b := &sc.builder
	b.reset()
	piece, n := Piece{Covered: sc.pages[0].span}, 0
	drawn, drawAt := sc.pages[0], 0
	for size := 0; n < len(sc.pages) && size < sc.pieceBytes; n++ {
		p := sc.pages[n]
		if n == drawAt {
			drawn, drawAt = p, sc.store.load.nextCandidate(n)
		}
		b.parts, size = append(b.parts, p.chunk), size+len(p.chunk)
		piece.Covered.End, piece.Points, piece.Runs = p.span.End, piece.Points+p.points, piece.Runs+p.runs
	}
	if series, time, ok := drawn.sample(&sc.store.load); ok {
		sc.store.load.addRead(series, time, piece.Points)
	}
	sc.pages = sc.pages[n:]
	piece.Parts, piece.Runs, piece.Last = b.parts, piece.Runs/keptRunsPerRead, len(sc.pages) == 0
	return piece
}

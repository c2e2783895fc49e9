package store

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// Piece is one step of a scan.
type Piece struct {
	// Parts, put together, are one chunk. They are valid until the scan's next
	// call, and may be mapped from a file.
	Parts [][]byte
	// Covered is the keys that this piece answers for. A scan's pieces tile its span.
	Covered keys.Span
	// Points counts whole blocks, which may stick out of the selected times.
	Points int
	// Returned is about how many of them the reader asked for. A digest returns none.
	Returned int
	// Runs counts the blocks and stretches of loose points that were read.
	Runs int
	Last bool
}

// Scan reads a selection in key order. It sees at least all that was applied
// before it began, whatever then happens to the store. It must be closed.
type Scan struct {
	store *Store
	span  keys.Span
	// pieceBytes is the size at which a piece ends.
	pieceBytes int
	// The store's view and index when the scan began.
	view    *view
	through uint64
	// pages is what is left to send, if the scan reads an excerpt.
	pages []*page
	// yield and aside may be nil.
	yield func()
	aside Waiter
	// calling is set while the scan makes a roll call.
	calling *calling
	part    *Hole
	shape   Shape
	err     error
	*scanMemory
}

// scanMemory is the part of a Scan that is reused.
type scanMemory struct {
	reader  reader
	builder pieceBuilder
	next    *run.Run // read, but left for the next piece
	covered keys.Key
}

var scanPool = sync.Pool{New: func() any { return new(scanMemory) }}

// Scan starts a read of sel, clipped to the store's span. It returns
// ErrNotCovered if sel does not start in the span, and ErrHole if it meets a hole.
func (s *Store) Scan(sel keys.Selection) (*Scan, error) {
	for {
		through := s.caughtUp()
		v := s.view.Load()
		if v.dropped || !v.span.Contains(sel.Span.Start) {
			return nil, ErrNotCovered
		}
		clipped := sel
		clipped.Span = sel.Span.Intersect(v.span)
		for _, h := range v.holes {
			if h.meets(&clipped) {
				return nil, fmt.Errorf("%w: %s", ErrHole, h.Span)
			}
		}
		if sc := s.startScan(v, clipped, everyLayer); sc != nil {
			sc.view, sc.through = v, through
			return sc, nil
		}
	}
}

// startScan returns nil if v has been replaced and some of its files have gone.
// It reads the head, and the layers that are wanted for the writes which they answer for.
func (s *Store) startScan(v *view, sel keys.Selection, wanted func(since, through uint64) bool) *Scan {
	if sel.Span.Empty() {
		sel.Span.End = sel.Span.Start
	}
	m := scanPool.Get().(*scanMemory)
	sc := &Scan{span: sel.Span, pieceBytes: s.engine.options.PieceBytes, scanMemory: m}
	r := &m.reader
	r.engine, r.sel, r.deletions, m.covered = s.engine, sel.Indexed(), v.deletions, sel.Span.Start
	for _, l := range v.layersFrom(sel.From) {
		if l.meets(&sel) && wanted(l.since, l.through) && !r.hold(l) {
			sc.Close()
			return nil
		}
	}
	if v.head.Series() > 0 {
		r.live = layer{head: v.head, span: v.span, asOf: v.checkpoint}
		r.hold(&r.live)
	}
	sc.store = s
	return sc
}

func everyLayer(_, _ uint64) bool { return true }

// Span returns the keys that the scan answers for.
func (sc *Scan) Span() keys.Span { return sc.span }

// SetWaiter has every wait for the disk run through w.
func (sc *Scan) SetWaiter(w Waiter) { sc.reader.fetcher.waiter = w }

// SetYield has yield called often while a piece is made. One of thousands of short series takes several milliseconds.
// A wait for another scan runs through aside.
func (sc *Scan) SetYield(yield func(), aside Waiter) { sc.yield, sc.aside = yield, aside }

// standAside must not keep a turn at the cores, which the scan that it waits for may need.
func (sc *Scan) standAside(wait func()) {
	if sc.aside != nil {
		sc.aside(wait)
	} else {
		sc.reader.fetcher.aside(wait)
	}
}

// LimitPieces ends later pieces at the given size, if that is less than usual.
func (sc *Scan) LimitPieces(bytes int) {
	sc.pieceBytes = min(sc.reader.engine.options.PieceBytes, bytes)
}

// Unpaused says that the last piece was made only a moment ago, so the next need
// not check again the pages that the scan is in the middle of.
func (sc *Scan) Unpaused() { sc.reader.unpaused = true }

// Next returns the next piece, or io.EOF after the last. If it finds damaged
// data the error is ErrHole, and the store has gained that hole.
func (sc *Scan) Next() (Piece, error) {
	if sc.err == nil && sc.pages == nil && sc.view != nil && !sc.reader.started {
		sc.pages = sc.recentPages()
	}
	if sc.err != nil || sc.pages == nil {
		return sc.nextPiece(nil)
	}
	piece := sc.nextPages()
	if piece.Last {
		sc.err = io.EOF
	}
	return piece, nil
}

func (sc *Scan) nextPiece(d Digester) (Piece, error) {
	if sc.err != nil {
		return Piece{}, sc.err
	}
	var piece Piece
	sc.reader.reach = sc.reader.engine.options.ReachBytes
	if sc.err = sc.reader.guard(func() error { return sc.fill(&piece, d) }); sc.err != nil {
		return Piece{}, sc.err
	}
	if piece.Last {
		sc.err = io.EOF
	}
	return piece, nil
}

// fill lays out the next runs as a chunk, or as d's digest if there is a d.
func (sc *Scan) fill(piece *Piece, d Digester) (err error) {
	b, r := &sc.builder, &sc.reader
	if b.reset(); d != nil {
		d.Begin(sc.covered)
	}
	var sample run.Run
	sampleAt := -1
	if sc.store != nil {
		sampleAt = 0
	}
	if err := sc.resume(); err != nil {
		return err
	}
	var returned tally
	i := 0
	// A series that a digest cuts costs more to send, so that goes on to its end if that is near.
	var digested []byte
	for size := 0; sc.next != nil && (size < sc.pieceBytes || size < sc.pieceBytes+sc.pieceBytes/8 && bytes.Equal(sc.next.Series, digested)); i++ {
		if (i%64 == 63 || d != nil && i%4 == 3) && sc.yield != nil { // a digest decodes each point
			sc.yield()
		}
		if i == sampleAt {
			sample, sampleAt = *sc.next, sc.store.load.nextCandidate(i)
		}
		if d == nil {
			if err := b.addWithin(sc.next, &r.sel); err != nil {
				return err
			}
			returned.add(sc.next, sc.next.Count(), &r.sel)
			size, sc.next = b.bytes, r.next()
			continue
		}
		b.points, digested = b.points+sc.next.Count(), append(digested[:0], sc.next.Series...)
		if size, err = sc.digest(d); err != nil {
			return err
		}
	}
	if err := r.runs.Err(); err != nil {
		return err
	}
	if sample.Series != nil {
		sc.store.load.addRead(sample.Series, sample.First, b.points)
	}
	end := sc.span.End
	if sc.next != nil {
		if end = sc.next.Key(); digested != nil && !bytes.Equal(sc.next.Series, digested) {
			end.Time = keys.MinTime
		}
	} else if series := r.leash.End(); series != nil && keys.First(string(series)).Less(end) {
		end = keys.First(string(series))
	}
	if d != nil {
		body, err := d.End(end)
		if err != nil {
			return err
		}
		b.parts = append(b.parts, body)
	}
	*piece = Piece{Parts: b.finish(), Covered: keys.Span{Start: sc.covered, End: end}, Points: b.points, Returned: returned.points, Runs: i, Last: sc.next == nil && end == sc.span.End}
	sc.covered = end
	return nil
}

// resume reads the first run of a piece, unless the last piece left it.
func (sc *Scan) resume() (err error) {
	r := &sc.reader
	switch {
	case sc.covered == sc.span.Start && sc.next == nil:
		sc.next = r.next()
	case sc.next == nil:
		sc.next, err = r.restartAt(r.leash.End())
	default:
		r.leash.Allow(r.reach)
	}
	return err
}

// Close releases the scan's files and its last piece. It may be called again.
func (sc *Scan) Close() {
	m := sc.scanMemory
	if m == nil {
		return
	}
	if sc.store != nil && m.reader.runs == &m.reader.merger {
		sc.store.chargeWaste(&m.reader)
	}
	sc.calling.end(m.reader.engine)
	m.reader.close()
	m.builder.reset()
	m.next = nil
	scanPool.Put(m)
	sc.scanMemory, sc.err = nil, ErrClosed
}

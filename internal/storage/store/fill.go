package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// ErrHoleGone reports that a Filler's hole was filled by another, or left the store.
var ErrHoleGone = errors.New("the hole being filled is no longer there")

// Filler closes a hole with history from another keeper's ScanForCopy. One
// goroutine uses it, and it waits for the disk. It must be closed.
type Filler struct {
	store   *Store
	retired uint64 // at its start
	// hole is the part that is being filled, and later has those that are put off, the next one last.
	hole  Hole
	shape Shape
	later []Hole
	// piece has the history of pending, in files that are not yet finished.
	piece   *filledPiece
	pending keys.Span
	runs    []run.Run
	closed  bool
	// LeavesOpen is for a Need with Scraps: the points are added, and the hole stays.
	LeavesOpen bool
	// OneWindow is for a Salvage, whose source was chosen for the first part alone.
	OneWindow bool
}

// filledPiece is what a Filler has taken since it last made its progress durable.
type filledPiece struct {
	packer *packer
	bytes  int64
	// latest has the last time of each series, of which the last is series.
	latest []int64
	series []byte
}

// Fill starts to fill h from its first key. The history goes under all that
// was applied after h.Through, and over all that was applied before.
func (s *Store) Fill(h Hole) *Filler {
	f := &Filler{store: s, retired: s.view.Load().retired}
	f.begin(h)
	return f
}

func (f *Filler) begin(part Hole) {
	f.hole, f.pending = part, keys.Span{Start: part.Span.Start, End: part.Span.Start}
}

// Need returns what to ask another keeper for next. Its span is empty at the end.
func (f *Filler) Need() Need {
	return Need{Hole: f.hole.within(around(f.pending)[1]), Retired: f.retired, Applied: f.store.through.Load()}
}

// Need returns what to ask another keeper about a hole.
func (s *Store) Need(h Hole) Need {
	return Need{Hole: h, Retired: s.view.Load().retired, Applied: s.through.Load()}
}

// Expect says which part of Need the next chunks answer for, and its shape if the source has told it.
// The filler goes on from there with those writes alone: to the part's earlier times, and then to later keys.
func (f *Filler) Expect(part Hole, shape Shape) error {
	rest := f.Need().Hole
	if part.empty() || part.intersect(rest) != part {
		return fmt.Errorf("copy of %s is not of what was asked for", part.Span)
	}
	if f.shape = shape; part == rest {
		return nil
	}
	if err := f.commit(); err != nil {
		return err
	}
	all := part
	if !f.OneWindow {
		all.From = rest.From
	}
	laterKeys := all.over(keys.Span{Start: part.Span.End, End: rest.Span.End})
	f.later = slices.DeleteFunc(append(f.later, laterKeys, all.between(keys.MinTime, part.From)), Hole.empty)
	f.begin(part)
	return nil
}

// Add takes the chunk that answers for covered, which must start where the
// last one ended. It does not keep the chunk. After it has refused one, Close still
// saves the progress so far.
func (f *Filler) Add(data []byte, covered keys.Span) error {
	if f.closed {
		return ErrClosed
	}
	if covered.Start != f.pending.End || covered.End.Less(covered.Start) {
		return fmt.Errorf("copy of %s does not continue from %s", covered, f.pending.End)
	}
	wanted := covered.Intersect(f.hole.Span)
	if err := f.readRuns(data, keys.All(wanted)); err != nil {
		return fmt.Errorf("copy of %s: %w", covered, err)
	}
	if err := f.write(wanted); err != nil {
		f.abandon()
		return err
	}
	f.pending.End = covered.End
	goesOn := f.Need().Span.Empty() && len(f.later) > 0
	if !goesOn && !f.isFull() {
		return nil
	}
	err := f.commit()
	if last := len(f.later) - 1; goesOn && err == nil {
		f.begin(f.later[last])
		f.later = f.later[:last]
	}
	return err
}

// readRuns checks a chunk, and lists its blocks of the wanted series.
func (f *Filler) readRuns(data []byte, wanted keys.Selection) error {
	f.runs = emptied(f.runs)
	records := chunk.NewReader(data)
	var before run.Run
	for records.Next() {
		if err := records.Block().Verify(); err != nil {
			return err
		}
		r := run.OfBlock(records.Series(), records.Block())
		if place := bytes.Compare(r.Series, before.Series); place < 0 || place == 0 && r.First <= before.Last {
			return fmt.Errorf("the block at %s is out of order", r.Key())
		}
		if from, to := wanted.Window(r.Series); from < to {
			f.runs = append(f.runs, r)
		}
		before = r
	}
	return records.Err()
}

// write gives f.runs to the piece.
func (f *Filler) write(wanted keys.Span) error {
	s, e := f.store, f.store.engine
	v := s.view.Load()
	// No purge would find the files of a store that has gone.
	if v.dropped {
		return ErrHoleGone
	}
	all := run.Slice(f.runs)
	// Blocks are sent whole, and their other times may have later values that were not.
	otherTimes := []*keys.Selection{{Span: wanted, From: keys.MinTime, To: f.hole.From}, {Span: wanted, From: f.hole.To, To: keys.MaxTime}}
	runs := run.Clip(run.Except(&all, otherTimes), wanted)
	for r := runs.Next(); r != nil; r = runs.Next() {
		if f.piece == nil {
			if err := e.failed(); err != nil {
				return err
			}
			var first filledPiece
			for i := range f.runs {
				first.note(&f.runs[i])
			}
			f.piece = &filledPiece{packer: e.newPacker(s.layout(first.advance(v.clock)).keeping(f.shape), contents{bytes: f.shape.Bytes})}
		}
		f.piece.note(r)
		if err := f.piece.packer.add(r); err != nil {
			return f.check(err)
		}
	}
	if err := runs.Err(); err != nil || f.piece == nil {
		return err
	}
	return e.check(f.piece.packer.pause())
}

func (p *filledPiece) note(r *run.Run) {
	if !bytes.Equal(r.Series, p.series) {
		p.series, p.latest = append(p.series[:0], r.Series...), append(p.latest, 0)
	}
	p.latest[len(p.latest)-1] = r.Last
	p.bytes += int64(len(r.Series) + max(len(r.Block), len(r.Times)))
}

// advance returns the clock once the piece has been seen. Most pieces are of the past, and must not draw it there.
func (p *filledPiece) advance(c clock) clock {
	median := slices.Sorted(slices.Values(p.latest))[(len(p.latest)-1)/2]
	if c.voters > 0 && median < c.now {
		return c
	}
	return c.observe(median, int64(len(p.latest)))
}

// A wide window of the source may be dozens here. A piece then has FillBytes for each filesPerFill of them, up to maxFills times.
const filesPerFill, maxFills = 8, 8

func (f *Filler) isFull() bool {
	p := f.piece
	if p == nil {
		return false
	}
	fills := min(max(len(p.packer.outputs)/filesPerFill, 1), maxFills)
	return p.bytes >= int64(fills)*f.store.engine.options.FillBytes
}

// abandon goes back to the last progress that is durable.
func (f *Filler) abandon() {
	if f.piece != nil {
		f.piece.packer.abandon()
	}
	f.piece, f.pending.End = nil, f.pending.Start
}

// Close makes all that was added durable. If a split or skip of the store is
// still waiting for its flush, that happens with the flush.
func (f *Filler) Close() error {
	if f.closed {
		return nil
	}
	f.closed = true
	return f.commit()
}

func (f *Filler) commit() (err error) {
	defer f.abandon()
	e, filled := f.store.engine, f.hole.within(f.pending)
	if filled.Span.Empty() {
		f.pending.Start = f.pending.End
		return nil
	}
	if err := e.failed(); err != nil {
		return err
	}
	if !f.store.view.Load().lacks(filled) {
		return ErrHoleGone
	}
	var files []*file
	if f.piece != nil {
		if files, err = f.piece.packer.finish(); err != nil {
			return f.check(err)
		}
	}
	err = f.install(filled, files)
	releaseFiles(files)
	if err != nil {
		return err
	}
	f.pending.Start = f.pending.End
	return e.saveOrLeaveToFlush()
}

// check keeps a source's block that cannot be decoded from counting as a failure of this disk.
func (f *Filler) check(err error) error {
	if errors.Is(err, block.ErrCorrupt) {
		return err
	}
	return f.store.engine.check(err)
}

func (f *Filler) install(filled Hole, files []*file) error {
	s := f.store
	s.engine.mu.Lock()
	defer s.engine.mu.Unlock()
	v := s.view.Load().edit()
	if !v.lacks(filled) || v.retired != f.retired {
		return ErrHoleGone
	}
	filled.Span = filled.Span.Intersect(v.span)
	v.insert(layersOf(files, filled, filled.Through), filled.Through)
	if !f.LeavesOpen {
		v.closeHoles(filled)
	}
	s.arrangement.idleAges.Store(0)
	if f.piece != nil {
		v.clock = f.piece.advance(v.clock)
	}
	s.change(v)
	return nil
}

// lacks reports whether v has a hole that filled would shrink, and in whose place it belongs.
func (v *view) lacks(filled Hole) bool {
	return slices.ContainsFunc(v.holes, func(h Hole) bool {
		return h.Through >= filled.Through && h.overlaps(filled)
	})
}

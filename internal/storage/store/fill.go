package store

import (
	"errors"
	"fmt"
	"slices"

	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/storage/store/head"
)

// ErrHoleGone reports that a Filler's hole was filled by another, or left the store.
var ErrHoleGone = errors.New("the hole being filled is no longer there")

// Filler closes a hole with history from another keeper's ScanForCopy. One
// goroutine uses it, and it waits for the disk.
type Filler struct {
	store   *Store
	hole    Hole
	retired uint64 // at its start
	// buffer holds the history of pending, which is not yet in files.
	buffer  *head.Head
	pending keys.Span
	runs    []run.Run
	closed  bool
	// LeavesOpen is for a Need with Scraps: the points are added, and the hole stays.
	LeavesOpen bool
}

// Fill starts to fill h from its first key. The history goes under all that
// was applied after h.Through, and over all that was applied before.
func (s *Store) Fill(h Hole) *Filler {
	return &Filler{store: s, hole: h, retired: s.view.Load().retired, buffer: s.engine.newHead(), pending: keys.Span{Start: h.Span.Start, End: h.Span.Start}}
}

// Need returns what to ask another keeper for next.
func (f *Filler) Need() Need {
	return Need{Hole: f.hole.within(around(f.pending)[1]), Retired: f.retired, Applied: f.store.through.Load()}
}

// Need returns what to ask another keeper about a hole.
func (s *Store) Need(h Hole) Need {
	return Need{Hole: h, Retired: s.view.Load().retired, Applied: s.through.Load()}
}

// Expect says which part of Need the next chunks answer for. The filler goes on from there with those writes and times alone.
func (f *Filler) Expect(part Hole) error {
	rest := f.Need().Hole
	if part.empty() || part.intersect(rest) != part {
		return fmt.Errorf("copy of %s is not of what was asked for", part.Span)
	}
	if part.Span.End = rest.Span.End; part == rest {
		return nil
	}
	if err := f.commit(); err != nil {
		return err
	}
	f.hole, f.pending = part, keys.Span{Start: part.Span.Start, End: part.Span.Start}
	return nil
}

// Add takes the chunk that answers for covered, which must start where the
// last one ended. It does not keep the chunk. After an error, Close still
// saves the progress so far.
func (f *Filler) Add(data []byte, covered keys.Span) error {
	if f.closed {
		return ErrClosed
	}
	if covered.Start != f.pending.End || covered.End.Less(covered.Start) {
		return fmt.Errorf("copy of %s does not continue from %s", covered, f.pending.End)
	}
	wanted := keys.All(covered.Intersect(f.hole.Span))
	f.runs = emptied(f.runs)
	records := chunk.NewReader(data)
	for records.Next() {
		if err := records.Block().Verify(); err != nil {
			return fmt.Errorf("copy of %s: %w", covered, err)
		}
		if from, to := wanted.Window(records.Series()); from < to {
			f.runs = append(f.runs, run.OfBlock(records.Series(), records.Block()))
		}
	}
	if err := records.Err(); err != nil {
		return fmt.Errorf("copy of %s: %w", covered, err)
	}
	all := run.Slice(f.runs)
	// Blocks are sent whole, and their other times may have later values that were not.
	otherTimes := []*keys.Selection{{Span: wanted.Span, From: keys.MinTime, To: f.hole.From}, {Span: wanted.Span, From: f.hole.To, To: keys.MaxTime}}
	runs := run.Clip(run.Except(&all, otherTimes), wanted.Span)
	for r := runs.Next(); r != nil; r = runs.Next() {
		f.buffer.AddRun(r)
	}
	if err := runs.Err(); err != nil {
		return fmt.Errorf("copy of %s: %w", covered, err)
	}
	if f.pending.End = covered.End; f.buffer.Bytes() < f.store.engine.options.FillBytes {
		return nil
	}
	return f.commit()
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

func (f *Filler) commit() error {
	s, e := f.store, f.store.engine
	filled := f.hole.within(f.pending)
	if filled.Span.Empty() {
		return nil
	}
	if err := e.failed(); err != nil {
		return err
	}
	v := s.view.Load()
	if !v.lacks(filled) {
		return ErrHoleGone
	}
	files, err := s.writeHead(f.buffer, filled.Span.Intersect(v.span))
	if err != nil {
		return err
	}
	err = f.install(filled, files)
	releaseFiles(files)
	if err != nil {
		return err
	}
	f.buffer, f.pending.Start = e.newHead(), f.pending.End
	return e.saveOrLeaveToFlush()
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
	v.clock = v.clock.after(f.buffer)
	s.change(v)
	return nil
}

// lacks reports whether v has a hole that filled would shrink, and in whose place it belongs.
func (v *view) lacks(filled Hole) bool {
	return slices.ContainsFunc(v.holes, func(h Hole) bool {
		return h.Through >= filled.Through && h.overlaps(filled)
	})
}

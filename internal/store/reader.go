package store

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"meterline/internal/keys"
	"meterline/internal/run"
	"meterline/internal/store/head"
	"meterline/internal/store/segment"
)

// errFault reports a failed read whose extent is unknown. The next read will find the damage, if it lasts.
var errFault = errors.New("a segment file failed or changed while it was being read")

// reader merges some layers over a selection. It can be used again after close.
type reader struct {
	engine *Engine
	sel    keys.Selection
	layers []*layer // held; lowest precedence first
	live   layer

	started bool
	// unpaused holds until the next guard.
	unpaused bool
	// skipping says that little is read after each start, so reading ahead would be a waste.
	skipping bool
	// hoursFirst says that the runs go to a digest, which may not need their blocks.
	hoursFirst bool
	borrowed   []*file
	segments   []segment.Cursor
	heads      []*head.Cursor
	nHeads     int
	inputs     []run.Cursor
	merger     run.Merger
	runs       run.Cursor
}

// hold adds a layer above the earlier ones. It fails if the layer's file has
// gone, which means that its view is out of date.
func (r *reader) hold(l *layer) bool {
	if l.file != nil && !l.file.tryHold() {
		return false
	}
	r.layers = append(r.layers, l)
	return true
}

// guard runs work, which may use r.runs and the mapped bytes behind it. A
// memory fault comes back as an error, and damaged data is doubted.
func (r *reader) guard(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = r.explainFault(cause)
		}
		if err == nil {
			return
		}
		if damage, ok := errors.AsType[*segment.DamageError](err); ok {
			r.engine.doubt(damage)
			err = fmt.Errorf("%w: %w", ErrHole, err)
		}
	}()
	if !r.started {
		r.started = true
		if err := r.start(); err != nil {
			return err
		}
		return work()
	}
	for i := 0; i < len(r.segments) && !r.unpaused; i++ {
		if !r.segments[i].Unchanged() {
			return errFault
		}
	}
	r.unpaused = false
	return work()
}

func (r *reader) explainFault(cause any) error {
	if _, fault := cause.(interface{ Addr() uintptr }); !fault {
		panic(cause)
	}
	for i := range r.segments {
		if damage := r.segments[i].Fault(); damage != nil {
			return damage
		}
	}
	return errFault
}

func (r *reader) start() error {
	r.segments = slices.Grow(r.segments, len(r.layers))
	for _, l := range r.layers {
		sel := r.sel
		sel.Span = l.restrict(sel.Span)
		cursor, err := r.open(l, sel)
		if err != nil {
			return err
		}
		r.inputs = append(r.inputs, run.Clip(cursor, sel.Span))
	}
	if len(r.inputs) == 1 {
		r.runs = r.inputs[0]
		return nil
	}
	r.runs = &r.merger
	r.merger.Reset(r.inputs, r.sel.From, r.sel.To)
	return nil
}

func (r *reader) open(l *layer, sel keys.Selection) (run.Cursor, error) {
	if l.head != nil {
		if r.nHeads == len(r.heads) {
			r.heads = append(r.heads, &head.Cursor{Encode: true})
		}
		cursor := r.heads[r.nHeads]
		r.nHeads++
		cursor.Reset(l.head, sel)
		return cursor, nil
	}
	data, err := l.file.borrow()
	if lost(err) {
		return nil, &segment.DamageError{Index: l.file.index, Span: l.file.index.Span}
	} else if err != nil {
		return nil, err
	}
	if r.skipping {
		data.Prefetch = nil
	}
	r.borrowed = append(r.borrowed, l.file)
	r.segments = r.segments[:len(r.segments)+1]
	cursor := &r.segments[len(r.segments)-1]
	cursor.Reset(l.file.index, data, sel)
	cursor.HoursFirst = r.hoursFirst
	return cursor, nil
}

// firstRunEnd returns the last key of l's first readable run that meets sel. The reader must be idle.
func (r *reader) firstRunEnd(e *Engine, l *layer, sel keys.Selection) (key keys.Key, found bool) {
	r.engine, r.sel = e, sel
	defer r.close()
	ok := l.meets(&sel) && r.hold(l) && r.guard(func() error {
		if first := r.runs.Next(); first != nil {
			key, found = keys.Key{Series: string(first.Series), Time: first.Last}, true
		}
		return r.runs.Err()
	}) == nil
	return key, ok && found
}

func (r *reader) close() {
	for _, f := range r.borrowed {
		f.giveBack()
	}
	releaseLayers(r.layers)
	for _, cursor := range r.heads[:r.nHeads] {
		cursor.Reset(nil, keys.Selection{})
	}
	r.merger.Reset(nil, 0, 0)
	r.layers, r.borrowed, r.segments, r.inputs = emptied(r.layers), emptied(r.borrowed), emptied(r.segments), emptied(r.inputs)
	r.engine, r.live, r.runs, r.nHeads = nil, layer{}, nil, 0
	r.started, r.skipping, r.unpaused, r.hoursFirst = false, false, false, false
}

// emptied returns s with no length, and nothing left in it to keep memory alive.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

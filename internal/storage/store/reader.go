package store

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/storage/store/head"
	"meterline/internal/storage/store/segment"
	"meterline/internal/storage/vfs"
)

// errFault reports a failed read whose extent is unknown. The next read will find the damage, if it lasts.
var errFault = errors.New("a segment file failed or changed while it was being read")

// reader merges some layers over a selection. It can be used again after close.
type reader struct {
	engine    *Engine
	sel       keys.Selection
	layers    []*layer // held; lowest precedence first
	live      layer
	deletions []*removal

	started bool
	// unpaused holds until the next guard.
	unpaused bool
	// skipping says that little is read after each start, so reading ahead would be a waste.
	skipping bool
	// hoursFirst and figuresFirst say that the runs go to a digest, which may make do with those.
	hoursFirst, figuresFirst bool
	// newestOnly says that only each series' last point is wanted.
	newestOnly bool
	// namesOnly says that any one point of each series will do, with any value.
	namesOnly bool
	// reach, unless zero, is how many bytes the cursors may look through for one piece.
	reach    int
	leash    run.Leash
	borrowed []*file // by layer, and nil where none is
	// files has the cursors in segments, tiles and names, which own their memory.
	files    []fileCursor
	segments []segment.Cursor
	tiles    []segment.TileCursor
	names    []segment.NameCursor // by layer
	pagers   []pager              // by layer
	fetcher  fetcher
	heads    []*head.Cursor
	nHeads   int
	inputs   []run.Cursor
	merger   run.Merger
	runs     run.Cursor
}

type fileCursor interface {
	WantTables()
	WantPages()
	Unchanged() bool
	Fault() *segment.DamageError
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
	for i := 0; i < len(r.files) && !r.unpaused; i++ {
		if !r.files[i].Unchanged() {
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
	for _, cursor := range r.files {
		if damage := cursor.Fault(); damage != nil {
			return damage
		}
	}
	return errFault
}

// aheadBytes is how much a read first fetches of its files together. Each gets its share, and at least minAheadBytes.
const aheadBytes, minAheadBytes = 2 << 20, 64 << 10

func (r *reader) start() error {
	n := len(r.layers)
	r.segments, r.tiles, r.pagers = slices.Grow(r.segments[:0], n), slices.Grow(r.tiles[:0], n), slices.Grow(r.pagers[:0], n)[:n]
	r.files, r.inputs, r.nHeads = r.files[:0], r.inputs[:0], 0
	if r.namesOnly || r.newestOnly {
		r.names = append(r.names, make([]segment.NameCursor, n-len(r.names))...)
	}
	var total float64
	for _, l := range r.layers {
		total += l.bytesBetween(r.sel.From, r.sel.To)
	}
	if r.reach > 0 {
		r.leash.Reset(n, r.sel.Span.Start.Series)
		for rank, l := range r.layers {
			r.leash.Weigh(rank, l.bytesBetween(r.sel.From, r.sel.To)/max(total, 1))
		}
		r.leash.Allow(r.reach)
	}
	r.borrowed = append(r.borrowed, make([]*file, n-len(r.borrowed))...)
	var inRow float64
	for rank, l := range r.layers {
		if rank > 0 && !l.follows(r.layers[rank-1]) {
			inRow = 0
		}
		if l.passed(r.sel.Span.Start) || r.putOff(l, inRow) {
			r.inputs = append(r.inputs, noRuns{})
			continue
		}
		inRow += l.bytesBetween(r.sel.From, r.sel.To)
		sel := r.sel
		if sel.Span = l.restrict(sel.Span); l.calledTo != nil {
			sel.From = *l.calledTo
		}
		cursor, err := r.open(rank, sel, max(int64(aheadBytes*l.bytesBetween(sel.From, sel.To)/max(total, 1)), minAheadBytes))
		if err != nil {
			return err
		}
		r.inputs = append(r.inputs, run.Clip(run.Except(cursor, hidden(r.deletions, l, &sel)), sel.Span))
	}
	for _, cursor := range r.files {
		cursor.WantTables()
	}
	r.fetcher.fetch()
	for _, cursor := range r.files {
		cursor.WantPages()
	}
	r.fetcher.fetch()
	if len(r.inputs) == 1 {
		r.runs = r.inputs[0]
		return nil
	}
	r.runs = &r.merger
	r.merger.Reset(r.inputs, r.sel.From, r.sel.To)
	return nil
}

// next is r.runs.Next for a reader with a reach. It returns nil also where the leash ends.
func (r *reader) next() *run.Run {
	next := r.runs.Next()
	if next != nil && !r.leash.Passes(next.Series) {
		return nil
	}
	return next
}

// restartAt opens the cursors again at a later series, and returns the first run.
func (r *reader) restartAt(series []byte) (*run.Run, error) {
	r.sel.Span.Start = keys.First(string(series))
	if r.leash.Reset(0, ""); r.sel.Span.Empty() {
		return nil, nil
	}
	if err := r.start(); err != nil {
		return nil, err
	}
	return r.next(), nil
}

func (r *reader) open(rank int, sel keys.Selection, ahead int64) (run.Cursor, error) {
	l := r.layers[rank]
	if l.rollCall != nil {
		return &rollCallCursor{span: sel.Span, parts: l.rollCall.parts}, nil
	}
	if l.head != nil {
		if r.nHeads == len(r.heads) {
			r.heads = append(r.heads, new(head.Cursor))
		}
		cursor := r.heads[r.nHeads]
		r.nHeads++
		cursor.Reset(l.head, sel)
		// The newest point may be a deleted one.
		cursor.Newest, cursor.Encode = r.newestOnly && len(hidden(r.deletions, l, &sel)) == 0, !r.newestOnly
		cursor.Lead = r.leash.Lead(rank)
		return cursor, nil
	}
	file, err := r.borrow(l.file)
	if lost(err) {
		return nil, &segment.DamageError{File: l.file.outline, Span: l.file.outline.Span}
	} else if err != nil {
		return nil, err
	}
	mapping := segment.Mapping{Bytes: file.data}
	if paged, ok := file.handle.(vfs.Paged); ok {
		r.fetcher.watch = &r.engine.reads
		r.pagers[rank] = pager{&r.fetcher, paged}
		mapping.Pager = &r.pagers[rank]
	}
	if !r.skipping && !r.namesOnly {
		mapping.Ahead = ahead
	}
	if r.borrowed[rank] != nil {
		l.file.giveBack() // it has had it since an earlier start
	}
	r.borrowed[rank] = l.file
	// A table of names is longer than the notes on one meter's blocks.
	if (r.namesOnly || r.newestOnly && !keys.OneMeter(r.sel.Span)) && len(hidden(r.deletions, l, &sel)) == 0 {
		cursor := &r.names[rank]
		if cursor.Newest = r.newestOnly; cursor.Seek(sel) || (r.newestOnly || !r.skipping) && cursor.Open(file.index, mapping, sel) {
			r.files = append(r.files, cursor)
			return cursor, nil
		}
	}
	if l.file.outline.SliceWidth > 0 {
		r.tiles = r.tiles[:len(r.tiles)+1]
		cursor := &r.tiles[len(r.tiles)-1]
		if r.files = append(r.files, cursor); r.skipping {
			cursor.Skip(file.index, mapping, sel)
		} else {
			cursor.Reset(file.index, mapping, sel)
		}
		cursor.Lead = r.leash.Lead(rank)
		return cursor, nil
	}
	r.segments = r.segments[:len(r.segments)+1]
	cursor := &r.segments[len(r.segments)-1]
	cursor.Reset(file.index, mapping, sel)
	cursor.HoursFirst, cursor.FiguresFirst = r.hoursFirst, r.figuresFirst
	cursor.Lead, r.files = r.leash.Lead(rank), append(r.files, cursor)
	return cursor, nil
}

// borrow steps aside if the file has to be opened or its index read, which wait for the disk too.
func (r *reader) borrow(f *file) (opened, error) {
	if file, _ := f.open(false); file.handle != nil {
		return file, nil
	}
	var waited struct {
		file opened
		err  error
	}
	r.fetcher.aside(func() {
		r.engine.reads.run(func() { waited.file, waited.err = f.open(true) })
	})
	return waited.file, waited.err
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
		if f != nil {
			f.giveBack()
		}
	}
	releaseLayers(r.layers)
	for _, cursor := range r.heads[:r.nHeads] {
		cursor.Reset(nil, keys.Selection{})
	}
	for i := range r.tiles {
		r.tiles[i].Reset(nil, segment.Mapping{}, keys.Selection{})
	}
	r.files, r.tiles, r.names, r.namesOnly = emptied(r.files), r.tiles[:0], emptied(r.names), false
	r.merger.Reset(nil, 0, 0)
	r.leash.Reset(0, "")
	r.layers, r.borrowed, r.segments, r.inputs = emptied(r.layers), emptied(r.borrowed), emptied(r.segments), emptied(r.inputs)
	r.pagers, r.fetcher = emptied(r.pagers), fetcher{missing: emptied(r.fetcher.missing)}
	r.engine, r.live, r.deletions, r.runs, r.nHeads, r.reach = nil, layer{}, nil, nil, 0, 0
	r.started, r.skipping, r.unpaused, r.hoursFirst, r.figuresFirst, r.newestOnly = false, false, false, false, false, false
}

// emptied returns s with no length, and nothing left in it to keep memory alive.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

package store

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"meterline/internal/points/block"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// takingPoints bounds the work for one entry. The newest layers are read first, and any others count by their times.
const takingPoints = 1 << 20

var errTookMuch = errors.New("a deletion took too many points to note")

// taking is what one entry removed from named feeders.
type taking struct {
	selected *removal
	// store and before, which is held, are set until once has run.
	store  *Store
	before *view
	once   sync.Once
	// found is nil if any of the selected points may have been there.
	found atomic.Pointer[found]
}

// found has ascending runs, and the selections that could not be read.
type found struct {
	runs   []takenRun
	unread []keys.Selection
	bytes  int
}

// takenRun has a block with no values. Its points were written after index since.
type takenRun struct {
	series string
	times  block.Block
	since  uint64
}

var noValues [block.MaxPoints]float64

func compareTaken(a, b takenRun) int {
	first, _ := a.times.Times()
	other, _ := b.times.Times()
	return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(first, other))
}

// near returns what it has found of a span's series. It may wait for the disk.
func (t *taking) near(span keys.Span) (runs []takenRun, unread []keys.Selection) {
	t.once.Do(t.look)
	f := cmp.Or(t.found.Load(), &found{unread: t.selected.parts})
	for _, part := range f.unread {
		if part.Span.Overlaps(span) {
			unread = append(unread, part)
		}
	}
	rest := f.runs[sort.Search(len(f.runs), func(i int) bool { return f.runs[i].series >= span.Start.Series }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].series > span.End.Series })], unread
}

// look waits for the disk.
func (t *taking) look() {
	f, v, left := new(found), t.before, takingPoints
	unread := map[*keys.Selection]window{}
	leaveUnread := func(part *keys.Selection, writes Hole) {
		times := window{max(part.From, writes.From), min(part.To, writes.To) - 1}
		if earlier, some := unread[part]; some {
			times = window{min(times.first, earlier.first), max(times.last, earlier.last)}
		}
		unread[part] = times
	}
	for _, h := range v.holes {
		for part := range t.selected.near(h.Span) {
			if h.meets(part) {
				leaveUnread(part, h)
			}
		}
	}
	for _, l := range slices.Backward(v.layers) {
		for part := range t.selected.near(l.span) {
			if l.meets(part) && (left <= 0 || t.read(l, *part, &timesTaker{f: f, part: part, since: l.since, left: &left}) != nil) {
				leaveUnread(part, l.writes())
			}
		}
	}
	releaseLayers(v.layers)
	for i := range t.selected.parts {
		part := &t.selected.parts[i]
		if times, some := unread[part]; some {
			f.unread = append(f.unread, keys.Selection{Span: part.Span, From: times.first, To: times.last + 1, Channels: part.Channels})
		}
	}
	slices.SortStableFunc(f.runs, compareTaken)
	f.bytes += bytesOfSelections(f.unread)
	t.store, t.before = nil, nil
	t.found.Store(f)
}

func (t *taking) read(l *layer, part keys.Selection, taker *timesTaker) error {
	one := *t.before
	one.layers, part.Span = []*layer{l}, part.Span.Intersect(l.span)
	sc := t.store.startScan(&one, part, everyLayer)
	defer sc.Close()
	sc.store = nil // it is no load that a split would relieve
	for *taker.left -= runCost; *taker.left > 0; *taker.left -= t.store.engine.options.ReachBytes / runCost {
		if piece, err := sc.nextPiece(taker); err != nil || piece.Last {
			return err
		}
	}
	return errTookMuch
}

// timesTaker is a Digester that adds the times of a part's points to f, while there is work left.
type timesTaker struct {
	f      *found
	part   *keys.Selection
	since  uint64
	left   *int
	points run.Points
}

func (*timesTaker) Kind() digest.Kind            { return 0 }
func (*timesTaker) HasSteps() bool               { return false }
func (*timesTaker) Begin(keys.Key)               {}
func (*timesTaker) Size() int                    { return 0 }
func (*timesTaker) End(keys.Key) ([]byte, error) { return nil, nil }

func (t *timesTaker) Add(r *run.Run) (skipTo []byte, err error) {
	if *t.left -= runCost + r.Count(); *t.left < 0 {
		return nil, errTookMuch
	}
	t.points.Reset()
	if err := t.points.Append(r); err != nil {
		return nil, err
	}
	for times := range slices.Chunk(t.points.Between(t.part.Window(r.Series)).Times, block.MaxPoints) {
		taken := takenRun{string(r.Series), slices.Clone(block.Append(nil, times, noValues[:len(times)])), t.since}
		t.f.runs, t.f.bytes = append(t.f.runs, taken), t.f.bytes+takingOverhead+len(taken.series)+len(taken.times)
	}
	return nil, nil
}

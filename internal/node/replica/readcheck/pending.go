package readcheck

import (
	"slices"
	"sort"

	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// Beside live writes a log nearly always ends in entries that are not yet decided, and few of them are
// of a given read's keys and times. A keeper whose log has the target has the same entries before it
// as the seat that named it, so it can tell which. It never reads their values.
const (
	// The loop looks through at most so many entries and bytes for a round. Its reads wait for any before those.
	maxPassed      = 64
	maxPassedBytes = 256 << 10
)

// pending is what has been found out about the unapplied entries.
type pending []*entry

type entry struct {
	at     cluster.Position
	plain  bool
	bytes  int // or points, if those are more
	pieces []piece
}

// piece is the keys of one batch.
type piece struct {
	points      batch.Batch
	first, last string
	// series ascend. They are listed when a read first falls between first and last.
	series []series
}

type series struct {
	key         []byte
	first, last int64
}

// sift lets each read of a round await only the last entry that touches it. The store is complete through applied.
func (p *pending) sift(seat Seat, applied cluster.Position, r *round) {
	if term, held := seat.Term(r.target.Index); !held || term != r.target.Term {
		return
	}
	r.sifted = r.target
	*p = slices.DeleteFunc(*p, func(e *entry) bool { return e.at.Index <= applied.Index })

	var room [maxPassed]*entry
	passed, barrier, bytes := room[:0], applied, 0
	for index := r.target.Index; index > applied.Index; index-- {
		e := p.entry(seat, index)
		if bytes += e.bytes; !e.plain || bytes > maxPassedBytes || len(passed) == maxPassed {
			barrier = e.at
			break
		}
		passed = append(passed, e)
	}
	for i := range r.reads {
		if read := &r.reads[i]; read.Selection != nil {
			read.awaits = barrier
			if at := slices.IndexFunc(passed, func(e *entry) bool { return e.touches(read.Selection) }); at >= 0 {
				read.awaits = passed[at].at
			}
		}
	}
}

func (p *pending) entry(seat Seat, index uint64) *entry {
	term, _ := seat.Term(index)
	at := cluster.Position{Term: term, Index: index}
	if known := slices.IndexFunc(*p, func(e *entry) bool { return e.at == at }); known >= 0 {
		return (*p)[known]
	}
	batches, plain := seat.Points(index)
	e := &entry{at: at, plain: plain, pieces: make([]piece, len(batches))}
	for i, points := range batches {
		first, last := points.Bounds()
		e.pieces[i], e.bytes = piece{points: points, first: first.Series, last: last.Series}, e.bytes+max(len(points), points.Len())
	}
	*p = append(*p, e)
	return e
}

func (e *entry) touches(selection *keys.Selection) bool {
	for i := range e.pieces {
		if e.pieces[i].touches(selection) {
			return true
		}
	}
	return false
}

// touches may also be true of a series that has points only on both sides of the window.
func (p *piece) touches(selection *keys.Selection) bool {
	start, end := selection.Span.Start.Series, selection.Span.End.Series
	if p.last < start || end < p.first {
		return false
	}
	if p.series == nil {
		p.list()
	}
	for _, s := range p.series[sort.Search(len(p.series), func(i int) bool { return string(p.series[i].key) >= start }):] {
		if string(s.key) > end {
			break
		}
		if s.last < selection.From || s.first >= selection.To {
			continue
		}
		if from, to := selection.Window(s.key); from < to && from <= s.last && s.first < to {
			return true
		}
	}
	return false
}

func (p *piece) list() {
	likely := min(p.points.Len(), len(p.points)/3)
	p.series = make([]series, 0, likely)
	text := make([]byte, 0, min(likely*len(p.last), maxPassedBytes))
	for reader := p.points.Reader(); reader.Next(); {
		start := len(text)
		text = append(text, reader.Series()...)
		times, _ := reader.Points()
		p.series = append(p.series, series{text[start:], times[0], times[len(times)-1]})
	}
}

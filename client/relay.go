package client

import (
	"cmp"
	"context"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// relay gives an answer that is made from several reads.
type relay struct {
	client *Client
	ctx    context.Context
	// source is nil once it has given its last batch. rows is the read that it has under way.
	source source
	rows   *Rows
	// ready is what is left of the batch. It follows current.
	ready   []piece
	current piece
	gaps    []route.Gap
	err     error
	// spent is what the reads that have ended took, and given counts the answer's points or rows.
	spent Explanation
	given int64
	// release, if set, gives back what the answer has borrowed.
	release func()
}

type source interface {
	// fill returns the next batch, which may be empty.
	fill() (batch []piece, more bool, err error)
}

// piece is consecutive points, rows or loads of one series.
type piece struct {
	Columns
	rows  []digest.Row
	loads []digest.Load
	// again, unless empty, is the times whose points must be read, to stand in for it.
	again stretch
}

func (p *piece) size() int { return len(p.Times) + len(p.rows) + len(p.loads) }

func (p *piece) series() keys.Series {
	return keys.Series{Feeder: p.Feeder, Meter: p.Meter, Channel: p.Channel}
}

func (p *piece) span(times stretch) keys.Span {
	series := p.series().Key()
	return keys.Span{Start: keys.Key{Series: series, Time: times.from}, End: keys.Key{Series: series, Time: times.to}}
}

func (p piece) clone() piece {
	p.Times, p.Values, p.rows, p.loads = slices.Clone(p.Times), slices.Clone(p.Values), slices.Clone(p.rows), slices.Clone(p.loads)
	return p
}

// run returns the current run of a read of the given digest. It is valid until the next is read.
func (r *relay) run(spec *digest.Spec) piece {
	if spec == nil || !spec.Kind.Buckets() {
		return piece{Columns: *r.rows.Columns()}
	}
	d := r.rows.digested()
	return piece{Columns: Columns{Feeder: d.Feeder, Meter: d.Meter, Channel: d.Channel}, rows: d.Rows, loads: d.Loads}
}

func (r *relay) next() bool {
	if len(r.ready) > 0 && r.ctx.Err() != nil {
		r.stop(r.ctx.Err())
	}
	for len(r.ready) == 0 {
		if r.source == nil {
			r.current = piece{}
			return false
		}
		batch, more, err := r.source.fill()
		if r.ready = batch; err != nil {
			r.stop(err)
		} else if !more {
			r.source = nil
		}
	}
	r.current, r.ready = r.ready[0], r.ready[1:]
	r.given += int64(r.current.size())
	return true
}

func (r *relay) noteGaps(gaps []route.Gap) {
	for _, gap := range gaps {
		r.gaps = route.AddGap(r.gaps, gap, true)
	}
}

func (r *relay) endRead() {
	if r.rows != nil {
		r.rows.Close()
		r.noteGaps(r.rows.query.Gaps())
		r.spent.add(r.rows.Explain())
		r.rows = nil
	}
}

func (r *relay) stop(cause error) {
	r.endRead()
	r.source, r.ready, r.current, r.err = nil, nil, piece{}, cmp.Or(r.err, cause)
}

package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

const (
	// heldBytes of an answer are held back, so that it can still be read again. They are part of any query's memory.
	heldBytes = 1 << 20
	// A piece takes about pieceBytes beside its names, and a point, row or load up to rowBytes.
	pieceBytes, rowBytes = 200, 64
	// maxHeldReads bounds the reads of one answer.
	maxHeldReads = 4
)

// readCurrent is read, but asks again if readings leave the empty feeder meanwhile.
func (c *Client) readCurrent(ctx context.Context, request route.Request) *Rows {
	return c.readAfter(ctx, request, nil)
}

// readAfter is readCurrent for a request that a search completes, which is then repeated too.
func (c *Client) readAfter(ctx context.Context, request route.Request, search func(*route.Request) error) *Rows {
	rows := c.searchAndRead(ctx, request, search)
	if rows.query == nil {
		return rows
	}
	watched, known := rows.query.Watched()
	for ; !known; watched, known = rows.query.Watched() {
		rows.driver.advance(rows.query)
	}
	if !watched {
		return rows
	}
	return &Rows{relay: &relay{client: c, ctx: ctx, request: request, search: search, rows: rows, reads: 1}, began: rows.began}
}

func (c *Client) searchAndRead(ctx context.Context, request route.Request, search func(*route.Request) error) *Rows {
	if search == nil {
		return c.read(ctx, request)
	}
	d, completed := c.newDriver(ctx), request
	defer d.end()
	if look := c.router.Look(d, d.complete(request)); look != nil {
		for !look.Done() {
			d.advance(look)
		}
		if completed.Looked = look; look.Err() != nil {
			return &Rows{err: look.Err()}
		}
	}
	if err := search(&completed); err != nil {
		return &Rows{err: err}
	}
	return c.read(ctx, completed)
}

// relay gives an answer that may end with route.ErrMoved. One that fits in heldBytes is given only once it is sure.
type relay struct {
	client  *Client
	ctx     context.Context
	request route.Request
	search  func(*route.Request) error
	// rows is the read that is under way, if any, and the last of so many.
	rows  *Rows
	reads int
	// streaming says that some of the answer has been given.
	streaming bool
	// ready is what is held back. It follows current.
	ready   []piece
	current piece
	gaps    []route.Gap
	err     error
	// spent is what the reads that have ended took, and given counts the answer's points or rows.
	spent Explanation
	given int64
}

// piece is consecutive points, rows or loads of one series.
type piece struct {
	Columns
	digested route.Digested
}

func (p *piece) size() int { return len(p.Times) + len(p.digested.Rows) + len(p.digested.Loads) }

func (p piece) clone() piece {
	p.Times, p.Values = slices.Clone(p.Times), slices.Clone(p.Values)
	p.digested.Rows, p.digested.Loads = slices.Clone(p.digested.Rows), slices.Clone(p.digested.Loads)
	return p
}

// run returns the current run of the read. It is valid until the next is read.
func (r *relay) run() piece {
	if spec := r.request.Digest; spec == nil || !spec.Kind.Buckets() {
		return piece{Columns: *r.rows.Columns()}
	}
	d := r.rows.digested()
	return piece{Columns{Feeder: d.Feeder, Meter: d.Meter, Channel: d.Channel}, *d}
}

func (r *relay) next() bool {
	if len(r.ready) > 0 && r.ctx.Err() != nil {
		r.stop(r.ctx.Err())
	} else if len(r.ready) > 0 && r.client.closed.Err() != nil {
		r.stop(ErrClosed)
	}
	for len(r.ready) == 0 && r.rows != nil {
		r.fill()
	}
	if r.current = (piece{}); len(r.ready) == 0 {
		return false
	}
	r.current, r.ready = r.ready[0], r.ready[1:]
	r.given += int64(r.current.size())
	return true
}

func (r *relay) fill() {
	for held := 0; r.rows.Next(); {
		run := r.run()
		if r.streaming {
			r.ready = []piece{run}
			return
		}
		r.ready, held = append(r.ready, run.clone()), held+pieceBytes+len(run.Feeder)+len(run.Meter)+len(run.Channel)+rowBytes*run.size()
		if r.streaming = held > heldBytes; r.streaming {
			return
		}
	}
	err := r.rows.query.Err()
	switch r.endRead(); {
	case err == nil:
	case !errors.Is(err, route.ErrMoved) || r.streaming || r.reads == maxHeldReads && !r.request.Partial:
		r.stop(err)
	default:
		if r.reads++; r.reads > maxHeldReads {
			r.request.Skipped = append(r.request.Skipped, route.Gap{Span: keys.EmptyFeeder, Reason: err.Error()})
		}
		r.ready, r.rows = nil, r.client.searchAndRead(r.ctx, r.request, r.search)
		if r.rows.query == nil {
			r.rows, r.err = nil, r.rows.err
		}
	}
}

func (r *relay) endRead() {
	if r.rows != nil {
		r.rows.Close()
		r.spent.add(r.rows.Explain())
		r.gaps, r.rows = r.rows.query.Gaps(), nil
	}
}

func (r *relay) stop(cause error) {
	r.endRead()
	r.ready, r.current, r.err = nil, piece{}, cmp.Or(r.err, cause)
}

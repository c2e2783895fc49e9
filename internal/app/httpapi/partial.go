package httpapi

import (
	"context"
	"io"
	"slices"

	"meterline/client"
	"meterline/internal/dataio/export"
)

const (
	heldPointBytes = 16
	// heldTextBytes is one piece. Text that went in several could not be given a failed ending after any of them.
	heldTextBytes = 512 << 10
)

// probe finds out whether an answer is partial before any of it is sent, so
// that the status line can say so: ordinary clients never look at trailers.
//
// It reads the rows to their end. An answer that fits in memory is then served
// from there. A larger one is asked for again, strictly if it was whole, so that
// a gap which opens in between breaks the connection and never hides under a 200.
func (a *API) probe(ctx context.Context, query client.Query, rows export.Rows, lease *lease) (export.Rows, []client.Gap, error) {
	defer rows.Close()
	const runOverhead = 128
	held, heldBytes := &heldRows{ctx: ctx}, 0
	for rows.Next() {
		if held == nil {
			continue
		}
		run := *rows.Columns()
		size := heldPointBytes*len(run.Times) + runOverhead
		if heldBytes+size > heldPointBytes*a.limits.heldPoints || lease.grow(size) != nil {
			held, _ = nil, lease.grow(-heldBytes)
			continue
		}
		run.Times, run.Values = slices.Clone(run.Times), slices.Clone(run.Values)
		held.runs, heldBytes = append(held.runs, run), heldBytes+size
	}
	missing, err := export.Gaps(rows.Err())
	if err != nil {
		return nil, nil, err
	}
	if held != nil {
		held.err, held.ahead = rows.Err(), export.Ahead(rows)
		return held, missing, nil
	}
	query.Partial = len(missing) > 0
	return rowsMissing{a.query(ctx, query), missing}, missing, nil
}

// firstGaps are those of an answer's first read, which its status and headers have announced.
type firstGaps []client.Gap

// addTo has the second read end with them too, though they may have closed since.
func (first firstGaps) addTo(err error) error {
	missing, failure := export.Gaps(err)
	if failure != nil || len(first) == 0 {
		return err
	}
	named := map[[2]string]bool{}
	for _, gap := range first {
		named[[2]string{gap.From, gap.To}] = true
	}
	later := slices.DeleteFunc(slices.Clone(missing), func(gap client.Gap) bool { return named[[2]string{gap.From, gap.To}] })
	return &client.PartialError{Missing: slices.Concat(first, later)}
}

type rowsMissing struct {
	export.Rows
	first firstGaps
}

func (r rowsMissing) Ahead() bool { return export.Ahead(r.Rows) }
func (r rowsMissing) Err() error  { return r.first.addTo(r.Rows.Err()) }

type summariesMissing struct {
	export.Summaries
	first firstGaps
}

func (s summariesMissing) Err() error { return s.first.addTo(s.Summaries.Err()) }

type namesMissing struct {
	export.Names
	first firstGaps
}

func (n namesMissing) Err() error { return n.first.addTo(n.Names.Err()) }

// heldRows replays an answer from memory.
type heldRows struct {
	ctx   context.Context
	runs  []client.Columns
	next  int
	err   error
	ahead bool
}

func (h *heldRows) Next() bool {
	if h.next++; h.next <= len(h.runs) && h.ctx.Err() != nil {
		h.runs, h.err = nil, h.ctx.Err()
	}
	return h.next <= len(h.runs)
}

func (h *heldRows) Columns() *client.Columns { return &h.runs[h.next-1] }
func (h *heldRows) Err() error               { return h.err }
func (h *heldRows) Ahead() bool              { return h.ahead }
func (h *heldRows) Close()                   {}

// A textWriter reads an answer and writes it. The answer is partial at least by the first gaps.
type textWriter func(ctx context.Context, out io.Writer, format export.Format, partial bool, first firstGaps) (rows int64, err error)

// probeText does for the output of write what probe does for points, if a partial answer is allowed.
func probeText(allowed bool, write textWriter) producer {
	return func(ctx context.Context, out *answer) (int64, error) {
		if allowed {
			held := &heldText{lease: out.lease}
			rows, err := write(ctx, held, out.format, true, nil)
			if out.missing, err = export.Gaps(err); err != nil {
				return 0, err
			}
			if !held.dropped {
				_, err = out.Borrow(held.text, true)
				return rows, err
			}
		}
		return write(ctx, out, out.format, len(out.missing) > 0, out.missing)
	}
}

// heldText keeps an answer while it fits, and then drops all of it.
type heldText struct {
	lease   *lease
	text    []byte
	dropped bool
}

func (h *heldText) Write(p []byte) (int, error) {
	switch {
	case h.dropped:
	case len(h.text)+len(p) <= heldTextBytes && h.lease.grow(len(p)) == nil:
		h.text = append(h.text, p...)
	default:
		_ = h.lease.grow(-len(h.text)) // giving back cannot fail
		h.text, h.dropped = nil, true
	}
	return len(p), nil
}

package httpapi

import (
	"context"
	"io"
	"slices"

	"meterline/client"
	"meterline/internal/export"
)

const heldPointBytes = 16

// probe finds out whether an answer is partial before any of it is sent, so
// that the status line can say so: ordinary clients never look at trailers.
//
// It reads the rows to their end. An answer that fits in memory is then served
// from there. A larger one is asked for again, strictly if it was whole, so that
// a gap which opens in between breaks the connection and never hides under a 200.
func (a *API) probe(ctx context.Context, query client.Query, rows export.Rows, lease *lease) (export.Rows, []client.Gap, error) {
	defer rows.Close()
	const runOverhead = 128
	held, heldBytes := &heldRows{}, 0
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
		held.err = rows.Err()
		return held, missing, nil
	}
	query.Partial = len(missing) > 0
	return a.query(ctx, query), missing, nil
}

// heldRows replays an answer from memory.
type heldRows struct {
	runs []client.Columns
	next int
	err  error
}

func (h *heldRows) Next() bool {
	h.next++
	return h.next <= len(h.runs)
}

func (h *heldRows) Columns() *client.Columns { return &h.runs[h.next-1] }
func (h *heldRows) Err() error               { return h.err }
func (h *heldRows) Close()                   {}

// probeText does for the output of write what probe does for points, if a partial answer is allowed.
func (a *API) probeText(allowed bool, write func(ctx context.Context, out io.Writer, format export.Format, partial bool) (rows int64, err error)) producer {
	return func(ctx context.Context, out *answer) (int64, error) {
		if allowed {
			held := &heldText{lease: out.lease, limit: heldPointBytes * a.limits.heldPoints}
			rows, err := write(ctx, held, out.format, true)
			if out.missing, err = export.Gaps(err); err != nil {
				return 0, err
			}
			if !held.dropped {
				// A reader's time limit is for each piece.
				for piece := range slices.Chunk(held.text, 512<<10) {
					if _, err := out.Write(piece); err != nil {
						return rows, err
					}
				}
				return rows, nil
			}
		}
		return write(ctx, out, out.format, len(out.missing) > 0)
	}
}

// heldText keeps an answer while it fits, and then drops all of it.
type heldText struct {
	lease   *lease
	limit   int
	text    []byte
	dropped bool
}

func (h *heldText) Write(p []byte) (int, error) {
	switch {
	case h.dropped:
	case len(h.text)+len(p) <= h.limit && h.lease.grow(len(p)) == nil:
		h.text = append(h.text, p...)
	default:
		_ = h.lease.grow(-len(h.text)) // giving back cannot fail
		h.text, h.dropped = nil, true
	}
	return len(p), nil
}

package httpapi

import (
	"context"
	"errors"
	"slices"

	"meterline/client"
	"meterline/internal/export"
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
	var missing []client.Gap
	if partial, ok := errors.AsType[*client.PartialError](rows.Err()); ok {
		missing = partial.Missing
	} else if rows.Err() != nil {
		return nil, nil, rows.Err()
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

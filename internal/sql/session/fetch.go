package session

import (
	"context"
	"iter"

	"meterline/internal/sql/budget"
	"meterline/internal/sql/execute"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// sink takes some rows, which are only lent.
type sink func(*vector.Batch, *budget.Budget)

// cursor is a query that is taken in parts. It has a goroutine of its own, so that it ends with its context even while its client is idle.
type cursor struct {
	fetches chan fetch
	// filled tells that a fetch has its rows.
	filled chan struct{}
	// ended is closed once the query holds nothing. Only then may failure be read.
	ended   chan struct{}
	failure *sqlerr.Error
	cancel  context.CancelCauseFunc
}

// fetch asks for so many rows, or for all if that is zero.
type fetch struct {
	rows int64
	take sink
}

// fetch passes on a portal's next rows: at most limit, unless that is zero.
func (s *Session) fetch(ctx context.Context, p *Portal, limit int64, take sink) (count int64) {
	counted := func(rows *vector.Batch, b *budget.Budget) {
		take(rows, b)
		count += int64(rows.Len)
	}
	switch s.fixEnv(p); {
	case p.finished:
	case p.cursor == nil && limit == 0:
		p.failure, p.finished = s.config.produce(ctx, p, counted), true
	default:
		if p.cursor == nil {
			p.cursor = s.config.open(ctx, p)
		}
		c := p.cursor
		defer context.AfterFunc(ctx, func() { c.cancel(context.Cause(ctx)) })()
		c.fetches <- fetch{limit, counted}
		select {
		case <-c.filled:
		case <-c.ended:
			c.stop()
			p.failure, p.finished, p.cursor = c.failure, true, nil
		}
	}
	if p.failure != nil { // for good, so that a later fetch does not take it for the end
		panic(p.failure)
	}
	return count
}

// open returns a cursor that begins at its first fetch, which must follow.
func (config *Config) open(ctx context.Context, p *Portal) *cursor {
	c := &cursor{fetches: make(chan fetch, 1), filled: make(chan struct{}), ended: make(chan struct{})}
	ctx, c.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	go func() {
		defer close(c.ended)
		wanted := <-c.fetches
		var view vector.View
		c.failure = config.produce(ctx, p, func(rows *vector.Batch, b *budget.Budget) {
			for from, to := 0, 0; to < rows.Len; from = to {
				if to = rows.Len; wanted.rows > 0 {
					to = from + int(min(int64(to-from), wanted.rows))
				}
				wanted.take(view.Slice(rows, from, to), b)
				if wanted.rows -= int64(to - from); wanted.rows == 0 {
					c.filled <- struct{}{}
					wanted = budget.Await(b, c.fetches)
				}
			}
		})
	}()
	return c
}

func (c *cursor) stop() {
	c.cancel(nil)
	<-c.ended
}

// Reading reports whether a cursor has a query under way.
func (s *Session) Reading() bool {
	for _, p := range s.portals {
		if p.cursor != nil {
			select {
			case <-p.cursor.ended:
			default:
				return true
			}
		}
	}
	return false
}

// produce runs a portal's query to its end. No row leaves once its context has ended.
func (config *Config) produce(ctx context.Context, p *Portal, take sink) *sqlerr.Error {
	return config.Admit.run(ctx, p.text, *p.env, func(ctx context.Context, env *value.Env) {
		const copies = 4 // a row's text may be escaped, and grows in a buffer
		var view vector.View
		widest := 0
		for rows := range p.rows(&execute.Run{Context: ctx, Engine: config.Engine, Env: env, Parameters: p.arguments}) {
			bytes := 0
			for _, column := range rows.Columns {
				bytes += column.Widest()
			}
			if bytes > widest {
				env.Budget.Hold(copies * (bytes - widest))
				widest = bytes
			}
			// The rows leave about pieceBytes at a time, so that wide ones too stop promptly.
			const pieceBytes = 1 << 20
			for from, step := 0, max(pieceBytes/max(bytes, 1), 1); from < rows.Len; from += step {
				piece := view.Slice(rows, from, min(from+step, rows.Len))
				env.Budget.Step(bytes * piece.Len)
				env.Budget.Check()
				take(piece, env.Budget)
			}
		}
	})
}

func (p *Portal) rows(run *execute.Run) iter.Seq[*vector.Batch] {
	if p.node.Kind != "ExplainStmt" {
		return run.Batches(p.query)
	}
	given := options(p.node, "analyze", "verbose", "costs", "timing", "summary", "buffers", "format")
	if format := given["format"]; format != "" && format != "text" {
		panic(sqlerr.Unsupported("EXPLAIN in the format %s", format))
	}
	lines := run.Explain(p.query, isOn(given["analyze"]))
	return (&vector.Batch{Len: len(lines), Columns: []*vector.Vector{{Form: vector.Texts, Texts: lines}}}).Parts()
}

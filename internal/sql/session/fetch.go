package session

import (
	"context"
	"iter"
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/execute"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// sink takes a row, which is only lent.
type sink func(algebra.Row, *budget.Budget)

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
	counted := func(row algebra.Row, b *budget.Budget) {
		take(row, b)
		count++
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
		c.failure = config.produce(ctx, p, func(row algebra.Row, b *budget.Budget) {
			wanted.take(row, b)
			if wanted.rows--; wanted.rows == 0 {
				c.filled <- struct{}{}
				wanted = budget.Await(b, c.fetches)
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
		widest := 0
		for row := range p.rows(&execute.Run{Context: ctx, Engine: config.Engine, Env: env, Parameters: p.arguments}) {
			if bytes := value.Bytes(row...); bytes > widest {
				env.Budget.Hold(copies * (bytes - widest))
				widest = bytes
			}
			env.Budget.Check()
			take(row, env.Budget)
		}
	})
}

func (p *Portal) rows(run *execute.Run) iter.Seq[algebra.Row] {
	if p.node.Kind != "ExplainStmt" {
		return run.Rows(p.query)
	}
	given := options(p.node, "analyze", "verbose", "costs", "timing", "summary", "buffers", "format")
	if format := given["format"]; format != "" && format != "text" {
		panic(sqlerr.Unsupported("EXPLAIN in the format %s", format))
	}
	return slices.Chunk(algebra.Map(run.Explain(p.query, isOn(given["analyze"])), value.OfText), 1)
}

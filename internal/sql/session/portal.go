package session

import (
	"context"
	"iter"
	"slices"

	"meterline/internal/base/admission"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/execute"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// Portal is a statement with its parameters, or a cursor.
type Portal struct {
	*Prepared
	// Binary says which columns the client wants so. It may be empty.
	Binary []bool

	arguments []value.Value
	reserved  int
	// held says that it outlives its transaction.
	held, finished bool
	failure        *sqlerr.Error
	// sink takes the rows of the present fetch, and reports whether it wants more.
	sink func(algebra.Row, *admission.Turn) bool
	// While a query is under way, resume runs it until a fetch has enough, and stop ends it.
	resume func() (struct{}, bool)
	stop   func()
	cancel context.CancelCauseFunc
}

// Bind makes a portal. The empty name may be given again. decode gives each parameter, and is nil if the client has none.
func (s *Session) Bind(name string, p *Prepared, decode func(i int, t value.Type) value.Value) *Portal {
	s.begin(p.node)
	switch {
	case decode == nil && len(p.Parameters) > 0:
		panic(sqlerr.New(sqlerr.NoParameter, "there is no parameter $%d", len(p.Parameters)))
	case name == "":
		s.ClosePortal(name)
	case s.portals[name] != nil:
		panic(sqlerr.New(sqlerr.DuplicateCursor, `cursor "%s" already exists`, name))
	case len(s.portals) > MaxCursors:
		panic(sqlerr.New(sqlerr.PastLimit, "the session has its limit of %d cursors", MaxCursors))
	}
	arguments, bytes := make([]value.Value, len(p.Parameters)), 0
	for i := 0; i < len(arguments) && bytes <= MaxKeptBytes; i++ {
		arguments[i] = decode(i, p.Parameters[i])
		bytes += value.Bytes(arguments[i])
	}
	if name != "" { // it may outlive its statement
		bytes += len(name) + p.bytes
	}
	s.reserve(bytes)
	s.portals[name] = &Portal{Prepared: p, arguments: arguments, reserved: bytes}
	if cursor := s.portals[p.node.Text("portalname")]; p.node.Kind == "FetchStmt" && cursor != nil {
		s.portals[name].Prepared, s.portals[name].Binary = s.Prepare(p.text, p.node, nil), cursor.Binary // the cursor may be a new one
	}
	return s.portals[name]
}

// Portal returns one by its name.
func (s *Session) Portal(name string) *Portal {
	if p := s.portals[name]; p != nil {
		return p
	}
	panic(sqlerr.New(sqlerr.NoCursor, `cursor "%s" does not exist`, name))
}

// ClosePortal ends one, if it exists.
func (s *Session) ClosePortal(name string) {
	p := s.portals[name]
	if p == nil {
		return
	} else if p.stop != nil {
		p.stop()
		p.cancel(nil)
	}
	s.reserve(-p.reserved)
	delete(s.portals, name)
}

func (s *Session) closePortals(evenHeld bool) {
	for name, p := range s.portals {
		if evenHeld || !p.held {
			s.ClosePortal(name)
		}
	}
}

// fetch passes on a portal's next rows: at most limit, unless that is zero.
func (s *Session) fetch(ctx context.Context, p *Portal, limit int64, take func(algebra.Row, *admission.Turn)) (count int64) {
	p.sink = func(row algebra.Row, turn *admission.Turn) bool {
		take(row, turn)
		count++
		return count != limit
	}
	switch {
	case p.finished:
	case p.resume == nil && limit == 0:
		s.produce(ctx, p, nil)
	case p.resume == nil:
		var lasting context.Context
		lasting, p.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
		p.resume, p.stop = iter.Pull(func(suspend func(struct{}) bool) { s.produce(lasting, p, suspend) })
		fallthrough
	default:
		defer context.AfterFunc(ctx, func() { p.cancel(context.Cause(ctx)) })()
		p.resume()
	}
	if p.failure != nil { // for good, so that a later fetch does not take it for the end
		panic(p.failure)
	}
	return count
}

// produce runs a portal's query to its end. It gives up its core while it waits for the next fetch.
func (s *Session) produce(ctx context.Context, p *Portal, suspend func(struct{}) bool) {
	work := func(ctx context.Context) error {
		p.failure = sqlerr.Try(func() {
			turn := admission.TurnOf(ctx)
			for row := range s.rows(ctx, p) {
				wanted := p.sink(row, turn)
				if !wanted {
					turn.Aside(func() { wanted = suspend(struct{}{}) })
				}
				if !wanted {
					return
				}
			}
		})
		return nil
	}
	if s.config.Admit == nil {
		_ = work(ctx) // its failure is the portal's
	} else if err := s.config.Admit(ctx, p.text, work); err != nil {
		p.failure = sqlerr.From(sqlerr.Busy, err)
	}
	p.finished, p.resume = true, nil
}

func (s *Session) rows(ctx context.Context, p *Portal) iter.Seq[algebra.Row] {
	run := &execute.Run{Context: ctx, Engine: s.config.Engine, Env: &s.Env, Parameters: p.arguments}
	if p.node.Kind != "ExplainStmt" {
		return run.Rows(p.query)
	}
	given := options(p.node, "analyze", "verbose", "costs", "timing", "summary", "buffers", "format")
	if format := given["format"]; format != "" && format != "text" {
		panic(sqlerr.Unsupported("EXPLAIN in the format %s", format))
	}
	return slices.Chunk(algebra.Map(run.Explain(p.query, isOn(given["analyze"])), value.OfText), 1)
}

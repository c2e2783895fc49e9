package session

import (
	"context"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// Portal is a statement with its parameters, or a cursor.
type Portal struct {
	*Prepared
	// Binary says which columns the client wants so. It may be empty.
	Binary []bool

	name      string
	arguments []value.Value
	// size is its memory, and reserved what that has cost.
	size, reserved int
	// depth is how many of the transaction's marks came before it. It is zero once a commit has let it stay.
	depth int
	// held says that it outlives its transaction, if that commits.
	held, finished bool
	failure        *sqlerr.Error
	// env is what it computes with, from its first fetch or its transaction's end. Only printing follows the session after that.
	env *value.Env
	// cursor is set while its query is under way between fetches.
	cursor *cursor
}

// Decode reads an argument for each of a statement's parameters.
func (s *Session) Decode(ctx context.Context, p *Prepared, data [][]byte, inBinary []bool) []value.Value {
	s.begin(p.node)
	arguments := make([]value.Value, len(p.Parameters))
	s.beforeQuery(ctx, p.text, true, func(_ context.Context, env *value.Env) {
		for i, t := range p.Parameters {
			env.Budget.Hold(len(data[i]))
			arguments[i] = t.Decode(data[i], inBinary[i], env)
			env.Budget.Hold(value.Bytes(arguments[i]))
			env.Budget.Step(len(data[i]))
		}
	})
	return arguments
}

// Bind makes a portal. The empty name may be given again.
func (s *Session) Bind(name string, p *Prepared, arguments []value.Value) *Portal {
	s.begin(p.node)
	switch {
	case len(arguments) < len(p.Parameters):
		panic(sqlerr.New(sqlerr.NoParameter, "there is no parameter $%d", len(p.Parameters)))
	case name == "":
		s.ClosePortal(name)
	case s.portals[name] != nil:
		panic(sqlerr.New(sqlerr.DuplicateCursor, `cursor "%s" already exists`, name))
	case len(s.portals) > MaxCursors:
		panic(sqlerr.New(sqlerr.PastLimit, "the session has its limit of %d cursors", MaxCursors))
	}
	portal := &Portal{Prepared: p, name: name, arguments: arguments, depth: len(s.marks)}
	s.enlarge(portal, p.bytes+value.Bytes(arguments...)) // it may outlive its statement
	if cursor := s.portals[p.node.Text("portalname")]; p.node.Kind == "FetchStmt" && cursor != nil && !p.node.Has("ismove") {
		portal.Prepared = new(*p) // the cursor may be a new one
		portal.Columns, portal.Binary = cursor.Columns, cursor.Binary
	}
	s.portals[name] = portal
	return portal
}

func (s *Session) enlarge(p *Portal, bytes int) {
	cost := costOf(p.name, p.size+bytes)
	s.Reserve(cost - p.reserved)
	p.size, p.reserved = p.size+bytes, cost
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
	} else if p.cursor != nil {
		p.cursor.stop()
	}
	s.Reserve(-p.reserved)
	delete(s.portals, name)
}

// closePortals ends those of at least some depth.
func (s *Session) closePortals(depth int) {
	for name, p := range s.portals {
		if p.depth >= depth {
			s.ClosePortal(name)
		}
	}
}

// fixEnv gives a portal the session's present zone, time and settings, unless it has its own.
func (s *Session) fixEnv(p *Portal) {
	if p.env == nil {
		p.env = new(s.Env)
		p.env.Setting = s.current.show
	}
}

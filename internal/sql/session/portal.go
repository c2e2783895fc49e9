package session

import (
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
	s.portals[name] = &Portal{Prepared: p, arguments: arguments, reserved: bytes, depth: len(s.marks)}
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
	} else if p.cursor != nil {
		p.cursor.stop()
	}
	s.reserve(-p.reserved)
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

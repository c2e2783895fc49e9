package session

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/analyze"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// The tags that Execute gives for a portal that has more rows, and for the empty statement.
const (
	Suspended = "suspended"
	Empty     = ""
)

// Execute runs a portal, and returns PostgreSQL's tag for what it did. It stops after limit rows, unless that is zero.
func (s *Session) Execute(ctx context.Context, p *Portal, limit int64, out Output) (tag string) {
	s.begin(p.node)
	ctx, cancel := s.withTimeout(ctx)
	defer cancel()
	switch n := p.node; n.Kind {
	case "":
		return Empty
	case "SelectStmt", "ExplainStmt", "VariableShowStmt":
		if count := s.fetch(ctx, p, limit, out.Rows); !p.finished {
			return Suspended
		} else if n.Kind == "SelectStmt" {
			return fmt.Sprint("SELECT ", count)
		}
		return strings.TrimPrefix(n.Words(), "VARIABLE ")
	case "ExecuteStmt":
		named := s.Statement(n.Text("name"))
		if len(n.List("params")) != len(named.Parameters) {
			panic(sqlerr.New(sqlerr.Syntax, `wrong number of parameters for prepared statement "%s"`, n.Text("name")))
		} else if named.node.Kind != "SelectStmt" || !slices.Equal(named.Columns, p.Columns) {
			panic(sqlerr.Unsupported("EXECUTE of anything but the same SELECT"))
		}
		arguments := s.evaluate(ctx, p.text, n.List("params"), named.Parameters...)
		s.enlarge(p, named.bytes+value.Bytes(arguments...))
		p.Prepared, p.arguments = named, arguments
		return s.Execute(ctx, p, limit, out)
	}
	if p.finished && p.Columns != nil {
		return "FETCH 0"
	} else if p.finished {
		panic(sqlerr.New(sqlerr.WrongState, "the portal has been run, and cannot be run again"))
	}
	tag = s.command(ctx, p, limit, out)
	p.finished = true
	return tag
}

func (s *Session) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if text, _ := s.Setting("statement_timeout"); timeoutOf(text) > 0 {
		return context.WithTimeoutCause(ctx, timeoutOf(text), sqlerr.New(sqlerr.Canceled, "canceling statement due to statement timeout"))
	}
	return ctx, func() {}
}

// command runs a statement that cannot be taken in parts.
func (s *Session) command(ctx context.Context, p *Portal, limit int64, out Output) (tag string) {
	switch n := p.node; n.Kind {
	case "CopyStmt":
		out.BeginCopy(p.query.Columns, copyFormat(n))
		count := s.fetch(ctx, p, 0, out.Rows)
		out.EndCopy()
		return fmt.Sprint("COPY ", count)
	case "DeclareCursorStmt":
		return s.declare(p)
	case "FetchStmt":
		return s.fetchStatement(ctx, n, limit, out)
	case "TransactionStmt":
		return s.transact(n)
	case "VariableSetStmt":
		s.analyzing(ctx, p.text, func(_ context.Context, env *value.Env) { tag = s.setStatement(n, env) })
		return tag
	case "PrepareStmt":
		s.analyzing(ctx, p.text, func(ctx context.Context, env *value.Env) {
			s.Keep(n.Text("name"), s.prepare(ctx, env, p.text, n.Get("query"), algebra.Map(n.List("argtypes"), analyze.Type)))
		})
		return "PREPARE"
	}
	return s.drop(p.node)
}

// evaluate computes some expressions that stand by themselves.
func (s *Session) evaluate(ctx context.Context, text string, list []syntax.Node, types ...value.Type) (values algebra.Row) {
	p := &Prepared{text: text}
	s.analyzing(ctx, text, func(_ context.Context, env *value.Env) { p.query = analyze.Arguments(list, types, env) })
	s.fetch(ctx, &Portal{Prepared: p}, 0, func(rows *vector.Batch, _ *budget.Budget) { values = rows.Row(nil, 0) })
	return values
}

func (s *Session) declare(p *Portal) (tag string) {
	const binary, scroll, hold = 0x1, 0x2, 0x20
	flags := p.node.Int("options")
	if flags&scroll != 0 {
		panic(sqlerr.Unsupported("SCROLL"))
	} else if flags&hold == 0 && !s.explicit && !s.amongSeveral {
		panic(sqlerr.New(sqlerr.NoTransaction, "DECLARE CURSOR can only be used in transaction blocks"))
	}
	query := *p.Prepared
	query.node, query.Columns = syntax.Node{Kind: "SelectStmt"}, p.query.Columns
	cursor := s.Bind(p.node.Text("portalname"), &query, p.arguments)
	cursor.held, cursor.Binary = flags&hold != 0, slices.Repeat([]bool{flags&binary != 0}, len(query.Columns))
	return "DECLARE CURSOR"
}

func (s *Session) fetchStatement(ctx context.Context, n syntax.Node, limit int64, out Output) (tag string) {
	cursor, count := s.Portal(n.Text("portalname")), int64(n.Int("howMany"))
	switch {
	case n.Text("direction") != "FETCH_FORWARD" || count <= 0 || cursor.node.Kind != "SelectStmt":
		panic(sqlerr.Unsupported("moving a cursor other than forward through a SELECT"))
	case n.Has("ismove"):
		return fmt.Sprint("MOVE ", s.fetch(ctx, cursor, count%math.MaxInt32, func(*vector.Batch, *budget.Budget) {}))
	case limit > 0 && limit < count:
		panic(sqlerr.Unsupported("taking a FETCH in parts"))
	}
	return fmt.Sprint("FETCH ", s.fetch(ctx, cursor, count%math.MaxInt32, out.Rows)) // the greatest count is ALL
}

// drop runs CLOSE, DEALLOCATE or DISCARD.
func (s *Session) drop(n syntax.Node) (tag string) {
	tag = strings.Replace(n.Words(), "PORTAL", "CURSOR", 1)
	switch target := strings.TrimPrefix(n.Text("target"), "DISCARD_"); {
	case n.Has("portalname"):
		s.Portal(n.Text("portalname"))
		s.ClosePortal(n.Text("portalname"))
		return tag
	case n.Has("name"):
		s.Statement(n.Text("name"))
		s.Forget(n.Text("name"))
		return tag
	case tag == "DISCARD" && target != "ALL":
		return tag + " " + target
	case tag == "DISCARD":
		s.restore(changes{s.initial, s.initial})
	}
	if tag != "DEALLOCATE" {
		s.closePortals(0)
	}
	if tag != "CLOSE CURSOR" {
		s.forgetAll()
	}
	return tag + " ALL"
}

package session

import (
	"context"
	"iter"
	"slices"
	"strconv"
	"sync"

	"meterline/internal/base/admission"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/analyze"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// Prepared is a statement that has been analyzed.
type Prepared struct {
	Parameters []value.Type
	// Columns is nil unless it returns rows.
	Columns []value.Column

	text string
	node syntax.Node
	// query is the SELECT that it is or has.
	query *algebra.Query
	bytes int
}

// Statements prepares each of a text's statements in turn, and tells the last. It gives at least the empty one.
// No tree is kept while a statement runs, so each of several is parsed again.
func (s *Session) Statements(ctx context.Context, text string) iter.Seq2[*Prepared, bool] {
	return func(yield func(p *Prepared, last bool) bool) {
		only, several := s.read(ctx, text, nil)
		if only != nil {
			yield(only, true)
		}
		s.amongSeveral = len(several) > 0
		defer func() { s.amongSeveral = false }()
		for i, source := range several {
			if !yield(s.Prepare(ctx, source, nil), i == len(several)-1) {
				return
			}
		}
	}
}

// Prepare analyzes a text of one statement or none, given the types of its first parameters.
func (s *Session) Prepare(ctx context.Context, text string, parameters []value.Type) *Prepared {
	only, _ := s.read(ctx, text, parameters)
	if only == nil {
		panic(sqlerr.New(sqlerr.Syntax, "cannot insert multiple commands into a prepared statement"))
	}
	return only
}

func (s *Session) read(ctx context.Context, text string, parameters []value.Type) (only *Prepared, several []string) {
	admission.TurnOf(ctx).Aside(syntax.Load)
	ctx, cancel := s.withTimeout(ctx)
	defer cancel()
	s.analyzing(ctx, text, func(ctx context.Context, env *value.Env) {
		switch list := syntax.Parse(ctx, env.Budget, text); len(list) {
		case 0:
			only = s.prepare(ctx, env, "", syntax.Node{}, parameters)
		case 1:
			only = s.prepare(ctx, env, text, list[0].Node, parameters)
		default:
			several = algebra.Map(list, func(one syntax.Statement) string { return one.Source })
		}
	})
	return only, several
}

// analyzing runs the work that comes before a query, which it may begin twice. Slight work on a short text passes no
// door, or a session whose cursor has its token's last place could neither fetch from it nor close it.
func (s *Session) analyzing(ctx context.Context, text string, work func(context.Context, *value.Env)) {
	const shortBytes = 1 << 10
	s.beforeQuery(ctx, text, len(text) <= shortBytes, work)
}

func (s *Session) beforeQuery(ctx context.Context, text string, mayBeSlight bool, analysis func(context.Context, *value.Env)) {
	work := func(ctx context.Context, env *value.Env) {
		env.Attributes = sync.OnceValue(func() []string { return s.config.Engine.AttributeNames(ctx, env) })
		analysis(ctx, env)
	}
	failure := errNotSlight
	if mayBeSlight && s.config.Admit != nil {
		failure = Door(nil).run(admission.WithAccount(ctx, noCredit{}), text, s.Env, work)
	}
	if failure == errNotSlight {
		failure = s.config.Admit.run(ctx, text, s.Env, work)
	}
	if failure != nil {
		panic(failure)
	}
}

var errNotSlight = sqlerr.New(sqlerr.Busy, "the work needs a query's place")

// noCredit is the admission.Account of work that has passed no door.
type noCredit struct{}

func (noCredit) Charge(int) error   { return errNotSlight }
func (noCredit) Received(int) error { return errNotSlight }
func (noCredit) InTheWay() bool     { return false }
func (noCredit) Wanted() bool       { return false }

// IsEmpty reports whether its text has no statement.
func (p *Prepared) IsEmpty() bool { return p.node.Kind == "" }

// prepare analyzes a statement. The zero Node is the empty one.
func (s *Session) prepare(ctx context.Context, env *value.Env, text string, n syntax.Node, parameters []value.Type) *Prepared {
	s.begin(n)
	env.Now, env.Started = s.Env.Now, s.Env.Started
	p, held := &Prepared{text: text, node: n, Parameters: parameters}, env.Budget.Held()
	take := func(query syntax.Node) {
		p.query, p.Parameters = analyze.Select(query, parameters, env)
		p.node = n.Without("query")
	}
	switch n.Kind {
	case "SelectStmt":
		take(n)
		p.Columns, p.node = p.query.Columns, syntax.Node{Kind: n.Kind}
	case "VariableShowStmt":
		p.query = show(n.Text("name"))
		p.Columns = p.query.Columns
	case "ExplainStmt":
		take(n.Get("query"))
		p.Columns = textColumns("QUERY PLAN")
	case "DeclareCursorStmt":
		take(n.Get("query"))
	case "CopyStmt":
		take(copied(ctx, env.Budget, n))
	case "FetchStmt":
		if cursor := s.portals[n.Text("portalname")]; cursor != nil && !n.Has("ismove") {
			p.Columns = cursor.Columns
		}
	case "ExecuteStmt":
		p.Columns = s.Statement(n.Text("name")).Columns
	case "", "TransactionStmt", "VariableSetStmt", "ClosePortalStmt", "PrepareStmt", "DeallocateStmt", "DiscardStmt":
	case "InsertStmt", "UpdateStmt", "DeleteStmt", "MergeStmt", "TruncateStmt", "CreateStmt", "DropStmt", "AlterTableStmt", "CreateTableAsStmt":
		panic(readOnly(n.Words()))
	default:
		panic(sqlerr.Unsupported("the statement %s", n.Words()))
	}
	p.Parameters = algebra.Map(p.Parameters, func(t value.Type) value.Type {
		if t == value.Unknown {
			return value.Text
		}
		return t
	})
	const copiesOfText, typeBytes = 24, 8 // generous, for its names and literals
	p.bytes = env.Budget.Held() - held + p.node.Bytes() + copiesOfText*len(text) + typeBytes*len(p.Parameters)
	return p
}

func readOnly(words string) *sqlerr.Error {
	return sqlerr.New(sqlerr.ReadOnly, "%s is not supported, as SQL here is read-only", words)
}

// Keep gives a prepared statement a name. The empty name may be given again.
func (s *Session) Keep(name string, p *Prepared) {
	if name == "" {
		s.Forget(name)
	} else if s.prepared[name] != nil {
		panic(sqlerr.New(sqlerr.DuplicateName, `prepared statement "%s" already exists`, name))
	}
	s.Reserve(costOf(name, p.bytes))
	s.prepared[name] = p
}

// Statement returns one that was kept.
func (s *Session) Statement(name string) *Prepared {
	if p := s.prepared[name]; p != nil {
		return p
	}
	panic(sqlerr.New(sqlerr.NoStatement, `prepared statement "%s" does not exist`, name))
}

// Forget drops a statement, if it was kept.
func (s *Session) Forget(name string) {
	if p := s.prepared[name]; p != nil {
		s.Reserve(-costOf(name, p.bytes))
		delete(s.prepared, name)
	}
}

func (s *Session) forgetAll() {
	for name := range s.prepared {
		s.Forget(name)
	}
}

// options returns those of COPY or EXPLAIN as text. One with no value is "true".
func options(n syntax.Node, allowed ...string) map[string]string {
	all := map[string]string{}
	for _, option := range n.List("options") {
		name := option.Text("defname")
		switch arg := option.Get("arg"); {
		case !slices.Contains(allowed, name):
			panic(sqlerr.Unsupported("the option %s of %s", name, n.Words()))
		case arg.Kind == "String":
			all[name] = arg.Text("sval")
		case arg.Kind == "Integer":
			all[name] = strconv.Itoa(arg.Int("ival"))
		case arg.Kind == "Float":
			all[name] = arg.Text("fval")
		case arg.Kind == "" || arg.Kind == "Boolean":
			all[name] = strconv.FormatBool(arg.Kind == "" || arg.Has("boolval"))
		default:
			panic(sqlerr.Unsupported("such a value for the option %s of %s", name, n.Words()))
		}
	}
	return all
}

func isOn(option string) bool { return option != "" && value.Bool.Parse(option, nil).True() }

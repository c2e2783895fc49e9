package session

import (
	"slices"
	"strconv"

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

// Memory is estimated generously: for each term, and for each byte of text as a literal or as syntax.
const termBytes, literalBytes, syntaxBytes = 192, 24, 200

// Prepare analyzes a statement of a text, given the types of its first parameters. The zero Node is the empty statement.
func (s *Session) Prepare(text string, n syntax.Node, parameters []value.Type) *Prepared {
	s.begin(n)
	p := &Prepared{text: text, node: n, Parameters: parameters, bytes: termBytes + literalBytes*len(text)}
	if n.Kind != "SelectStmt" {
		p.bytes += syntaxBytes * len(text)
	}
	take := func(query syntax.Node) {
		var terms int
		p.query, p.Parameters, terms = analyze.Select(query, parameters, &s.Env)
		p.bytes += termBytes * terms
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
		take(copied(n))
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
	s.reserve(len(name) + p.bytes)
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
		s.reserve(-len(name) - p.bytes)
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

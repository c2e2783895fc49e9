// Package analyze turns a SELECT's syntax into algebra: it finds what each name means, and gives each expression PostgreSQL's type.
package analyze

import (
	"slices"
	"strings"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// The limits of a statement. A term counts each time that it is used, as through WITH or BETWEEN.
const (
	MaxTerms      = 100_000
	MaxColumns    = 1664
	MaxParameters = 65535
)

type (
	expr = algebra.Expr
	node = syntax.Node
)

type analyzer struct {
	env        *value.Env
	parameters []value.Type
	terms      int
	// prepaid is the part of terms that the subqueries of unfinished expressions have spent.
	prepaid int
	// scans counts the reads of the cluster so far, and pointScans those that are not of meters.
	scans, pointScans int
}

// Select analyzes a SELECT, given the types of its first parameters, which may be Unknown. It returns those of all.
func Select(statement syntax.Node, parameters []value.Type, env *value.Env) (q *algebra.Query, all []value.Type) {
	a := &analyzer{env: env, parameters: slices.Clone(parameters)}
	q = (&scope{analyzer: a}).query(statement)
	return q, a.parameters
}

// Arguments returns the query whose one row is the arguments of EXECUTE.
func Arguments(args []syntax.Node, types []value.Type, env *value.Env) *algebra.Query {
	s := &scope{analyzer: &analyzer{env: env}}
	row := make([]*expr, len(args))
	for i, arg := range args {
		row[i] = s.cast(s.plain(arg, "EXECUTE"), types[i], 0)
	}
	if len(s.parameters) > 0 {
		panic(sqlerr.New(sqlerr.NoParameter, "there is no parameter $%d", len(s.parameters)))
	}
	return &algebra.Query{Source: algebra.Values{row}}
}

// Literal returns a value of SET, or of a type's modifier.
func Literal(n syntax.Node, t value.Type, env *value.Env) value.Value {
	e := (&scope{analyzer: &analyzer{env: env}}).expr(n)
	if !e.Known() {
		panic(sqlerr.New(sqlerr.Syntax, "a literal is expected"))
	}
	return value.Cast(e.Type, t)(e.Value, env)
}

func (a *analyzer) spend(terms int) {
	if a.terms += terms; a.terms > MaxTerms {
		panic(sqlerr.New(sqlerr.TooComplex, "the statement has more than the limit of %d terms", MaxTerms))
	}
	const termBytes = 192
	a.keep(termBytes * terms)
}

// keep pays for making and holding so many bytes.
func (a *analyzer) keep(bytes int) {
	a.env.Budget.Step(bytes)
	a.env.Budget.Hold(bytes)
}

// scope is what names can mean in one SELECT.
type scope struct {
	*analyzer
	columns []column
	with    []commonTable
	windows []node
	outer   *link
	// earlier are the columns of the items of FROM before the one that is being read. PostgreSQL lets a function there use them.
	earlier []column
}

// link leads from a subquery to the scope of the expression that it is in.
type link struct {
	*scope
	used bool
}

type column struct {
	value.Column
	table string
	// merged is set on one that USING has replaced. It can then be named only with its table.
	merged bool
	// before, unless zero, is how far before it lies the one that has replaced it with the same values. GROUP BY takes them for one.
	before int
}

// commonTable is one of a WITH. It is analyzed anew for each use, with the ones before it.
type commonTable struct {
	node
	outer *link
	with  *algebra.With
	// uses has the places in the statement that name it.
	uses map[int]bool
}

// sibling returns the scope of a subquery in FROM, which does not see the tables beside it.
func (s *scope) sibling() *scope {
	return &scope{analyzer: s.analyzer, with: slices.Clip(s.with), outer: s.outer}
}

func (c column) isNamed(names []string) bool {
	name := names[len(names)-1]
	return (name == "" || c.Name == name) && (len(names) == 1 && !c.merged || len(names) > 1 && c.table == names[len(names)-2])
}

// matches returns the columns that a name or a star stands for.
func (s *scope) matches(names []string) (found []*expr) {
	for i, c := range s.columns {
		if c.isNamed(names) {
			for s.columns[i].before > 0 {
				i -= s.columns[i].before
			}
			found = append(found, algebra.NewColumn(i, c.Column))
		}
	}
	return found
}

func (s *scope) column(names []string) *expr {
	switch found := s.matches(names); {
	case names[len(names)-1] == "" || len(found) == 0 && len(names) == 1 && s.outer == nil && len(s.matches([]string{names[0], ""})) > 0:
		panic(sqlerr.Unsupported("a whole row as a value"))
	case len(found) == 1:
		return found[0]
	case len(found) > 1:
		panic(sqlerr.New(sqlerr.AmbiguousColumn, `column reference "%s" is ambiguous`, found[0].Name))
	case slices.ContainsFunc(s.earlier, func(c column) bool { return c.isNamed(names) }):
		panic(sqlerr.Unsupported(`LATERAL use of column "%s" by a function in FROM`, strings.Join(names, ".")))
	case s.outer == nil:
		panic(sqlerr.New(sqlerr.NoColumn, `column "%s" does not exist`, strings.Join(names, ".")))
	}
	s.outer.used = true
	found := s.outer.column(names)
	found.Up++
	return found
}

// refuse names the first of some fields that a node has. They are given in pairs, with their words in SQL.
func refuse(n node, fieldsAndWords ...string) {
	for pair := range slices.Chunk(fieldsAndWords, 2) {
		if n.Has(pair[0]) {
			panic(sqlerr.Unsupported("%s", pair[1]))
		}
	}
}

// Package algebra is a query once its names and types are known: a source of rows, and steps that each work on those of the last.
package algebra

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
)

// Kind says what an Expr computes.
type Kind uint8

// The kinds.
const (
	Constant Kind = iota
	// Parameter and Column count from 0, by Index. A column's row is that of the query Up levels out.
	Parameter
	Column
	// Call applies Func to Args.
	Call
	And
	Or
	// Case has conditions and results in turn, and then the result for none.
	Case
	Coalesce
	// Any and All apply Func to their first argument and each element of their second.
	Any
	All
	Array
	// Scalar, Exists and Collect give Query's one value, whether it has a row, and its values as an array.
	Scalar
	Exists
	Collect
	// Aggregate's Args are its FILTER, those of Func, and what it is sorted by.
	Aggregate
	// Window's Args are those of Func, and what it is partitioned and sorted by.
	Window
)

// Expr is an expression. It does not change once it is built, so parts may be shared.
type Expr struct {
	Kind      Kind
	Type      value.Type
	Modifier  value.Modifier
	Value     value.Value
	Index, Up int
	// Name is a column's, for people.
	Name  string
	Func  *builtin.Func
	Args  []*Expr
	Query *Query
	Over  *Over
	below int
}

// Over says how an Aggregate or Window takes its rows. The keys count among its Args, and the first Partition of them divide the rows.
type Over struct {
	Distinct  bool
	Partition int
	Keys      Sort
	Frame     Frame
}

// Frame is the rows that a Window looks at, counted from the current one. With Peers they count from the ends of those that sort like it.
type Frame struct {
	First, Last int
	Peers       bool
}

// NewConstant returns a constant.
func NewConstant(t value.Type, v value.Value) *Expr { return &Expr{Type: t, Value: v} }

// NewLiteral returns a constant whose Size grows with the work of comparing or printing it.
func NewLiteral(t value.Type, v value.Value) *Expr {
	const termBytes = 1 << 10
	return &Expr{Type: t, Value: v, below: value.Bytes(v) / termBytes}
}

// Truth returns TRUE or FALSE.
func Truth(b bool) *Expr { return NewConstant(value.Bool, value.OfBool(b)) }

// NewColumn returns a column of the current row.
func NewColumn(index int, c value.Column) *Expr {
	return &Expr{Kind: Column, Index: index, Name: c.Name, Type: c.Type, Modifier: c.Modifier}
}

// At returns the column of a later step's rows that holds the expression's value.
func (e *Expr) At(index int) *Expr {
	return NewColumn(index, value.Column{Name: e.Name, Type: e.Type, Modifier: e.Modifier})
}

// New returns an expression that has only arguments.
func New(kind Kind, t value.Type, args ...*Expr) *Expr {
	return Expr{Kind: kind, Type: t}.With(args...)
}

// Apply calls a function on arguments of its types.
func Apply(f *builtin.Func, args ...*Expr) *Expr {
	return Expr{Kind: Call, Type: f.Result, Func: f}.With(args...)
}

// Cast converts an expression whose type is known.
func (e *Expr) Cast(to value.Type, m value.Modifier) *Expr {
	if e.Type == to && m == 0 {
		return e
	}
	return Expr{Kind: Call, Type: to, Modifier: m, Func: builtin.Cast(e.Type, to, m)}.With(e)
}

// With returns a copy with other arguments.
func (e Expr) With(args ...*Expr) *Expr {
	e.Args, e.below = args, 0
	for _, arg := range args {
		e.below = min(e.below+arg.Size(), math.MaxInt32)
	}
	return &e
}

// Size counts its terms and those of its subqueries, and a shared one each time.
func (e *Expr) Size() int {
	if e.Query != nil {
		return 1 + e.below + e.Query.Terms
	}
	return 1 + e.below
}

// Map returns a copy with each argument changed.
func (e *Expr) Map(change func(*Expr) *Expr) *Expr {
	if len(e.Args) == 0 {
		return e
	}
	return e.With(Map(e.Args, change)...)
}

// Map changes each of a list.
func Map[From, To any](list []From, change func(From) To) []To {
	changed := make([]To, len(list))
	for i, item := range list {
		changed[i] = change(item)
	}
	return changed
}

// Has reports whether any term passes a test. It does not look into subqueries.
func (e *Expr) Has(test func(*Expr) bool) bool {
	return test(e) || slices.ContainsFunc(e.Args, func(arg *Expr) bool { return arg.Has(test) })
}

// HasKind reports whether any term is of a kind.
func (e *Expr) HasKind(kind Kind) bool { return e.Has(func(e *Expr) bool { return e.Kind == kind }) }

// Calls reports whether it is a call of that name.
func (e *Expr) Calls(name string) bool { return e.Kind == Call && e.Func.Name == name }

// Known reports whether it is a constant other than NULL.
func (e *Expr) Known() bool { return e.Kind == Constant && !e.Value.Null }

// Correlated reports whether it is a subquery that uses the rows around it.
func (e *Expr) Correlated() bool { return e.Query != nil && e.Query.Correlated }

// Equal reports whether two expressions are written alike.
func (e *Expr) Equal(other *Expr) bool {
	return e.Kind == other.Kind && e.Type == other.Type && e.Modifier == other.Modifier && e.below == other.below &&
		e.Index == other.Index && e.Up == other.Up && e.Query == other.Query && (e.Func == nil || e.Func.Name == other.Func.Name) &&
		(e.Kind != Constant || reflect.DeepEqual(e.Value, other.Value)) && (e.Over == nil || reflect.DeepEqual(e.Over, other.Over)) &&
		slices.EqualFunc(e.Args, other.Args, (*Expr).Equal)
}

// Conjuncts returns conditions that all hold just if e does.
func (e *Expr) Conjuncts() (all []*Expr) {
	if e.Known() && e.Value.True() {
		return nil
	} else if e.Kind != And {
		return []*Expr{e}
	}
	return slices.Concat(Map(e.Args, (*Expr).Conjuncts)...)
}

// String is for EXPLAIN. It leaves out the end of anything long.
func (e *Expr) String() string {
	const longest = 200
	text := []rune(e.spell(Map(e.Args[:min(len(e.Args), longest)], (*Expr).String)))
	if len(text) > longest {
		return string(text[:longest]) + "..."
	}
	return string(text)
}

func (e *Expr) spell(args []string) string {
	list := func(separator string) string { return "(" + strings.Join(args, separator) + ")" }
	switch {
	case e.Known():
		return "'" + e.Type.Print(e.Value, &value.Env{Zone: time.UTC, ExtraFloatDigits: 1}) + "'"
	case e.Kind == Column && e.Name != "":
		return e.Name
	case e.Kind == Column:
		return fmt.Sprint("#", e.Index+1)
	case e.Calls(builtin.CastName):
		return args[0] + "::" + e.Type.Format(e.Modifier)
	case e.Kind == Call && len(args) == 2 && builtin.IsOperator(e.Func.Name):
		return list(" " + e.Func.Name + " ")
	case e.Kind == Aggregate:
		args = args[1 : 1+len(e.Func.Args)]
		fallthrough
	case e.Kind == Call || e.Kind == Window:
		return e.Func.Name + list(", ")
	}
	word := map[Kind]string{Constant: "NULL", And: " AND ", Or: " OR ", Any: " ANY ", All: " ALL ", Case: "CASE", Coalesce: "COALESCE", Array: "ARRAY"}[e.Kind]
	switch e.Kind {
	case Constant:
		return word
	case And, Or:
		return list(word)
	case Any, All:
		return list(" " + e.Func.Name + word)
	case Case, Coalesce, Array:
		return word + list(", ")
	}
	return "(subquery)"
}

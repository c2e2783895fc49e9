package algebra

import (
	"meterline/internal/points/attribute"
	"meterline/internal/points/plan"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/value"
)

// Row is one row.
type Row = []value.Value

// Query gives rows.
type Query struct {
	Source  Source
	Steps   []Step
	Columns []value.Column
	// Correlated is set on a subquery that uses the rows around it.
	Correlated bool
	// Terms is the size of a subquery.
	Terms int
}

// Source is one of the types below.
type Source interface{ source() }

type (
	// Scan is a table or function of the cluster's. Package pushdown turns it into a Remote.
	Scan struct {
		Of plan.Source
		// Args are those of totals and increases, in the order of FigureParameters. One that is not given is nil.
		Args []*Expr
		// By are the attributes that they add up by.
		By []string
	}
	// Meters is periods of attributes. Its columns are those of catalog.MetersColumns, for the Names. One that is joined has WholeMeters.
	Meters attribute.Selection
	// Remote is the rows of a plan: feeder, meter, channel, time, its figures, and the attributes that it is By.
	Remote struct{ Plan *plan.Plan }
	// Table is rows that are at hand.
	Table struct {
		Columns []value.Column
		Rows    []Row
	}
	// Catalog is a table of the catalogue.
	Catalog struct{ *catalog.Table }
	// Values is rows of expressions.
	Values [][]*Expr
	// Unnest is the elements of an array.
	Unnest struct{ Array *Expr }
	// Series is the values from First to Last. Next computes one from a row of the one before, and Step.
	Series struct{ First, Last, Step, Next *Expr }
	// Join is the pairs of rows for which On holds. A side that it keeps also gives the rows that are in none.
	Join struct {
		Left, Right           *Query
		On                    *Expr
		KeepsLeft, KeepsRight bool
		// Once it is prepared, these are what On had as equal on the two sides, each of its own side's rows.
		LeftKeys, RightKeys []*Expr
	}
	// Append is the rows of each query in turn.
	Append []*Query
	// Common is one use of a WITH that reads the cluster.
	Common struct {
		Query *Query
		With  *With
	}
)

// With is what the uses of one WITH share.
type With struct {
	// Held has them all take the rows of one read, since a second could differ.
	Held bool
}

func (Scan) source()    {}
func (Remote) source()  {}
func (Meters) source()  {}
func (Table) source()   {}
func (Catalog) source() {}
func (Values) source()  {}
func (Unnest) source()  {}
func (Series) source()  {}
func (Join) source()    {}
func (Append) source()  {}
func (Common) source()  {}

// Step is one of the types below.
type Step interface {
	// Map returns the step with each of its expressions changed.
	Map(change func(*Expr) *Expr) Step
}

type (
	// Filter keeps the rows for which a condition holds.
	Filter struct{ Condition *Expr }
	// Project computes a row from each.
	Project []*Expr
	// Group gives a row of its keys and then its aggregates for each group. With no keys there is always one.
	Group struct{ Keys, Aggregates []*Expr }
	// Number adds the column of a Window.
	Number struct{ Window *Expr }
	// Sort orders the rows.
	Sort []SortKey
	// Unique keeps, of the rows that have the same Keys, the one that comes first by Order.
	Unique struct{ Keys, Order Sort }
	// Limit skips some rows, and keeps some. Either number may be NULL.
	Limit struct{ Offset, Count *Expr }
)

// SortKey is a column to sort by.
type SortKey struct {
	Index                  int
	Type                   value.Type
	Descending, NullsFirst bool
}

// Order returns how two rows compare.
func (s Sort) Order() func(a, b Row) int {
	orders := Map(s, func(key SortKey) func(a, b value.Value) int { return key.Type.Sorting(key.Descending, key.NullsFirst) })
	return func(a, b Row) (order int) {
		for i := 0; i < len(s) && order == 0; i++ {
			order = orders[i](a[s[i].Index], b[s[i].Index])
		}
		return order
	}
}

// Reach returns how many rows the first of some steps looks at, if it is a Limit and that is known.
func Reach(steps []Step) (rows int, known bool) {
	if len(steps) == 0 {
		return 0, false
	}
	l, ok := steps[0].(Limit)
	if !ok || !l.Count.Known() || l.Offset.Kind != Constant {
		return 0, false
	}
	count, offset := l.Count.Value.Int, l.Offset.Value.Int
	return int(count + offset), min(count, offset) >= 0 && max(count, offset) < 1<<30
}

// Map implements Step.
func (f Filter) Map(change func(*Expr) *Expr) Step { return Filter{change(f.Condition)} }

// Map implements Step.
func (p Project) Map(change func(*Expr) *Expr) Step { return Project(Map(p, change)) }

// Map implements Step.
func (g Group) Map(change func(*Expr) *Expr) Step {
	return Group{Map(g.Keys, change), Map(g.Aggregates, change)}
}

// Map implements Step.
func (n Number) Map(change func(*Expr) *Expr) Step { return Number{change(n.Window)} }

// Map implements Step.
func (s Sort) Map(func(*Expr) *Expr) Step { return s }

// Map implements Step.
func (u Unique) Map(func(*Expr) *Expr) Step { return u }

// Map implements Step.
func (l Limit) Map(change func(*Expr) *Expr) Step { return Limit{change(l.Offset), change(l.Count)} }

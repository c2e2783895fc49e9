// Package render answers SQL in the formats of any other query, for HTTP and the command line.
package render

import (
	"context"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/execute"
	"meterline/internal/sql/session"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// Engine runs plans on a client's cluster.
func Engine(c *client.Client) execute.Engine {
	return execute.Engine{Run: func(ctx context.Context, p *plan.Plan) execute.Answer { return c.Run(ctx, p) }, Attributes: c}
}

// Write runs a text in a session of its own. Its last statement, and no other, must return rows.
// After an error, which is an *sqlerr.Error, out has received nothing or something that readers reject.
func Write(ctx context.Context, engine execute.Engine, text string, out io.Writer, format export.Format) (rows int64, err error) {
	s := session.New(session.Config{Engine: engine, User: catalog.Owner}, nil)
	defer s.Close()
	w, kept := &writer{env: &s.Env, binary: format.Binary()}, budget.New(ctx)
	failure := sqlerr.Try(func() {
		for statement, last := range s.Statements(ctx, strings.TrimPrefix(text, "\ufeff")) { // editors begin files so
			if statement.IsEmpty() {
				panic(sqlerr.New(sqlerr.Syntax, "there is no statement"))
			}
			portal := s.Bind("", statement, nil)
			if last && len(portal.Columns) > 0 {
				w.columns, w.given, w.converted = portal.Columns, make([]export.Column, len(portal.Columns)), make([]export.Column, len(portal.Columns))
				w.table = export.NewResult(out, format, algebra.Map(portal.Columns, fieldOf), s.Env.Zone)
			} else if last || portal.Columns != nil {
				panic(sqlerr.New(sqlerr.NotSupported, "the last statement, and no other, must return rows"))
			}
			s.Execute(ctx, portal, 0, w)
			if !last { // this session has no room but the request's
				kept.Hold(s.Reserved() - kept.Held())
			}
		}
	})
	if failure == nil {
		if err := w.table.Finish(nil); err != nil {
			return w.rows, sqlerr.From(sqlerr.Unavailable, err)
		}
		return w.rows, nil
	} else if w.table != nil {
		w.table.Fail(failure)
	}
	return w.rows, failure
}

func fieldOf(c value.Column) export.Field {
	return export.Field{Name: c.Name, Kind: kindOf(c.Type)}
}

func kindOf(t value.Type) export.Kind {
	switch t {
	case value.Float8, value.Float4:
		return export.FloatKind
	case value.Int2, value.Int4, value.Int8, value.OID:
		return export.IntegerKind
	case value.Numeric:
		return export.DecimalKind
	case value.Bool:
		return export.BoolKind
	case value.TimestampTZ:
		return export.InstantKind
	case value.Timestamp:
		return export.LocalKind
	case value.Date:
		return export.DateKind
	}
	return export.TextKind
}

// writer implements session.Output.
type writer struct {
	env     *value.Env
	binary  bool
	columns []value.Column
	table   export.Result
	// given are the columns of the present rows. Those that cannot share a vector's memory use that of converted.
	given, converted []export.Column
	rows             int64
}

func (w *writer) Rows(rows *vector.Batch, _ *budget.Budget) {
	for i, c := range w.columns {
		w.given[i] = w.columnOf(c.Type, rows.Columns[i], rows.Len, &w.converted[i])
	}
	if err := w.table.Write(rows.Len, w.given); err != nil {
		panic(sqlerr.From(sqlerr.Unavailable, err))
	}
	w.rows += int64(rows.Len)
}

func (w *writer) columnOf(t value.Type, v *vector.Vector, rows int, room *export.Column) export.Column {
	same := export.Column{Constant: v.Constant, Nulls: v.Nulls}
	switch kind := kindOf(t); {
	case v.Form == vector.Texts:
		same.Texts = v.Texts
		return same
	case t == value.Float8 && !slices.ContainsFunc(vector.Floats(v.Words), math.IsNaN):
		same.Floats = vector.Floats(v.Words)
		return same
	case v.Form == vector.Words && kind != export.FloatKind && kind != export.TextKind && !slices.ContainsFunc(v.Words, value.Endless):
		same.Ints = v.Words
		return same
	}
	*room = export.Column{Constant: v.Constant, Nulls: v.Nulls, Ints: room.Ints[:0], Floats: room.Floats[:0], Texts: room.Texts[:0]}
	for row := range v.Entry(rows-1) + 1 {
		cell := w.cellOf(t, v.At(row))
		room.Ints, room.Floats, room.Texts = append(room.Ints, cell.Int), append(room.Floats, cell.Float), append(room.Texts, cell.Text)
	}
	return *room
}

// cellOf refuses a value that the format could only turn into another.
func (w *writer) cellOf(t value.Type, v value.Value) export.Cell {
	if v.Null {
		return export.Cell{Null: true}
	}
	switch kindOf(t) {
	case export.TextKind:
		if t != value.Text {
			v.Text = t.Print(v, w.env)
		}
		return export.Cell{Text: v.Text}
	case export.FloatKind:
		return export.Cell{Float: doubleOf(t, v)}
	case export.DecimalKind:
		if v.Finite() && !w.binary {
			return export.Cell{Text: t.Print(v, w.env)}
		}
		x := doubleOf(value.Float8, value.Cast(t, value.Float8)(v, w.env))
		if v.Finite() && math.Abs(x) >= 1<<53 {
			if whole, _, _ := strings.Cut(t.Print(v, w.env), "."); whole != strconv.FormatFloat(x, 'f', 0, 64) && whole != strconv.FormatFloat(x, 'f', -1, 64) {
				panic(sqlerr.New(sqlerr.NotSupported, "in Arrow or Parquet a numeric is a double, which cannot hold %s; cast it to bigint, text or double precision", whole))
			}
		}
		return export.Cell{Float: x}
	case export.InstantKind, export.LocalKind, export.DateKind:
		if value.Endless(v.Int) && w.binary {
			panic(sqlerr.New(sqlerr.NotSupported, "an infinite %s is not supported in Arrow or Parquet; cast it to text, or make it NULL", t))
		} else if value.Endless(v.Int) {
			return export.Cell{Text: t.Print(v, w.env)}
		}
	default:
	}
	return export.Cell{Int: v.Int}
}

// doubleOf returns the double that prints as a float does.
func doubleOf(t value.Type, v value.Value) float64 {
	x := v.Float()
	if math.IsNaN(x) { // SQL has only one, whatever bits the arithmetic left
		return math.NaN()
	} else if t == value.Float4 {
		x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', -1, 32), 64)
	}
	return x
}

func (w *writer) BeginCopy([]value.Column, session.CopyFormat) {
	panic(sqlerr.Unsupported("COPY other than over PostgreSQL's protocol"))
}

func (w *writer) EndCopy() {}

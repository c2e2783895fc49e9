// Package render answers SQL in the formats of any other query, for HTTP and the command line.
package render

import (
	"context"
	"io"
	"math"
	"strings"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/dataio/export"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/execute"
	"meterline/internal/sql/session"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// Engine runs plans on a client's cluster.
func Engine(c *client.Client) execute.Engine {
	return func(ctx context.Context, p *plan.Plan) execute.Answer { return c.Run(ctx, p) }
}

// Write runs a text in a session of its own. Its last statement, and no other, must return rows.
// After an error, which is an *sqlerr.Error, out has received nothing or something that readers reject.
func Write(ctx context.Context, engine execute.Engine, text string, out io.Writer, format export.Format) (rows int64, err error) {
	s := session.New(session.Config{Engine: engine, User: catalog.Owner}, nil)
	defer s.Close()
	w := &writer{env: &s.Env}
	failure := sqlerr.Try(func() {
		admission.TurnOf(ctx).Aside(syntax.Load)
		statements := syntax.Parse(strings.TrimPrefix(text, "\ufeff")) // editors begin files so
		if len(statements) == 0 {
			panic(sqlerr.New(sqlerr.Syntax, "there is no statement"))
		}
		for i, statement := range statements {
			portal := s.Bind("", s.Prepare(text, statement, nil), nil)
			if last := i == len(statements)-1; last && len(portal.Columns) > 0 {
				w.columns, w.cells = portal.Columns, make([]export.Cell, len(portal.Columns))
				w.table = export.NewResult(out, format, algebra.Map(portal.Columns, fieldOf), s.Env.Zone)
			} else if last || portal.Columns != nil {
				panic(sqlerr.New(sqlerr.NotSupported, "the last statement, and no other, must return rows"))
			}
			s.Execute(ctx, portal, 0, w)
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
	columns []value.Column
	table   export.Result
	cells   []export.Cell
	rows    int64
}

func (w *writer) Row(row algebra.Row, _ *budget.Budget) {
	for i, c := range w.columns {
		v, kind := row[i], kindOf(c.Type)
		cell := export.Cell{Null: v.Null, Int: v.Int, Float: v.Float(), Text: v.Text}
		if !v.Null && (kind == export.DecimalKind || kind == export.TextKind && c.Type != value.Text) {
			cell.Text = c.Type.Print(v, w.env)
		}
		if kind == export.DecimalKind {
			cell.Float = v.Approximate()
		}
		if math.IsNaN(cell.Float) { // SQL has only one, whatever bits the arithmetic left
			cell.Float = math.NaN()
		}
		w.cells[i] = cell
	}
	if err := w.table.Write(w.cells); err != nil {
		panic(sqlerr.From(sqlerr.Unavailable, err))
	}
	w.rows++
}

func (w *writer) BeginCopy([]value.Column, session.CopyFormat) {
	panic(sqlerr.Unsupported("COPY other than over PostgreSQL's protocol"))
}

func (w *writer) EndCopy() {}

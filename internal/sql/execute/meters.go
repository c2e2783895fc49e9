package execute

import (
	"context"
	"sync"

	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/value"
)

// AttributeNames fails as package sqlerr says.
func (e Engine) AttributeNames(ctx context.Context, env *value.Env) []string {
	const readBytes = 64 << 10
	env.Budget.Charge(readBytes) // so that it is no slight work, and passes a door
	names, err := e.Attributes.AttributeNames(ctx)
	checkRead(env, err)
	return names
}

// catalogTable asks the cluster once for a statement, since psql's have subqueries that run for each row.
func (r *Run) catalogTable(t *catalog.Table, used columns) algebra.Table {
	if r.described == nil {
		r.described = sync.OnceValue(func() catalog.Tables { return catalog.With(r.Engine.AttributeNames(r.Context, r.Env)) })
	}
	if t.TellsOfAttributes(used.has) {
		t = r.described().Find(t.Schema, t.Name)
	}
	return algebra.Table{Columns: t.Columns, Rows: t.Rows}
}

// meters ends each batch between two meters, and makes it a stretch.
func (r *Run) meters(source algebra.Meters) batches {
	return func(yield func(*batch) bool) {
		out := r.maker(typesOfColumns(catalog.MetersColumns(source.Names)), yield)
		defer out.close()
		out.keepsOn, out.out.Stretch = true, r.newStretch()
		var cells row
		for p, err := range r.Engine.Attributes.SelectAttributes(r.Context, attribute.Selection(source)) {
			if checkRead(r.Env, err); out.full() && p.Meter != cells[algebra.MeterOfPeriod].Text {
				if !out.flush() {
					return
				}
				out.out.Stretch = r.newStretch()
			}
			cells = append(cells[:0], value.OfText(p.Meter), textOrNull(p.Feeder), bound(p.From), bound(p.To))
			for _, text := range p.Values {
				cells = append(cells, textOrNull(text))
			}
			out.add(cells)
		}
		out.flush()
	}
}

func textOrNull(text string) value.Value { return value.Value{Text: text, Null: text == ""} }

// bound makes an open one infinite, so that comparing a time with it needs no care.
func bound(nanos int64) value.Value {
	switch nanos {
	case keys.MinTime:
		return value.OfInt(value.Dawn)
	case keys.MaxTime:
		return value.OfInt(value.Doom)
	}
	return value.OfInt(value.FloorDiv(nanos, 1000))
}

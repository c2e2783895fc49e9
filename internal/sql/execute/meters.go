package execute

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// AttributeNames fails as package sqlerr says.
func (e Engine) AttributeNames(ctx context.Context, env *value.Env) []string {
	const readBytes = 64 << 10
	env.Budget.Charge(readBytes) // so that it is no slight work, and passes a door
	names, err := e.Attributes.AttributeColumns(ctx)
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

// describesColumns reports whether a side is a table of the catalogue that has a row for each attribute, and gives only those in a pair.
func (s *side) describesColumns() bool {
	source, ok := s.query.Source.(algebra.Catalog)
	return ok && !s.kept && source.TellsOfAttributes(columns{}.has)
}

// withoutAttributes returns a side that needs no range, if the held rows that it is to pass name only tables other than meters. Drivers find a table's columns so.
func (s *side) withoutAttributes(held *store) *algebra.Query {
	if !s.describesColumns() {
		return nil
	}
	source := s.query.Source.(algebra.Catalog)
	for i, key := range s.keys {
		if isColumn(key) && slices.ContainsFunc(origins(s.query, key.Index).listed, func(column int) bool {
			for row := range held.Len {
				if !source.IsOfAnotherTable(column, held.Columns[i].At(row)) {
					return false
				}
			}
			return true
		}) {
			spared := *s.query
			spared.Source = algebra.Table{Columns: source.Columns, Rows: source.Rows}
			return &spared
		}
	}
	return nil
}

// meters ends each batch between two meters, and makes it a stretch.
func (r *Run) meters(source algebra.Meters, used columns) batches {
	return func(yield func(*batch) bool) {
		periods := r.Engine.Attributes.SelectAttributes(r.Context, attribute.Selection(source))
		if source.WholeMeters && !used.has(algebra.FeederOfPeriod) {
			periods = oneHistoryEach(periods, source.Names, used)
		}
		out := r.maker(typesOfColumns(catalog.MetersColumns(source.Names)), yield)
		defer out.close()
		out.keepsOn, out.out.Stretch = true, r.newStretch()
		var cells row
		for p, err := range periods {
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

// oneHistoryEach keeps a join that does not look at feeders from pairing a reading with a row for each of them.
func oneHistoryEach(periods iter.Seq2[attribute.Period, error], names []string, used columns) iter.Seq2[attribute.Period, error] {
	return func(yield func(attribute.Period, error) bool) {
		var meter []attribute.Period
		flush := func() bool {
			history, err := attribute.OneHistory(meter, names, func(i int) bool { return used.has(algebra.FirstAttribute + i) })
			if meter = meter[:0]; err != nil {
				panic(sqlerr.New(sqlerr.Cardinality, "%v, so the join must compare the column feeder of meters too; if it is one meter, run `meterline declare ids unique`", err))
			}
			return !slices.ContainsFunc(history, func(p attribute.Period) bool { return !yield(p, nil) })
		}
		for p, err := range periods {
			if err != nil {
				yield(p, err)
				return
			}
			if len(meter) > 0 && p.Meter != meter[0].Meter && !flush() {
				return
			}
			meter = append(meter, p)
		}
		flush()
	}
}

func textOrNull(text string) value.Value { return value.Value{Text: text, Null: text == ""} }

// Open ends lie beyond the time of any reading, so that comparing with them needs no care. They are finite, since many drivers cannot read infinity.
var openStart, openEnd = time.Date(1600, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(3000, 1, 1, 0, 0, 0, 0, time.UTC)

func bound(nanos int64) value.Value {
	switch nanos {
	case keys.MinTime:
		return value.OfInt(openStart.UnixMicro())
	case keys.MaxTime:
		return value.OfInt(openEnd.UnixMicro())
	}
	return value.OfInt(value.FloorDiv(nanos, 1000))
}

package execute

import (
	"fmt"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// MaxMadeRows bounds the rows of a statement that do not come from the cluster: those of series, and the pairs that joins of such rows try.
const MaxMadeRows = 10_000_000

func (r *Run) source(source algebra.Source, d demand) stream {
	switch source := source.(type) {
	case algebra.Remote:
		return r.remote(source.Plan, d)
	case algebra.Meters:
		return stream{r.meters(source, d.used), cutBy(algebra.MeterOfPeriod)}
	case algebra.Join:
		return r.join(source, d)
	}
	return stream{batches: func(yield func(*batch) bool) { r.local(source, d.used, yield) }}
}

func (r *Run) local(source algebra.Source, used columns, yield func(*batch) bool) {
	memory := account{run: r}
	defer memory.close()
	switch source := source.(type) {
	case algebra.Table:
		if len(source.Rows) > 0 {
			r.Env.Budget.Step(8 * len(source.Rows) * len(source.Columns))
			yield(vector.Of(typesOfColumns(source.Columns), source.Rows))
		}
	case algebra.Catalog:
		r.local(r.catalogTable(source.Table, used), used, yield)
	case algebra.Values:
		out := r.maker(typesOf(source[0]), yield)
		defer out.close()
		for _, list := range source {
			if !out.add(memory.evalAll(nil, list, nil)) {
				return
			}
		}
		out.flush()
	case algebra.Unnest:
		array := memory.keep(row{r.eval(source.Array, nil)})[0]
		out := r.maker([]value.Type{source.Array.Type.Element()}, yield)
		defer out.close()
		for i := range array.Elements() {
			if !out.add(array.Elements()[i : i+1]) {
				return
			}
		}
		out.flush()
	case algebra.Series:
		r.series(source, yield)
	case algebra.Common:
		r.heldRows(source).Parts()(yield)
	case algebra.Append:
		for _, q := range source {
			for b := range r.open(q, demand{used: used}).batches {
				if !yield(trim(new(batch), b, used)) { // the sides must agree on which columns they give
					return
				}
			}
		}
	default:
		panic(fmt.Sprintf("a %T was not prepared", source))
	}
}

func typesOfColumns(list []value.Column) []value.Type {
	return algebra.Map(list, func(c value.Column) value.Type { return c.Type })
}

// maker makes batches of single rows.
type maker struct {
	account
	out   batch
	yield func(*batch) bool
	// keepsOn leaves it to the caller to end a batch.
	keepsOn bool
}

func (r *Run) maker(types []value.Type, yield func(*batch) bool) *maker {
	return &maker{account: account{run: r}, out: *vector.Of(types, nil), yield: yield}
}

// add and flush report whether more rows are wanted.
func (m *maker) add(lent row) bool {
	for i, column := range m.out.Columns {
		column.Add(lent[i])
	}
	bytes := value.Bytes(lent...)
	m.account.add(bytes)
	m.run.Env.Budget.Step(bytes)
	m.out.Len++
	return m.keepsOn || !m.full() || m.flush()
}

func (m *maker) full() bool { return m.out.Len >= vector.MaxRows || m.bytes >= ripeBytes }

func (m *maker) flush() bool {
	if m.out.Len > 0 && !m.yield(&m.out) {
		return false
	}
	for _, column := range m.out.Columns {
		column.Reset(column.Form)
	}
	m.out.Len = 0
	m.close()
	return true
}

func (r *Run) countMade(rows int) {
	if r.made += rows; r.made > MaxMadeRows {
		panic(sqlerr.New(sqlerr.PastLimit, "the statement's series and joins make more than the limit of %d rows", MaxMadeRows))
	}
}

func (r *Run) series(s algebra.Series, yield func(*batch) bool) {
	state := r.evalAll(nil, []*expr{s.First, s.Step, s.Last}, nil)
	if hasNull(state) {
		return
	}
	order, direction := s.First.Type.Order(), s.Step.Type.Order()(state[1], value.Value{})
	if direction == 0 {
		panic(sqlerr.New(sqlerr.BadParameter, "step size cannot equal zero"))
	}
	out := r.maker([]value.Type{s.First.Type}, yield)
	defer out.close()
	for order(state[0], state[2]) != direction {
		if !out.add(state[:1]) {
			return
		} else if order(state[0], state[2]) == 0 {
			break
		}
		r.countMade(1)
		state[0] = r.eval(s.Next, state)
	}
	out.flush()
}

package execute

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// MaxMadeRows bounds the rows of a statement that do not come from the cluster: those of series, and the pairs that joins try.
const MaxMadeRows = 10_000_000

func (r *Run) source(source algebra.Source) rows {
	switch source := source.(type) {
	case algebra.Remote:
		if source.Plan.Top.Ties {
			return r.topOrAll(source.Plan)
		}
		return r.remote(source.Plan)
	case algebra.Table:
		return r.paced(slices.Values(source))
	case algebra.Values:
		return func(yield func(row) bool) {
			memory := account{run: r}
			defer memory.close()
			each(slices.Values(source), func(list []*expr) row { return memory.evalAll(nil, list, nil) })(yield)
		}
	case algebra.Unnest:
		return func(yield func(row) bool) {
			memory := account{run: r}
			defer memory.close()
			array := memory.keep(row{r.eval(source.Array, nil)})[0]
			r.paced(slices.Chunk(array.Elements(), 1))(yield)
		}
	case algebra.Common:
		return func(yield func(row) bool) { r.paced(slices.Values(r.heldRows(source)))(yield) }
	case algebra.Series:
		return r.series(source)
	case algebra.Join:
		return r.join(source)
	case algebra.Append:
		return func(yield func(row) bool) {
			for _, q := range source {
				for out := range r.rows(q) {
					if !yield(out) {
						return
					}
				}
			}
		}
	}
	panic(fmt.Sprintf("a %T was not prepared", source))
}

// heldRows reads a WITH at its first use, and keeps its rows until the statement ends.
func (r *Run) heldRows(common algebra.Common) []row {
	all, read := r.held[common.With]
	if !read {
		all = slices.Collect(each(r.rows(common.Query), (&account{run: r}).keep))
		if r.held == nil {
			r.held = map[*algebra.With][]row{}
		}
		r.held[common.With] = all
	}
	return all
}

// topOrAll leaves all rows to the sort that follows, if too many have the same first key. That keeps only what its limit reaches.
func (r *Run) topOrAll(p *plan.Plan) rows {
	return func(yield func(row) bool) {
		given := false
		failure := sqlerr.Try(func() { each(r.remote(p), func(lent row) row { given = true; return lent })(yield) })
		if failure == nil {
			return
		} else if given || !errors.Is(failure, plan.ErrManyTies) {
			panic(failure)
		}
		all := *p
		all.Top = plan.Top{}
		r.remote(&all)(yield)
	}
}

func each[T any](in iter.Seq[T], compute func(T) row) rows {
	return func(yield func(row) bool) { in(func(item T) bool { return yield(compute(item)) }) }
}

func (r *Run) countMade() {
	if r.made++; r.made > MaxMadeRows {
		panic(sqlerr.New(sqlerr.PastLimit, "the statement's series and joins make more than the limit of %d rows", MaxMadeRows))
	}
	r.tick()
}

func (r *Run) series(s algebra.Series) rows {
	return func(yield func(row) bool) {
		state := r.evalAll(nil, []*expr{s.First, s.Step, s.Last}, nil)
		if hasNull(state) {
			return
		}
		order, direction := s.First.Type.Order(), s.Step.Type.Order()(state[1], value.Value{})
		if direction == 0 {
			panic(sqlerr.New(sqlerr.BadParameter, "step size cannot equal zero"))
		}
		for order(state[0], state[2]) != direction && yield(state[:1:1]) && order(state[0], state[2]) != 0 {
			r.countMade()
			state[0] = r.eval(s.Next, state)
		}
	}
}

func (r *Run) join(j algebra.Join) rows {
	return func(yield func(row) bool) {
		memory := account{run: r}
		defer memory.close()
		rights, nulls := slices.Collect(each(r.rows(j.Right), memory.keep)), slices.Repeat(row{value.Null}, len(j.Right.Columns))
		var pair row
		for left := range r.rows(j.Left) {
			pair = append(pair[:0], left...)
			alone := j.Outer
			for _, right := range rights {
				r.countMade()
				if pair = append(pair[:len(left)], right...); r.eval(j.On, pair).True() {
					if alone = false; !yield(pair) {
						return
					}
				}
			}
			if alone && !yield(append(pair[:len(left)], nulls...)) {
				return
			}
		}
	}
}

package execute

import (
	"math"
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

func (r *Run) filter(in rows, condition *expr) rows {
	return func(yield func(row) bool) {
		in(func(lent row) bool { return !r.eval(condition, lent).True() || yield(lent) })
	}
}

func (r *Run) project(in rows, list []*expr) rows {
	out := make(row, len(list))
	repeats := func(i int) bool { return slices.ContainsFunc(list[:i], list[i].Equal) }
	for i, e := range list {
		if e.Kind != algebra.Column || e.Up > 0 || repeats(i) {
			return func(yield func(row) bool) {
				memory := account{run: r}
				defer memory.close()
				in(func(lent row) bool { return yield(memory.evalAll(out[:0], list, lent)) })
			}
		}
	}
	return each(in, func(lent row) row { // a choice of columns, which makes no row larger
		for i, e := range list {
			out[i] = lent[e.Index]
		}
		return out
	})
}

func (r *Run) limit(in rows, l algebra.Limit) rows {
	return func(yield func(row) bool) {
		skip, count := r.eval(l.Offset, nil).Int, r.eval(l.Count, nil)
		switch {
		case skip < 0:
			panic(sqlerr.New(sqlerr.BadOffset, "OFFSET must not be negative"))
		case count.Int < 0:
			panic(sqlerr.New(sqlerr.BadLimit, "LIMIT must not be negative"))
		case count.Null:
			count.Int = math.MaxInt64
		case count.Int == 0:
			return
		}
		for lent := range in {
			if skip > 0 {
				skip--
			} else if count.Int--; !yield(lent) || count.Int == 0 {
				return
			}
		}
	}
}

// sorter returns a sort that can be cancelled.
func (r *Run) sorter(keys algebra.Sort) func([]row) {
	order := keys.Order()
	return func(list []row) {
		meanBytes := r.Env.Budget.Held() / max(len(list), 1)
		compare := func(a, b row) int {
			r.Env.Budget.Step(meanBytes)
			return order(a, b)
		}
		if !slices.IsSortedFunc(list, compare) { // the functions of one window must see its ties in one order
			slices.SortFunc(list, compare)
		}
	}
}

// sort keeps only as many rows as the later steps reach.
func (r *Run) sort(in rows, keys algebra.Sort, later []algebra.Step) rows {
	const slack = 256
	return func(yield func(row) bool) {
		memory := account{run: r}
		defer memory.close()
		reach, limited := algebra.Reach(later)
		sort, order := r.sorter(keys), keys.Order()
		var kept []row
		var beaten row
		for lent := range in {
			if beaten != nil && order(lent, beaten) >= 0 {
				continue
			}
			if kept = append(kept, memory.keep(lent)); limited && len(kept) > 2*reach+slack {
				sort(kept)
				for _, dropped := range kept[reach:] {
					memory.add(-sliceBytes - value.Bytes(dropped...))
				}
				kept, beaten = kept[:reach], kept[reach]
			}
		}
		sort(kept)
		slices.Values(kept)(yield)
	}
}

func unique(in rows, keys algebra.Sort) rows {
	return func(yield func(row) bool) {
		var last row
		order := keys.Order()
		for lent := range in {
			if last == nil || order(last, lent) != 0 {
				if last = append(last[:0], lent...); !yield(lent) {
					return
				}
			}
		}
	}
}

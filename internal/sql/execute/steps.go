package execute

import (
	"math"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/vector"
)

// trim makes dst the columns of a batch that are used.
func trim(dst, b *batch, used columns) *batch {
	*dst = batch{Len: b.Len, Columns: append(dst.Columns[:0], b.Columns...), Stretch: b.Stretch}
	for i := range dst.Columns {
		if !used.has(i) {
			dst.Columns[i] = nil
		}
	}
	return dst
}

func (r *Run) filter(in batches, condition *expr, used columns) batches {
	return func(yield func(*batch) bool) {
		s := sieve{computer: r.computer(condition)}
		defer s.close()
		var trimmed batch
		out := r.picker()
		defer out.memory.close()
		pass := func(part *batch, _ int, rows []int32) bool {
			if part = trim(&trimmed, part, used); rows != nil {
				return out.each(part, rows, yield)
			}
			return yield(part)
		}
		in(func(b *batch) bool { return s.each(b, pass) })
	}
}

func (r *Run) project(in batches, list []*expr) batches {
	return func(yield func(*batch) bool) {
		c := r.computer(list...)
		defer c.close()
		var out batch
		pass := func(part *batch, _ int, results []*vector.Vector) bool {
			out = batch{Len: part.Len, Columns: results, Stretch: part.Stretch}
			return yield(&out)
		}
		in(func(b *batch) bool { return c.each(b, pass) })
	}
}

func (r *Run) limit(in batches, l algebra.Limit) batches {
	return func(yield func(*batch) bool) {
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
		var view vector.View
		for b := range in {
			from := min(skip, int64(b.Len))
			rows := min(int64(b.Len)-from, count.Int)
			skip, count.Int = skip-from, count.Int-rows
			if rows > 0 && (!yield(view.Slice(b, int(from), int(from+rows))) || count.Int == 0) {
				return
			}
		}
	}
}

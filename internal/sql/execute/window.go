package execute

import (
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// windowing computes a window function. It holds each row behind the function's own arguments.
type windowing struct {
	run    *Run
	window *expr
	used   columns
	args   *computer
	held   *store
	// order begins with the keys of the partition.
	order        vector.Order
	trimmed, out batch
	view         vector.View
	result       vector.Vector
}

func (r *Run) windowing(window *expr, used columns) *windowing {
	return &windowing{run: r, window: window, used: used, args: r.computer(window.Args...), held: r.store(), order: orderOf(window.Over.Keys)}
}

func (w *windowing) take(b *batch) {
	w.args.each(b, func(part *batch, _ int, args []*vector.Vector) bool {
		w.out = batch{Len: part.Len, Columns: append(append(w.out.Columns[:0], args...), trim(&w.trimmed, part, w.used).Columns...)}
		w.held.add(&w.out)
		return true
	})
}

// ripe keeps a long stretch by itself, where its names are constant and its times most likely in order.
func (w *windowing) ripe() bool { return w.held.Len > 0 }

func (w *windowing) give(yield func(*batch) bool) bool {
	defer w.held.empty()
	if w.held.Len == 0 {
		return true
	} else if !w.isSorted() {
		w.held.keep(w.held.sorted(w.order))
	}
	all, args := &w.held.Batch, len(w.window.Args)
	together := w.order[:w.window.Over.Partition].Within(all)
	p := partition{run: w.run, window: w.window, held: all, peers: w.order[w.window.Over.Partition:].Within(all)}
	for from := 0; from < all.Len; from += w.out.Len {
		to := min(from+vector.MaxRows, all.Len)
		w.result.Reset(vector.FormOf(w.window.Type))
		for row := from; row < to; {
			if row == p.to {
				p.from, p.to, p.peersTo, p.ranks, p.sum = row, endOfRun(all, row, all.Len, together), row, 0, nil
			}
			end := min(to, p.to)
			p.extend(&w.result, row-from, row, end)
			row = end
		}
		w.out = batch{Len: to - from, Columns: append(append(w.out.Columns[:0], w.view.Slice(all, from, to).Columns[args:]...), &w.result)}
		if !yield(&w.out) {
			return false
		}
	}
	return true
}

func (w *windowing) isSorted() bool {
	all := &w.held.Batch
	order := w.order.Within(all)
	if len(order) == 0 || order.Ascends(all) {
		return true
	}
	for row := 1; row < all.Len; row++ {
		if w.run.tick(); order.Compare(all, row-1, all, row) > 0 {
			return false
		}
	}
	return true
}

func (w *windowing) close() {
	w.held.empty()
	w.args.close()
	// The next step still points into this one, and would keep rows that are no longer paid for.
	*w = windowing{}
}

// endOfRun returns where the rows end that sort like the first of some.
func endOfRun(sorted *batch, from, to int, order vector.Order) int {
	for end := from + 1; end < to && len(order) > 0; end++ {
		if order.Compare(sorted, from, sorted, end) != 0 {
			return end
		}
	}
	return to
}

// partition gives a window function's results, for the held rows from <= row < to in turn.
type partition struct {
	run      *Run
	window   *expr
	held     *batch
	from, to int
	// The current row sorts like those from peersFrom up to peersTo. ranks counts such runs so far.
	peers                     vector.Order
	peersFrom, peersTo, ranks int
	// sum has taken the rows from sumFrom up to sumTo.
	sum            builtin.Accumulator
	sumFrom, sumTo int
	args           row
}

// extend appends the results of some rows to the so many that a vector has.
func (p *partition) extend(out *vector.Vector, has, from, to int) {
	if name := p.window.Func.Name; (name == "lag" || name == "lead") && p.held.Columns[1].Constant && !p.held.Columns[1].IsNull(0) {
		p.shift(out, has, from, to)
		return
	}
	for row := from; row < to; row++ {
		if row == p.peersTo {
			p.peersFrom, p.peersTo, p.ranks = row, endOfRun(p.held, row, p.to, p.peers), p.ranks+1
		}
		p.run.tick()
		out.Add(p.result(row))
	}
}

// distance returns how far ahead lag or lead looks.
func (p *partition) distance(row int) int {
	if p.window.Func.Name == "lag" {
		return -int(p.held.Columns[1].At(row).Int)
	}
	return int(p.held.Columns[1].At(row).Int)
}

// shift is lag or lead by a constant. The rows that it takes past either end get the default.
func (p *partition) shift(out *vector.Vector, has, from, to int) {
	distance := p.distance(0)
	first := min(max(from, p.from-distance), to)
	last := max(min(to, p.to-distance), first)
	for i, part := range [...][3]int{{from, first, 0}, {first, last, distance}, {last, to, 0}} {
		if rows := part[1] - part[0]; rows > 0 {
			values := p.held.Columns[[...]int{2, 0, 2}[i]].Slice(part[0]+part[2], part[1]+part[2])
			out.Extend(has, &values, rows)
			has += rows
		}
	}
}

func (p *partition) result(row int) value.Value {
	switch args := p.held.Columns; p.window.Func.Name {
	case "row_number":
		return value.OfInt(row - p.from + 1)
	case "rank":
		return value.OfInt(p.peersFrom - p.from + 1)
	case "dense_rank":
		return value.OfInt(p.ranks)
	case "lag", "lead":
		if args[1].IsNull(row) {
			return value.Null
		} else if other := row + p.distance(row); p.from <= other && other < p.to {
			return args[0].At(other)
		}
		return args[2].At(row)
	}
	switch from, to := p.frame(row, p.window.Over.Frame); {
	case p.window.Func.Start != nil:
		return p.aggregate(from, to)
	case from == to:
		return value.Null
	case p.window.Func.Name == "first_value":
		return p.held.Columns[0].At(from)
	default:
		return p.held.Columns[0].At(to - 1)
	}
}

func (p *partition) frame(row int, f algebra.Frame) (from, to int) {
	from, to = row, row+1
	if f.Peers {
		from, to = p.peersFrom, p.peersTo
	}
	from = min(max(from+f.First, p.from), p.to)
	return from, min(max(to+f.Last, from), p.to)
}

// aggregate begins again when the frame's start moves, as PostgreSQL does for floats.
func (p *partition) aggregate(from, to int) value.Value {
	if p.sum == nil || from != p.sumFrom {
		p.sum, p.sumFrom, p.sumTo = p.window.Func.Start(), from, from
	}
	args := batch{Columns: p.held.Columns[:len(p.window.Func.Args)]}
	for ; p.sumTo < to; p.sumTo++ {
		p.args = args.Row(p.args, p.sumTo)
		if p.run.Env.Budget.Step(value.Bytes(p.args...)); !hasNull(p.args) {
			p.sum.Add(p.args)
		}
	}
	return p.sum.Result()
}

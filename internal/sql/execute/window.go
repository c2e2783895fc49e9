package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
)

// number computes a window function. It holds each row behind the function's own arguments.
func (r *Run) number(in rows, window *expr) rows {
	return func(yield func(row) bool) {
		memory := account{run: r}
		defer memory.close()
		var out row
		all := slices.Collect(each(in, func(lent row) row {
			out = append(memory.evalAll(out[:0], window.Args, lent), lent...)
			return memory.keep(out)
		}))
		r.sorter(window.Over.Keys)(all)
		together, peers := window.Over.Keys[:window.Over.Partition].Order(), window.Over.Keys.Order()
		for len(all) > 0 {
			p := partition{run: r, window: window, rows: all[:endOfRun(all, 0, together)]}
			for i, held := range p.rows {
				if i == p.peersTo {
					p.peersFrom, p.peersTo, p.ranks = i, endOfRun(p.rows, i, peers), p.ranks+1
				}
				if out = append(append(out[:0], held[len(window.Args):]...), p.result(i)); !yield(out) {
					return
				}
			}
			all = all[len(p.rows):]
		}
	}
}

// endOfRun returns where the rows end that sort like the one at an index.
func endOfRun(sorted []row, from int, order func(a, b row) int) (to int) {
	for to = from + 1; to < len(sorted) && order(sorted[from], sorted[to]) == 0; {
		to++
	}
	return to
}

// partition gives a window function's results, for its rows in turn.
type partition struct {
	run    *Run
	window *expr
	rows   []row
	// The current row sorts like those from peersFrom up to peersTo. ranks counts such runs so far.
	peersFrom, peersTo, ranks int
	// sum has taken the rows from sumFrom up to sumTo.
	sum            builtin.Accumulator
	sumFrom, sumTo int
}

func (p *partition) result(i int) value.Value {
	switch name := p.window.Func.Name; name {
	case "row_number":
		return value.OfInt(i + 1)
	case "rank":
		return value.OfInt(p.peersFrom + 1)
	case "dense_rank":
		return value.OfInt(p.ranks)
	case "lag", "lead":
		distance, otherwise := p.rows[i][1], p.rows[i][2]
		if distance.Null {
			return value.Null
		} else if name == "lag" {
			distance.Int = -distance.Int
		}
		if i += int(distance.Int); i < 0 || i >= len(p.rows) {
			return otherwise
		}
		return p.rows[i][0]
	}
	switch from, to := p.frame(i, p.window.Over.Frame); {
	case p.window.Func.Start != nil:
		return p.aggregate(from, to)
	case from == to:
		return value.Null
	case p.window.Func.Name == "first_value":
		return p.rows[from][0]
	default:
		return p.rows[to-1][0]
	}
}

func (p *partition) frame(i int, f algebra.Frame) (from, to int) {
	from, to = i, i+1
	if f.Peers {
		from, to = p.peersFrom, p.peersTo
	}
	from = min(max(from+f.First, 0), len(p.rows))
	return from, min(max(to+f.Last, from), len(p.rows))
}

// aggregate begins again when the frame's start moves, as PostgreSQL does for floats.
func (p *partition) aggregate(from, to int) value.Value {
	if p.sum == nil || from != p.sumFrom {
		p.sum, p.sumFrom, p.sumTo = p.window.Func.Start(), from, from
	}
	for ; p.sumTo < to; p.sumTo++ {
		args := p.rows[p.sumTo][:len(p.window.Func.Args)]
		if p.run.Env.Budget.Step(value.Bytes(args...)); !hasNull(args) {
			p.sum.Add(args)
		}
	}
	return p.sum.Result()
}

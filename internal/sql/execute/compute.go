package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// A batch is computed in parts. The first has firstSpan rows, as a LIMIT may want few, and none is to make more than partBytes.
const firstSpan, partBytes = 256, 4 << 20

var errTooWide = sqlerr.New(sqlerr.Internal, "the rows must be computed a few at a time")

// computer computes some expressions of batches. One that is nil gives nil.
//
// If a part fails, it tries smaller ones, down to a single row, which is left to Run.eval. So the rows before
// a faulty one are still given, and each error is that of evaluating one row at a time.
type computer struct {
	account
	list []*expr
	// terms are compiled once they are needed. plain says that they are all columns and constants, which cannot fail.
	terms []term
	plain bool
	// span is the rows of a part, and made the bytes that the present one has taken.
	span, made int
	memos      int
	view       vector.View
	results    []*vector.Vector
	singles    []vector.Vector
	row, out   row
	computed   []*expr
}

func (r *Run) computer(list ...*expr) *computer {
	c := &computer{account: account{run: r}, list: list, span: firstSpan, results: make([]*vector.Vector, len(list))}
	c.computed = slices.DeleteFunc(slices.Clone(list), func(e *expr) bool { return e == nil || isColumn(e) })
	c.plain = !slices.ContainsFunc(c.computed, func(e *expr) bool { return e.Kind != algebra.Constant })
	return c
}

func isColumn(e *expr) bool { return e.Kind == algebra.Column && e.Up == 0 }

// each lends the results for each part of a batch, with the row that the part begins at. It reports whether take has wanted all.
func (c *computer) each(in *batch, take func(part *batch, from int, results []*vector.Vector) bool) bool {
	if c.plain {
		c.run.tick()
		c.byColumns(in)
		return take(in, 0, c.results)
	}
	for from := 0; from < in.Len; {
		part := c.view.Slice(in, from, min(from+c.span, in.Len))
		if part.Len == 1 {
			c.byRow(part)
		} else if !c.try(part) {
			c.span = part.Len / 2
			continue
		}
		if part.Len == c.span && c.made < partBytes/4 {
			c.span = min(2*c.span, vector.MaxRows)
		}
		if !take(part, from, c.results) {
			return false
		}
		from += part.Len
	}
	return true
}

func (c *computer) try(part *batch) (ok bool) {
	depth := len(c.run.stack)
	failure := sqlerr.Try(func() { c.byColumns(part) })
	if failure != nil && failure != errTooWide && (failure.Passing() || failure.Code == sqlerr.PastLimit || failure.Code == sqlerr.Internal) {
		panic(failure)
	}
	c.run.stack = c.run.stack[:depth]
	return failure == nil
}

func (c *computer) byColumns(part *batch) {
	if c.terms == nil {
		c.terms = algebra.Map(c.list, c.compile)
	}
	c.made = 0
	for i, compute := range c.terms {
		c.results[i] = compute(picked{batch: part})
	}
}

func (c *computer) byRow(part *batch) {
	c.row = part.Row(c.row, 0)
	c.out = c.evalAll(c.out[:0], c.computed, c.row)
	c.made, c.singles = value.Bytes(c.out...), vector.Sized(c.singles, len(c.out))
	next := 0
	for i, e := range c.list {
		if e != nil && isColumn(e) {
			c.results[i] = part.Columns[e.Index]
		} else if e != nil {
			c.results[i] = c.singles[next].Set(vector.FormOf(e.Type), c.out[next])
			next++
		}
	}
}

// spend counts what a term has made of a part.
func (c *computer) spend(bytes int) {
	c.run.Env.Budget.Step(bytes)
	if c.made += bytes; c.made > partBytes {
		panic(errTooWide)
	}
}

// room is a vector that a term keeps from one part to the next.
type room struct {
	vector.Vector
	// held is the most memory that it has had.
	held int
}

func (c *computer) hold(r *room) *vector.Vector {
	bytes := r.Bytes()
	if bytes > r.held {
		c.add(bytes - r.held)
		r.held = bytes
	}
	c.spend(bytes)
	return &r.Vector
}

// sieve finds the rows for which a condition holds.
type sieve struct {
	*computer
	rows []int32
}

// each is like the computer's, for the parts in which any do. Their rows are nil if all do.
func (s *sieve) each(in *batch, take func(part *batch, from int, rows []int32) bool) bool {
	return s.computer.each(in, func(part *batch, from int, results []*vector.Vector) bool {
		if holds := results[0]; holds.Constant {
			return !holds.At(0).True() || take(part, from, nil)
		}
		if s.rows = trueRows(s.rows, results[0]); len(s.rows) == part.Len {
			return take(part, from, nil)
		}
		return len(s.rows) == 0 || take(part, from, s.rows)
	})
}

// trueRows lists the entries of a boolean that are neither false nor NULL, in the memory of a slice.
func trueRows(rows []int32, v *vector.Vector) []int32 {
	rows = vector.Sized(rows, len(v.Words))
	count := 0
	for row, word := range v.Words {
		rows[count] = int32(row)
		count += int(word & 1)
	}
	if len(v.Nulls) > 0 {
		return slices.DeleteFunc(rows[:count], func(row int32) bool { return v.Nulls[row] })
	}
	return rows[:count]
}

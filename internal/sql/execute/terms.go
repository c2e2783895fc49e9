package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// picked is some rows of a batch, or all if rows is nil. It has at least one.
type picked struct {
	*batch
	rows []int32
}

func (p picked) count() int {
	if p.rows == nil {
		return p.Len
	}
	return len(p.rows)
}

// term is a compiled expression. Its result has a row for each that is picked, and is valid until its next call.
type term func(picked) *vector.Vector

func (c *computer) compile(e *expr) term {
	switch {
	case e == nil:
		return func(picked) *vector.Vector { return nil }
	case e.Kind == algebra.Constant:
		constant := new(vector.Vector).Set(vector.FormOf(e.Type), e.Value)
		return func(picked) *vector.Vector { return constant }
	case isColumn(e):
		return c.column(e.Index)
	}
	c.run.Env.Budget.Step(8 * e.Size())
	if sole := soleColumn(e); sole != nil && vector.FormOf(sole.Type) == vector.Words && !isQuick(e) {
		return c.memo(e, sole)
	}
	switch e.Kind {
	case algebra.Call:
		return c.call(e)
	case algebra.And, algebra.Or:
		return c.logic(e)
	case algebra.Case:
		return c.cases(e)
	case algebra.Coalesce:
		return c.coalesce(e)
	}
	return c.rowByRow(e)
}

func (c *computer) column(index int) term {
	var out room
	return func(in picked) *vector.Vector {
		column := in.Columns[index]
		if in.rows == nil || column.Constant {
			return column
		}
		out.Gather(column, in.rows)
		return c.hold(&out)
	}
}

// soleColumn returns the one column that an expression depends on, or nil.
func soleColumn(e *expr) (sole *expr) {
	if e.Has(func(e *expr) bool {
		if isColumn(e) && sole == nil {
			sole = e
		}
		return e.Query != nil || isColumn(e) && e.Index != sole.Index
	}) {
		return nil
	}
	return sole
}

// isQuick reports whether all of an expression is computed by loops of its own.
func isQuick(e *expr) bool {
	return !e.Has(func(e *expr) bool {
		return e.Kind == algebra.Call && kernelOf(e) == nil && !e.Calls(builtin.IsNull) || e.Kind == algebra.Any || e.Kind == algebra.All || e.Kind == algebra.Array
	})
}

// memoRows is how many results the memos of one computer keep between them. A year has 35,040 quarters of an hour.
const memoRows = 1 << 17

// memo computes an expression of one column once for each of its values, such as each time.
func (c *computer) memo(e, sole *expr) term {
	var out room
	var results vector.Vector
	var rows []int32
	var count, bytes, held int
	// Floats are numbered by their bits, since 0 and -0 may have different results.
	seen, input, in := vector.NewNumbering([]value.Type{value.Int8}), c.column(sole.Index), make(row, sole.Index+1)
	c.add(value.Bytes(in...))
	c.memos++
	return func(p picked) *vector.Vector {
		if count == 0 || count != seen.Len() || count > memoRows/c.memos || bytes > partBytes/c.memos { // the second is after a failure
			seen.Reset()
			results, count, bytes = vector.Vector{Form: vector.FormOf(e.Type)}, 0, 0
		}
		values := input(p)
		numbers := seen.Number([]*vector.Vector{values}, p.count())
		if seen.Len() > count {
			rows = vector.Firsts(rows[:0], numbers, count)
			for _, row := range rows {
				in[sole.Index] = values.At(int(row))
				result := c.run.eval(e, in)
				results.Add(result)
				size := sizeOf(result)
				count, bytes = count+1, bytes+size
				c.spend(size)
			}
			if now := bytes + seen.Bytes() + 16*cap(results.Texts) + 8*cap(results.Words) + stateBytes*len(results.Values); now > held {
				c.add(now - held)
				held = now
			}
		}
		if numbers.Constant {
			return out.Set(results.Form, results.At(int(numbers.Words[0])))
		}
		rows = narrow(rows[:0], numbers.Words)
		out.Gather(&results, rows)
		return c.hold(&out)
	}
}

func narrow(dst []int32, numbers []int64) []int32 {
	dst = slices.Grow(dst, len(numbers))
	for _, number := range numbers {
		dst = append(dst, int32(number))
	}
	return dst
}

// rowByRow is for the rare kinds of expression.
func (c *computer) rowByRow(e *expr) term {
	var out room
	used, form := columnsIn(e), vector.FormOf(e.Type)
	return func(in picked) *vector.Vector {
		varies := false
		for i, column := range in.Columns {
			varies = varies || used.has(i) && !column.Constant
		}
		return c.fill(&out, form, in.count(), varies, func(i int) value.Value {
			if in.rows != nil {
				i = int(in.rows[i])
			}
			c.row = in.Row(c.row, i)
			return c.run.eval(e, c.row)
		})
	}
}

// fill computes so many rows, or only the first unless they vary.
func (c *computer) fill(out *room, form vector.Form, rows int, varies bool, compute func(row int) value.Value) *vector.Vector {
	if !varies {
		out.Set(form, compute(0))
		return c.hold(out)
	}
	out.Reset(form)
	before := c.made
	for row := range rows {
		result := compute(row)
		out.Add(result)
		c.spend(sizeOf(result))
	}
	c.made = before
	return c.hold(out)
}

func (c *computer) call(e *expr) term {
	if quick := elapsedComparison(e); quick != nil {
		return c.apply(quick.kernel, quick.plain, quick.args)
	} else if e.Calls(builtin.IsNull) {
		return c.isNull(c.compile(e.Args[0]))
	}
	return c.apply(kernelOf(e), func(args row) value.Value { return c.run.apply(e.Func, args) }, e)
}

// apply computes the arguments of a call, and then its result: by a kernel if there is one and that can, and else by plain.
func (c *computer) apply(quick kernel, plain func(args row) value.Value, call *expr) term {
	var out room
	terms, form := algebra.Map(call.Args, c.compile), vector.FormOf(call.Type)
	args, values := make([]*vector.Vector, len(terms)), make(row, len(terms))
	spread := make([]room, min(len(terms), 2))
	byKernel := func(rows int) bool {
		var operands [2]*vector.Vector
		for i := range spread {
			if operands[i] = args[i].Spread(rows, &spread[i].Vector); args[i].Constant {
				c.hold(&spread[i])
			}
		}
		out.Reset(vector.Words)
		out.Words = vector.Sized(out.Words, rows)
		for _, operand := range operands[:len(spread)] {
			if len(out.Nulls) == 0 {
				out.Nulls = append(out.Nulls, operand.Nulls...)
				continue
			}
			for row, null := range operand.Nulls {
				out.Nulls[row] = out.Nulls[row] || null
			}
		}
		return quick(out.Words, operands[0], operands[1])
	}
	return func(in picked) *vector.Vector {
		varies := false
		for i, compute := range terms {
			args[i] = compute(in)
			varies = varies || !args[i].Constant
		}
		if varies && quick != nil && byKernel(in.count()) {
			return c.hold(&out)
		}
		return c.fill(&out, form, in.count(), varies, func(row int) value.Value {
			for i, arg := range args {
				values[i] = arg.At(row)
			}
			return plain(values)
		})
	}
}

func (c *computer) isNull(arg term) term {
	var out room
	return func(in picked) *vector.Vector {
		v := arg(in)
		if v.Constant || len(v.Nulls) == 0 {
			return out.Set(vector.Words, value.OfBool(v.IsNull(0)))
		}
		out.Reset(vector.Words)
		for _, null := range v.Nulls {
			out.Words = append(out.Words, bit(null))
		}
		return c.hold(&out)
	}
}

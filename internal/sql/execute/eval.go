package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// MaxRowBytes bounds a row, an ARRAY[...] and the arguments of a call.
const MaxRowBytes = 32 << 20

// eval computes one row. It is for constants, single rows and rare expressions, and is what the tests hold batches to.
func (r *Run) eval(e *expr, in row) value.Value {
	switch e.Kind {
	case algebra.Constant:
		return e.Value
	case algebra.Column:
		if e.Up > 0 {
			in = r.outer[len(r.outer)-e.Up]
		}
		return in[e.Index]
	case algebra.Parameter:
		return r.Parameters[e.Index]
	case algebra.Call:
		return r.call(e, in)
	case algebra.And, algebra.Or:
		return decide(e.Kind == algebra.Or, len(e.Args), func(i int) value.Value { return r.eval(e.Args[i], in) })
	case algebra.Case:
		args := e.Args
		for len(args) > 1 && !r.eval(args[0], in).True() {
			args = args[2:]
		}
		return r.eval(args[min(len(args)-1, 1)], in)
	case algebra.Coalesce:
		for _, arg := range e.Args {
			if v := r.eval(arg, in); !v.Null {
				return v
			}
		}
		return value.Null
	case algebra.Any, algebra.All:
		return r.quantified(e, in)
	case algebra.Array:
		return value.OfArray(r.evalAll(nil, e.Args, in))
	}
	return r.subquery(e, in)
}

func (r *Run) evalAll(out row, list []*expr, in row) row {
	base, _ := r.push(list, in)
	return r.pop(out, base)
}

// evalAll is for a step that keeps the row until it computes the next.
func (a *account) evalAll(out row, list []*expr, in row) row {
	base, bytes := a.run.push(list, in)
	if bytes > a.widest {
		a.add(bytes - a.widest)
		a.widest = bytes
	}
	return a.run.pop(out, base)
}

func (r *Run) pop(out row, base int) row {
	out = append(out, r.stack[base:]...)
	r.stack = slices.Delete(r.stack, base, len(r.stack))
	return out
}

// push computes some expressions onto the stack, and returns where they begin and the size of their texts and arrays.
func (r *Run) push(list []*expr, in row) (base, bytes int) {
	base = len(r.stack)
	for _, e := range list {
		v := r.eval(e, in)
		size := sizeOf(v)
		if bytes += size; bytes > MaxRowBytes {
			panic(sqlerr.New(sqlerr.PastLimit, "a row is larger than the limit of %d MiB", MaxRowBytes>>20))
		}
		r.Env.Budget.Hold(size) // while the next is computed, which may push as much again
		r.stack = append(r.stack, v)
	}
	r.Env.Budget.Hold(-bytes)
	r.Env.Budget.Step(bytes + 8*len(list))
	return base, bytes
}

func (r *Run) call(e *expr, in row) value.Value {
	base, _ := r.push(e.Args, in)
	result := r.apply(e.Func, r.stack[base:])
	r.stack = slices.Delete(r.stack, base, len(r.stack))
	return result
}

func (r *Run) apply(f *builtin.Func, args row) value.Value {
	if !f.TakesNull && hasNull(args) {
		return value.Null
	}
	result, given := f.Eval(r.Env, args), 0
	for i := range args {
		given += sizeOf(args[i])
	}
	made := sizeOf(result)
	if r.Env.Budget.Step(given + made); made > 0 && made < given { // it may be a part, which would keep the whole in memory uncounted
		return result.Clone()
	}
	return result
}

// sizeOf returns the bytes of a text or an array.
func sizeOf(v value.Value) int { return len(v.Text) + value.Bytes(v.Elements()...) }

func hasNull(values []value.Value) bool {
	for i := range values {
		if values[i].Null {
			return true
		}
	}
	return false
}

// decide is OR, if TRUE is decisive, and otherwise AND.
func decide(decisive bool, count int, condition func(i int) value.Value) value.Value {
	result := value.OfBool(!decisive)
	for i := range count {
		if v := condition(i); v.Null {
			result = v
		} else if v.True() == decisive {
			return v
		}
	}
	return result
}

func (r *Run) quantified(e *expr, in row) value.Value {
	const fewElements = 8
	left, elements, isAny := r.eval(e.Args[0], in), r.eval(e.Args[1], in).Elements(), e.Kind == algebra.Any
	if isIn := e.Func.Name == "=" && isAny || e.Func.Name == "<>" && !isAny; isIn && e.Args[1].Known() && len(elements) > fewElements {
		found := r.isMember(left, e.Args[1])
		if left.Null || !found && r.isMember(value.Null, e.Args[1]) {
			return value.Null
		}
		return value.OfBool(found == isAny)
	}
	if len(elements) == 0 && r.eval(e.Args[1], in).Null {
		return value.Null
	}
	return decide(isAny, len(elements), func(i int) value.Value {
		if r.Env.Budget.Step(len(left.Text)); left.Null || elements[i].Null {
			return value.Null
		}
		pair := append(r.stack, left, elements[i])
		r.stack = pair[:len(r.stack)]
		return e.Func.Eval(r.Env, pair[len(r.stack):])
	})
}

func (r *Run) isMember(v value.Value, array *expr) bool {
	t, set := array.Type.Element(), r.members[array]
	if set == nil {
		(&account{run: r}).add(value.Bytes(array.Value))
		set = map[string]bool{}
		for _, element := range array.Value.Elements() {
			set[string(t.AppendKey(nil, element))] = true
		}
		if r.members == nil {
			r.members = map[*expr]map[string]bool{}
		}
		r.members[array] = set
	}
	r.key = t.AppendKey(r.key[:0], v)
	r.Env.Budget.Step(len(r.key))
	return set[string(r.key)]
}

func usedOfSubquery(e *expr) columns {
	if e.Kind == algebra.Exists {
		return columns{}
	}
	return only(0)
}

func (r *Run) subquery(e *expr, in row) value.Value {
	memory := account{run: r}
	r.outer = append(r.outer, in)
	defer func() {
		r.outer = r.outer[:len(r.outer)-1]
		memory.close()
	}()
	var values []value.Value
	for found := range r.open(e.Query, demand{used: usedOfSubquery(e)}).batches {
		if e.Kind == algebra.Exists {
			return value.OfBool(true)
		} else if e.Kind == algebra.Scalar && len(values)+found.Len > 1 {
			panic(sqlerr.New(sqlerr.Cardinality, "more than one row returned by a subquery used as an expression"))
		}
		for row := range found.Len {
			values = append(values, found.Columns[0].At(row))
			memory.add(value.Bytes(values[len(values)-1]))
		}
	}
	switch e.Kind {
	case algebra.Exists:
		return value.OfBool(false)
	case algebra.Collect:
		return value.OfArray(values)
	}
	return append(values, value.Null)[0]
}

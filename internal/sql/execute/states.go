package execute

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// states has an aggregate's state for each group.
type states interface {
	// resize adds empty groups until there are so many, or drops all if that is zero.
	resize(groups int)
	// add takes some rows, each with its group. No argument is constant.
	add(groups []int64, args []*vector.Vector)
	at(group int) value.Value
}

func statesOf(e *expr, memory *account) states {
	name, words := e.Func.Name, !slices.ContainsFunc(e.Args[1:], func(arg *expr) bool { return vector.FormOf(arg.Type) != vector.Words })
	switch _, picks := builtin.PickSign(name); {
	case len(e.Over.Keys) > 0:
	case name == "count":
		return &counts{cells[int64]{memory: memory}}
	case !words || e.Func.Keeps:
	case name == "sum" && e.Type == value.Float8:
		return &floatSums{cells[floatSum]{memory: memory}}
	case name == "sum" && e.Type == value.Int8:
		return &integerSums{cells[word]{memory: memory}}
	case name == "min" || name == "max":
		return &extremes{cells[word]{memory: memory}, wordOrder(e.Type), map[string]int{"min": -1, "max": 1}[name], e.Type.IsFloat()}
	case picks:
		sign, _ := builtin.PickSign(name)
		return &wordPicks{cells[wordPick]{memory: memory}, wordOrder(e.Args[1].Type), wordOrder(e.Args[2].Type), sign}
	case e.Type == value.Float8:
		if kind, ok := e.Func.Start().(*builtin.Spread); ok {
			return &spreads{cells[builtin.Spread]{memory: memory, empty: *kind}}
		}
	}
	return &accumulators{cells: cells[accumulator]{memory: memory}, expr: e, words: words}
}

// cells is a state of fixed size for each group.
type cells[T any] struct {
	all    []T
	empty  T
	memory *account
}

func (c *cells[T]) resize(groups int) {
	size := int(unsafe.Sizeof(c.empty))
	if groups == 0 {
		if clear(c.all); size*cap(c.all) > partBytes {
			c.all = nil
		}
		c.all = c.all[:0]
	}
	c.memory.add((groups - len(c.all)) * (size + size/4))
	for len(c.all) < groups {
		c.all = append(c.all, c.empty)
	}
}

type counts struct{ cells[int64] }

func (c *counts) add(groups []int64, _ []*vector.Vector) {
	for _, group := range groups {
		c.all[group]++
	}
}

func (c *counts) at(group int) value.Value { return value.OfInt(c.all[group]) }

type floatSum struct {
	sum   float64
	begun bool
}

type floatSums struct{ cells[floatSum] }

func (f *floatSums) add(groups []int64, args []*vector.Vector) {
	for i, x := range vector.Floats(args[0].Words) {
		c := &f.all[groups[i]]
		if !c.begun {
			*c = floatSum{x, true}
			continue
		}
		sum := c.sum + x
		if math.Abs(sum) > math.MaxFloat64 {
			value.Float8.Real(sum, math.IsInf(c.sum, 0) || math.IsInf(x, 0), true)
		}
		c.sum = sum
	}
}

func (f *floatSums) at(group int) value.Value {
	return word{value.OfFloat(f.all[group].sum).Int, f.all[group].begun}.result()
}

// word is a result so far.
type word struct {
	bits  int64
	begun bool
}

func (w word) result() value.Value { return value.Value{Int: w.bits, Null: !w.begun} }

// integerSums is for integers of up to 32 bits.
type integerSums struct{ cells[word] }

func (s *integerSums) add(groups []int64, args []*vector.Vector) {
	for i, n := range args[0].Words {
		c := &s.all[groups[i]]
		if (c.bits+n < c.bits) != (n < 0) {
			value.Int8.Integer(0, false)
		}
		*c = word{c.bits + n, true}
	}
}

func (s *integerSums) at(group int) value.Value { return s.all[group].result() }

func wordOrder(t value.Type) func(a, b int64) int {
	if !t.IsFloat() {
		return cmp.Compare[int64]
	}
	return func(a, b int64) int {
		return vector.CompareFloats(math.Float64frombits(uint64(a)), math.Float64frombits(uint64(b)))
	}
}

// extremes is max if its sign is positive, and else min.
type extremes struct {
	cells[word]
	order func(a, b int64) int
	sign  int
	float bool
}

func (e *extremes) add(groups []int64, args []*vector.Vector) {
	sign := float64(e.sign)
	for i, bits := range args[0].Words {
		c := &e.all[groups[i]]
		loses := e.float && sign*math.Float64frombits(uint64(bits)) < sign*math.Float64frombits(uint64(c.bits))
		if !c.begun || !loses && e.order(c.bits, bits) != e.sign {
			*c = word{bits, true}
		}
	}
}

func (e *extremes) at(group int) value.Value { return e.all[group].result() }

type wordPick struct {
	word
	by int64
}

// wordPicks is first, last, arg_min or arg_max.
type wordPicks struct {
	cells[wordPick]
	values, keys func(a, b int64) int
	sign         int
}

func (p *wordPicks) add(groups []int64, args []*vector.Vector) {
	for i, bits := range args[0].Words {
		c, by := &p.all[groups[i]], args[1].Words[i]
		if order := p.keys(by, c.by); !c.begun || order == p.sign || order == 0 && p.values(bits, c.bits) < 0 {
			*c = wordPick{word{bits, true}, by}
		}
	}
}

func (p *wordPicks) at(group int) value.Value { return p.all[group].result() }

type spreads struct{ cells[builtin.Spread] }

func (s *spreads) add(groups []int64, args []*vector.Vector) {
	for i, x := range vector.Floats(args[0].Words) {
		s.all[groups[i]].AddFloat(x)
	}
}

func (s *spreads) at(group int) value.Value { return s.all[group].Result() }

// stateBytes is about what a builtin.Accumulator takes.
const stateBytes = 160

type accumulator struct {
	builtin.Accumulator
	// unsorted has the Args of an aggregate that takes its rows in order.
	unsorted []row
	// widest is the most that one row's arguments have taken, since it may have kept them.
	widest int
}

// accumulators is for any aggregate, and takes a row at a time.
type accumulators struct {
	cells[accumulator]
	*expr
	words bool
	row   row
}

func (a *accumulators) state(group int64) *accumulator {
	c := &a.all[group]
	if c.Accumulator == nil {
		a.memory.add(stateBytes)
		c.Accumulator = a.Func.Start()
	}
	return c
}

func (a *accumulators) arguments(all row) row { return all[1 : 1+len(a.Func.Args)] }

func (a *accumulators) add(groups []int64, args []*vector.Vector) {
	a.row = vector.Sized(a.row, len(a.Args))
	for i, group := range groups {
		for at, arg := range args {
			a.row[1+at] = arg.At(i)
		}
		c, given := a.state(group), a.arguments(a.row)
		bytes := value.Bytes(given...)
		switch a.memory.run.Env.Budget.Step(bytes); {
		case len(a.Over.Keys) > 0:
			a.memory.add(bytes)
			c.unsorted = append(c.unsorted, a.memory.keep(a.row))
			continue
		case a.Func.Keeps:
			a.memory.add(bytes)
		case !a.words && bytes > c.widest:
			a.memory.add(bytes - c.widest)
			c.widest = bytes
		}
		c.Add(given)
	}
}

func (a *accumulators) at(group int) value.Value {
	c, budget := a.state(int64(group)), a.memory.run.Env.Budget
	if len(c.unsorted) > 1 {
		order, meanBytes := a.Over.Keys.Order(), budget.Held()/len(c.unsorted)
		slices.SortFunc(c.unsorted, func(x, y row) int {
			budget.Step(meanBytes)
			return order(x, y)
		})
	}
	for _, all := range c.unsorted {
		c.Add(a.arguments(all))
	}
	return c.Result()
}

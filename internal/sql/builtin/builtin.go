// Package builtin has the operators, functions and aggregates, and picks among those of one name as PostgreSQL does.
package builtin

import (
	"slices"
	"strings"
	"sync"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// Func is an operator, a function or an aggregate, for one list of types.
type Func struct {
	Name string
	Args []value.Type
	// A Result of Any is the first argument's element type, and one of AnyArray its array type.
	Result value.Type
	// Eval is not called with a NULL unless TakesNull is set: the result is then NULL.
	Eval      Eval
	TakesNull bool
	// Start takes the place of Eval in an aggregate.
	Start func() Accumulator
	// Keeps says that an aggregate's memory grows with its rows.
	Keeps bool
}

// Eval computes a function. It must not keep the slice.
type Eval func(env *value.Env, args []value.Value) value.Value

type (
	types   = []value.Type
	library map[string][]*Func
)

// add defines a function under each of some names.
func (l library) add(names string, args types, result value.Type, eval Eval) {
	l.define(names, Func{Args: args, Result: result, Eval: eval})
}

func (l library) define(names string, f Func) {
	for name := range strings.FieldsSeq(names) {
		f.Name = name
		l[name] = append(l[name], new(f))
	}
}

func (l library) unary(names string, arg, result value.Type, eval func(value.Value) value.Value) {
	l.add(names, types{arg}, result, func(_ *value.Env, v []value.Value) value.Value { return eval(v[0]) })
}

func (l library) binary(names string, left, right, result value.Type, eval func(a, b value.Value) value.Value) {
	l.add(names, types{left, right}, result, func(_ *value.Env, v []value.Value) value.Value { return eval(v[0], v[1]) })
}

// commuting adds an operator with its operands in either order.
func (l library) commuting(name string, left, right, result value.Type, eval func(env *value.Env, a, b value.Value) value.Value) {
	l.add(name, types{left, right}, result, func(env *value.Env, v []value.Value) value.Value { return eval(env, v[0], v[1]) })
	l.add(name, types{right, left}, result, func(env *value.Env, v []value.Value) value.Value { return eval(env, v[1], v[0]) })
}

// refuse declares a function that fails by name when it is computed. So a call does not fall to a namesake
// with another meaning, and a client's look-up may mention it for a table of the catalogue that has no rows.
func (l library) refuse(names string, args types, result value.Type) {
	for name := range strings.FieldsSeq(names) {
		l.add(name, args, result, Refused(name, args, result).Eval)
	}
}

// Refused returns a function that fails by name when it is computed.
func Refused(name string, args []value.Type, result value.Type) *Func {
	return &Func{Name: name, Args: args, Result: result, TakesNull: true, Eval: func(*value.Env, []value.Value) value.Value {
		panic(sqlerr.Unsupported("%s", signature(name, args)))
	}}
}

var all = sync.OnceValue(func() library {
	l := library{}
	l.addComparisons()
	l.addIntegers()
	l.addFloats()
	l.addNumerics()
	l.addTimeArithmetic()
	l.addCalendar()
	l.addTimeBuckets()
	l.addFields()
	l.addTemplates()
	l.addStrings()
	l.addPatterns()
	l.addArrays()
	l.addSystem()
	l.addAggregates()
	return l
})

// IsAggregate reports whether a name is an aggregate's.
func IsAggregate(name string) bool { return len(all()[name]) > 0 && all()[name][0].Start != nil }

// IsOperator reports whether a name is made of signs.
func IsOperator(name string) bool { return strings.Trim(name, "+-*/<>=~!@#%^&|`?") == "" }

func signature(name string, args types) string {
	names := make([]string, len(args))
	for i, t := range args {
		names[i] = t.String()
	}
	if IsOperator(name) && len(args) > 0 {
		return "operator " + strings.Join(slices.Insert(names, len(names)-1, name), " ")
	}
	return "function " + name + "(" + strings.Join(names, ", ") + ")"
}

// Resolve picks a function for some arguments, by chapter 10 of PostgreSQL's manual.
func Resolve(name string, args ...value.Type) *Func {
	known := slices.DeleteFunc(slices.Clone(args), func(t value.Type) bool { return t == value.Unknown })
	exact := args
	if IsOperator(name) && len(args) == 2 && len(known) == 1 {
		exact = types{known[0], known[0]}
	}
	var fit []*Func
	for _, f := range all()[name] {
		if slices.Equal(f.Args, exact) {
			return f
		} else if slices.EqualFunc(args, f.Args, value.Implicit) {
			fit = append(fit, f)
		}
	}
	if len(all()[name]) == 0 {
		panic(sqlerr.Unsupported("%s", signature(name, args)))
	} else if len(fit) == 0 {
		panic(sqlerr.New(sqlerr.NoFunction, "%s does not exist, or is not supported", signature(name, args)))
	}
	for _, good := range []func(given, taken value.Type) bool{
		func(given, taken value.Type) bool { return given == taken },
		func(given, taken value.Type) bool {
			return given == taken || taken.Preferred() && given.Category() == taken.Category()
		},
		func(given, taken value.Type) bool { return given == value.Unknown && taken.Category() == value.Strings },
	} {
		fit = best(fit, args, good)
	}
	if unknownsAgree(fit, args) {
		fit = best(fit, args, func(given, taken value.Type) bool { return given == value.Unknown && taken.Preferred() })
	}
	if len(known) > 0 {
		fit = best(fit, args, func(_, taken value.Type) bool { return value.Implicit(known[0], taken) })
	}
	if len(fit) > 1 || name == "trunc" && slices.Equal(args, types{value.Unknown}) { // PostgreSQL truncates MAC addresses too
		panic(sqlerr.New(sqlerr.AmbiguousFunction, "%s is not unique, or not supported; add a cast", signature(name, args)))
	}
	return fit[0]
}

// best keeps the candidates that have most good arguments.
func best(candidates []*Func, args types, good func(given, taken value.Type) bool) (kept []*Func) {
	most := 0
	for _, f := range candidates {
		count := 0
		for i, given := range args {
			if good(given, f.Args[i]) {
				count++
			}
		}
		if count > most {
			most, kept = count, nil
		}
		if count == most {
			kept = append(kept, f)
		}
	}
	return kept
}

func unknownsAgree(candidates []*Func, args types) bool {
	for _, f := range candidates {
		for i, given := range args {
			if given == value.Unknown && f.Args[i].Category() != candidates[0].Args[i].Category() {
				return false
			}
		}
	}
	return true
}

// CastName is the name of every cast.
const CastName = "CAST"

// Cast returns a cast as a function.
func Cast(from, to value.Type, m value.Modifier) *Func {
	convert := value.Cast(from, to)
	return &Func{Name: CastName, Args: types{from}, Result: to, Eval: func(env *value.Env, v []value.Value) value.Value {
		return to.Fit(convert(v[0], env), m)
	}}
}

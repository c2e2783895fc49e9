package builtin

import "meterline/internal/sql/value"

// A pick gives its first argument at the row where its second is least or greatest. Rows with a NULL in either
// are left out. Of rows that tie, the least first argument wins, so that the result does not depend on their order.

var pickSigns = map[string]int{"first": -1, "arg_min": -1, "last": 1, "arg_max": 1}

// PickSign reports whether an aggregate is a pick, and is positive if that seeks the greatest.
func PickSign(name string) (sign int, is bool) {
	sign, is = pickSigns[name]
	return sign, is
}

func (l library) addPicks() {
	for name := range pickSigns {
		l[name] = []*Func{Pick(name, value.Any, value.Any)}
	}
}

// Pick returns one for two types.
func Pick(name string, of, by value.Type) *Func {
	empty := pick{values: of.Order(), keys: by.Order(), sign: pickSigns[name], value: value.Null}
	return &Func{Name: name, Args: types{of, by}, Result: of, Start: func() Accumulator { return new(empty) }}
}

type pick struct {
	values, keys func(a, b value.Value) int
	sign         int
	value, by    value.Value
}

func (p *pick) Add(args []value.Value) {
	if order := p.keys(args[1], p.by); p.value.Null || order == p.sign || order == 0 && p.values(args[0], p.value) < 0 {
		p.value, p.by = args[0], args[1]
	}
}

func (p *pick) Result() value.Value { return p.value }

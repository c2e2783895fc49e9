package builtin

import (
	"slices"
	"strings"

	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// Subscript is the name of array[i].
const Subscript = "SUBSCRIPT"

func textArray(texts []string) value.Value {
	value.CheckElements(len(texts))
	elements := make([]value.Value, len(texts))
	for i, text := range texts {
		elements[i] = value.OfText(text)
	}
	return value.OfArray(elements)
}

func (l library) addArrays() {
	texts := value.Text.Array()
	l.binary(Subscript, value.AnyArray, value.Int4, value.Any, func(array, i value.Value) value.Value {
		if i.Int < 1 || i.Int > int64(len(array.Elements())) {
			return value.Null
		}
		return array.Elements()[i.Int-1]
	})
	bound := func(names string, of func(length int) int) {
		l.binary(names, value.AnyArray, value.Int4, value.Int4, func(array, dimension value.Value) value.Value {
			if dimension.Int != 1 || len(array.Elements()) == 0 {
				return value.Null
			}
			return value.OfInt(of(len(array.Elements())))
		})
	}
	bound("array_length array_upper", func(length int) int { return length })
	bound("array_lower", func(int) int { return 1 })
	l.unary("cardinality", value.AnyArray, value.Int4, func(array value.Value) value.Value { return value.OfInt(len(array.Elements())) })
	l.binary("string_to_array", value.Text, value.Text, texts, func(v, separator value.Value) value.Value { return textArray(split(v.Text, separator.Text)) })
	l.unary("parse_ident", value.Text, texts, func(v value.Value) value.Value { return textArray(syntax.SplitName(v.Text)) })
	l.binary("array_to_string", texts, value.Text, value.Text, func(array, separator value.Value) value.Value {
		var parts []string
		bytes := 0
		for _, element := range array.Elements() {
			if !element.Null {
				parts, bytes = append(parts, element.Text), bytes+len(element.Text)+len(separator.Text)
			}
		}
		checkLength(bytes)
		return value.OfText(strings.Join(parts, separator.Text))
	})
	l.define("||", Func{Args: types{texts, texts}, Result: texts, TakesNull: true, Eval: func(_ *value.Env, v []value.Value) value.Value {
		if checkLength(value.Bytes(v...)); v[0].Null && v[1].Null {
			return value.Null
		}
		return value.OfArray(slices.Concat(v[0].Elements(), v[1].Elements()))
	}})
	// These give rows, which they do only in FROM.
	for _, t := range (types{value.Int4, value.Int8, value.Numeric}) {
		l.refuse("generate_series", types{t, t, t}, t)
	}
	for _, t := range (types{value.TimestampTZ, value.Timestamp}) {
		l.refuse("generate_series", types{t, t, value.Interval}, t)
	}
	l.refuse("unnest", types{value.AnyArray}, value.Any)
	l.refuse("generate_subscripts", types{value.AnyArray, value.Int4}, value.Int4)
}

package value

import (
	"cmp"
	"encoding/binary"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
	"unsafe"

	"meterline/internal/sql/budget"
)

// Value is a value of any type. It does not know which.
type Value struct {
	// Int is an integer, a boolean, an object id or a float's bits. Of a date or timestamp it is
	// the microseconds since 1970, and of a time those since midnight.
	Int  int64
	Text string
	// more holds a numeric, an interval or an array.
	more any
	Null bool
}

// Null is NULL, in any type.
var Null = Value{Null: true}

// Env is what of a session the meaning of values depends on.
type Env struct {
	Zone *time.Location
	// Now is when the transaction began, and Started when the statement did.
	Now, Started     int64
	ExtraFloatDigits int
	Objects          Objects
	Setting          func(name string) (string, bool)
	// The rest is set only in the copy that one statement works with.
	Budget *budget.Budget
	// Attributes asks the cluster for the names of its meters' attributes.
	Attributes func() []string
	// Patterns has those lately compiled, by operator and text.
	Patterns map[[2]string]Pattern
}

// Pattern is a regular expression, and about how many instructions it has.
type Pattern struct {
	*regexp.Regexp
	Size int
}

// Objects names what is in the catalogue. The type says what kind of object is meant, such as RegClass.
type Objects interface {
	Find(kind Type, name string) (id int64, ok bool)
	NameOf(kind Type, id int64) string
}

// OfInt returns an integer or a time.
func OfInt[T ~int | ~int16 | ~int32 | ~int64 | ~uint32](n T) Value { return Value{Int: int64(n)} }

// OfText returns a string.
func OfText(text string) Value { return Value{Text: text} }

// OfFloat returns a float of either size.
func OfFloat(x float64) Value { return Value{Int: int64(math.Float64bits(x))} }

// OfBool returns a boolean.
func OfBool(b bool) Value {
	if b {
		return Value{Int: 1}
	}
	return Value{}
}

// OfArray returns an array, which always has one dimension.
func OfArray(elements []Value) Value { return Value{more: elements} }

// gathering makes an array within a budget, as its elements may be far larger than what they are made of.
type gathering struct {
	budget   *budget.Budget
	elements []Value
	bytes    int
}

func (g *gathering) add(v Value) {
	bytes := Bytes(v)
	g.elements, g.bytes = append(g.elements, v), g.bytes+bytes
	g.budget.Hold(bytes)
	g.budget.Step(bytes)
}

// array leaves the paying to whoever keeps it.
func (g *gathering) array() Value {
	g.budget.Hold(-g.bytes)
	return OfArray(g.elements)
}

// Float returns a float.
func (v Value) Float() float64 { return math.Float64frombits(uint64(v.Int)) }

// True reports whether a boolean is neither false nor NULL.
func (v Value) True() bool { return v.Int != 0 }

// Elements returns those of an array.
func (v Value) Elements() []Value {
	elements, _ := v.more.([]Value)
	return elements
}

// Clone returns a value that shares no text with v.
func (v Value) Clone() Value {
	if elements := slices.Clone(v.Elements()); elements != nil {
		for i := range elements {
			elements[i] = elements[i].Clone()
		}
		v.more = elements
	}
	v.Text = strings.Clone(v.Text)
	return v
}

// Bytes estimates the memory that some values take.
func Bytes(values ...Value) (bytes int) {
	for i := range values {
		v := &values[i]
		bytes += int(unsafe.Sizeof(*v)) + len(v.Text)
		if v.more != nil {
			bytes += 64 + Bytes(v.Elements()...) + v.Decimal().NumDigits()/2
		}
	}
	return bytes
}

// Order returns how two values compare that are not NULL.
func (t Type) Order() func(a, b Value) int {
	switch {
	case t.IsFloat():
		return func(a, b Value) int { return cmp.Compare(-b.Float(), -a.Float()) } // NaN is greatest
	case t.Category() == Strings:
		return func(a, b Value) int { return strings.Compare(a.Text, b.Text) }
	case t == Numeric:
		return func(a, b Value) int { return cmp.Or(cmp.Compare(a.Int, b.Int), a.Decimal().Cmp(b.Decimal())) }
	case t == Interval:
		return func(a, b Value) int {
			x, y := a.Span().level(), b.Span().level()
			return cmp.Or(cmp.Compare(x.Days, y.Days), cmp.Compare(x.Micros, y.Micros))
		}
	case t.IsArray():
		order := t.Element().Sorting(false, false)
		return func(a, b Value) int { return slices.CompareFunc(a.Elements(), b.Elements(), order) }
	}
	return func(a, b Value) int { return cmp.Compare(a.Int, b.Int) }
}

// Sorting is Order with a direction, and a place for NULL.
func (t Type) Sorting(descending, nullsFirst bool) func(a, b Value) int {
	order := t.Order()
	return func(a, b Value) int {
		switch {
		case a.Null && b.Null:
			return 0
		case a.Null && nullsFirst || b.Null && !nullsFirst:
			return -1
		case a.Null || b.Null:
			return 1
		case descending:
			return order(b, a)
		}
		return order(a, b)
	}
}

// AppendKey appends bytes that are the same just for values that are not distinct.
func (t Type) AppendKey(key []byte, v Value) []byte {
	if v.Null {
		return append(key, 0)
	}
	switch key = append(key, 1); {
	case t.Category() == Strings:
		return append(append(key, v.Text...), 0)
	case t.IsFloat() && v.Float() == 0:
		v = Value{}
	case t.IsFloat() && math.IsNaN(v.Float()):
		v = OfFloat(math.NaN())
	case t == Numeric:
		key = append(append(key, v.Decimal().String()...), 0)
	case t == Interval:
		span := v.Span().level()
		key, v = binary.AppendVarint(key, span.Days), OfInt(span.Micros)
	case t.IsArray():
		for _, element := range v.Elements() {
			key = t.Element().AppendKey(key, element)
		}
		return append(key, 2)
	}
	return binary.BigEndian.AppendUint64(key, uint64(v.Int))
}

// FloorDiv divides by a positive number, and rounds down.
func FloorDiv(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}

// FloorMod is the remainder of FloorDiv.
func FloorMod(a, b int64) int64 { return a - FloorDiv(a, b)*b }

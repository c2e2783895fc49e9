// Package value has PostgreSQL's types: their values, order, arithmetic, text and binary forms, and casts.
package value

import (
	"fmt"
	"strings"
)

// Type is a type's object id in PostgreSQL.
type Type uint32

// The types. Each but the last three has an array type too.
const (
	Bool         Type = 16
	Char         Type = 18
	Name         Type = 19
	Int8         Type = 20
	Int2         Type = 21
	Int4         Type = 23
	RegProc      Type = 24
	Text         Type = 25
	OID          Type = 26
	Float4       Type = 700
	Float8       Type = 701
	Varchar      Type = 1043
	Date         Type = 1082
	Time         Type = 1083
	Timestamp    Type = 1114
	TimestampTZ  Type = 1184
	Interval     Type = 1186
	Numeric      Type = 1700
	RegClass     Type = 2205
	RegType      Type = 2206
	RegNamespace Type = 4089
	// Unknown is the type of a quoted literal or a parameter, until its use gives it one.
	Unknown Type = 705
	// Any and AnyArray stand only in the signatures of functions.
	Any      Type = 2283
	AnyArray Type = 2277
)

// Category groups the types that convert to each other.
type Category byte

// The categories, by their letters in pg_type.
const (
	Arrays   Category = 'A'
	Booleans Category = 'B'
	Times    Category = 'D'
	Numbers  Category = 'N'
	Strings  Category = 'S'
	Spans    Category = 'T'
)

// Scalar describes a type that is no array.
type Scalar struct {
	Type, Array Type
	// Name is the catalogue's, and Spelled the standard's.
	Name, Spelled string
	Size          int16
	Category      Category
}

// Scalars lists them all, the most used first.
var Scalars = [...]Scalar{
	{Text, 1009, "text", "text", -1, Strings},
	{Float8, 1022, "float8", "double precision", 8, Numbers},
	{TimestampTZ, 1185, "timestamptz", "timestamp with time zone", 8, Times},
	{Int8, 1016, "int8", "bigint", 8, Numbers},
	{Int4, 1007, "int4", "integer", 4, Numbers},
	{Numeric, 1231, "numeric", "numeric", -1, Numbers},
	{Bool, 1000, "bool", "boolean", 1, Booleans},
	{Interval, 1187, "interval", "interval", 16, Spans},
	{Timestamp, 1115, "timestamp", "timestamp without time zone", 8, Times},
	{Date, 1182, "date", "date", 4, Times},
	{Time, 1183, "time", "time without time zone", 8, Times},
	{Int2, 1005, "int2", "smallint", 2, Numbers},
	{Float4, 1021, "float4", "real", 4, Numbers},
	{Varchar, 1015, "varchar", "character varying", -1, Strings},
	{Name, 1003, "name", "name", 64, Strings},
	{Char, 1002, "char", `"char"`, 1, Strings},
	{OID, 1028, "oid", "oid", 4, Numbers},
	{RegProc, 1008, "regproc", "regproc", 4, Numbers},
	{RegClass, 2210, "regclass", "regclass", 4, Numbers},
	{RegType, 2211, "regtype", "regtype", 4, Numbers},
	{RegNamespace, 4090, "regnamespace", "regnamespace", 4, Numbers},
}

var unknown = Scalar{Type: Unknown, Name: "unknown", Spelled: "unknown", Size: -2}

// scalar describes the type, or its elements.
func (t Type) scalar() *Scalar {
	for i := range Scalars {
		if s := &Scalars[i]; s.Type == t || s.Array == t {
			return s
		}
	}
	return &unknown
}

// Named finds a type by either of its names.
func Named(name string) (Type, bool) {
	for _, s := range Scalars {
		if s.Name == name || s.Spelled == name {
			return s.Type, true
		}
	}
	return Unknown, false
}

// Known reports whether values can have the type.
func (t Type) Known() bool { return t.scalar() != &unknown }

// IsArray reports whether it is an array type.
func (t Type) IsArray() bool { return t.scalar().Array == t }

// Array returns the type of its arrays.
func (t Type) Array() Type { return t.scalar().Array }

// Element returns the type of an array's elements, or else the type itself.
func (t Type) Element() Type { return t.scalar().Type }

// Category returns its category.
func (t Type) Category() Category {
	if t.IsArray() {
		return Arrays
	}
	return t.scalar().Category
}

// Size is the bytes of a value, or -1 if they vary.
func (t Type) Size() int16 {
	if t.IsArray() {
		return -1
	}
	return t.scalar().Size
}

// Preferred reports whether the type wins within its category.
func (t Type) Preferred() bool {
	return t == Text || t == Float8 || t == TimestampTZ || t == Bool || t == Interval || t == OID
}

// IsInteger reports whether it is one of the three integer types.
func (t Type) IsInteger() bool { return t == Int2 || t == Int4 || t == Int8 }

// IsFloat reports whether it is real or double precision.
func (t Type) IsFloat() bool { return t == Float4 || t == Float8 }

// isReference reports whether it is an object id that is shown as a name.
func (t Type) isReference() bool {
	return t == RegProc || t == RegClass || t == RegType || t == RegNamespace
}

func (t Type) String() string { return t.Format(0) }

// Format spells the type with a modifier.
func (t Type) Format(m Modifier) string {
	name := t.scalar().Spelled
	switch {
	case m == 0:
	case t.Element() == Numeric:
		name += fmt.Sprintf("(%d,%d)", m.precision(), m.scale())
	case t.Element() == Varchar:
		name += fmt.Sprintf("(%d)", m.length())
	case t.Element().Category() == Times:
		name = strings.Replace(name, " ", fmt.Sprintf("(%d) ", m.Wire()), 1)
	}
	if t.IsArray() {
		name += "[]"
	}
	return name
}

// Modifier is what a type has in brackets. It is one more than PostgreSQL's typmod, so that zero is none.
type Modifier int32

// Wire returns PostgreSQL's typmod.
func (m Modifier) Wire() int32 { return int32(m) - 1 }

func (m Modifier) length() int32    { return m.Wire() - 4 }
func (m Modifier) precision() int32 { return m.length() >> 16 }
func (m Modifier) scale() int32     { return (m.length()&0x7ff ^ 1024) - 1024 }

// Modifier returns the type's modifier of those numbers, if it has one.
func (t Type) Modifier(numbers ...int) (_ Modifier, ok bool) {
	first, scale := numbers[0], append(numbers, 0)[1]
	switch t {
	case Numeric:
		return Modifier(first<<16 | scale&0x7ff + 5), len(numbers) <= 2 && first >= 1 && first <= 1000 && scale >= -1000 && scale <= 1000
	case Varchar:
		return Modifier(first + 5), len(numbers) == 1 && first >= 1 && first <= 10<<20
	case Time, Timestamp, TimestampTZ:
		return Modifier(min(first, 6) + 1), len(numbers) == 1 && first >= 0
	}
	return 0, false
}

// Column describes one column of some rows.
type Column struct {
	Name     string
	Type     Type
	Modifier Modifier
}

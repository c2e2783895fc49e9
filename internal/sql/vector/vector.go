// Package vector has rows as columns, and the ways to copy, compare and number them.
package vector

import (
	"slices"
	"unsafe"

	"meterline/internal/sql/value"
)

// Form says which of a Vector's slices it uses.
type Form uint8

// The forms. Words has the types that need only a Value's Int, and Texts those that need only its Text.
const (
	Words Form = iota
	Texts
	Values
)

// FormOf returns that of a type's vectors.
func FormOf(t value.Type) Form {
	switch t {
	case value.Float8, value.TimestampTZ, value.Bool, value.Int8, value.Int4, value.Int2, value.Float4, value.OID, value.Date, value.Time, value.Timestamp:
		return Words
	case value.Text, value.Varchar, value.Name, value.Char, value.Unknown:
		return Texts
	}
	return Values
}

// Vector is one column of some rows. It does not know how many they are.
type Vector struct {
	Form Form
	// Constant says that its one entry stands for all rows.
	Constant bool
	Words    []int64
	Texts    []string
	Values   []value.Value
	// Nulls is empty, or has a flag for each entry. An entry that is NULL may hold anything.
	Nulls []bool
}

// Floats returns the same memory as floats.
func Floats(words []int64) []float64 {
	return unsafe.Slice((*float64)(unsafe.Pointer(unsafe.SliceData(words))), len(words))
}

// Bits is the reverse of Floats.
func Bits(floats []float64) []int64 {
	return unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(floats))), len(floats))
}

// Sized returns a slice of some length and any contents, in the same memory if that is enough.
func Sized[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

func appendCopies[T any](s []T, item T, count int) []T {
	s = slices.Grow(s, count)
	room := s[len(s) : len(s)+count]
	for i := range room {
		room[i] = item
	}
	return s[:len(s)+count]
}

// Entry returns where a row's value is.
func (v *Vector) Entry(row int) int {
	if v.Constant {
		return 0
	}
	return row
}

func (v *Vector) entries() int { return len(v.Words) + len(v.Texts) + len(v.Values) }

// IsNull reports whether a row is NULL.
func (v *Vector) IsNull(row int) bool { return len(v.Nulls) > 0 && v.Nulls[v.Entry(row)] }

// At returns a row's value.
func (v *Vector) At(row int) value.Value {
	switch i := v.Entry(row); {
	case len(v.Nulls) > 0 && v.Nulls[i]:
		return value.Null
	case v.Form == Words:
		return value.Value{Int: v.Words[i]}
	case v.Form == Texts:
		return value.Value{Text: v.Texts[i]}
	default:
		return v.Values[i]
	}
}

// Reset empties it, and keeps its memory.
func (v *Vector) Reset(form Form) {
	v.Form, v.Constant = form, false
	v.Words, v.Texts, v.Values, v.Nulls = v.Words[:0], v.Texts[:0], v.Values[:0], v.Nulls[:0]
}

// Add appends a row to a vector that is not constant.
func (v *Vector) Add(x value.Value) { v.addCopies(x, 1) }

func (v *Vector) addCopies(x value.Value, count int) {
	if x.Null || len(v.Nulls) > 0 {
		v.Nulls = appendCopies(v.allNulls(), x.Null, count)
	}
	switch v.Form {
	case Words:
		v.Words = appendCopies(v.Words, x.Int, count)
	case Texts:
		v.Texts = appendCopies(v.Texts, x.Text, count)
	default:
		v.Values = appendCopies(v.Values, x, count)
	}
}

// allNulls returns Nulls with a flag for each entry.
func (v *Vector) allNulls() []bool { return appendCopies(v.Nulls, false, v.entries()-len(v.Nulls)) }

// Set makes it a constant.
func (v *Vector) Set(form Form, x value.Value) *Vector {
	v.Reset(form)
	v.Add(x)
	v.Constant = true
	return v
}

// Fill gives it so many rows of one value, each with an entry of its own.
func (v *Vector) Fill(form Form, x value.Value, rows int) *Vector {
	v.Reset(form)
	v.addCopies(x, rows)
	return v
}

// Spread returns a vector with an entry for each of so many rows. It uses room if v is constant.
func (v *Vector) Spread(rows int, room *Vector) *Vector {
	if v.Constant {
		return room.Fill(v.Form, v.At(0), rows)
	}
	return v
}

func gather[T any](dst, src []T, rows []int32) []T {
	if len(src) == 0 {
		return dst[:0]
	}
	dst = Sized(dst, len(rows))
	for i, row := range rows {
		dst[i] = src[row]
	}
	return dst
}

// Gather makes it some rows of another vector, and returns it.
func (v *Vector) Gather(from *Vector, rows []int32) *Vector {
	if from.Constant {
		return v.Set(from.Form, from.At(0))
	}
	v.Form, v.Constant, v.Nulls = from.Form, false, gather(v.Nulls, from.Nulls, rows)
	v.Words, v.Texts, v.Values = gather(v.Words, from.Words, rows), gather(v.Texts, from.Texts, rows), gather(v.Values, from.Values, rows)
	return v
}

func scatter[T any](dst, src []T, rows []int32) {
	if len(src) == 1 {
		for _, row := range rows {
			dst[row] = src[0]
		}
		return
	}
	for i, item := range src {
		dst[rows[i]] = item
	}
}

// Scatter replaces some rows of a vector that is not constant by those of another.
func (v *Vector) Scatter(rows []int32, from *Vector) {
	if len(from.Nulls) > 0 {
		v.Nulls = v.allNulls()
		scatter(v.Nulls, from.Nulls, rows)
	} else if len(v.Nulls) > 0 {
		scatter(v.Nulls, []bool{false}, rows)
	}
	scatter(v.Words, from.Words, rows)
	scatter(v.Texts, from.Texts, rows)
	scatter(v.Values, from.Values, rows)
}

// Extend appends so many rows of another vector to those that it has. It stays constant for as long as it can.
func (v *Vector) Extend(has int, from *Vector, rows int) {
	switch {
	case has == 0 && from.Constant:
		v.Set(from.Form, from.At(0))
		return
	case has == 0:
		v.Reset(from.Form)
	case v.Constant && from.Constant && v.Form != Values && v.At(0) == from.At(0):
		return
	case v.Constant:
		v.Fill(v.Form, v.At(0), has)
	}
	if from.Constant {
		v.addCopies(from.At(0), rows)
		return
	}
	if len(from.Nulls) > 0 {
		v.Nulls = append(v.allNulls(), from.Nulls...)
	}
	v.Words, v.Texts, v.Values = append(v.Words, from.Words...), append(v.Texts, from.Texts...), append(v.Values, from.Values...)
	if len(v.Nulls) > 0 {
		v.Nulls = v.allNulls()
	}
}

func part[T any](s []T, from, to int) []T {
	if len(s) == 0 {
		return nil
	}
	return s[from:to:to]
}

// Slice returns some consecutive rows, in the same memory.
func (v *Vector) Slice(from, to int) Vector {
	if v.Constant {
		return *v
	}
	return Vector{Form: v.Form, Words: part(v.Words, from, to), Texts: part(v.Texts, from, to), Values: part(v.Values, from, to), Nulls: part(v.Nulls, from, to)}
}

// Bytes estimates the memory of its entries.
func (v *Vector) Bytes() int {
	bytes := 8*len(v.Words) + 16*len(v.Texts) + value.Bytes(v.Values...) + len(v.Nulls)
	for _, text := range v.Texts {
		bytes += len(text)
	}
	return bytes
}

// Widest returns the most that value.Bytes is for any row.
func (v *Vector) Widest() int {
	longest, widest := "", 0
	for _, text := range v.Texts {
		if len(text) > len(longest) {
			longest = text
		}
	}
	for i := range v.Values {
		widest = max(widest, value.Bytes(v.Values[i:i+1]...))
	}
	return max(widest, value.Bytes(value.OfText(longest)))
}

package value

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/shopspring/decimal"

	"meterline/internal/sql/sqlerr"
)

var wire = binary.BigEndian

// The signs of a numeric on the wire.
const negativeSign, nanSign, plusInfinitySign, minusInfinitySign = 0x4000, 0xc000, 0xd000, 0xf000

// AppendField appends a value after its length, as rows and arrays have it.
func (t Type) AppendField(dst []byte, v Value, inBinary bool, env *Env) []byte {
	dst = wire.AppendUint32(dst, math.MaxUint32)
	start := len(dst)
	switch {
	case v.Null:
		return dst
	case inBinary:
		dst = t.appendBinary(dst, v)
	default:
		dst = t.AppendText(dst, v, env)
	}
	wire.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst
}

func (t Type) appendBinary(dst []byte, v Value) []byte {
	switch t {
	case Text, Varchar, Name, Char:
		return append(dst, v.Text...)
	case Bool:
		return append(dst, byte(v.Int))
	case Int2:
		return wire.AppendUint16(dst, uint16(v.Int))
	case Int4, OID, RegProc, RegClass, RegType, RegNamespace:
		return wire.AppendUint32(dst, uint32(v.Int))
	case Float4:
		return wire.AppendUint32(dst, math.Float32bits(float32(v.Float())))
	case Int8, Float8, Time:
		return wire.AppendUint64(dst, uint64(v.Int))
	case Timestamp, TimestampTZ:
		if !Endless(v.Int) {
			v.Int -= Year2000
		}
		return wire.AppendUint64(dst, uint64(v.Int))
	case Date:
		if Endless(v.Int) {
			return wire.AppendUint32(dst, uint32(v.Int>>32))
		}
		return wire.AppendUint32(dst, uint32((v.Int-Year2000)/Day))
	case Interval:
		s := v.Span()
		return wire.AppendUint32(wire.AppendUint32(wire.AppendUint64(dst, uint64(s.Micros)), uint32(s.Days)), uint32(s.Months))
	case Numeric:
		digits, weight := myriads(v)
		sign := [...]uint16{minusInfinitySign, 0, plusInfinitySign, nanSign}[v.Int-minusInfinity]
		if v.Decimal().IsNegative() {
			sign = negativeSign
		}
		scale := uint16(v.Scale())
		if sign == plusInfinitySign || sign == minusInfinitySign {
			scale = 32 // as PostgreSQL happens to send
		}
		for _, word := range append([]uint16{uint16(len(digits)), uint16(weight), sign, scale}, digits...) {
			dst = wire.AppendUint16(dst, word)
		}
		return dst
	}
	elements := v.Elements()
	hasNull := OfBool(slices.ContainsFunc(elements, func(v Value) bool { return v.Null }))
	dimensions := min(len(elements), 1)
	for _, word := range []int{dimensions, int(hasNull.Int), int(t.Element()), len(elements), 1}[:3+2*dimensions] {
		dst = wire.AppendUint32(dst, uint32(word))
	}
	for _, element := range elements {
		dst = t.Element().AppendField(dst, element, true, nil)
	}
	return dst
}

// reader takes the parts of a binary value.
type reader []byte

func badBinary() *sqlerr.Error { return sqlerr.New(sqlerr.BadBinary, "incorrect binary data format") }

func (r *reader) take(size int64) (taken []byte) {
	if size < 0 || size > int64(len(*r)) {
		panic(badBinary())
	}
	taken, *r = (*r)[:size], (*r)[size:]
	return taken
}

func (r *reader) signed(size int64) (n int64) {
	for _, b := range r.take(size) {
		n = n<<8 | int64(b)
	}
	return n << (64 - 8*size) >> (64 - 8*size)
}

// Decode reads a value that a client sent. Nil is NULL.
func (t Type) Decode(data []byte, inBinary bool, env *Env) Value {
	if data == nil {
		return Null
	}
	if !inBinary || t.Category() == Strings {
		sqlerr.CheckEncoding(string(data))
		return t.Parse(string(data), env)
	}
	r := reader(data)
	v := r.value(t, env)
	if len(r) > 0 {
		panic(badBinary())
	}
	return v
}

func (r *reader) value(t Type, env *Env) Value {
	switch {
	case t.IsArray():
		return r.array(t.Element(), env)
	case t == Numeric:
		return r.numeric()
	case t == Interval:
		return OfSpan(Span{Micros: r.signed(8), Days: r.signed(4), Months: r.signed(4)})
	}
	switch n := r.signed(int64(t.Size())); {
	case t == Bool:
		return OfBool(n != 0)
	case t == Float4:
		return OfFloat(float64(math.Float32frombits(uint32(n))))
	case t == OID:
		return OfInt(uint32(n))
	case t.isReference():
		return t.Reference(int64(uint32(n)), env)
	case t == Date && n == math.MaxInt32:
		return OfInt(Doom)
	case t == Date && n == math.MinInt32:
		return OfInt(Dawn)
	case t == Date:
		return OfInt(Moment(Year2000 + min(max(n, -1e7), 1e7)*Day))
	case t == Time && (n < 0 || n > Day):
		panic(badBinary())
	case (t == Timestamp || t == TimestampTZ) && !Endless(n):
		return OfInt(Moment(n + Year2000))
	default:
		return OfInt(n)
	}
}

func (r *reader) numeric() Value {
	count, weight, sign, scale := r.signed(2), r.signed(2), uint16(r.signed(2)), r.signed(2)
	var d decimal.Decimal
	for range min(count, MaxDigits) {
		d = d.Shift(4).Add(decimal.NewFromInt(r.signed(2)))
	}
	switch sign {
	case nanSign:
		return Value{Int: notANumber}
	case plusInfinitySign:
		return Value{Int: plusInfinity}
	case minusInfinitySign:
		return Value{Int: minusInfinity}
	case negativeSign:
		d = d.Neg()
	}
	return Round(OfDecimal(d.Shift(int32(4*(weight+1-count)))), scale)
}

func (r *reader) array(element Type, env *Env) Value {
	dimensions, _, sent := r.signed(4), r.signed(4), Type(r.signed(4))
	if sent != element {
		panic(badBinary())
	} else if dimensions == 0 {
		return OfArray(nil)
	}
	count, first := r.signed(4), r.signed(4)
	if dimensions != 1 || first != 1 {
		panic(ManyDimensions())
	}
	CheckElements(int(count))
	all := gathering{budget: env.Budget}
	for range count {
		var data []byte
		if size := r.signed(4); size != -1 {
			data = r.take(size)
		}
		all.add(element.Decode(data, true, env))
	}
	return all.array()
}

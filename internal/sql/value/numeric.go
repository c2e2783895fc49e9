package value

import (
	"math"
	"strconv"
	"strings"

	"github.com/shopspring/decimal"

	"meterline/internal/sql/sqlerr"
)

// A numeric's Int is zero if it is finite. Otherwise it is one of these, which sort as PostgreSQL's do.
const minusInfinity, plusInfinity, notANumber = -1, 1, 2

// MaxDigits bounds a numeric on each side of its point.
const MaxDigits = 2000

// OfDecimal returns a numeric, which shows as many decimals as d's exponent says.
func OfDecimal(d decimal.Decimal) Value {
	if exponent := int(d.Exponent()); exponent < -MaxDigits || d.NumDigits()+exponent > MaxDigits {
		panic(sqlerr.Unsupported("a numeric with over %d digits on one side of its point", MaxDigits))
	} else if exponent > 0 {
		d = decimal.NewFromBigInt(d.BigInt(), 0)
	}
	return Value{more: d}
}

// Scaled returns the numeric n / 10^scale.
func Scaled(n int64, scale int32) Value { return Value{more: decimal.New(n, -scale)} }

// Decimal returns a numeric, or zero if it is not Finite.
func (v Value) Decimal() decimal.Decimal {
	d, _ := v.more.(decimal.Decimal)
	return d
}

// Finite reports whether a numeric is neither NaN nor infinite.
func (v Value) Finite() bool { return v.Int == 0 }

// Scale is how many decimals a numeric shows.
func (v Value) Scale() int32 { return -v.Decimal().Exponent() }

// Approximate returns the float that is nearest to a numeric.
func (v Value) Approximate() float64 {
	x, _ := strconv.ParseFloat(numericText(v), 64) // too great a one is infinite
	return x
}

// NumericOf returns a float's first digits.
func NumericOf(x float64, digits int) Value {
	switch {
	case math.IsNaN(x):
		return Value{Int: notANumber}
	case math.IsInf(x, 0):
		return Value{Int: int64(math.Copysign(plusInfinity, x))}
	}
	return parseNumeric(strconv.FormatFloat(x, 'g', digits, 64))
}

func numericText(v Value) string {
	switch v.Int {
	case minusInfinity:
		return "-Infinity"
	case plusInfinity:
		return "Infinity"
	case notANumber:
		return "NaN"
	}
	return v.Decimal().StringFixed(v.Scale())
}

func parseNumeric(text string) Value {
	x, _ := scanFloat(Numeric, text)
	if !strings.ContainsAny(text, decimalDigits) {
		return NumericOf(x, 1)
	}
	if len(text) > 2*MaxDigits {
		panic(sqlerr.Unsupported("a numeric of over %d characters", 2*MaxDigits))
	}
	d, err := decimal.NewFromString(strings.TrimSpace(text))
	if err != nil {
		panic(badText(Numeric, text))
	}
	return OfDecimal(d)
}

// Round rounds a numeric half away from zero.
func Round(v Value, scale int64) Value {
	if !v.Finite() {
		return v
	}
	return OfDecimal(v.Decimal().Round(int32(min(max(scale, -MaxDigits-1), MaxDigits+1))))
}

// Quotient divides finite numerics to the scale that PostgreSQL picks, which gives at least 16 digits.
func Quotient(a, b Value) Value {
	if b.Decimal().IsZero() {
		panic(DivisionByZero())
	}
	aDigits, aWeight := myriads(a)
	bDigits, bWeight := myriads(b)
	weight := aWeight - bWeight
	if len(aDigits) == 0 || aDigits[0] <= bDigits[0] {
		weight--
	}
	scale := min(max(int32(16-4*weight), a.Scale(), b.Scale(), 0), 1000)
	return Round(OfDecimal(a.Decimal().DivRound(b.Decimal(), scale)), int64(scale))
}

// DivisionByZero returns that error.
func DivisionByZero() *sqlerr.Error { return sqlerr.New(sqlerr.DivisionByZero, "division by zero") }

// myriads returns a numeric as PostgreSQL stores it: digits to the base 10,000, and the power of the first.
func myriads(v Value) (digits []uint16, weight int) {
	if v.Decimal().IsZero() {
		return nil, 0
	}
	scale := int(v.Scale())
	text := v.Decimal().Abs().Coefficient().String() + "000"[:-scale&3]
	text = "000"[:-len(text)&3] + text
	weight = len(text)/4 - (scale+3)/4 - 1
	for ; strings.Trim(text, "0") != ""; text = text[4:] {
		digit, _ := strconv.Atoi(text[:4])
		digits = append(digits, uint16(digit))
	}
	return digits, weight
}

package kernel

import "math"

// Rounding says how a decimal became a float64.
type Rounding uint8

const (
	// Divided is digits / 10^exponent, which is what parsing the text gives.
	Divided Rounding = iota
	// Multiplied is digits times the float64 nearest to 10^-exponent.
	Multiplied
	// Single is Divided, then rounded to float32.
	Single
)

const (
	// MaxExponent bounds the places after the decimal point.
	MaxExponent = 15
	// MaxDigits bounds the size of a decimal's digits, so that sums of them stay exact.
	MaxDigits = 1 << 49
)

// Decimal maps integers to the floats that they stand for.
type Decimal struct {
	Exponent uint8
	Rounding Rounding
}

// A reciprocal is 10^-exponent to 106 bits. fma(x, high, x*low) is then off by
// less than 2^-104 of x/10^exponent, and that quotient is never within
// 2^-54/5^exponent of a tie, so both round alike and no loop has to divide.
type reciprocal struct{ power, high, low float64 }

var reciprocals = func() (table [MaxExponent + 1]reciprocal) {
	for exponent := range table {
		power := math.Pow10(exponent)
		high := 1 / power
		table[exponent] = reciprocal{power, high, math.FMA(-high, power, 1) / power}
	}
	return table
}()

func (d Decimal) reciprocal() reciprocal {
	r := reciprocals[d.Exponent&MaxExponent]
	if d.Rounding == Multiplied {
		r.low = 0
	}
	return r
}

// Power returns 10^Exponent.
func (d Decimal) Power() float64 { return reciprocals[d.Exponent&MaxExponent].power }

// Float returns the value that digits stand for.
func (d Decimal) Float(digits int64) float64 {
	r := &reciprocals[d.Exponent&MaxExponent]
	switch d.Rounding {
	case Multiplied:
		return float64(float64(digits) * r.high) // the conversion forbids fusing with a caller's sum
	case Single:
		return float64(float32(float64(digits) / r.power))
	default:
		return float64(digits) / r.power
	}
}

// Floats sets dst[i] to d.Float(digits[i]). The two may be the same memory.
func (d Decimal) Floats(dst []float64, digits []int64) {
	dst = dst[:len(digits)]
	if d.Rounding != Divided {
		for i, x := range digits {
			dst[i] = d.Float(x)
		}
		return
	}
	power := d.Power()
	for i, x := range digits {
		dst[i] = float64(x) / power
	}
}

// Digits returns the integer nearest to value times 10^Exponent, or 0 if that is too large.
func (d Decimal) Digits(value float64) int64 {
	const rounder = 3 << 51 // adding it leaves no bits for a fraction
	scaled := float64(value * d.Power())
	if !(math.Abs(scaled) < MaxDigits) {
		return 0
	}
	return int64(math.Float64bits(scaled+rounder) - math.Float64bits(rounder))
}

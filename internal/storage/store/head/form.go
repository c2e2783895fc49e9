package head

import (
	"math"
	"unsafe"

	"meterline/internal/points/block/kernel"
)

// A form says how an integer stands for a value: it is a kernel.Decimal in one byte, or formBits.
type form uint8

const (
	formBits form = 0xff

	maxExponent = 6
	// maxDigits leaves a stream room to drift and stay within kernel.MaxDigits.
	maxDigits = kernel.MaxDigits / 2
)

func (f form) decimal() kernel.Decimal {
	return kernel.Decimal{Exponent: uint8(f & 15), Rounding: kernel.Rounding(f >> 4)}
}

// digits returns the integer from which a decimal form gives back value's exact bits, if there is one.
func (f form) digits(value float64) (int64, bool) {
	d := f.decimal()
	digits := d.Digits(value)
	return digits, math.Float64bits(d.Float(digits)) == math.Float64bits(value) && -maxDigits < digits && digits < maxDigits
}

// findForm tries the exponents in turn, starting from the given one.
func findForm(value float64, exponent form) (form, int64) {
	for range maxExponent + 1 {
		for rounding := kernel.Divided; rounding <= kernel.Single; rounding++ {
			f := exponent | form(rounding)<<4
			if digits, ok := f.digits(value); ok {
				return f, digits
			}
		}
		exponent = (exponent + 1) % (maxExponent + 1)
	}
	return formBits, int64(math.Float64bits(value))
}

// floats turns numbers into their values, in the same memory.
func (f form) floats(numbers []int64) []float64 {
	values := unsafe.Slice((*float64)(unsafe.Pointer(unsafe.SliceData(numbers))), len(numbers))
	if f != formBits {
		f.decimal().Floats(values, numbers)
	}
	return values
}

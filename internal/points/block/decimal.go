package block

import (
	"math"

	"meterline/internal/points/block/kernel"
)

const (
	// probes is how many values are examined at a time to guess a block's decimal.
	probes = 8
	// An outlier's patch takes about 9 bytes, and one more decimal place 3.3 bits
	// for every value. So a place is worth trying for one value in 20.
	outlierShare = 20
	// Beyond these sizes, any float64 or float32 soon looks like a decimal.
	maxDoubleDigits = 1 << 43
	maxSingleDigits = 1 << 24
)

// quantize finds the decimal that suits the values best and leaves their digits
// in e.digits. misses are the places that need a patch. It returns false if too
// many values are no decimals.
func (e *encoder) quantize(values []float64) (best kernel.Decimal, misses []uint32, ok bool) {
	n := len(values)
	try := func(d kernel.Decimal) []uint32 {
		return e.misses[:kernel.Quantize(e.digits[:], e.misses[:], values, d)]
	}
	var g guess
	for i, stride := 0, (n+probes-1)/probes; i < n; i += stride {
		g.consider(values[i])
	}
	if 2*g.hopeless > min(n, probes) {
		return best, nil, false
	}
	best = g.decimal
	misses = try(best)
	outliers := countOutliers(best, values, misses)
	// The first probes may have met only round values, such as solar output at night.
	for outliers*outlierShare > n {
		for i, stride := 0, (len(misses)+probes-1)/probes; i < len(misses); i += stride {
			g.consider(values[misses[i]])
		}
		if g.decimal == best {
			break
		}
		best = g.decimal
		misses = try(best)
		outliers = countOutliers(best, values, misses)
	}
	if 2*outliers > n {
		return best, nil, false
	}
	if noisy := len(misses) - outliers; noisy > 0 && best.Rounding == kernel.Divided && best.Exponent > 0 {
		product := kernel.Decimal{Exponent: best.Exponent, Rounding: kernel.Multiplied}
		if place := misses[0]; outliers > 0 || product.Float(e.digits[place]) == values[place] {
			before := len(misses)
			if misses = try(product); len(misses) < before {
				return product, misses, true
			}
			misses = try(best)
		}
	}
	return best, misses, true
}

// countOutliers counts the misses that are more than noise. It samples when there are many.
func countOutliers(d kernel.Decimal, values []float64, misses []uint32) (count int) {
	stride := len(misses)/32 + 1
	for i := 0; i < len(misses); i += stride {
		if !isNear(d, values[misses[i]]) {
			count += stride
		}
	}
	return min(count, len(misses))
}

// isNear reports whether value is a decimal of d's kind but for the noise of float arithmetic.
func isNear(d kernel.Decimal, value float64) bool {
	digits := d.Digits(value)
	if d.Rounding == kernel.Single {
		return d.Float(digits) == value
	}
	size := math.Abs(float64(digits))
	return math.Abs(float64(value*d.Power())-float64(digits)) <= float64(min(size, 1)*1e-6)+float64(size*0x1p-51)
}

// A guess is the coarsest decimal that suits the values it was shown. It only
// ever gets finer, or turns to float32 once, so guessing again comes to an end.
type guess struct {
	decimal  kernel.Decimal
	double   bool // some value is no float32
	hopeless int  // values that no decimal suits
}

func (g *guess) consider(value float64) {
	single := float64(float32(value)) == value
	for d := g.decimal; d.Exponent <= kernel.MaxExponent; d.Exponent++ {
		size := math.Abs(value) * d.Power()
		if d.Exponent > 0 && !(size < maxDoubleDigits) || d.Rounding == kernel.Single && !(size < maxSingleDigits) {
			break
		}
		if asSingle := (kernel.Decimal{Exponent: d.Exponent, Rounding: kernel.Single}); single && !g.double && size < maxSingleDigits &&
			d.Float(d.Digits(value)) != value && isNear(asSingle, value) {
			g.decimal = asSingle
			return
		}
		if isNear(d, value) {
			g.decimal, g.double = d, g.double || !single
			return
		}
	}
	g.hopeless++
}

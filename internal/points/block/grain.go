package block

import (
	"math"

	"meterline/internal/points/block/kernel"
)

// Grain is a block's last digit times its unit of time. Any sum of its values times lengths between its times and whole seconds is a multiple of that.
// It has the exponent in its low four bits, and the scale above them.
type Grain byte

// Grain reports false unless the values of a verified block are exact decimals.
func (b Block) Grain() (_ Grain, ok bool) {
	var r reader
	var v valueColumn
	if !r.readHeader(b) {
		return 0, false
	}
	r.valuesHead(&v)
	return Grain(v.decimal.Exponent | r.header.scale<<4), !r.bad && !v.raw && !v.patched && v.decimal.Rounding != kernel.Single
}

func (g Grain) units() (power, nanoseconds float64) {
	return kernel.Decimal{Exponent: byte(g) & kernel.MaxExponent}.Power(), float64(scales[g>>4&3])
}

// Count returns the grains in such a sum, which has been added up in floats. It reports false if they may have rounded by as much as one.
func (g Grain) Count(area float64) (count int64, ok bool) {
	power, nanoseconds := g.units()
	grains := area / nanoseconds * power
	whole := math.Round(grains)
	return int64(whole), math.Abs(grains) < 1<<42 && math.Abs(grains-whole) < 1.0/64
}

// Area returns the sum that has so many grains.
func (g Grain) Area(count int64) float64 {
	power, nanoseconds := g.units()
	return float64(count) * nanoseconds / power
}

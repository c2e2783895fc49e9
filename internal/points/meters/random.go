package meters

import "math/bits"

// Adding a stream to a seed gives an independent one.
const (
	streamFeeder = (iota + 1) << 56
	streamMeter
	streamTraits
	streamSlot
	streamGap
	streamHouse
	streamNoise
	streamVoltage
	streamDrift
	streamRipple
	streamAppliance // and one more for each further appliance
)

// hash returns the i-th random number of a stream.
func hash(seed uint64, i int64) uint64 {
	x := seed + uint64(i)*0x9e3779b97f4a7c15
	hi, lo := bits.Mul64(x, x^0xd6e8feb86659fd93)
	return hi ^ lo
}

// fraction maps a random number into [0, 1).
func fraction(h uint64) float64 { return float64(h>>11) / (1 << 53) }

// dice deals several small draws out of one random number, for one
// multiplication each. Their sides must multiply to well under 2^64.
type dice uint64

// roll returns a number in [0, sides).
func (d *dice) roll(sides int64) int64 {
	hi, lo := bits.Mul64(uint64(*d), uint64(sides))
	*d = dice(lo)
	return int64(hi)
}

// spread returns a number in (-n, n), more often near zero.
func (d *dice) spread(n int64) int64 { return d.roll(n) + d.roll(n) - (n - 1) }

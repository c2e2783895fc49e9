package kernel

import "math"

// Flat says how 32-bit words stand for points. Each point is whole by itself, so it takes no sums to read one, and no pass to add one.
// The assembly knows where its fields lie.
type Flat struct {
	// A time is FirstTime plus Unit times a step, and a value's digits are LeastDigits plus a code.
	FirstTime, LeastDigits int64
	Unit                   uint32
	Decimal                Decimal
	// Shift is how many bits of a point its code takes. The step is above those.
	Shift uint8
	// Words is 1 or 2 for each point, or RawWords.
	Words uint8
}

const (
	// RawWords hold the bits of a time and of a value as they are.
	RawWords = 4
	// FlatGroup is how many points the vector loops read and write at a time.
	FlatGroup = 8
)

func pair(words []uint32) uint64 { return uint64(words[0]) | uint64(words[1])<<32 }

// Time returns that of the i-th point.
func (f *Flat) Time(words []uint32, i int) int64 {
	switch f.Words {
	case 1:
		return f.FirstTime + int64(f.Unit)*int64(words[i]>>(f.Shift&31))
	case 2:
		return f.FirstTime + int64(f.Unit)*int64(words[2*i+1])
	}
	return int64(pair(words[RawWords*i:]))
}

// Decode fills the columns, which have one length above zero. It is quickest if
// all three slices have the capacity for a whole last FlatGroup, and may then write there.
func (f *Flat) Decode(times []int64, values []float64, words []uint32) {
	whole := (len(times) + FlatGroup - 1) &^ (FlatGroup - 1)
	switch {
	case f.Words == RawWords:
		for i := range times {
			times[i], values[i] = f.Time(words, i), math.Float64frombits(pair(words[RawWords*i+2:]))
		}
	case level > Plain && whole <= min(cap(times), cap(values)) && whole*int(f.Words) <= cap(words):
		flatVector(times, values, words, f)
	default:
		mask := uint32(uint64(1)<<f.Shift - 1)
		for i := range times {
			times[i], values[i] = f.Time(words, i), f.Decimal.Float(f.LeastDigits+int64(words[i*int(f.Words)]&mask))
		}
	}
}

package backup

import (
	"math"

	"github.com/cespare/xxhash/v2"
)

// fingerprint stands for a set of points, however they are cut into blocks or pieces.
type fingerprint struct {
	Points int64  `json:"points"`
	Sum    uint64 `json:"sum"`
}

func (f *fingerprint) add(series []byte, times []int64, values []float64) {
	seed, sum := xxhash.Sum64(series), f.Sum
	for i, t := range times {
		sum += mix(mix(seed+uint64(t)) ^ math.Float64bits(values[i]))
	}
	f.Points, f.Sum = f.Points+int64(len(times)), sum
}

func (f *fingerprint) merge(other fingerprint) {
	f.Points, f.Sum = f.Points+other.Points, f.Sum+other.Sum
}

// mix is SplitMix64's finalizer. It is one to one, so a single changed value always shows.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

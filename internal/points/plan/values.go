package plan

import (
	"cmp"
	"math"
	"slices"

	"meterline/internal/points/block"
)

// Values is a set of numbers. The zero value has them all.
type Values struct {
	// Only says that the set has just the numbers in Ranges, and NaN if that is set.
	Only bool
	// Ranges ascend, and neither meet nor adjoin.
	Ranges []Range
	NaN    bool
}

// Range is the numbers from Low to High, inclusive.
type Range struct {
	Low, High float64
}

// Compare orders two figures. A NaN equals itself and is above all else.
func Compare(a, b float64) int { return cmp.Compare(-b, -a) }

// AtLeast returns the values v >= x.
func AtLeast(x float64) Values {
	if math.IsNaN(x) {
		return Values{Only: true, NaN: true}
	}
	return Values{Only: true, Ranges: []Range{{x, math.Inf(1)}}, NaN: true}
}

// AtMost returns the values v <= x.
func AtMost(x float64) Values {
	if math.IsNaN(x) {
		return Values{}
	}
	return Values{Only: true, Ranges: []Range{{math.Inf(-1), x}}}
}

// Below returns the values v < x.
func Below(x float64) Values { return AtLeast(x).Not() }

// Above returns the values v > x.
func Above(x float64) Values { return AtMost(x).Not() }

// Between returns the values low <= v <= high.
func Between(low, high float64) Values { return AtLeast(low).And(AtMost(high)) }

// Not returns all other values.
func (v Values) Not() Values {
	other := Values{Only: true, NaN: v.Only && !v.NaN}
	if !v.Only {
		return other
	}
	low := math.Inf(-1)
	for _, r := range v.Ranges {
		if r.Low > low {
			other.Ranges = append(other.Ranges, Range{low, math.Nextafter(r.Low, math.Inf(-1))})
		}
		if math.IsInf(r.High, 1) {
			return other
		}
		low = after(r.High)
	}
	other.Ranges = append(other.Ranges, Range{low, math.Inf(1)})
	return other
}

func after(x float64) float64 { return math.Nextafter(x, math.Inf(1)) }

// Or returns the values that are in any of the sets.
func (v Values) Or(others ...Values) Values {
	union := Values{Only: true}
	var all []Range
	for _, set := range append([]Values{v}, others...) {
		if !set.Only {
			return Values{}
		}
		all, union.NaN = append(all, set.Ranges...), union.NaN || set.NaN
	}
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.Low, b.Low) })
	for _, r := range all {
		if last := len(union.Ranges) - 1; last >= 0 && r.Low <= after(union.Ranges[last].High) {
			union.Ranges[last].High = max(union.Ranges[last].High, r.High)
		} else {
			union.Ranges = append(union.Ranges, r)
		}
	}
	return union
}

// And returns the values that are in both sets.
func (v Values) And(other Values) Values { return v.Not().Or(other.Not()).Not() }

// Has reports whether a number is in the set.
func (v *Values) Has(x float64) bool {
	if !v.Only || math.IsNaN(x) {
		return !v.Only || v.NaN
	}
	i := v.search(x)
	return i < len(v.Ranges) && v.Ranges[i].Low <= x
}

// search returns the first range that does not end below x.
func (v *Values) search(x float64) int {
	low, high := 0, len(v.Ranges)
	for low < high {
		if middle := (low + high) / 2; v.Ranges[middle].High < x {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (v *Values) equal(other *Values) bool {
	return v.Only == other.Only && v.NaN == other.NaN && slices.Equal(v.Ranges, other.Ranges)
}

// share says how many of some values are in a set.
type share uint8

const (
	// someValues is the answer too if it is not known.
	someValues share = iota
	noValues
	allValues
)

func (v *Values) shareOf(s *block.Summary) share {
	if !v.Only {
		return allValues
	}
	switch i := v.search(s.Min); {
	case s.Count == 0 || math.IsNaN(s.Min):
	case i == len(v.Ranges) || s.Max < v.Ranges[i].Low:
		return noValues
	case v.Ranges[i].Low <= s.Min && s.Max <= v.Ranges[i].High:
		return allValues
	}
	return someValues
}

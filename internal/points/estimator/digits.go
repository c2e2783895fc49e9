package estimator

import "math"

var digits = [...]float64{1000, 100, 10, 1, 0.1, 0.01, 0.001, 1e-4, 1e-5, 1e-6}

// LastDigit returns the greatest of the digits, up to most, of which a value is a multiple, or else zero.
func LastDigit(value, most float64) float64 {
	for _, unit := range digits {
		if unit > most {
			continue
		}
		if n := value / unit; math.Abs(n-math.RoundToEven(n)) < 1e-4 && (math.Abs(n) > 0.5 || value == 0) {
			return unit
		}
	}
	return 0
}

// Package timeline is arithmetic on times in nanoseconds that cannot overflow, and sets of periods.
package timeline

import "meterline/internal/points/keys"

// Before subtracts a length, and stops at the beginning of time.
func Before(t int64, length uint64) int64 {
	if earlier := t - int64(length); earlier <= t {
		return earlier
	}
	return keys.MinTime
}

// After adds a length, and stops at the end of time.
func After(t int64, length uint64) int64 {
	if later := t + int64(length); later >= t {
		return later
	}
	return keys.MaxTime
}

// Between returns the nanoseconds from one time to a later one.
func Between(earlier, later int64) float64 { return float64(uint64(later - earlier)) }

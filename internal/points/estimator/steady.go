package estimator

import (
	"math"
	"time"

	"meterline/internal/points/timeline"
)

const (
	// A step of over longStep is long. An hourly one is not, however it jitters.
	longStep = float64(90 * time.Minute)
	// A step is steady if the rates beside it are within a steadyShare-th of its own.
	steadyShare = 8
)

// IsUneven reports whether the step after reading i is long, and the steps beside it do not show a steady rate.
func (a *Account) IsUneven(i int) bool {
	length := func(i int) float64 { return timeline.Between(a.Times[i], a.Times[i+1]) }
	if length(i) <= longStep {
		return false
	}
	rate, steps := a.Verdict(i).Growth/length(i), len(a.Times)-1
	differs := func(near int) bool {
		return 0 <= near && near < steps && math.Abs(a.Verdict(near).Growth/length(near)-rate)*steadyShare > math.Abs(rate)
	}
	return steps == 1 || differs(i-1) || differs(i+1)
}

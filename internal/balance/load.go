package balance

import (
	"math"
	"time"
)

// errorHalfLife is long, so that a copy or a compaction does not look like a hot spot.
const errorHalfLife = 8 * time.Second

// LoadFilter estimates the cores that a machine keeps busy. Measured CPU is true
// but noisy; the work that the seats count is steady and follows a move at once,
// but is only roughly priced. So the estimate is the counted work, plus a slow
// average of how far the measurement is from it. The zero value is ready to use.
type LoadFilter struct {
	at, cpu time.Duration
	// sum over weight is the average, which is thus right from the first sample.
	sum, weight float64
}

// Update takes the CPU time used so far and the present work, and returns the estimate.
func (f *LoadFilter) Update(now, cpu time.Duration, work float64) float64 {
	if elapsed := (now - f.at).Seconds(); f.cpu > 0 && elapsed > 0 {
		kept := math.Exp2(-elapsed / errorHalfLife.Seconds())
		f.sum = f.sum*kept + ((cpu-f.cpu).Seconds()/elapsed-work)*(1-kept)
		f.weight = f.weight*kept + 1 - kept
	}
	if f.at, f.cpu = now, cpu; f.weight == 0 {
		return work
	}
	return max(work+f.sum/f.weight, 0)
}

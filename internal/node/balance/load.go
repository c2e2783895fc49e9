package balance

import (
	"math"
	"time"
)

// errorHalfLife is long, so that a copy or a compaction does not look like a hot spot.
const errorHalfLife = 8 * time.Second

// LoadFilter estimates the cores that a machine keeps busy. Measured CPU is true
// but noisy; the work that the seats count is steady and follows a move at once,
// but is only roughly priced. So the estimate is the counted work, corrected by slow
// averages of how far the measurement is from it. The zero value is ready to use.
type LoadFilter struct {
	at, cpu time.Duration
	// These are decaying sums. Over weight they are averages, which are thus right from the first sample.
	weight, counted float64
	// unspent is counted work that took no CPU, and uncounted the CPU that no work explains.
	unspent, uncounted float64
}

// Update takes the CPU time used so far and the present work, and returns the estimate.
func (f *LoadFilter) Update(now, cpu time.Duration, work float64) float64 {
	if elapsed := (now - f.at).Seconds(); f.cpu > 0 && elapsed > 0 {
		kept, used := math.Exp2(-elapsed/errorHalfLife.Seconds()), (cpu-f.cpu).Seconds()/elapsed
		blend := func(sum *float64, sample float64) { *sum = *sum*kept + sample*(1-kept) }
		blend(&f.weight, 1)
		blend(&f.counted, work)
		blend(&f.unspent, max(work-used, 0))
		blend(&f.uncounted, max(used-work, 0))
	}
	if f.at, f.cpu = now, cpu; f.weight == 0 {
		return work
	}
	// Overpriced work is scaled down. Subtracting would leave a busy machine looking idle after an import.
	return work*(1-f.unspent/max(f.counted, 1e-9)) + f.uncounted/f.weight
}

// Pressure is how full a machine is, where its CPU time does not tell: the one loop
// may be the limit, or its cores be shared, and work that is refused costs nothing.
// The zero value is ready to use.
type Pressure struct {
	at, looped time.Duration
	refused    int64
	last       float64
}

// Update takes the time that the loop has been busy so far and the calls refused, and
// returns the pressure, from 0 to 1. It ignores what does not last two samples.
func (p *Pressure) Update(now, looped time.Duration, refused int64) float64 {
	busy := float64(looped-p.looped) / float64(max(now-p.at, 1))
	sample := min(busy, max(2*busy-busyLoad, 0), 1) // a loop with time to spare is no limit
	if refused > p.refused {
		sample = 1
	}
	lasting := min(sample, p.last)
	*p = Pressure{now, looped, refused, sample}
	return lasting
}

package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// Answer gathers the points of one query. It is a workload.Sink.
type Answer struct {
	checker *Checker
	query   workload.Query
	began   time.Duration
	horizon meters.Slot
	// guests are meters that another shard writes, whose horizon is never past the epoch.
	guests []uint32

	runs []run
	// tailTimes and tailValues hold the points at or after the horizon, of all runs.
	tailTimes  []int64
	tailValues []float64
	last       int64
	points     int64
	disorder   error

	// Buffers for the expected points.
	times  []int64
	values []float64
}

// run is the consecutive points of one series.
type run struct {
	series             workload.Series
	settled            digest
	tailStart, tailEnd int
}

// Points returns how many points have been added.
func (a *Answer) Points() int64 { return a.points }

func (a *Answer) horizonOf(number uint32) meters.Slot {
	if slices.Contains(a.guests, number) {
		return min(a.horizon, a.checker.dataset.Epoch)
	}
	return a.horizon
}

// Add takes the next points of the answer.
func (a *Answer) Add(series workload.Series, times []int64, values []float64) {
	if len(times) == 0 {
		return
	}
	if len(a.runs) == 0 || a.runs[len(a.runs)-1].series != series || a.checker.Lenient {
		a.runs = append(a.runs, run{series: series, tailStart: len(a.tailTimes)})
		a.last = math.MinInt64
	}
	r := &a.runs[len(a.runs)-1]
	cut := len(times)
	if horizon := a.horizonOf(series.Meter).Start(); times[cut-1] >= horizon {
		cut, _ = slices.BinarySearch(times, horizon)
		a.tailTimes, a.tailValues = append(a.tailTimes, times[cut:]...), append(a.tailValues, values[cut:]...)
	}
	settled, ascending := a.checker.precision().fold(a.last, times[:cut], values)
	if !ascending && a.disorder == nil {
		a.disorder = fmt.Errorf("%s: times do not ascend, between %d and %d", describe(series), times[0], times[len(times)-1])
	}
	r.settled, r.tailEnd = r.settled.plus(settled), len(a.tailTimes)
	a.last = times[len(times)-1]
	a.points += int64(len(times))
}

// tidy turns the blocks of a lenient answer, which come in any order and may
// repeat live points, into the runs that a strict answer would have had.
func (a *Answer) tidy() {
	slices.SortFunc(a.runs, func(x, y run) int { return compareSeries(x.series, y.series) })
	type point struct {
		time  int64
		value float64
	}
	var tail []point
	blocks, p := a.runs, a.checker.precision()
	a.runs = a.runs[:0]
	for len(blocks) > 0 {
		merged := run{series: blocks[0].series, tailStart: len(a.tailTimes)}
		for tail = tail[:0]; len(blocks) > 0 && blocks[0].series == merged.series; blocks = blocks[1:] {
			merged.settled = merged.settled.plus(blocks[0].settled)
			for i := blocks[0].tailStart; i < blocks[0].tailEnd; i++ {
				tail = append(tail, point{a.tailTimes[i], a.tailValues[i]})
			}
		}
		slices.SortFunc(tail, func(x, y point) int { return cmp.Compare(x.time, y.time) })
		for _, kept := range slices.CompactFunc(tail, func(x, y point) bool { return x.time == y.time && p.of(x.value) == p.of(y.value) }) {
			a.tailTimes, a.tailValues = append(a.tailTimes, kept.time), append(a.tailValues, kept.value)
		}
		merged.tailEnd = len(a.tailTimes)
		a.runs = append(a.runs, merged)
	}
}

// compareSeries is the order of expected runs, but for the feeders of one meter, which go by time.
func compareSeries(x, y workload.Series) int {
	return cmp.Or(cmp.Compare(x.Meter, y.Meter), cmp.Compare(x.Channel.String(), y.Channel.String()), cmp.Compare(x.Feeder, y.Feeder))
}

func describe(s workload.Series) string {
	return fmt.Sprintf("feeder %d meter %d %s", s.Feeder, s.Meter, s.Channel)
}

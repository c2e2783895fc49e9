package verify

import (
	"fmt"
	"math"
	"slices"
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// A bucket is judged while at most one reading in doubtOneIn of each slot is in flight. Late ones are a hundredth.
const doubtOneIn = 40

// CheckLiveSums is CheckReduced for a feeder's total or increase up to the present, which began at the given time. Its window begins with a bucket.
func (c *Checker) CheckLiveSums(q workload.Query, how workload.Reduction, began time.Duration, got []float64) error {
	bucket, sums, doubts := int64(how.Bucket()), map[int64]float64{}, map[meters.Slot]int{}
	var times []int64
	var values []float64
	members := c.members(q)
	for _, meter := range members {
		m := c.dataset.Fleet.Meter(int(meter))
		first := max(q.From-1-meters.Slot(longestHold/meters.Interval), c.dataset.HistoryStart(int(meter), m.Home))
		times, values = m.Append(times[:0], values[:0], how.Channel(), max(first, c.dataset.Installed(int(meter))), q.To)
		trail, sent := c.live.Trail(int(meter), &m), 0
		for i, at := range times {
			duty, slot := workload.Required, meters.SlotOf(at)
			if slot >= c.dataset.Epoch {
				duty = trail.Duty(slot, began)
			}
			if duty != workload.Required {
				doubts[slot]++
			}
			if duty != workload.Forbidden {
				times[sent], values[sent], sent = at, values[i], sent+1
			}
		}
		// A reading holds until its meter's next, on any feeder.
		from, to := m.OnFeeder(q.Index, first, q.To)
		start, _ := slices.BinarySearch(times[:sent], from.Start())
		end, _ := slices.BinarySearch(times[:sent], to.Start())
		if how == workload.Total {
			addHoldsUntil(sums, q.From.Start(), append(times[:sent], q.To.Start())[end], times[start:end], values[start:end])
		} else if next := min(end+1, sent); start < end {
			addSteps(sums, bucket, times[start:next], values[start:next])
		}
	}
	sure := q.To
	for slot, count := range doubts {
		if count > 1+len(members)/doubtOneIn {
			sure = min(sure, slot-1)
		}
	}
	return compareSums(sums, q.From.Start()/bucket, sure.Start()/bucket, got)
}

// compareSums takes the numbers of the first bucket, and of the one after the last to judge. got has no row for a bucket with no readings.
func compareSums(sums map[int64]float64, first, end int64, got []float64) error {
	scale := 1.0
	for _, sum := range sums {
		scale = max(scale, math.Abs(sum))
	}
	for bucket := first; bucket < end; bucket++ {
		if want, has := sums[bucket]; !has {
			return nil
		} else if row := int(bucket - first); row >= len(got) {
			return fmt.Errorf("%d rows, want %d at least", len(got), end-first)
		} else if !(math.Abs(got[row]-want) <= sumTolerance*scale) {
			return fmt.Errorf("row %d has %v, want %v", row, got[row], want)
		}
	}
	return nil
}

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
// Each meter may count with the readings that were owed then, or with all that have been sent.
// Only in a row that is marked may it still hold while its next reading on the feeder is overdue.
func (c *Checker) CheckLiveSums(q workload.Query, how workload.Reduction, began time.Duration, got workload.Figures) error {
	allowed, doubts := map[int64]bounds{}, map[meters.Slot]int{}
	owedSums, sentSums, overdueSums := map[int64]float64{}, map[int64]float64{}, [2]map[int64]float64{{}, {}}
	bucket := int64(how.Bucket())
	first := q.From.Start() / bucket
	var all, owed, sent readings
	members := c.members(q)
	for _, meter := range members {
		m := c.dataset.Fleet.Meter(int(meter))
		c.around(&all, q, how, int(meter), &m)
		owed.reset()
		sent.reset()
		duties := c.duties(int(meter), &m, began)
		for i, at := range all.times {
			slot := meters.SlotOf(at)
			d := duties.of(slot)
			if d == workload.Required {
				owed.add(at, all.values[i])
			} else if c.dataset.Epoch <= slot && slot < q.To {
				doubts[slot]++
			}
			if d != workload.Forbidden {
				sent.add(at, all.values[i])
			}
		}
		owed.sum(owedSums, q, how, &m)
		sent.sum(sentSums, q, how, &m)
		if how == workload.Total {
			owed.sumOverdue(overdueSums[0], q, &m)
			sent.sumOverdue(overdueSums[1], q, &m)
		}
		for at := range overdueSums[1] {
			if _, has := sentSums[at]; !has && got.IsMarked(int(at-first)) {
				sentSums[at] = 0
			}
		}
		for at, sum := range sentSums {
			b, least, most := allowed[at], min(sum, owedSums[at]), max(sum, owedSums[at])
			if how == workload.Total && got.IsMarked(int(at-first)) {
				least, most = min(least, overdueSums[0][at], overdueSums[1][at]), max(most, overdueSums[0][at], overdueSums[1][at])
			}
			allowed[at] = bounds{b.sent + sum, b.least + least, b.most + most}
		}
	}
	sure := q.To
	for slot, count := range doubts {
		if count > 1+len(members)/doubtOneIn {
			sure = min(sure, slot-1)
		}
	}
	return compareSums(allowed, first, sure.Start()/bucket, got.Main)
}

// around generates the readings that can bear on the window, whether or not they were sent.
func (c *Checker) around(r *readings, q workload.Query, how workload.Reduction, meter int, m *meters.Meter) {
	r.reset()
	from, to := q.From-flank, q.To+flank
	if how == workload.Increase {
		// A step counts however far it reaches.
		first, end := c.dataset.Earlier(meter, m)
		r.times, r.values = m.Append(r.times, r.values, how.Channel(), max(first, end-meters.LongestStep), end)
		_, sentEnd := c.live.Slots()
		from, to = q.From-meters.LongestStep, min(q.To+meters.LongestStep, sentEnd)
	}
	r.times, r.values = m.Append(r.times, r.values, how.Channel(), max(from, c.dataset.Installed(meter)), to)
}

// readings are one meter's, in order of time.
type readings struct {
	times  []int64
	values []float64
}

func (r *readings) reset() { r.times, r.values = r.times[:0], r.values[:0] }

func (r *readings) add(at int64, value float64) {
	r.times, r.values = append(r.times, at), append(r.values, value)
}

// sum replaces sums by the meter's part in each bucket of the feeder's answer.
func (r *readings) sum(sums map[int64]float64, q workload.Query, how workload.Reduction, m *meters.Meter) {
	clear(sums)
	start, end := r.onFeeder(q, m)
	if how == workload.Increase {
		// A step belongs to the feeder of its closing reading.
		start = max(start-1, 0)
		shareSteps(sums, q, r.times[start:end], r.values[start:end])
		return
	}
	// A reading holds until its meter's next, on any feeder.
	until := q.To.Start()
	if end < len(r.times) {
		until = min(until, r.times[end])
	}
	addHoldsUntil(sums, q.From.Start(), until, math.MaxInt64, r.times[start:end], r.values[start:end])
}

// sumOverdue is sum for a total in which the holds that had yet to run out on the feeder go on.
func (r *readings) sumOverdue(sums map[int64]float64, q workload.Query, m *meters.Meter) {
	clear(sums)
	start, end := r.onFeeder(q, m)
	addHoldsUntil(sums, q.From.Start(), q.To.Start(), (q.To - 1).Start(), r.times[start:end], r.values[start:end])
}

func (r *readings) onFeeder(q workload.Query, m *meters.Meter) (start, end int) {
	from, to := m.OnFeeder(q.Index, 0, q.To+meters.LongestStep)
	start, _ = slices.BinarySearch(r.times, from.Start())
	end, _ = slices.BinarySearch(r.times, to.Start())
	return start, end
}

// bounds are a bucket's sum with all that was sent, and the extremes with any meter's part as it was owed.
type bounds struct{ sent, least, most float64 }

// compareSums takes the numbers of the first bucket, and of the one after the last to judge. got has no row for a bucket with no readings.
func compareSums(allowed map[int64]bounds, first, end int64, got []float64) error {
	scale := 1.0
	for _, b := range allowed {
		scale = max(scale, math.Abs(b.sent))
	}
	for bucket := first; bucket < end; bucket++ {
		if want, has := allowed[bucket]; !has {
			return nil
		} else if row := int(bucket - first); row >= len(got) {
			return fmt.Errorf("%d rows, want %d at least", len(got), end-first)
		} else if !(math.Abs(got[row]-want.sent) <= sumTolerance*scale || want.least <= got[row] && got[row] <= want.most) {
			return fmt.Errorf("row %d has %v, want about %v, or from %v to %v", row, got[row], want.sent, want.least, want.most)
		}
	}
	return nil
}

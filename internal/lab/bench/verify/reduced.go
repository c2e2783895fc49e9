package verify

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// CheckReduced holds a reduced answer, as a figure for each row, against the generator.
// Stores differ in how they treat gaps and a bucket's edges, so sums over meters need only be near.
func (c *Checker) CheckReduced(q workload.Query, how workload.Reduction, got []float64) error {
	want, tolerance := c.reduce(q, how), 1e-6
	switch {
	case how.AddsMeters():
		tolerance = sumTolerance
	case how == workload.FleetMax && len(got) > 0 && len(want) > 0:
		if !c.Lenient && len(got) != len(want) {
			break
		}
		got, want = []float64{slices.Max(got)}, []float64{slices.Max(want)}
	case how == workload.Latest && c.Lenient && !q.ByFeeder && len(got) == 2 && len(want) == 1:
		// To a peer, a meter that has moved is two series.
		got = []float64{slices.MinFunc(got, func(a, b float64) int { return cmp.Compare(math.Abs(a-want[0]), math.Abs(b-want[0])) })}
	case how == workload.Latest && c.Lenient:
		slices.Sort(got)
		slices.Sort(want)
	}
	if len(got) != len(want) {
		return fmt.Errorf("%d rows, want %d", len(got), len(want))
	}
	scale, excused := 1.0, false
	for _, figure := range want {
		scale = max(scale, math.Abs(figure))
	}
	for i := range want {
		// A peer takes the mean of two means for the hour in which a meter moved.
		if c.Lenient && how == workload.HourlyMeans && !excused && c.dataset.Fleet.Meter(q.Index).Moved > q.From && math.Abs(got[i]-want[i]) > tolerance*scale {
			excused = true
		} else if !(math.Abs(got[i]-want[i]) <= tolerance*scale) {
			return fmt.Errorf("row %d has %v, want %v", i, got[i], want[i])
		}
	}
	return nil
}

func (c *Checker) reduce(q workload.Query, how workload.Reduction) (rows []float64) {
	bucket, sums := int64(how.Bucket()), map[int64]float64{}
	visit := func(times []int64, values []float64) {
		switch how {
		case workload.Latest:
			rows = append(rows, values[len(values)-1])
		case workload.FleetMax:
			rows = append(rows, slices.Max(values))
		case workload.Increase:
			if !c.Lenient {
				shareSteps(sums, q, times, values)
				return
			}
			for i, at := range times[1:] {
				sums[at/bucket] += max(0, values[i+1]-values[i])
			}
		default:
			if how == workload.Total && !c.Lenient {
				addHoldsUntil(sums, q.From.Start(), q.To.Start(), math.MaxInt64, times, values)
				return
			}
			for len(times) > 0 {
				n, _ := slices.BinarySearch(times, (times[0]/bucket+1)*bucket)
				var sum float64
				for _, value := range values[:n] {
					sum += value
				}
				sums[times[0]/bucket] += sum / float64(n)
				times, values = times[n:], values[n:]
			}
		}
	}
	switch {
	case how == workload.Total && !c.Lenient:
		c.eachHistory(workload.FeederQuery(q.Index, q.From-flank, q.To+flank), how.Channel(), visit)
	case how == workload.Increase && !c.Lenient:
		c.eachHistory(workload.FeederQuery(q.Index, q.From-meters.LongestStep, q.To+meters.LongestStep), how.Channel(), visit)
	case how == workload.Latest && !c.Lenient:
		q.From = 0 // It may be of any age.
		c.eachHistory(q, how.Channel(), visit)
	case how == workload.FleetMax:
		for feeder := range c.dataset.Fleet.Feeders() {
			c.eachHistory(workload.FeederQuery(feeder, q.From, q.To), how.Channel(), visit)
		}
	default:
		c.eachHistory(q, how.Channel(), visit)
	}
	for _, at := range slices.Sorted(maps.Keys(sums)) {
		rows = append(rows, sums[at])
	}
	return rows
}

const longestHold = meters.Interval * 5 / 2

// flank has the readings outside a window that bear on the holds inside it.
const flank = 1 + meters.Slot(longestHold/meters.Interval)

const sumTolerance = 0.03

// shareSteps adds a register's growth to each bucket of an increase, in which a step is shared evenly over its time.
func shareSteps(sums map[int64]float64, q workload.Query, times []int64, values []float64) {
	bucket := int64(workload.Increase.Bucket())
	for i := 1; i < len(times); i++ {
		rate := max(0, values[i]-values[i-1]) / float64(times[i]-times[i-1]) // No store books a fall, as under solar panels.
		spread(sums, bucket, max(times[i-1], q.From.Start()), min(times[i], q.To.Start()), rate)
	}
}

// spread adds to each bucket what a rate gives in its part of the time from <= t < end.
func spread(sums map[int64]float64, bucket, from, end int64, rate float64) {
	for from < end {
		to := min(end, (from/bucket+1)*bucket)
		sums[from/bucket] += rate * float64(to-from)
		from = to
	}
}

// addHoldsUntil adds a meter's load to each bucket of a total, in which a reading holds until the next. If none has come in time by the present, it holds for one interval.
func addHoldsUntil(sums map[int64]float64, start, until, present int64, times []int64, values []float64) {
	bucket := int64(workload.Total.Bucket())
	for i, at := range times {
		end := at + int64(longestHold)
		if i+1 < len(times) && times[i+1] <= end {
			end = times[i+1]
		} else if end <= present {
			end = at + int64(meters.Interval)
		}
		spread(sums, bucket, max(at, start), min(end, until), values[i]/float64(bucket))
	}
}

// eachHistory visits the history that a query covers of each meter that has any.
func (c *Checker) eachHistory(q workload.Query, channel meters.Channel, visit func(times []int64, values []float64)) {
	var times []int64
	var values []float64
	for _, meter := range c.members(q) {
		m := c.dataset.Fleet.Meter(int(meter))
		start := c.dataset.HistoryStart(int(meter), m.Home)
		from, to := max(q.From, c.dataset.Installed(int(meter))), min(q.To, c.dataset.Epoch)
		if q.ByFeeder {
			from, to = m.OnFeeder(q.Index, from, to)
		}
		times, values = times[:0], values[:0]
		for first, end := range c.dataset.Samples(from, min(start, to)) {
			times, values = m.Append(times, values, channel, first, end)
		}
		if times, values = m.Append(times, values, channel, max(from, start), to); len(times) > 0 {
			visit(times, values)
		}
	}
}

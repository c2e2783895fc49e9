package verify

import (
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

func TestADistrictsAnswerNeedsEachFeederInItsPlace(t *testing.T) {
	w := newWorld(t, workload.Shape{Meters: 5000, Channels: 1, Shards: 1}, false, Options{})
	q := workload.FeederQuery(0, testEpoch-3, testEpoch)
	q.More = 1
	first, second := w.saved.query(q.Feeders()[0]), w.saved.query(q.Feeders()[1])
	for i, given := range []points{slices.Concat(first, second), first, second, slices.Concat(second, first)} {
		answer := w.Gather(q)
		for _, p := range given {
			answer.Add(p.series, []int64{p.time}, []float64{p.value})
		}
		if err := answer.Check(); (err == nil) != (i == 0) {
			t.Errorf("answer %d: %v", i, err)
		}
	}
}

func TestALiveTotalIsJudgedWhereItsReadingsWereAcknowledged(t *testing.T) {
	w := newWorld(t, workload.Shape{Meters: 300, Channels: 1, Shards: 1}, false, Options{})
	const minute = meters.SlotsPerHour / 60
	from := testEpoch - testEpoch%minute + minute
	q := workload.FeederQuery(0, from, from+minute)
	var mean float64
	for _, p := range w.saved.query(q) {
		mean += p.value / float64(minute)
	}
	for i, rows := range [][]float64{{mean}, {0.9 * mean}, {}} {
		if err := w.CheckLiveSums(q, workload.Total, w.now, workload.Figures{Main: rows}); (err == nil) != (i == 0) {
			t.Errorf("answer %d: %v", i, err)
		}
	}
}

// One of these meters is silent from 07:00:21 to 07:15:51.
func TestAStepOverAGapIsSharedBetweenBuckets(t *testing.T) {
	const shared, bookedAtItsEnd = 5.533, 5.28
	epoch := meters.SlotOf(time.Date(2027, 1, 10, 7, 27, 40, 0, time.UTC).UnixNano())
	d, err := workload.NewDataset(workload.Shape{Seed: 1, Meters: 40, Channels: meters.Channels, LongDays: 1, PastHours: 1, FleetHistory: time.Hour, Shards: 1}, epoch, 0)
	if err != nil {
		t.Fatal(err)
	}
	c := New(d, workload.NewLive(d, 10, 1, false), nil, func() time.Duration { return 1 }, Options{})
	from := epoch - epoch%meters.SlotsPerHour
	q := workload.FeederQuery(0, from, from+meters.SlotsPerHour/4)
	for _, figure := range []float64{shared, bookedAtItsEnd} {
		rows := []float64{figure}
		for _, err := range []error{c.CheckLiveSums(q, workload.Increase, 1, workload.Figures{Main: rows}), c.CheckReduced(q, workload.Increase, rows)} {
			if (err == nil) != (figure == shared) {
				t.Errorf("%v: %v", figure, err)
			}
		}
	}
}

// It leaves in the last minute of the answer, where a store may not know that yet.
func TestOnlyAMarkedRowMayHoldAMeterThatHasJustLeft(t *testing.T) {
	const minute = meters.SlotsPerHour / 60
	from := testEpoch - testEpoch%minute
	m, q := meters.Meter{Former: 0, Home: 1, Moved: from + minute - 1}, workload.FeederQuery(0, from, from+minute)
	var r readings
	for slot := from; slot < from+minute; slot++ {
		r.add(slot.Start(), 6)
	}
	sums, overdue := map[int64]float64{}, map[int64]float64{}
	r.sum(sums, q, workload.Total, &m)
	if r.sumOverdue(overdue, q, &m); math.Abs(sums[int64(from/minute)]-5) > 1e-9 || math.Abs(overdue[int64(from/minute)]-6) > 1e-9 {
		t.Errorf("an unmarked row must have %v, and a marked one may have %v", sums, overdue)
	}
}

func TestAMeterThatLeavesAFeederCountsOnOneAtATime(t *testing.T) {
	const minute = meters.SlotsPerHour / 60
	from := testEpoch - testEpoch%minute
	m := meters.Meter{Former: 0, Home: 1, Moved: from + 1}
	var r readings
	for slot := from; slot < from+minute; slot++ {
		r.add(slot.Start(), 6)
	}
	for feeder, want := range []float64{1, 5} {
		sums := map[int64]float64{}
		r.sum(sums, workload.FeederQuery(feeder, from, from+minute), workload.Total, &m)
		if got := sums[int64(from/minute)]; math.Abs(got-want) > 1e-9 {
			t.Errorf("feeder %d has %v, want %v", feeder, got, want)
		}
	}
}

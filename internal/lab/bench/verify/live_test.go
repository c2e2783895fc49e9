package verify

import (
	"slices"
	"testing"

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
		if err := w.CheckLiveSums(q, workload.Total, w.now, rows); (err == nil) != (i == 0) {
			t.Errorf("answer %d: %v", i, err)
		}
	}
}

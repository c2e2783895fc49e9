package read_test

import (
	"testing"

	"meterline/internal/caller/callertest"
	engine "meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
)

func TestASlowMetersLastHoldIsEstimatedInEveryWindow(t *testing.T) {
	const readings, lastDay = 20, 38
	for _, end := range []int64{lastDay + 1, lastDay + 10} {
		w := newWorld(t, 1, 5)
		w.loadRegister(2*dayLength, readingsOf(readings, func(int) float64 { return 5 }))
		request := read.Request{Meters: []string{"7"}, From: 0, To: end * dayLength * second, Digest: spec(digest.Totals, dayLength)}
		request.Digest.Window.From, request.Digest.Window.To = request.From, request.To
		k := &callertest.Task{World: w.World}
		query := w.Caller.Query(k, request)
		buckets := engine.NewBuckets(query, &request)
		var days []digest.Load
		k.Read = func() bool {
			for buckets.Next() {
				days = append(days, buckets.Digested().Loads...)
			}
			return true
		}
		k.Begin(query)
		if w.Run(); query.Err() != nil || len(days) <= lastDay {
			t.Fatalf("got %+v, %v", days, query.Err())
		}
		if day := days[lastDay]; day.Sum != 5 || day.Estimated != 1 {
			t.Errorf("in a window up to day %d: %+v", end, day)
		}
	}
}

package client_test

import (
	"math"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/transport"
)

func TestKeepersTellOfASilenceAndAnOverflowAtTheEarliestVersion(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 5, transport.Security{Member: memberAt(format.Earliest)})
		f.Shape(100, 1<<16)
		for _, hour := range []int64{0, 5} {
			f.loadEvery(keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}, planDay+hour*int64(time.Hour), time.Minute, 30, func(int) float64 { return 1e200 })
		}
		c := f.client(t, client.Config{})
		rows := totalRows(t, c, client.SummaryQuery{Query: client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}}, Every: time.Hour, Total: true})
		if rows[0].Estimated == 0 {
			t.Errorf("the silence begins in %+v", rows[0])
		}
		squares := plan.Measure{Op: plan.Sum, Of: plan.Figure(0).Times(plan.Figure(0))}
		if _, _, err := runPlan(t, c, &plan.Plan{Select: everything(), Strict: true, Groups: []plan.Group{{Measures: []plan.Measure{squares}}}}); err == nil {
			t.Error("the overflow is no error")
		}
	})
}

func TestATotalTakesLoadsOfEverySize(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, frameBytes := range []int{1 << 9, 1 << 20} {
			for _, size := range []float64{1e-300, 1, 3e269, 1e299, -1e299, math.MaxFloat64 / 3} {
				f, c := start(t, 5)
				f.Shape(600, frameBytes)
				series := keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}
				f.loadEvery(series, planDay, 10*time.Second, 3601, func(i int) float64 { return size * (1 + float64(i%2)) })
				f.Split(keys.Key{Series: series.Key(), Time: planDay + int64(330*time.Minute)})
				for _, q := range []client.Query{{All: true}, {Meters: []string{"1"}}} {
					q.To = time.Unix(0, planDay).Add(10 * time.Hour)
					rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: time.Hour, Total: true})
					for _, row := range rows {
						if len(rows) != 10 || !(math.Abs(row.Sum/size-1.5) < 1e-12) || row.Min != row.Sum {
							t.Fatalf("loads of %g and twice that give %d rows, with %+v", size, len(rows), row)
						}
					}
				}
			}
		}
	})
}

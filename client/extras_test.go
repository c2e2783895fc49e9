package client_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// At version 4, a scan may come from the earlier program, or go to it.
func TestNoExtrasAreAskedForOrSentAtVersion4(t *testing.T) {
	if rows, err := silenceAndOverflowAtVersion4(t); len(rows) != 2 || rows[0].Estimated != 0 || err != nil {
		t.Errorf("a keeper has told of a silence or an overflow: %+v, %v", rows, err)
	}
}

func TestKnownBugAtVersion4KeepersTellOfNoSilenceOrOverflow(t *testing.T) {
	var symptom error
	if rows, err := silenceAndOverflowAtVersion4(t); rows[0].Estimated == 0 && err == nil {
		symptom = fmt.Errorf("the overflow is no error, and the silence begins in %+v", rows[0])
	}
	knownbug.Shows(t, symptom)
}

// silenceAndOverflowAtVersion4 returns the total of a meter that pauses for hours, and the error of the sum of its squares.
func silenceAndOverflowAtVersion4(t *testing.T) ([]routetest.Summary, error) {
	f := newFake(t, 5, transport.Security{Member: memberAt(format.Earliest)})
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		if spec := routetest.Decode[protocol.ScanRequest](c.request).Digest; spec != nil && !spec.Extras.IsZero() {
			t.Error("a scan asks for them")
		}
		return f.honest(c)
	})
	f.BlockPoints, f.FrameBytes = 100, 1<<16
	for _, hour := range []int64{0, 5} {
		f.loadEvery(keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}, planDay+hour*int64(time.Hour), time.Minute, 30, func(int) float64 { return 1e200 })
	}
	c := f.client(t, client.Config{})
	rows := totalRows(t, c, client.SummaryQuery{Query: client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}}, Every: time.Hour, Total: true})
	squares := plan.Measure{Op: plan.Sum, Of: plan.Figure(0).Times(plan.Figure(0))}
	_, _, err := runPlan(t, c, &plan.Plan{Select: everything(), Strict: true, Groups: []plan.Group{{Measures: []plan.Measure{squares}}}})
	return rows, err
}

func TestATotalTakesLoadsOfEverySize(t *testing.T) {
	for _, frameBytes := range []int{1 << 9, 1 << 20} {
		for _, size := range []float64{1e-300, 1, 3e269, 1e299, -1e299, math.MaxFloat64 / 3} {
			f, c := start(t, 5)
			f.BlockPoints, f.FrameBytes = 600, frameBytes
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
}

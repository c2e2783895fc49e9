package route_test

import (
	"fmt"
	"slices"
	"testing"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
)

func TestTheGapsOfALongListAreBoundedAndCoverEveryMeter(t *testing.T) {
	w := warmWorld(t)
	request := meters("10")
	for meter := 1000; meter < 1000+3*route.MaxGaps; meter++ {
		w.cluster.Load(keys.Series{Feeder: "2", Meter: fmt.Sprint(meter), Channel: "kw"}, []int64{1}, []float64{1})
		request.Meters = append(request.Meters, fmt.Sprint(meter))
	}
	w.kill(5, 6, 7, 8, 9)
	request.Partial = true
	k := w.startQuery(request)
	w.run()
	gaps := k.query().Gaps()
	if k.op.Err() != nil || len(k.rows) != 40 || len(gaps) > route.MaxGaps+4 {
		t.Fatalf("%d points and %d gaps: %v", len(k.rows), len(gaps), k.op.Err())
	}
	for _, meter := range request.Meters[1:] {
		if !slices.ContainsFunc(gaps, func(gap route.Gap) bool { return gap.Span.Covers(keys.Meter("2", meter)) }) {
			t.Fatalf("no gap covers meter %s", meter)
		}
	}
}

func TestAPartialTotalCountsAMovedMeterThoughTheDirectoryIsDown(t *testing.T) {
	w := newWorld(t, 1, 10)
	w.loadHours("1", "m", 0, 12, steadily)
	w.loadHours("2", "m", 12, 24, steadily)
	w.cluster.Split(keys.Space(keys.SpacePoints).Start)
	w.cluster.Move(keys.Space(keys.SpacePoints).Start, 0, 1, 2, 3, 4)
	w.cluster.Move(keys.Directory("m").Start, 5, 6, 7, 8, 9)
	w.kill(5, 6, 7, 8, 9)
	request := totalOfAll(12*hour, 0, 24*hour)
	request.Partial = true
	var rows []routetest.Summary
	k := w.startDigest(request, &rows)
	if w.run(); k.op.Err() != nil || len(rows) != 2 || rows[0].Count != 1 || rows[1].Count != 1 {
		t.Errorf("got %+v and %v", rows, k.op.Err())
	}
}

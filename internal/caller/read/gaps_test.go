package read_test

import (
	"fmt"
	"slices"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/scan"
	"meterline/internal/points/keys"
)

func TestTheGapsOfALongListAreBoundedAndCoverEveryMeter(t *testing.T) {
	w := warmWorld(t)
	request := callertest.Meters("10")
	for meter := 1000; meter < 1000+3*scan.MaxGaps; meter++ {
		w.Cluster.Load(keys.Series{Feeder: "2", Meter: fmt.Sprint(meter), Channel: "kw"}, []int64{1}, []float64{1})
		request.Meters = append(request.Meters, fmt.Sprint(meter))
	}
	w.Kill(5, 6, 7, 8, 9)
	request.Partial = true
	k := w.StartQuery(request)
	w.Run()
	gaps, err := k.Query().Outcome()
	if err != nil || len(k.Rows) != 40 || len(gaps) > scan.MaxGaps+4 {
		t.Fatalf("%d points and %d gaps: %v", len(k.Rows), len(gaps), err)
	}
	for _, meter := range request.Meters[1:] {
		if !slices.ContainsFunc(gaps, func(gap scan.Gap) bool { return gap.Span.Covers(keys.Meter("2", meter)) }) {
			t.Fatalf("no gap covers meter %s", meter)
		}
	}
}

func TestAPartialTotalCountsAMovedMeterThoughTheDirectoryIsDown(t *testing.T) {
	w := newWorld(t, 1, 10)
	w.loadHours("1", "m", 0, 12, steadily)
	w.loadHours("2", "m", 12, 24, steadily)
	w.Cluster.Split(keys.Space(keys.SpacePoints).Start)
	w.Cluster.Move(keys.Space(keys.SpacePoints).Start, 0, 1, 2, 3, 4)
	w.Cluster.Move(keys.Directory("m").Start, 5, 6, 7, 8, 9)
	w.Kill(5, 6, 7, 8, 9)
	request := totalOfAll(12*hour, 0, 24*hour)
	request.Partial = true
	var rows []routetest.Summary
	k := w.startDigest(request, &rows)
	if w.Run(); k.Op.Err() != nil || len(rows) != 2 || rows[0].Count != 1 || rows[1].Count != 1 {
		t.Errorf("got %+v and %v", rows, k.Op.Err())
	}
}

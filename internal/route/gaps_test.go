package route_test

import (
	"fmt"
	"slices"
	"testing"

	"meterline/internal/keys"
	"meterline/internal/route"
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

package route_test

import (
	"fmt"
	"testing"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

func (w *world) digested(request route.Request) (rows []routetest.Summary) {
	k := w.startDigest(request, &rows)
	if w.run(); k.op.Err() != nil {
		w.t.Fatal(k.op.Err())
	}
	return rows
}

// correctedOnAnotherFeeder has a reading of 5 on feeder 1, which was then sent as 7 with feeder 2.
func correctedOnAnotherFeeder(t *testing.T) (*world, route.Request) {
	w := newWorld(t, 1, 5)
	w.loadHours("1", "1", 0, 1, func(int64) float64 { return 5 })
	w.loadHours("2", "1", 0, 1, func(int64) float64 { return 7 })
	return w, route.Request{Meters: []string{"1"}, Spans: []keys.Span{keys.Space(keys.SpacePoints)}, ManyFeeders: true, From: 0, To: hour * second}
}

func TestAReadingThatIsCorrectedUnderAnotherFeederComesOnce(t *testing.T) {
	w, request := correctedOnAnotherFeeder(t)
	var symptom error
	if rows := w.expect(request).rows; len(rows) != 1 {
		symptom = fmt.Errorf("the meter has %v", rows)
	}
	knownbug.Shows(t, symptom)
}

func TestASummaryHasACorrectionUnderAnotherFeeder(t *testing.T) {
	w, request := correctedOnAnotherFeeder(t)
	request.Digest = spec(digest.Summaries, hour)
	rows := w.digested(request)
	if len(rows) != 1 {
		t.Fatalf("got %+v", rows)
	}
	var symptom error
	if rows[0].Max != 7 {
		symptom = fmt.Errorf("the summary is %+v", rows[0])
	}
	knownbug.Shows(t, symptom)
}

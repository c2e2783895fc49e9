package read_test

import (
	"testing"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

func (w *world) digested(request read.Request) (rows []routetest.Summary) {
	k := w.startDigest(request, &rows)
	if w.Run(); k.Op.Err() != nil {
		w.T.Fatal(k.Op.Err())
	}
	return rows
}

// correctedOnAnotherFeeder has a reading of 5 on feeder 1, which was then sent as 7 with feeder 2.
func correctedOnAnotherFeeder(t *testing.T) (*world, read.Request) {
	w := newWorld(t, 1, 5)
	w.loadHours("1", "1", 0, 1, func(int64) float64 { return 5 })
	w.loadHours("2", "1", 0, 1, func(int64) float64 { return 7 })
	return w, read.Request{Meters: []string{"1"}, Spans: []keys.Span{keys.Space(keys.SpacePoints)}, ManyFeeders: true, From: 0, To: hour * second}
}

func TestWithUndeclaredIDsAMetersAnswerHasEachFeedersValue(t *testing.T) {
	w, request := correctedOnAnotherFeeder(t)
	if rows := w.Expect(request).Rows; len(rows) != 2 || rows[0].Value != 5 || rows[1].Value != 7 {
		t.Errorf("the meter has %v", rows)
	}
}

func TestACorrectionUnderAnotherFeederIsEstimated(t *testing.T) {
	for _, kind := range []digest.Kind{digest.Summaries, digest.Totals} {
		w, request := correctedOnAnotherFeeder(t)
		w.loadHours("1", "1", -9, 9, func(int64) float64 { return 5 })
		request.Digest, request.From, request.To = spec(kind, hour), -hour*second, 2*hour*second
		request.Digest.Window.From, request.Digest.Window.To = request.From, request.To
		if rows := w.digested(request); len(rows) != 3 || !rows[0].Measured() || rows[1].Max != 5 || rows[1].Estimated != 1 || !rows[2].Measured() {
			t.Errorf("kind %d: got %+v", kind, rows)
		}
	}
}

package settle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/keys"
)

func TestLookUpIsBoundedAndCoversItsReadings(t *testing.T) {
	const at, quarter = int64(1767225600e9), int64(90 * 24 * time.Hour)
	var readings []Reading
	feeders := map[string][]string{}
	for i := range 100 {
		channel := fmt.Sprint("f", i)
		readings = append(readings, Reading{"1", channel, at}, Reading{"1", channel, at + quarter})
		feeders["1"] = append(feeders["1"], fmt.Sprint(i))
	}
	slices.SortFunc(readings, Reading.Compare)
	for narrow, want := range map[bool]int{false: 100, true: 100 * len(readings)} {
		var spans []keys.Span
		for request := range requestsFor(readings, feeders, narrow) {
			if spans = append(spans, request.Spans...); len(request.Spans) > spansPerRead {
				t.Errorf("one request has %d spans", len(request.Spans))
			}
		}
		covered := func(r Reading, at int64) bool {
			key := keys.Key{Series: keys.Series{Feeder: "99", Meter: r.Meter, Channel: r.Channel}.Key(), Time: at}
			return slices.ContainsFunc(spans, func(span keys.Span) bool { return span.Contains(key) })
		}
		if len(spans) != want || slices.ContainsFunc(readings, func(r Reading) bool { return !covered(r, r.Time) || narrow && covered(r, r.Time+1) }) {
			t.Errorf("narrow %v: %d spans for %d, or the wrong ones", narrow, len(spans), want)
		}
	}
}

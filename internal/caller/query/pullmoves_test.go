package query

import (
	"slices"
	"testing"

	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
)

func TestAWideDeletionSparesThePointsThatWereGiven(t *testing.T) {
	m := new(pullMoves)
	for _, meter := range []string{"4", "2"} {
		m.pass(&read.Columns{Meter: meter, Channel: "kw", Times: []int64{5}, Values: []float64{1}})
	}
	parts := m.spare(keys.Selection{Span: keys.EmptyFeeder, From: 0, To: 10})
	for _, meter := range []string{"1", "2", "3", "4", "5"} {
		for at := range int64(10) {
			deleted := slices.ContainsFunc(parts, func(part keys.Selection) bool {
				from, to := part.Window([]byte(keys.Series{Meter: meter, Channel: "kw"}.Key()))
				return from <= at && at < to
			})
			if given := at == 5 && (meter == "2" || meter == "4"); deleted == given {
				t.Errorf("meter %s at %d: given %v, deleted %v", meter, at, given, deleted)
			}
		}
	}
}

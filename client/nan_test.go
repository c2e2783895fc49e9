package client_test

import (
	"math"
	"testing"
	"time"

	"meterline/client"
)

func TestASummarysNaNIsThePlainOne(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		for at, value := range []float64{1.001, math.NaN(), math.Inf(1), math.Inf(-1)} {
			f.put("9", "1", "kw", at, value)
		}
		summaries, nans := c.Summarize(t.Context(), client.SummaryQuery{Query: client.Query{All: true}, Every: 2 * time.Minute}), 0
		for summaries.Next() {
			for _, s := range summaries.Run().Summaries {
				for _, figure := range []float64{s.Min, s.Max, s.Sum, s.Mean()} {
					if math.Float64bits(figure) == math.Float64bits(math.NaN()) {
						nans++
					}
				}
			}
		}
		if must(t, summaries.Err()); nans != 6 {
			t.Errorf("%d figures are the plain NaN, want four of the first bucket and two of the second", nans)
		}
	})
}

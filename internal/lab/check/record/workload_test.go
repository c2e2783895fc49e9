package record

import (
	"slices"
	"testing"

	"meterline/client"
	"meterline/internal/keys"
	"meterline/internal/params"
)

func TestEverySpanOfTheLoadMeansTheSameOverHTTP(t *testing.T) {
	for _, w := range []*workload{{}, {prefix: "sample"}} {
		for first := range feeders {
			for last := first + 1; last < feeders; last++ {
				text := feederSpans(w.feederName(first), w.feederName(last))
				spans, err := params.Feeders(text)
				if err != nil {
					t.Fatal(err)
				}
				for i := range feeders {
					holds := func(s client.FeederSpan) bool {
						return keys.CompareIDs(s.First, w.feederName(i)) <= 0 && keys.CompareIDs(w.feederName(i), s.Last) <= 0
					}
					if slices.ContainsFunc(spans, holds) != (first <= i && i <= last) {
						t.Fatalf("%s is wrong about %s", text, w.feederName(i))
					}
				}
			}
		}
	}
}

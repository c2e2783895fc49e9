package httpapi

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/dataio/lineproto"
)

func TestUnsavedLinesAreThoseOfUnsavedMetersThatWereNotRefused(t *testing.T) {
	text := strings.Join([]string{
		"p,feeder=1,meter=saved kw=1 5",
		"p,feeder=1,meter=lost kw=1 5",
		"p,feeder=2,meter=lost kw=2 5",
		"p,meter=lost kw=3 5", // which feeder's?
		"p,feeder=1,meter=lost kw=",
		"# a comment",
		"p,feeder=1,meter=lost kw=1,note=\"two", "lines\" 6",
		"p,feeder=1,meter=saved kw=1 6",
		"p,meter=lost kw=1 7",
	}, "\n")
	parser := lineproto.Parser{FeederTag: "feeder", MeterTag: "meter"}
	ambiguous := &client.AmbiguousError{Feeders: map[client.Reading][]string{{Meter: "lost", Channel: "p.kw", Time: 5}: {"1", "2"}}}
	got := unsavedIn([]byte(text), &parser, unambiguous{&client.Batch{TrustTimes: true}, ambiguous}, map[string]bool{"saved": true})
	if want := (lineRuns{{2, 3}, {7, 8}, {10, 10}}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v; refused: %v", got, want, parser.Refused)
	}
}

func TestA503NamesTheFailedPartAndAllAfterIt(t *testing.T) {
	const lines = 200_000
	text := "bad\n" + strings.TrimSpace(strings.Repeat(goodLine, lines-1))
	for name, limit := range map[string]int{"whole": defaultLimits.bodyBytes, "in windows": 1 << 20} {
		for failing := range 2 {
			l, saved, parts := defaultLimits, 0, 0
			l.bodyBytes, l.patience = limit, time.Minute
			g := newGateway(t, l, func(a *API) {
				a.save = func(_ context.Context, b *client.Batch) error {
					if parts++; parts > failing {
						return client.ErrUnknown
					}
					saved += b.Len()
					return nil
				}
			})
			r := g.do("POST", "/write", "gzip", looselyZipped(text))
			var got, want errorBody
			if failing > 0 {
				want.UnsavedLines, want.RefusedLines = lineRuns{{saved + 2, lines}}, 1
			}
			if err := json.Unmarshal([]byte(r.body), &got); err != nil || r.status != 503 || !slices.Equal(got.UnsavedLines, want.UnsavedLines) || got.RefusedLines != want.RefusedLines {
				t.Errorf("%s, with %d points saved: %d %s", name, saved, r.status, r.body)
			}
		}
	}
}

func TestA503NamesAPartThatWasReadAndFoundNoMemory(t *testing.T) {
	const short, long = 60_000, 40_000
	text := strings.Repeat(goodLine, short) + strings.Repeat("p,feeder=1,meter="+strings.Repeat("m", 100)+" a=1,b=2,c=3,d=4,e=5,f=6 1767225600000000000\n", long)
	l, saved := defaultLimits, 0
	l.patience = time.Minute
	var others *lease
	g := newGateway(t, l, func(a *API) {
		others = a.writes.lease()
		a.save = func(_ context.Context, b *client.Batch) error {
			saved += b.Len()
			_ = others.grow(int(a.writes.limit - a.writes.bytes.Load())) // Other requests take all the memory that is left.
			return nil
		}
	})
	r := g.do("POST", "/write", "", text)
	others.release()
	var got errorBody
	if err := json.Unmarshal([]byte(r.body), &got); err != nil || r.status != 503 || saved >= short+6*long {
		t.Fatalf("with %d points saved: %d %s", saved, r.status, r.body)
	}
	if saved > short {
		saved = short + (saved-short)/6
	}
	if want := (lineRuns{{saved + 1, short + long}}); !slices.Equal(got.UnsavedLines, want) {
		t.Errorf("the unsaved lines are %v, and the 503 names %v", want, got.UnsavedLines)
	}
}

package httpapi

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meterline/client"
	"meterline/internal/dataio/export"
)

// aheadAtTheEnd hears of a reading that is dated ahead only from its last range.
type aheadAtTheEnd struct{ heldRows }

func (a *aheadAtTheEnd) Ahead() bool { return a.ahead && a.next > len(a.runs) }

func TestLastReadingsAreMarkedIfLaterOnesAreLeftOut(t *testing.T) {
	const short, long = 1, 30_000
	for _, c := range []struct {
		rows            int
		more            string
		header, trailer string
	}{
		{short, "&format=json", "", ""}, {short, "&format=json", "true", ""}, {short, "&format=arrow", "true", ""},
		{long, "", "", ""}, {long, "", "", "true"}, {long, "&format=json", "", "true"}, {long, "&partial=true", "true", ""},
	} {
		ahead := c.header+c.trailer != ""
		g := newGateway(t, defaultLimits, func(a *API) {
			a.query = func(ctx context.Context, _ client.Query) export.Rows {
				runs := slices.Repeat([]client.Columns{{Meter: "1", Channel: "kw", Times: []int64{1}, Values: []float64{1}}}, c.rows)
				return &aheadAtTheEnd{heldRows{ctx: ctx, runs: runs, ahead: ahead}}
			}
		})
		response, err := http.Get(g.url + "/v1/points?meter=1&latest=true" + c.more)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		if response.Body.Close(); err != nil || response.Header.Get(aheadHeader) != c.header || response.Trailer.Get(aheadHeader) != c.trailer ||
			strings.Contains(string(body), `"ahead":true`) != (ahead && c.more == "&format=json") {
			t.Errorf("%+v: got %v, then %v and %v", c, response.Header, response.Trailer, err)
		}
	}
}

// One fast meter must not spoil the file, so only a header tells of it. Slow nodes look the same.
func TestReadingsThatAreDatedAheadChangeNoByteOfCSV(t *testing.T) {
	var bodies [2]string
	for i, ahead := range []bool{false, true} {
		var out strings.Builder
		rows := &heldRows{ctx: t.Context(), runs: []client.Columns{{Meter: "1", Channel: "kw", Times: []int64{1}, Values: []float64{1}}}, ahead: ahead}
		if _, err := export.Copy(&out, export.CSV, rows, false); err != nil {
			t.Fatal(err)
		}
		bodies[i] = out.String()
	}
	if bodies[0] != bodies[1] {
		t.Errorf("the answer is %q, and with later readings %q", bodies[0], bodies[1])
	}
}

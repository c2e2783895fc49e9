package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/points/meters"
)

func TestUsersProgramsReadEveryForm(t *testing.T) {
	python := os.Getenv("METERLINE_TEST_PYTHON")
	if python == "" {
		t.Skip("set METERLINE_TEST_PYTHON to a Python with pyarrow, polars, duckdb and pandas; curl is needed too")
	}
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: 300})
	if err != nil {
		t.Fatal(err)
	}
	// The first series fills batches alone, and the others are of all lengths down to one point.
	var runs []client.Columns
	points, start := 0, meters.SlotOf(1767225600e9)
	for i := range fleet.Len() {
		m, slots := fleet.Meter(i), meters.Slot(1+i)
		if i == 0 {
			slots = 8 * meters.SlotsPerDay
		}
		run := client.Columns{Feeder: fmt.Sprintf("0%d", i/100), Meter: m.Name(), Channel: "power.kw"}
		run.Times, run.Values = m.Append(nil, nil, meters.Power, start, start+slots)
		runs, points = append(runs, run), points+len(run.Times)
	}
	g := newGateway(t, defaultLimits, func(a *API) {
		a.query = func(ctx context.Context, q client.Query) export.Rows {
			if q.Partial {
				return &heldRows{ctx: ctx, runs: runs, err: &client.PartialError{Missing: []client.Gap{{From: "a", To: "b", Reason: "no majority"}}}}
			}
			return &heldRows{ctx: ctx, runs: runs}
		}
	})
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.RemoteAddr = ""
		g.ServeHTTP(w, r)
	}))
	defer far.Close()
	const path = "/v1/points?all=true"
	if output, err := exec.CommandContext(t.Context(), python, "testdata/readers.py", g.url+path, far.URL+path, fmt.Sprint(points)).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

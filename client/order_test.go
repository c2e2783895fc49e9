package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
	"meterline/internal/wire/protocol"
)

// wantTogether holds a plan's rows to the order that it promises.
func wantTogether(t *testing.T, p *plan.Plan, rows []naive.Row) {
	t.Helper()
	for _, names := range []plan.Keys{plan.Feeder, plan.Feeder | plan.Meter} {
		seen := map[keys.Series]bool{}
		for i := 0; i < len(rows) && p.KeepsTogether(names); i++ {
			name := names.Of(rows[i].Series)
			if seen[name] && name != names.Of(rows[i-1].Series) {
				t.Fatalf("the rows of %v come twice in %+v", name, p)
			}
			seen[name] = true
		}
	}
}

func TestAMeterThatMovesDuringAPlanIsNamedAsShared(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		load := func(feeder, meter string, first int64) {
			f.loadEvery(keys.Series{Feeder: feeder, Meter: meter, Channel: "kw"}, first, time.Minute, 20, func(int) float64 { return 1 })
		}
		for meter := range 10 {
			load(fmt.Sprint(1+meter/8), fmt.Sprint(meter), planDay)
		}
		var moved atomic.Bool
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if digest.KindOf(scan.Digest) == 0 && !moved.Swap(true) {
				load("2", "3", planDay+3600e9)
			}
		})
		answer := c.Run(t.Context(), &plan.Plan{Select: everything(), NamesShared: true})
		feeders := map[string]string{}
		for answer.Next() {
			rows := answer.Rows()
			if shared := answer.Shared(); shared.All || shared.Has(keys.Series{Feeder: rows.Feeder, Meter: rows.Meter}.Key()) != (rows.Meter == "3") {
				t.Fatalf("at %v, the shared meters are %+v", rows.Series, shared)
			}
			feeders[rows.Meter] += rows.Feeder
		}
		if must(t, answer.Err()); len(feeders) != 10 || feeders["3"] != "12" {
			t.Errorf("the meters were on %v", feeders)
		}
	})
}

package client_test

import (
	"fmt"
	"sync"
	"testing"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

func TestAFewRowsNeedNoLaterRange(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, source := range []plan.Source{plan.Readings, plan.MeterNames} {
			f := newFake(t, 10, plain)
			f.register("1", "a")
			f.register("9", "b")
			f.Split(nine.Start)
			f.Move(nine.Start, 5, 6, 7, 8, 9)
			f.kill(5, 6, 7)
			answer := f.client(t, client.Config{}).Run(t.Context(), &plan.Plan{Select: plan.Select{All: true, To: keys.MaxTime}, Source: source, Enough: 1})
			if !answer.Next() || answer.Rows().Meter != "a" {
				t.Fatalf("source %d gives no row: %v", source, answer.Err())
			}
			answer.End()
			must(t, answer.Err())
		}
	})
}

func TestAFewRowsComeFromALaterFeederIfTheFirstGoMeanwhile(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.register("1", "a")
		f.register("9", "b")
		var once sync.Once
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if scan.Selection.Span.End == keys.Feeders("1", "1").End {
				once.Do(func() { f.unfile("1", "a") })
			}
		})
		names := c.List(t.Context(), client.ListQuery{Level: client.Meters, Limit: 1})
		if !names.Next() || names.Name().Meter != "b" || names.Next() || names.Err() != nil {
			t.Errorf("it gives %v, %v", names.Name(), names.Err())
		}
	})
}

func TestALongListingWithALimitLacksNoMeterThatIsRefiled(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.register("6", "m")
		for meter := range 12_000 {
			f.put(fmt.Sprint(5+meter%2*2), fmt.Sprint(meter), "kw", 0, 1)
		}
		names := c.List(t.Context(), client.ListQuery{Level: client.Meters, Limit: 6100})
		names.Next()
		f.register("1", "m")
		given := map[string]int{}
		for f.unfile("6", "m"); names.Next(); {
			given[names.Name().Meter]++
		}
		if names.Err() != nil || given["m"] != 1 {
			t.Errorf("it has the meter %d times, and ends with %v", given["m"], names.Err())
		}
	})
}

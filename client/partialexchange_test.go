package client_test

import (
	"errors"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Meter 1 is known on feeder 9, but its readings of the window come there only after the search. Meter 2's are lost.
func TestAPartialIncreaseByMeterHasNoNewcomerWithoutItsExchange(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startWithIDs(t, client.IDsUnique)
		f.put("9", "1", "kw", 0, 1)
		f.register("9", "2")
		f.register("30", "1")
		f.loadExchange(client.Exchange{Feeder: "30", Meter: "1", Channel: "kwh", Time: minute(5).Add(time.Second), Final: 1005.5, Initial: 1005.25})
		f.lose(keys.Spans{keys.Meter("9", "2")})
		lossy := *f.handler.Load()
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			scan := routetest.Decode[protocol.ScanRequest](c.request)
			if scan.ChangesSince > 0 {
				return f.honest(c)
			}
			if digest.KindOf(scan.Digest) == digest.Totals {
				f.register("9", "1")
			}
			return lossy(c)
		})
		q := client.Query{Meters: []string{"1", "2"}, Feeders: []client.FeederSpan{client.Feeder("9")}, Channels: []string{"kwh"}, From: minute(0), To: minute(60), Partial: true}
		rows, sum := c.Summarize(t.Context(), client.SummaryQuery{Query: q, Every: time.Hour, Increase: true, Total: true}), 0.0
		for rows.Next() {
			sum += rows.Run().Summaries[0].Sum
		}
		if sum != 0 && sum != 10.25 {
			t.Errorf("the increase is %v, for 10.25 or none", sum)
		}
		if partial, is := errors.AsType[*client.PartialError](rows.Err()); !is || len(partial.Missing) != 1 {
			t.Errorf("the answer does not name the loss once: %v", rows.Err())
		}
	})
}

package client_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
)

// totalOverAMissedReading is that of two meters of 10 kW, in five minutes that have ended. One has missed a reading, and its next is not yet due.
// The asker's clock is right, and the nodes' have a lead.
func totalOverAMissedReading(t *testing.T, lead time.Duration) routetest.Summary {
	const interval = 15 * time.Minute
	missed := time.Now().Truncate(5 * time.Minute).Add(-5 * time.Minute)
	f, _ := withClocksFrom(t, 0, lead, func(int) bool { return true })
	c := f.client(t, client.Config{Addrs: f.addrs})
	must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "kw", Kind: client.KindLoad, Interval: interval}))
	for meter, readings := range map[string]int{"2": 21, "3": 20} {
		f.loadEvery(keys.Series{Feeder: "2", Meter: meter, Channel: "kw"}, missed.Add(-20*interval).UnixNano(), interval, readings, func(int) float64 { return 10 })
	}
	q := client.Query{Feeders: []client.FeederSpan{client.Feeder("2")}, From: missed, To: missed.Add(5 * time.Minute)}
	rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: 5 * time.Minute, Total: true})
	if len(rows) != 1 {
		t.Fatalf("with the nodes %v ahead it has %+v, want one row", lead, rows)
	}
	return rows[0]
}

func TestKnownBugFastClocksCutAnOverdueHoldUnmarked(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		if row := totalOverAMissedReading(t, 0); row.Sum != 20 {
			t.Fatalf("right clocks give %+v, want a load of 20", row)
		}
		var symptom error
		if row := totalOverAMissedReading(t, time.Hour); row.Sum != 20 && row.Estimated == 0 {
			symptom = fmt.Errorf("a load of 20 is given as %v, and is not estimated", row.Sum)
		}
		knownbug.Shows(t, symptom)
	})
}

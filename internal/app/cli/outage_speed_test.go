package cli

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/meters"
)

const outageFeeders, outageMeters = 4, 1500

// writeSlots saves the power and the register of some meters.
func writeSlots(ctx context.Context, c *client.Client, fleet *meters.Fleet, first, end int, from, to meters.Slot) error {
	var batch client.Batch
	var times []int64
	var values []float64
	for i := first; i < end; i++ {
		m := fleet.Meter(i)
		for _, channel := range []meters.Channel{meters.Power, meters.Energy} {
			p := client.Point{Feeder: strconv.Itoa(i / outageMeters), Meter: strconv.Itoa(i), Channel: channel.String()}
			times, values = m.Append(times[:0], values[:0], channel, from, to)
			for j := range times {
				p.Time, p.Value = times[j], values[j]
				_ = batch.Add(p) // the names are sound
			}
		}
	}
	return c.WriteBatch(ctx, &batch)
}

// BenchmarkOutage asks about feeders of 1,500 meters with a day of history, while they report.
// Asked in turn, the feeders are too cool for excerpts. The hot ways ask one feeder without a pause.
func BenchmarkOutage(b *testing.B) {
	nodes, u := startCluster(b)
	c, err := client.New(client.Config{Addrs: nodes.Addrs(), Timeout: time.Minute, Patience: time.Minute})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: outageFeeders * outageMeters, Now: time.Now()})
	present := func() meters.Slot { return meters.SlotOf(time.Now().UnixNano()) }
	slot := present() - meters.SlotsPerDay
	for ; err == nil && slot < present(); slot = min(slot+60, present()) {
		err = writeSlots(b.Context(), c, fleet, 0, fleet.Len(), slot, min(slot+60, present()))
	}
	if err != nil {
		b.Fatal(err)
	}
	var feed sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	defer feed.Wait()
	defer stop()
	feed.Go(func() {
		for first := 0; ctx.Err() == nil; first = (first + 60) % fleet.Len() {
			time.Sleep(meters.Interval * 60 / time.Duration(fleet.Len()))
			if err := writeSlots(ctx, c, fleet, first, first+60, present()-1, present()); err != nil && ctx.Err() == nil {
				b.Error(err)
			}
		}
	})
	time.Sleep(2 * meters.Interval)

	points := func(q client.Query) error {
		rows := c.Query(ctx, q)
		for rows.Next() {
			_ = rows.Columns()
		}
		return rows.Err()
	}
	summary := func(q client.SummaryQuery, length time.Duration) error {
		q.From, q.To = time.Now().Add(-length), time.Now()
		rows := c.Summarize(ctx, q)
		for rows.Next() {
			_ = rows.Run()
		}
		return rows.Err()
	}
	overHTTP := func(parameters string) func(client.Query) error {
		return func(q client.Query) error {
			u.request(200, "GET", "/v1/points?channel=power.kw&feeder="+q.Feeders[0].First+parameters, "")
			return nil
		}
	}
	var ids []string
	for i := range outageMeters {
		ids = append(ids, strconv.Itoa(i))
	}
	fiveMinutes := func(q client.Query) error {
		q.From, q.To = time.Now().Add(-5*time.Minute), time.Now()
		return points(q)
	}
	latest := func(q client.Query) error { q.Latest = true; return points(q) }
	for _, way := range []struct {
		name string
		ask  func(client.Query) error
	}{
		{"five-minutes", fiveMinutes}, {"latest", latest}, {"hot-five-minutes", fiveMinutes}, {"hot-latest", latest},
		{"csv-five-minutes", overHTTP("&last=5m")}, {"csv-latest", overHTTP("&latest=true")},
		{"five-minutes-of-a-list", func(q client.Query) error { q.Meters, q.Feeders = ids, nil; return fiveMinutes(q) }},
		{"latest-of-a-list", func(q client.Query) error { q.Meters, q.Feeders = ids, nil; return latest(q) }},
		{"total-hour-by-minute", func(q client.Query) error {
			return summary(client.SummaryQuery{Query: q, Every: time.Minute, Total: true}, time.Hour)
		}},
		{"total-day-by-hour", func(q client.Query) error {
			return summary(client.SummaryQuery{Query: q, Every: time.Hour, Total: true}, 24*time.Hour)
		}},
		{"increase-day-by-hour", func(q client.Query) error {
			q.Channels = []string{"energy.kwh"}
			return summary(client.SummaryQuery{Query: q, Every: time.Hour, Total: true, Increase: true}, 24*time.Hour)
		}},
	} {
		b.Run(way.name, func(b *testing.B) {
			var waits []time.Duration
			for feeder := 0; b.Loop(); {
				if !strings.HasPrefix(way.name, "hot") {
					feeder = (feeder + 1) % outageFeeders
					time.Sleep(100 * time.Millisecond)
				}
				began := time.Now()
				if err := way.ask(client.Query{Feeders: []client.FeederSpan{client.Feeder(strconv.Itoa(feeder))}, Channels: []string{"power.kw"}}); err != nil {
					b.Fatal(err)
				}
				waits = append(waits, time.Since(began))
			}
			b.ReportMetric(waits[0].Seconds()*1e3, "first-ms")
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "median-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/localcluster"
	"meterline/internal/meters"
)

var cpuSeconds = regexp.MustCompile(`\nprocess_cpu_seconds_total (\S+)`)

// clusterCPU returns the processor time of all nodes, in milliseconds.
func clusterCPU(b *testing.B, nodes *localcluster.Cluster) (total float64) {
	for _, addr := range nodes.Addrs() {
		match := cpuSeconds.FindStringSubmatch(user{b, addr}.request(200, "GET", "/metrics", ""))
		if match == nil {
			b.Skip("the nodes do not report their processor time")
		}
		seconds, _ := strconv.ParseFloat(match[1], 64)
		total += 1000 * seconds
	}
	return total
}

// loadForSummaries gives feeder 1 an hour of 1,000 meters, and feeder 2 ninety days of a few.
func loadForSummaries(b *testing.B, c *client.Client, now time.Time, longMeters int) {
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: 1000 + longMeters, Now: now})
	if err != nil {
		b.Fatal(err)
	}
	var points []client.Point
	for i := range 1000 + longMeters {
		feeder, from := "1", now.Add(-time.Hour)
		if i < longMeters {
			feeder, from = "2", now.AddDate(0, 0, -90)
		}
		meter := fleet.Meter(i)
		times, values := meter.Append(nil, nil, meters.Power, meters.SlotOf(from.UnixNano()), meters.SlotOf(now.UnixNano()))
		for j, at := range times {
			points = append(points, client.Point{Feeder: feeder, Meter: strconv.Itoa(i), Channel: "power.kw", Time: at, Value: values[j]})
		}
		if len(points) > 100_000 || i == 999+longMeters {
			if err := c.Write(b.Context(), points); err != nil {
				b.Fatal(err)
			}
			points = points[:0]
		}
	}
}

// BenchmarkSummaries reports what one query costs all five nodes together, their idle work included.
func BenchmarkSummaries(b *testing.B) {
	const longMeters = 16
	nodes, u := startCluster(b)
	c, err := client.New(client.Config{Addrs: nodes.Addrs(), Timeout: time.Minute})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	loadForSummaries(b, c, time.Date(2026, 6, 1, 12, 0, 0, 0, time.UTC), longMeters)
	time.Sleep(15 * time.Second) // for the splits and compactions that the load has set off

	run := func(name string, once func(u user, meter string)) {
		b.Run(name, func(b *testing.B) {
			before := clusterCPU(b, nodes)
			for i := 0; b.Loop(); i++ {
				once(user{b, u.addr}, strconv.Itoa(i%longMeters))
			}
			b.ReportMetric((clusterCPU(b, nodes)-before)/float64(b.N), "server-ms/op")
		})
	}
	summarize := func(u user, q client.SummaryQuery) {
		answer, rows := c.Summarize(b.Context(), q), 0
		for answer.Next() {
			rows += len(answer.Run().Summaries)
		}
		if answer.Err() != nil || rows < 60 {
			u.t.Fatal(rows, answer.Err())
		}
	}
	run("idle-1ms", func(user, string) { time.Sleep(time.Millisecond) })
	run("points-90d", func(u user, meter string) {
		rows := c.Query(b.Context(), client.Query{Meters: []string{meter}})
		for rows.Next() {
			_ = rows.Columns()
		}
		if rows.Err() != nil {
			u.t.Fatal(rows.Err())
		}
	})
	run("by-hour-go", func(u user, meter string) {
		summarize(u, client.SummaryQuery{Query: client.Query{Meters: []string{meter}}, Every: time.Hour})
	})
	run("total-go", func(u user, _ string) {
		summarize(u, client.SummaryQuery{Query: client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}}, Every: time.Minute, Total: true})
	})
	for _, format := range []string{"csv", "json"} {
		run("by-hour-"+format, func(u user, meter string) {
			u.request(200, "GET", fmt.Sprintf("/v1/summary?every=1h&meter=%s&format=%s", meter, format), "")
		})
	}
	run("total-csv", func(u user, _ string) { u.request(200, "GET", "/v1/summary?every=1m&feeder=1&total=true", "") })
	run("list-1000-meters", func(u user, _ string) { u.request(200, "GET", "/v1/meters?feeder=1", "") })
}

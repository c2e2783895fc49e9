// Fleet-jobs loads the same made-up day into a cluster and into VictoriaMetrics, for compare.py.
// journal/one-query-engine.md has the results.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"log"
	"math"
	"net/http"
	"slices"
	"time"

	"meterline/client"
	"meterline/internal/points/meters"
)

// The day that is asked about is 1 June 2026. There is an hour more on each side.
var day = time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)

var every = flag.Duration("every", time.Minute, "time between readings, in multiples of 10 s")

func main() {
	addr := flag.String("addr", client.DefaultAddr, "a node")
	peer := flag.String("peer", "http://127.0.0.1:8428", "VictoriaMetrics")
	count := flag.Int("meters", 10_000, "meters, each with three channels that are read alike")
	seed := flag.Uint64("seed", 1, "decides the fleet and its readings")
	flag.Parse()
	fleet, err := meters.New(meters.Config{Seed: *seed, Meters: *count, Now: day.Add(25 * time.Hour)})
	check(err)
	c, err := client.New(client.Config{Addrs: []string{*addr}})
	check(err)
	defer c.Close()
	var batch client.Batch
	var lines bytes.Buffer
	for i := range fleet.Len() {
		m := fleet.Meter(i)
		for _, feeder := range slices.Compact([]int{m.Former, m.Home}) {
			for channel := range meters.Channel(meters.Channels) {
				add(&batch, &lines, fleet, &m, feeder, channel)
			}
		}
		if batch.Len() > 100_000 || i+1 == fleet.Len() {
			check(c.WriteBatch(context.Background(), &batch))
			reply, err := http.Post(*peer+"/api/v1/import", "application/json", &lines)
			check(err)
			if check(reply.Body.Close()); reply.StatusCode != http.StatusNoContent {
				log.Fatal(reply.Status)
			}
			batch.Reset()
		}
	}
}

func add(batch *client.Batch, lines *bytes.Buffer, fleet *meters.Fleet, m *meters.Meter, feeder int, channel meters.Channel) {
	first := meters.SlotOf(day.Add(-time.Hour).UnixNano())
	from, to := m.OnFeeder(feeder, first, first+26*meters.SlotsPerHour)
	times, values := m.Append(nil, nil, channel, from, to)
	p := client.Point{Feeder: fleet.FeederName(feeder), Meter: m.Name(), Channel: channel.String()}
	var stamps []int64
	var kept []float64
	for i, t := range times {
		if meters.SlotOf(t)%meters.Slot(*every/meters.Interval) == 0 {
			p.Time, p.Value = t, values[i]
			// One meter in a hundred has a sag of half an hour.
			if channel == meters.Voltage && m.Number%100 == 0 && (meters.SlotOf(t)-first)/180 == meters.Slot(m.Number/100%50) {
				p.Value = math.Round(p.Value*8.5) / 10
			}
			check(batch.Add(p))
			stamps, kept = append(stamps, t/1e6), append(kept, values[i])
		}
	}
	if len(kept) > 0 {
		name := map[string]string{"__name__": p.Channel, "feeder": p.Feeder, "meter": p.Meter}
		check(json.NewEncoder(lines).Encode(map[string]any{"metric": name, "timestamps": stamps, "values": kept}))
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/keys"
	"meterline/internal/meters"
	"meterline/internal/protocol"
	"meterline/internal/route/routetest"
)

// replay makes the nodes answer from memory, so that only the client and the sockets are timed.
func replay(f *fake) {
	var replies sync.Map
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		if frames, ok := replies.Load(string(c.request)); ok {
			return frames.([][]byte), nil
		}
		frames, err := f.honest(c)
		replies.Store(string(c.request), frames)
		return frames, err
	})
}

func loadFeeder(b *testing.B, f *fake, count int, slots meters.Slot) {
	now := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	fleet, err := meters.New(meters.Config{Seed: 1, Meters: 2000, Now: now})
	must(b, err)
	end := meters.SlotOf(now.UnixNano())
	for i := range count {
		m := fleet.Meter(i)
		times, values := m.Append(nil, nil, meters.Power, end-slots, end)
		f.Load(keys.Series{Feeder: "14", Meter: fmt.Sprint(i), Channel: "power.kw"}, times, values)
	}
}

// BenchmarkQuery reports the wait from the call to the last point decoded.
func BenchmarkQuery(b *testing.B) {
	meter, feeder := client.Query{Meters: []string{"0"}}, client.Query{Feeders: []client.FeederSpan{client.Feeder("14")}}
	for _, shape := range []struct {
		name   string
		query  client.Query
		meters int
		slots  meters.Slot
	}{
		{name: "meter-90-days", query: meter, meters: 1, slots: 777_600},
		{name: "feeder-hour", query: feeder, meters: 1000, slots: 360},
		{name: "meter-hour", query: meter, meters: 1, slots: 360},
		{name: "meter-hour-feeder-given", query: feeder, meters: 1, slots: 360},
	} {
		b.Run(shape.name, func(b *testing.B) {
			f, c := start(b, 5)
			loadFeeder(b, f, shape.meters, shape.slots)
			replay(f)
			run := func() client.Explanation {
				rows := c.Query(b.Context(), shape.query)
				for rows.Next() {
					continue
				}
				must(b, rows.Err())
				return rows.Explain()
			}
			e := run()
			waits := make([]time.Duration, 0, 1<<20)
			b.ReportAllocs()
			for b.Loop() {
				began := time.Now()
				rows := c.Query(b.Context(), shape.query)
				for rows.Next() {
					continue
				}
				waits = append(waits, time.Since(began))
				must(b, rows.Err())
			}
			slices.Sort(waits)
			b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(e.Points), "points")
			b.ReportMetric(float64(e.Bytes), "wire-B")
		})
	}
}

// BenchmarkWrite times checking, sorting, encoding and sending 10,000 points to nodes that save nothing.
func BenchmarkWrite(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, point := range map[string]func(i int) (feeder, meter, slot int){
		"history":   func(i int) (int, int, int) { return 14, 8812, i },
		"district":  func(i int) (int, int, int) { return 10 + i/1500, 1_000_000 + 37*i, 0 },
		"scattered": func(int) (int, int, int) { return random.IntN(27_000), random.IntN(40_000_000), 0 },
	} {
		b.Run(name, func(b *testing.B) {
			f, c := start(b, 12)
			for feeder := 0; feeder < 27_000; feeder += 540 {
				f.Split(keys.Feeders(fmt.Sprint(feeder), "").Start)
				f.Move(keys.Feeders(fmt.Sprint(feeder), "").Start)
			}
			points := make([]client.Point, 10_000)
			for i := range points {
				feeder, meter, slot := point(i)
				points[i] = client.Point{
					Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(meter), Channel: "power.kw",
					Time: (1767225600 + 10*int64(slot)) * 1e9, Value: float64(random.IntN(3000)) / 1000,
				}
			}
			must(b, c.Write(b.Context(), points))
			f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
				pieces := routetest.Decode[protocol.WriteRequest](c.request).Pieces
				return answer(&protocol.WriteReply{Results: make([]protocol.WriteResult, len(pieces))})
			})
			b.ReportAllocs()
			for b.Loop() {
				must(b, c.Write(b.Context(), points))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(points)), "ns/point")
		})
	}
}

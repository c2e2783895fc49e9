package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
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

var (
	oneMeter  = client.Query{Meters: []string{"0"}}
	oneFeeder = client.Query{Feeders: []client.FeederSpan{client.Feeder("14")}}
)

func drain(b *testing.B, rows *client.Rows) *client.Rows {
	for rows.Next() {
		continue
	}
	must(b, rows.Err())
	return rows
}

// timeQueries reports the wait from each call to its last point decoded.
func timeQueries(b *testing.B, query func() *client.Rows) {
	e := drain(b, query()).Explain()
	waits := make([]time.Duration, 0, 1<<20)
	b.ReportAllocs()
	for b.Loop() {
		began := time.Now()
		drain(b, query())
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(e.Points), "points")
}

func BenchmarkQuery(b *testing.B) {
	for _, shape := range []struct {
		name   string
		query  client.Query
		meters int
		slots  meters.Slot
	}{
		{"meter-90-days", oneMeter, 1, 777_600},
		{"feeder-hour", oneFeeder, 1000, 360},
		{"feeder-5-minutes", oneFeeder, 1500, 30},
	} {
		f, c := startOnSockets(b, 5)
		loadFeeder(b, f, shape.meters, shape.slots)
		replay(f)
		b.Run(shape.name, func(b *testing.B) {
			timeQueries(b, func() *client.Rows { return c.Query(b.Context(), shape.query) })
		})
		request := protocol.ScanRequest{Range: cluster.RootRange, Selection: keys.All(keys.Feeders("14", "14"))}
		frames := f.Handle(f.addrs[0], protocol.MethodScan, routetest.Encode(&request))
		b.Run(shape.name+"-no-network", func(b *testing.B) {
			var d bareDecoder
			for b.Loop() {
				for _, frame := range frames {
					d.decode(b, frame)
				}
			}
		})
		// The floor for any client: one call, on one goroutine, with no copy, directory, hedge or order check.
		b.Run(shape.name+"-bare-call", func(b *testing.B) {
			pool := transport.NewPool(plain)
			defer pool.Close()
			var d bareDecoder
			for b.Loop() {
				stream, err := pool.Call(b.Context(), f.addrs[0], protocol.MethodScan, routetest.Encode(&request))
				must(b, err)
				for range frames {
					frame, err := stream.Recv()
					must(b, err)
					d.decode(b, frame)
				}
				stream.Close()
			}
		})
	}
}

type bareDecoder struct {
	times  []int64
	values []float64
}

func (d *bareDecoder) decode(b *testing.B, frame []byte) {
	body, err := new(protocol.ScanFrame).UnmarshalMsg(frame)
	for r := chunk.NewReader(body); err == nil && r.Next(); {
		if err = r.Block().Verify(); err == nil {
			d.times, d.values, err = r.Block().Decode(d.times[:0], d.values[:0])
		}
	}
	must(b, err)
}

// BenchmarkDirectory reads one meter's hour, finding its feeder in three ways.
func BenchmarkDirectory(b *testing.B) {
	const count = 2000
	f, c := startOnSockets(b, 5)
	loadFeeder(b, f, count, 360)
	replay(f)
	for i := range count {
		drain(b, c.Query(b.Context(), client.Query{Meters: []string{fmt.Sprint(i)}}))
	}
	b.Run("guess-alongside", func(b *testing.B) {
		timeQueries(b, func() *client.Rows { return c.Query(b.Context(), oneMeter) })
	})
	b.Run("directory-first", func(b *testing.B) {
		var fresh *client.Client // has no guesses
		i := -1
		timeQueries(b, func() *client.Rows {
			if i++; i%count == 0 {
				fresh = f.client(b, client.Config{})
			}
			return fresh.Query(b.Context(), client.Query{Meters: []string{fmt.Sprint(i % count)}})
		})
	})
	b.Run("no-directory", func(b *testing.B) {
		f, c := startOnSockets(b, 5)
		loadFeeder(b, f, 1, 360)
		replay(f)
		timeQueries(b, func() *client.Rows { return c.Query(b.Context(), oneFeeder) })
	})
}

// BenchmarkFanOut reads a feeder's hour from more and more ranges, as keys that began with the meter would have it.
func BenchmarkFanOut(b *testing.B) {
	for _, ranges := range []int{1, 10, 100, 1000} {
		b.Run(fmt.Sprint(ranges, "-ranges"), func(b *testing.B) {
			f, c := startOnSockets(b, 5)
			loadFeeder(b, f, 1000, 360)
			for i := 1; i < ranges; i++ {
				f.Split(keys.Meter("14", fmt.Sprint(i*1000/ranges)).Start)
			}
			replay(f)
			timeQueries(b, func() *client.Rows { return c.Query(b.Context(), oneFeeder) })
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
			f, c := startOnSockets(b, 12)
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

package server_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/app/server"
	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// runNode runs one node in this process until the returned function is called.
func runNode(t testing.TB, config server.Config) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
	var node sync.WaitGroup
	node.Go(func() {
		if err := server.Run(ctx, config); err != nil {
			t.Error(err)
		}
	})
	stop = func() {
		cancel()
		node.Wait()
	}
	t.Cleanup(stop)
	return stop
}

const (
	summaryFeeders, summaryMeters = 5, 24
	// The readings lie around the night on which Berlin's clocks go back.
	summaryStart, summaryStep, summarySteps = 1792800000e9, 10e9, 30_000
)

// readings is the plain model: the last value written for each key.
type readings map[keys.Series]map[int64]float64

func (m readings) write(t *testing.T, c *client.Client, points []client.Point) {
	if err := c.Write(t.Context(), points); err != nil {
		t.Fatal(err)
	}
	for _, p := range points {
		name := keys.Series{Feeder: p.Feeder, Meter: p.Meter, Channel: p.Channel}
		if m[name] == nil {
			m[name] = map[int64]float64{}
		}
		m[name][p.Time] = p.Value
	}
}

func (m readings) rows() (rows []routetest.Row) {
	for _, name := range slices.SortedFunc(maps.Keys(m), func(a, b keys.Series) int { return keys.First(a.Key()).Compare(keys.First(b.Key())) }) {
		for _, at := range slices.Sorted(maps.Keys(m[name])) {
			rows = append(rows, routetest.Row{Series: name, Time: at, Value: m[name][at]})
		}
	}
	return rows
}

// stretch is some readings of one series. Stretches overlap, so they are corrections and late data
// too, and where a meter reports under a second feeder most of its values are copies.
func stretch(rng *rand.Rand, meter, length int) (points []client.Point) {
	feeder, channel, from := meter%summaryFeeders, []string{"kw", "volts"}[rng.IntN(2)], rng.IntN(summarySteps-length+1)
	if meter%4 == 1 {
		feeder = rng.IntN(summaryFeeders)
	}
	stride := []int{1, 1, 1, 400}[rng.IntN(4)]
	for step := from; step < from+length; step += stride {
		value := float64((meter*7919+step*step)%5000-1000) / 1000
		switch {
		case rng.IntN(5000) == 0:
			value = []float64{math.NaN(), math.Inf(1), math.Copysign(0, -1)}[rng.IntN(3)]
		case meter%3 == 0 && rng.IntN(20) == 0:
			value = rng.NormFloat64()
		}
		points = append(points, client.Point{
			Feeder: strconv.Itoa(feeder), Meter: strconv.Itoa(meter), Channel: channel, Time: summaryStart + int64(step)*summaryStep, Value: value,
		})
	}
	return points
}

func randomSummary(rng *rand.Rand, berlin *time.Location) (q client.SummaryQuery, request read.Request) {
	q.Every = []time.Duration{10 * time.Second, 7 * time.Minute, time.Hour, 24 * time.Hour}[rng.IntN(4)]
	q.Zone, q.Total = []*time.Location{time.UTC, berlin}[rng.IntN(2)], rng.IntN(2) == 0
	request.From, request.To = summaryStart-1, summaryStart+summarySteps*summaryStep
	if rng.IntN(3) > 0 {
		request.From += rng.Int64N(request.To - request.From)
		request.To = request.From + rng.Int64N(request.To-request.From)
	}
	q.From, q.To = time.Unix(0, request.From), time.Unix(0, request.To)
	for rng.IntN(2) == 0 {
		q.Meters = append(q.Meters, strconv.Itoa(rng.IntN(summaryMeters)))
	}
	for len(q.Meters)+len(q.Feeders) == 0 || rng.IntN(5) == 0 {
		first := rng.IntN(summaryFeeders)
		span := client.FeederSpan{First: strconv.Itoa(first), Last: strconv.Itoa(first + rng.IntN(3))}
		q.Feeders, request.Spans = append(q.Feeders, span), append(request.Spans, keys.Feeders(span.First, span.Last))
	}
	if rng.IntN(3) == 0 {
		q.Channels = []string{"kw"}
	}
	request.Meters, request.Channels = q.Meters, q.Channels
	request.Digest = &digest.Spec{Window: digest.Window{From: request.From, To: request.To, Now: keys.MaxTime}}
	_ = request.Digest.Lapses.Set(format.V7{}, true)
	request.Far.All = true // so the model goes by all the readings
	return q, request
}

func checkSummary(ctx context.Context, c *client.Client, rng *rand.Rand, berlin *time.Location, rows []routetest.Row) error {
	q, request := randomSummary(rng, berlin)
	if q.Every == 7*time.Minute {
		q.Zone = time.UTC // the model knows only lengths that a change of the clock does not move
	}
	bucket := func(at int64) (start, end int64) {
		if q.Every < 24*time.Hour {
			return at - at%int64(q.Every), at - at%int64(q.Every) + int64(q.Every)
		}
		year, month, day := time.Unix(0, at).In(q.Zone).Date()
		return time.Date(year, month, day, 0, 0, 0, 0, q.Zone).UnixNano(), time.Date(year, month, day+1, 0, 0, 0, 0, q.Zone).UnixNano()
	}
	var want []routetest.Summary
	if q.Total {
		want = routetest.Total(rows, request, bucket)
	} else {
		want = routetest.Summarize(routetest.Answer(rows, request), len(request.Meters) > 0, bucket)
	}
	var got []routetest.Summary
	answer := c.Summarize(ctx, q)
	for answer.Next() {
		run := answer.Run()
		for _, s := range run.Summaries {
			got = append(got, routetest.Summary{
				Series: keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel},
				Time:   s.Time, Count: s.Count, Min: s.Min, Max: s.Max, Sum: s.Sum, First: s.First, Last: s.Last, Held: s.Held,
			})
		}
	}
	if err := cmp.Or(answer.Err(), routetest.Differ(got, want, q.Total)); err != nil {
		return fmt.Errorf("%+v: %w", q, err)
	}
	return nil
}

func checkListings(t *testing.T, c *client.Client, rows []routetest.Row) {
	t.Helper()
	for level, kind := range map[client.Level]digest.Kind{client.Feeders: digest.Feeders, client.Meters: digest.Meters, client.Channels: digest.Channels} {
		var got []routetest.Summary
		names := c.List(t.Context(), client.ListQuery{Level: level})
		for names.Next() {
			got = append(got, routetest.Summary{Series: keys.Series(names.Name())})
		}
		if err := cmp.Or(names.Err(), routetest.Differ(got, routetest.Names(rows, kind, false), false)); err != nil {
			t.Fatalf("listing %s: %v", level, err)
		}
	}
}

// Each round rewrites history, and then reads it while later points stream in and a node restarts.
func TestSummariesAgreeWithThePoints(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	dir, addrs := t.TempDir(), freeAddrs(t, 6)
	start := func(i int) func() {
		return runNode(t, server.Config{Dir: filepath.Join(dir, strconv.Itoa(i)), Listen: addrs[i], Join: addrs, SplitBytes: 16_000})
	}
	var stops []func()
	for i := range addrs {
		stops = append(stops, start(i))
	}
	c, err := client.New(client.Config{Addrs: addrs, Patience: 30 * time.Second, Timeout: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.Init(t.Context(), client.InitOptions{}); err != nil {
		t.Fatal(err)
	}

	rng, model := rand.New(rand.NewPCG(7, 4)), readings{}
	// Until it is flushed, a series can be split only where one write of it ended.
	for points := range slices.Chunk(stretch(rand.New(rand.NewPCG(1, 1)), 0, summarySteps), summarySteps/10) {
		model.write(t, c, points)
	}
	// The live series must be in the model's listing, and over eight days past every window, so that it changes no hold.
	live := client.Point{Feeder: "2", Meter: "2", Channel: "kw", Time: summaryStart + 4*summarySteps*summaryStep}
	model.write(t, c, []client.Point{live})
	awaitSplitInsideASeries(t, c)
	for round := range 4 {
		for range 25 {
			model.write(t, c, stretch(rng, rng.IntN(summaryMeters), 1+rng.IntN(4000)))
		}
		rows := model.rows()
		var work sync.WaitGroup
		var readers atomic.Int32
		for reader := range uint64(3) {
			readers.Add(1)
			work.Go(func() {
				defer readers.Add(-1)
				rng := rand.New(rand.NewPCG(uint64(round), reader))
				for range 20 {
					if err := checkSummary(t.Context(), c, rng, berlin, rows); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		work.Go(func() {
			for readers.Load() > 0 {
				live.Time += summaryStep
				if err := c.Write(t.Context(), []client.Point{live}); err != nil {
					t.Error(err)
					return
				}
			}
		})
		stops[round]()
		stops[round] = start(round)
		work.Wait()
		checkListings(t, c, rows)
	}
}

func awaitSplitInsideASeries(t *testing.T, c *client.Client) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		ranges, _ := c.Ranges(t.Context())
		if slices.ContainsFunc(ranges, func(r client.Range) bool { return strings.Contains(r.From, " at ") }) {
			return
		}
	}
	t.Fatal("no range was split inside a series")
}

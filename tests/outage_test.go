package tests

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
)

// town is meters that share ranges with a fleet's. Each uses a steady 3.6 kW, so its register gains a unit in each slot.
// All stop at townSlots, except that every darkEvery-th has stopped half way.
type town struct{ c *cluster }

const townMeters, townSlots, darkEvery = 400, 720, 5

func townLast(meter int) int64 {
	if meter%darkEvery == 0 {
		return townSlots / 2
	}
	return townSlots
}

func townRegister(slot int64) float64 { return float64((99_700 + slot) % 100_000) }

func (w town) load() (list string) {
	for meter := range townMeters {
		var points []client.Point
		for slot := range townLast(meter) + 1 {
			p := client.Point{Feeder: strconv.Itoa(meter % feeders), Meter: fmt.Sprint("t", meter), Channel: "wh", Time: slotTime(slot), Value: townRegister(slot)}
			points = append(points, p)
			p.Channel, p.Value = "load", 3.6
			points = append(points, p)
		}
		check(w.c.t, w.c.db.Write(w.c.t.Context(), points))
		list += fmt.Sprint("t", meter, "\r\n")
	}
	return list
}

func (w town) askLatest(ctx context.Context, q client.Query) error {
	q.Latest, q.Channels = true, []string{"wh"}
	rows, seen := w.c.db.Query(ctx, q), 0
	for ; rows.Next(); seen++ {
		run := rows.Columns()
		if meter, _ := strconv.Atoi(run.Meter[1:]); len(run.Times) != 1 || run.Times[0] != slotTime(townLast(meter)) || run.Values[0] != townRegister(townLast(meter)) {
			rows.Close()
			return wrong("the latest is %+v", run)
		}
	}
	if rows.Err() == nil && seen != townMeters {
		return wrong("%d meters have a latest reading", seen)
	}
	return rows.Err()
}

// askFresh wants each of the fleet's meters to be at least as far on as its acknowledged writes.
func (w town) askFresh(ctx context.Context, f *fleet) error {
	var acked [fleetSize]int64
	for meter := range acked {
		acked[meter] = f.meters[meter].acked.Load()
	}
	rows, seen := w.c.db.Query(ctx, client.Query{All: true, Latest: true, Channels: []string{"kw"}}), 0
	for ; rows.Next(); seen++ {
		run := rows.Columns()
		meter, _ := strconv.Atoi(run.Meter)
		if slot := (run.Times[0] - slotTime(0)) / int64(f.interval); meter != seen || slot+1 < acked[meter] || run.Values[0] != reading(meter, slot) {
			rows.Close()
			return wrong("the latest is %+v, after %d slots", run, acked[meter])
		}
	}
	if rows.Err() == nil && seen != fleetSize {
		return wrong("%d meters have a latest reading", seen)
	}
	return rows.Err()
}

// askFeeders wants so much of each meter in each of the two hours, and of a dark one in the second.
func (w town) askFeeders(ctx context.Context, channel string, increase bool, each, dark float64) error {
	q := client.Query{All: true, Channels: []string{channel}, From: time.Unix(0, slotTime(0)), To: time.Unix(0, slotTime(townSlots))}
	answer := w.c.db.Summarize(ctx, client.SummaryQuery{Query: q, Every: time.Hour, ByFeeder: true, Increase: increase})
	got, want := map[string]float64{}, map[string]float64{}
	for answer.Next() {
		for _, s := range answer.Run().Summaries {
			got[fmt.Sprint(answer.Run().Feeder, " ", s.Time)] += s.Sum
		}
	}
	for meter := range townMeters {
		want[fmt.Sprint(meter%feeders, " ", slotTime(0))] += each
		want[fmt.Sprint(meter%feeders, " ", slotTime(townSlots/2))] += map[bool]float64{true: each, false: dark}[townLast(meter) == townSlots]
	}
	if answer.Err() == nil && !maps.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 1e-6 }) {
		return wrong("the totals of %s are %v, want %v", channel, got, want)
	}
	return answer.Err()
}

// Any error or wrong answer fails it, since at most one node is out at a time.
func TestQuestionsOfAnOutageWhileNodesFail(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, splitBytes: smallRanges})
	w, f := town{c}, c.fill(2)
	list := w.load()
	listed := client.Query{Meters: strings.Fields(list)}
	f.live(8)

	questions := []func(context.Context) error{
		func(ctx context.Context) error { return w.askLatest(ctx, client.Query{All: true}) },
		func(ctx context.Context) error { return w.askLatest(ctx, listed) },
		func(ctx context.Context) error { return w.askFresh(ctx, f) },
		func(ctx context.Context) error { return w.askFeeders(ctx, "wh", true, 360, 0) },
		func(ctx context.Context) error { return w.askFeeders(ctx, "load", false, 3.6, 3.6*10/3600) },
	}
	var askers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer askers.Wait()
	defer stop()
	answered := make([]atomic.Int64, len(questions))
	for i, ask := range questions {
		askers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if err := ask(ctx); err != nil && ctx.Err() == nil {
					t.Errorf("question %d: %v", i, err)
					return
				}
				answered[i].Add(1)
			}
		})
	}
	file := filepath.Join(t.TempDir(), "meters.txt")
	check(t, os.WriteFile(file, []byte("\uFEFFmeter\r\n"+list), 0o600))
	const firstHour = "from=2026-01-01T00:00&to=2026-01-01T01:00&every=1h&channel=wh&increase=true&total=true"
	// Every register rolls over in that hour, so all are estimated until their top is declared.
	total := ",400,360,360,144000,360,,,400,1\n"
	progress := func() {
		t.Helper()
		for i := range answered {
			goal := answered[i].Load() + 3
			eventually(t, "answers", func() error { return expect(t.Failed() || answered[i].Load() >= goal, "question %d is stuck", i) })
		}
		gateway := c.running()[0]
		posted, _ := gateway.send(http.MethodPost, "/v1/summary?"+firstHour, list, "Content-Type", "text/plain")
		check(t, posted.is(http.StatusOK, total))
		check(t, c.command(append(strings.Split("query&--"+strings.ReplaceAll(firstHour, "&", "&--"), "&"), "--format=csv", "--meter-file", file)...).is(0, total))
		check(t, gateway.get("/v1/points?feeder=0&channel=wh&latest=true&last=5m").is(http.StatusOK, "0,t0,wh,2026-01-01T01:00:00Z,60\n", "0,t8,wh,2026-01-01T02:00:00Z,420\n"))
	}
	progress()
	for i, n := range c.nodes[:3] {
		if i == 1 {
			n.pause()
			progress()
			n.resume()
		} else {
			kill(n)
			progress()
			start(n)
		}
		c.awaitHealthy()
	}
	progress()
	check(t, c.command("declare", "channel", "wh", "register", "--top", "100000").is(0))
	total = ",400,360,360,144000,360,,,0,1\n"
	progress()
	f.finish()
}

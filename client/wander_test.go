package client_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// loadWanderer stores a meter that keeps changing feeder, misses readings, and goes dark for hours or days. It returns their times.
func (f *fake) loadWanderer(r *rand.Rand, meter, channel string) (times []time.Time) {
	step := []time.Duration{10 * time.Second, time.Minute, 5 * time.Minute, 15 * time.Minute, time.Hour}[r.IntN(5)]
	at, feeder, stay := minute(0), 0, 1+r.IntN(4)
	for range 200 {
		if at = at.Add(step * time.Duration(1+r.IntN(2)*r.IntN(4))); r.IntN(25) == 0 {
			at = at.Add(time.Duration(1+r.IntN(12)*r.IntN(12)) * time.Hour)
		}
		if r.IntN(stay) == 0 {
			feeder = r.IntN(4)
		}
		f.Load(keys.Series{Feeder: fmt.Sprint(1 + feeder), Meter: meter, Channel: channel}, []int64{at.UnixNano()}, []float64{5 + r.Float64()})
		times = append(times, at)
	}
	return times
}

func TestWanderingMetersHaveTheSameLoadInEveryWindow(t *testing.T) {
	seeds := []uint64{18, 53, 123, 363} // each has failed in a way of its own
	for seed := range *totalSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 0))
				f, c := start(t, 5)
				f.Shape(1+r.IntN(200), 1<<(9+r.IntN(9)))
				times := slices.Concat(f.loadWanderer(r, "1", "a"), f.loadWanderer(r, "1", "b"), f.loadWanderer(r, "2", "a"))
				for i, asked := range []client.Query{{All: true}, {Feeders: []client.FeederSpan{{Last: "3"}}}, {Meters: []string{"1", "2"}}} {
					q := client.SummaryQuery{Query: asked, Every: 10 * time.Minute, Total: true}
					whole := totalRows(t, c, q)
					for range 10 {
						q.From = times[r.IntN(len(times))].Truncate(q.Every)
						q.To = q.From.Add(q.Every << r.IntN(6))
						want := slices.DeleteFunc(slices.Clone(whole), func(s routetest.Summary) bool { return s.Time < q.From.UnixNano() || s.Time >= q.To.UnixNano() })
						got := totalRows(t, c, q)
						if routetest.Differ(got, want, true) != nil || !slices.EqualFunc(got, want, func(a, b routetest.Summary) bool { return (a.Estimated == 0) == (b.Estimated == 0) }) {
							t.Errorf("query %d, from %s to %s: got %+v, want %+v", i, q.From, q.To, got, want)
						}
					}
				}
			})
		})
	}
}

// loadTurns has a meter take turns on two feeders in hour 100. Only its readings on a third, days before, show that it is one.
func (f *fake) loadTurns() {
	for at := range 40 {
		f.put("3", "1", "kw", 10*at, 6)
	}
	for at := range 20 {
		f.put(fmt.Sprint(1+at%2), "1", "kw", 60*99+10*at, 6)
	}
}

func TestAFeederWithNoReadingInTheMarginsStillDecidesTurns(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.loadTurns()
		for _, q := range []client.Query{{All: true}, {Meters: []string{"1"}}} {
			if got := hourAloneAndAmongAll(t, c, q, 100); got != [2]string{"6 by 1", "6 by 1"} {
				t.Errorf("%+v: got %q", q, got)
			}
		}
		if got := hourAloneAndAmongAll(t, c, client.Query{Feeders: []client.FeederSpan{{Last: "2"}}}, 100); got != [2]string{"6 by 0", "6 by 0"} {
			t.Errorf("without the third feeder, got %q", got)
		}
	})
}

func TestATotalIsNotWholeWhileTheReadingsThatDecideItsTurnsAreRestored(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.loadTurns()
		f.holdForRestore(keys.Selection{Span: keys.Feeders("3", "3"), From: minute(0).UnixNano(), To: minute(60).UnixNano()})
		q := client.SummaryQuery{Query: inHour(client.Query{All: true}, 100, true), Every: time.Hour, Total: true}
		for _, q.Partial = range []bool{false, true} {
			answer := c.Summarize(t.Context(), q)
			for answer.Next() {
			}
			if _, partial := errors.AsType[*client.PartialError](answer.Err()); answer.Err() == nil || partial != q.Partial {
				t.Errorf("partial %v: got %v", q.Partial, answer.Err())
			}
		}
	})
}

func (f *fake) holdForRestore(held keys.Selection) {
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		frames, err := f.honest(c)
		asked := routetest.Decode[protocol.ScanRequest](c.request).Selection
		for i := 0; i < len(frames) && asked.From < held.To && asked.Span.Overlaps(held.Span); i++ {
			var head protocol.ScanFrame
			body, _ := head.UnmarshalMsg(frames[i])
			head.Unfilled = &held
			frames[i] = append(routetest.Encode(&head), body...)
		}
		return frames, err
	})
}

// One feeder's readings are sent under a fourth before each scan in turn.
func TestAWandererThatIsSentAgainDuringATotalCountsOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for turn, scans := 0, 1; scans > turn; turn++ {
			f, c := start(t, 5)
			f.loadTurns()
			scans = 0
			stop := f.beforeScans(func(*protocol.ScanRequest) {
				scans++
				for at := 0; at < 20 && scans == turn+1; at += 2 {
					f.put("4", "1", "kw", 60*99+10*at, 6)
				}
			})
			rows := totalRows(t, c, client.SummaryQuery{Query: inHour(client.Query{All: true}, 100, true), Every: time.Hour, Total: true})
			if stop(); len(rows) != 1 || math.Abs(rows[0].Sum-6) > 1e-9 {
				t.Errorf("before scan %d: got %+v", turn, rows)
			}
		}
	})
}

// Its turns end before the present, and its steady readings are dated two days ahead.
func TestReadingsDatedFarAheadDecideTurnsInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		end := time.Now().Truncate(time.Hour).Add(-2 * time.Hour)
		for k := range 200 {
			at := end.Add(-time.Duration(k) * 10 * time.Minute)
			f.Load(keys.Series{Feeder: fmt.Sprint(1 + k%2), Meter: "1", Channel: "kw"}, []int64{at.UnixNano()}, []float64{6})
			f.Load(keys.Series{Feeder: "3", Meter: "1", Channel: "kw"}, []int64{at.Add(2 * oneDay).UnixNano()}, []float64{6})
		}
		count := func(to time.Time) int64 {
			return totalRows(t, c, client.SummaryQuery{Query: client.Query{All: true, From: end.Add(-9 * time.Hour), To: to}, Every: time.Hour, Total: true})[6].Count
		}
		if short, long := count(end.Add(-2*time.Hour)), count(end.Add(3*oneDay)); short != long {
			t.Errorf("one hour has a count of %d and of %d", short, long)
		}
	})
}

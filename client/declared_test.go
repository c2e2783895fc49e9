package client_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The tests of declarations make readings from a known use, and compare each answer with that use.

const fleetDays = 6

// fleetStart lies two days before Berlin's clocks go forward.
var fleetStart = time.Date(2026, 3, 27, 0, 0, 0, 0, time.UTC)

// knownUse has used so much by each of some times, and evenly between them.
type knownUse struct {
	times []time.Time
	used  []float64
}

func (m knownUse) usedIn(from, to time.Time) (sum float64) {
	for i := 1; i < len(m.times); i++ {
		sum += (m.used[i] - m.used[i-1]) * overlap(m.times[i-1], m.times[i], from, to) / m.times[i].Sub(m.times[i-1]).Seconds()
	}
	return sum
}

func overlap(from, to, otherFrom, otherTo time.Time) (seconds float64) {
	return max(float64(min(to.UnixNano(), otherTo.UnixNano())-max(from.UnixNano(), otherFrom.UnixNano())), 0) / 1e9
}

// randomFleet is a cluster whose frames and ranges cut series anywhere.
type randomFleet struct {
	*fake
	*rand.Rand
	t      *testing.T
	client *client.Client
}

func newRandomFleet(t *testing.T, seed uint64) randomFleet {
	f, c := start(t, 5)
	r := rand.New(rand.NewPCG(seed, 7))
	f.Shape(3+r.IntN(200), 1<<(8+r.IntN(9)))
	return randomFleet{f, r, t, c}
}

// store files a meter's readings under one feeder, or under two in turn. It returns the feeder of each.
func (f randomFleet) store(meter, channel string, times []time.Time, values []float64) (feeders []string) {
	home, moves := f.IntN(3), f.IntN(3*len(times))
	for i, at := range times {
		series := keys.Series{Feeder: fmt.Sprint((home + min(i/max(moves, 1), 1)) % 3), Meter: meter, Channel: channel}
		f.Load(series, []int64{at.UnixNano()}, values[i:i+1])
		if feeders = append(feeders, series.Feeder); f.IntN(2*len(times)) == 0 {
			f.Split(keys.Key{Series: series.Key(), Time: at.UnixNano()})
		}
	}
	return feeders
}

// addRegister declares a meter of a random kind, and stores what it shows every quarter of an hour.
func (f randomFleet) addRegister(meter string) (truth knownUse) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	must(f.t, err)
	kind := []client.Channel{
		{Kind: client.KindRegister}, {Kind: client.KindRegister, Top: 77}, {Kind: client.KindNet}, {Kind: client.KindNet, Top: 9},
		{Kind: client.KindCounter, Reset: client.Reset{Every: oneDay, Offset: 6 * time.Hour, Zone: berlin.String()}},
	}[f.IntN(5)]
	kind.Name, kind.FirstMeter, kind.LastMeter, kind.MaxRate = "kwh", meter, meter, float64(20*f.IntN(2))
	must(f.t, f.client.DeclareChannel(f.t.Context(), kind))

	var times []time.Time
	var values []float64
	exchanges := map[int]client.Exchange{}
	shown, used := 1+7*f.Float64(), 0.0
	runUntil := func(at time.Time) {
		step := 0.3 + 0.7*f.Float64()
		if kind.Kind == client.KindNet && at.Hour()/6 == 2 {
			step = -step
		}
		if shown, used = shown+step, used+step; kind.Top > 0 {
			shown = math.Mod(shown+kind.Top, kind.Top)
		}
		truth.times, truth.used = append(truth.times, at), append(truth.used, used)
	}
	for i := range fleetDays * 96 {
		at := fleetStart.Add(time.Duration(i) * 15 * time.Minute)
		if i > 0 && f.IntN(200) == 0 {
			e := client.Exchange{Meter: meter, Channel: "kwh", Time: at.Add(-time.Duration(1+f.IntN(14)) * time.Minute), Initial: 8 * f.Float64()}
			runUntil(e.Time)
			e.Final, shown = shown, e.Initial
			exchanges[i] = e
		}
		runUntil(at)
		if times, values = append(times, at), append(values, shown); kind.Kind == client.KindCounter && at.In(berlin).Format("15:04") == "06:00" {
			shown = 0
		}
	}
	var declared []client.Exchange
	for i, feeder := range f.store(meter, "kwh", times, values) {
		if e, exchanged := exchanges[i]; exchanged {
			e.Feeder = feeder
			if declared = append(declared, e); f.IntN(4) == 0 {
				f.Split(keys.Key{Series: keys.Series{Feeder: feeder, Meter: meter, Channel: keys.ExchangeChannel("kwh")}.Key(), Time: e.Time.UnixNano() + 1})
			}
		}
	}
	must(f.t, f.client.DeclareExchanges(f.t.Context(), declared))
	return truth
}

// anyWindow lies within the readings, and its buckets are no shorter than their interval.
func (f randomFleet) anyWindow() client.SummaryQuery {
	from := fleetStart.Add(time.Duration(1+f.IntN(60)) * time.Hour)
	return client.SummaryQuery{
		Query: client.Query{From: from, To: from.Add(time.Duration(1+f.IntN(80)) * time.Hour)},
		Every: []time.Duration{20 * time.Minute, time.Hour, 5 * time.Hour, oneDay}[f.IntN(4)],
	}
}

// expectMeasured requires a row for each bucket and meter, or bucket of a total, with the sum that want gives and no mark.
func (f randomFleet) expectMeasured(q client.SummaryQuery, meters []string, want func(meter string, from, to time.Time) float64) {
	type row struct {
		meter string
		start int64
	}
	got := map[row]float64{}
	rows := f.client.Summarize(f.t.Context(), q)
	for rows.Next() {
		for _, s := range rows.Run().Summaries {
			if got[row{rows.Run().Meter, s.Time}] += s.Sum; s.Estimated != 0 {
				f.t.Fatalf("%+v: meter %q is estimated at %s: %+v", q, rows.Run().Meter, keys.TimeText(s.Time), s)
			}
		}
	}
	must(f.t, rows.Err())
	for at := q.From.UnixNano() / int64(q.Every) * int64(q.Every); at < q.To.UnixNano(); at += int64(q.Every) {
		sums := map[string]float64{}
		for _, meter := range meters {
			sum := want(meter, time.Unix(0, max(at, q.From.UnixNano())), time.Unix(0, min(at+int64(q.Every), q.To.UnixNano())))
			if q.Total {
				meter = ""
			}
			sums[meter] += sum
		}
		for meter, sum := range sums {
			if math.Abs(got[row{meter, at}]-sum) > 1e-6 {
				f.t.Fatalf("%+v: meter %q has %v at %s, want %v", q, meter, got[row{meter, at}], keys.TimeText(at), sum)
			}
		}
	}
}

var fleetMeters = []string{"7", "8", "9", "10", "11", "x"}

// everySelection has the ways to ask for the whole fleet. The first may go without a total.
func everySelection(q client.SummaryQuery) (all [3]client.SummaryQuery) {
	all = [3]client.SummaryQuery{q, q, q}
	all[0].Meters = fleetMeters
	all[1].All, all[1].Total = true, true
	all[2].Feeders, all[2].Channels, all[2].Total = []client.FeederSpan{{First: "0", Last: "2"}}, []string{"kwh", "kw"}, true
	return all
}

func TestDeclaredIncreasesAreWhatWasUsed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				f, truths := newRandomFleet(t, seed), map[string]knownUse{}
				must(t, f.client.DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindLoad}))
				for _, meter := range fleetMeters {
					truths[meter] = f.addRegister(meter)
				}
				for range 3 {
					for _, q := range everySelection(f.anyWindow()) {
						q.Increase = true
						f.expectMeasured(q, fleetMeters, func(meter string, from, to time.Time) float64 { return truths[meter].usedIn(from, to) })
					}
				}
			})
		})
	}
}

// addLoad stores readings at erratic times, and returns their integral.
func (f randomFleet) addLoad(meter string, interval time.Duration) (truth knownUse) {
	var times []time.Time
	var values []float64
	area := 0.0
	for at := fleetStart; at.Before(fleetStart.AddDate(0, 0, fleetDays)); {
		gap := time.Second + time.Duration(f.Float64()*float64(interval)*[]float64{0.1, 0.1, 2, 6}[f.IntN(4)])
		value, held := float64(f.IntN(100)), gap
		if gap > interval*5/2 || !at.Add(gap).Before(fleetStart.AddDate(0, 0, fleetDays)) {
			held = interval
		}
		times, values = append(times, at), append(values, value)
		truth.times, truth.used = append(truth.times, at), append(truth.used, area)
		if area += value * held.Seconds(); held != gap {
			truth.times, truth.used = append(truth.times, at.Add(held)), append(truth.used, area)
		}
		if at = at.Add(gap); !at.Before(fleetStart.AddDate(0, 0, fleetDays)) && held == gap {
			truth.times, truth.used = append(truth.times, at), append(truth.used, area)
		}
	}
	f.store(meter, "kw", times, values)
	return truth
}

func TestADeclaredIntervalSetsTheHoldOfALoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				f, truths := newRandomFleet(t, seed), map[string]knownUse{}
				must(t, f.client.DeclareChannel(t.Context(), client.Channel{Name: "kw", Kind: client.KindLoad, Interval: 20 * time.Minute}))
				must(t, f.client.DeclareChannel(t.Context(), client.Channel{Name: "kw", FirstMeter: "8", LastMeter: "10", Kind: client.KindLoad, Interval: 14 * time.Hour}))
				for i, meter := range fleetMeters {
					interval := 20 * time.Minute
					if 1 <= i && i <= 3 {
						interval = 14 * time.Hour
					}
					truths[meter] = f.addLoad(meter, interval)
				}
				for i := range 4 {
					window := f.anyWindow()
					if window.Total = true; i%2 == 0 {
						window.To = window.From.Add(time.Hour)
					}
					for _, q := range everySelection(window) {
						f.expectMeasured(q, fleetMeters, func(meter string, from, to time.Time) float64 {
							return truths[meter].usedIn(from, to) / to.Sub(from).Seconds()
						})
					}
				}
			})
		})
	}
}

// loadDay stores a meter's readings at the start of fleetStart's day, at noon, and at its end.
func (f *fake) loadDay(meter string, values ...float64) {
	first := fleetStart.UnixNano()
	f.Load(keys.Series{Feeder: "14", Meter: meter, Channel: "kwh"}, []int64{first, first + int64(oneDay/2), first + int64(oneDay)}, values)
}

func daysIncrease(ctx context.Context, t *testing.T, c *client.Client) (day client.Summary) {
	rows := c.Summarize(ctx, client.SummaryQuery{Query: client.Query{All: true, From: fleetStart, To: fleetStart.Add(oneDay)}, Every: oneDay, Total: true, Increase: true})
	for rows.Next() {
		day = rows.Run().Summaries[0]
	}
	if err := rows.Err(); err != nil {
		t.Error(err)
	}
	return day
}

func TestAnIncreaseUsesMoreExchangesThanFitACall(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Shape(f.BlockPoints, 1<<16)
		exchanges := make([]client.Exchange, 10_000)
		for i := range exchanges {
			exchanges[i] = client.Exchange{Feeder: "14", Meter: fmt.Sprint(i), Channel: "kwh", Time: fleetStart.Add(18 * time.Hour), Final: 503}
			f.loadDay(fmt.Sprint(i), 500, 502, 1)
		}
		must(t, c.DeclareExchanges(t.Context(), exchanges))
		if day := daysIncrease(t.Context(), t, c); day.Sum != 40_000 || day.Count != 10_000 || day.Estimated != 0 {
			t.Errorf("got %+v", day)
		}
	})
}

// Other queries keep a read of the declarations under way, which may have begun too early for this one.
func TestAQueryUsesEveryDeclarationThatCameBeforeIt(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		admin, net := f.client(t, client.Config{}), client.Channel{Name: "kwh", Kind: client.KindNet}
		f.loadDay("1", 500, 498, 496)
		var others sync.WaitGroup
		var done atomic.Bool
		defer others.Wait()
		defer done.Store(true)
		f.on(protocol.MethodScan, func(call call) ([][]byte, error) {
			frames, err := f.honest(call)
			if readsSettings(call) {
				time.Sleep(time.Duration(rand.IntN(2)) * 10 * time.Millisecond)
			}
			return frames, err
		})
		for range 2 {
			others.Go(func() {
				for !done.Load() {
					daysIncrease(t.Context(), t, c)
				}
			})
		}
		for range 15 {
			must(t, admin.DeclareChannel(t.Context(), net))
			if day := daysIncrease(t.Context(), t, c); day.Sum != -4 || day.Estimated != 0 {
				t.Fatalf("once declared, it is %+v", day)
			}
			must(t, admin.WithdrawChannel(t.Context(), net))
			if day := daysIncrease(t.Context(), t, c); day.Estimated != 1 {
				t.Fatalf("once withdrawn, it is %+v", day)
			}
		}
	})
}

func readsSettings(c call) bool {
	return keys.Space(keys.SpaceSettings).Covers(routetest.Decode[protocol.ScanRequest](c.request).Selection.Span)
}

func TestWhileDeclarationsCannotBeReadFiguresComeAsEstimated(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Split(keys.EmptyFeeder.Start)
		f.loadDay("1", 500, 498, 496)
		f.loadDay("2", 500, 505, 510)
		must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindNet}))
		if day := daysIncrease(t.Context(), t, c); day.Sum != 6 || day.Estimated != 0 {
			t.Errorf("at first it is %+v", day)
		}
		f.on(protocol.MethodScan, func(call call) ([][]byte, error) {
			if readsSettings(call) {
				return answer(&protocol.ScanFrame{Last: true, Fault: protocol.Fault{Code: protocol.Unavailable}})
			}
			return f.honest(call)
		})
		if day := daysIncrease(t.Context(), t, c); day.Sum != 6 || day.Count != 2 || day.Estimated != 2 {
			t.Errorf("by the last that were read, it is %+v", day)
		}
		// Its patience would use up the whole time.
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if day := daysIncrease(ctx, t, f.client(t, client.Config{Patience: time.Minute})); day.Estimated != 2 {
			t.Errorf("for a new client, it is %+v", day)
		}
	})
}

// The settings' range has just failed a query, and is back only once the next has come to its points.
func TestAFigureThatOutlastsAnOutageGoesByTheDeclarations(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]struct{ lag, delay time.Duration }{
		"back with the points": {},
		"back a second later":  {lag: time.Second},
		"back but slow":        {delay: 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onVirtualTime(t, func(t *testing.T) {
				f, c := start(t, 5)
				f.Split(keys.EmptyFeeder.Start)
				f.loadDay("1", 500, 498, 496)
				must(t, f.client(t, client.Config{}).DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindNet}))
				var back, returning atomic.Bool
				f.on(protocol.MethodScan, func(call call) ([][]byte, error) {
					switch {
					case !readsSettings(call):
						if returning.Swap(false) {
							time.AfterFunc(settings.lag, func() { back.Store(true) })
						}
					case !back.Load():
						return answer(&protocol.ScanFrame{Last: true, Fault: protocol.Fault{Code: protocol.Unavailable}})
					default:
						time.Sleep(settings.delay)
					}
					return f.honest(call)
				})
				if day := daysIncrease(t.Context(), t, c); day.Estimated != 1 {
					t.Errorf("in the outage it is %+v", day)
				}
				returning.Store(true)
				if day := daysIncrease(t.Context(), t, c); day.Sum != -4 || day.Estimated != 0 {
					t.Errorf("at its end it is %+v", day)
				}
			})
		})
	}
}

// It rises on its own feeder, and reads lower only while it is on another, as a second register there would.
func TestANetRegistersStayOnAnotherFeederIsNotSurelyCountedTwice(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindNet, MaxRate: 1000}))
		for hour := range 25 {
			series, value := keys.Series{Feeder: "14", Meter: "1", Channel: "kwh"}, 500+float64(hour)
			if 6 < hour && hour < 18 {
				series.Feeder, value = "15", value-100
			}
			f.Load(series, []int64{fleetStart.Add(time.Duration(hour) * time.Hour).UnixNano()}, []float64{value})
		}
		q := client.Query{Feeders: []client.FeederSpan{client.Feeder("14")}, From: fleetStart, To: fleetStart.Add(oneDay)}
		rows := c.Summarize(t.Context(), client.SummaryQuery{Query: q, Every: oneDay, Total: true, Increase: true})
		defer rows.Close()
		if !rows.Next() || rows.Run().Summaries[0].Sum != 12 && rows.Run().Summaries[0].Estimated == 0 {
			t.Errorf("got %+v, %v", rows.Run(), rows.Err())
		}
	})
}

func TestAnExchangeWithNoFeederGoesOnlyWhereItsMeterIsKnownToBe(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.put("14", "1", "kwh", 0, 500)
		f.put("15", "1", "kwh", 60, 1)
		exchange := []client.Exchange{{Meter: "1", Channel: "kwh", Time: minute(30), Final: 501}}
		wantError(t, c.DeclareExchanges(t.Context(), exchange), client.ErrInvalid, client.ErrRefused)
		f.Load(keys.Series{Meter: "2", Channel: "kwh"}, []int64{minute(0).UnixNano()}, []float64{500})
		exchange[0].Meter = "2"
		must(t, c.DeclareExchanges(t.Context(), exchange))
		if got, err := c.Exchanges(t.Context(), client.Query{All: true}); err != nil || len(got) != 1 || got[0].Feeder != "" || got[0].Final != 501 {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

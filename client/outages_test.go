package client_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var firstDay = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

func dayNumber(n int) time.Time { return firstDay.AddDate(0, 0, n) }

// stay is a register's hourly readings on a feeder, from noon of one day to noon of another. It uses 24 a day, and is off by some amount.
type stay struct {
	feeder   string
	from, to int
	off      float64
}

func (f *fake) loadStays(meter string, stays ...stay) {
	for _, s := range stays {
		var times []int64
		var values []float64
		for h := 24*s.from + 12; h <= 24*s.to+12; h++ {
			times, values = append(times, firstDay.Add(time.Duration(h)*time.Hour).UnixNano()), append(values, 20_000+float64(h)+s.off)
		}
		f.Load(keys.Series{Feeder: s.feeder, Meter: meter, Channel: "kwh"}, times, values)
	}
}

var increaseQueries = map[string]client.SummaryQuery{
	"meter":   {Query: client.Query{Meters: []string{"7"}}},
	"all":     {Query: client.Query{All: true}, Total: true},
	"1":       {Query: client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}}},
	"1 and 2": {Query: client.Query{Feeders: []client.FeederSpan{{First: "1", Last: "2"}}}, Total: true},
	"none":    {Query: client.Query{Feeders: []client.FeederSpan{client.Feeder("")}}, ByFeeder: true},
}

func daysOf(query string, from, to int) client.SummaryQuery {
	q := increaseQueries[query]
	q.Increase, q.Every, q.From, q.To = true, oneDay, dayNumber(from), dayNumber(to)
	return q
}

func TestADayAtTheEdgeOfALongOutageHasItsShare(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const half, doubted, whole, shared = "[12 by 1 12 by 1]", "[0 by 0? 0 by 0?]", "[24 by 1 24 by 1]", "[24 by 1? 24 by 1?]"
		each := func(want string) map[string]string {
			return map[string]string{"meter": want, "all": want, "1": want, "1 and 2": want}
		}
		early, late := stay{"1", 0, 10, 0}, stay{"1", 50, 60, 0}
		for name, c := range map[string]struct {
			stays []stay
			// want has days 10 and 50, each asked for alone. A question mark follows an estimate.
			want map[string]string
		}{
			"an outage":               {[]stay{early, late}, each(shared)},
			"outages of years":        {[]stay{{"1", -800, -790, 0}, {"1", 10, 50, 0}, {"1", 900, 910, 0}}, each(shared)},
			"NaN meanwhile":           {[]stay{early, {"1", 11, 49, math.NaN()}, late}, each(shared)},
			"NaN on another feeder":   {[]stay{early, {"2", 11, 49, math.NaN()}, late}, each(shared)},
			"a namesake reports on":   {[]stay{early, {"3", 0, 60, 9000}, late}, map[string]string{"1": shared, "all": "[48 by 2? 48 by 2?]"}},
			"a namesake meanwhile":    {[]stay{early, {"3", 11, 49, 9000}, late}, map[string]string{"1": shared}},
			"back on another feeder":  {[]stay{early, {"2", 50, 60, 0}}, map[string]string{"meter": shared, "all": shared, "1 and 2": shared, "1": "[12 by 1]"}},
			"its first and last day":  {[]stay{{"1", 10, 50, 0}}, each(half)},
			"only NaN beyond them":    {[]stay{{"1", -9, 0, math.NaN()}, {"1", 10, 50, 0}, {"2", 70, 80, math.NaN()}}, each(half)},
			"a reading dated in 2184": {[]stay{{"1", 10, 50, 0}, {"1", 60_000, 60_000, 0}}, each("[12 by 1 12 by 1?]")},
			"a stay elsewhere":        {[]stay{early, {"3", 10, 50, 0}, late}, map[string]string{"meter": whole, "all": whole, "1": half, "1 and 2": half}},
			"no feeder meanwhile":     {[]stay{{"1", 0, 9, 0}, {"", 10, 50, 0}, {"1", 70, 80, 0}}, map[string]string{"none": doubted}},
			"no feeder at first":      {[]stay{{"", 10, 50, 0}, {"1", 70, 80, 0}}, map[string]string{"none": half}},
		} {
			f, cl := start(t, 5)
			f.Shape(100, 1<<16)
			f.loadStays("7", c.stays...)
			for query, want := range c.want {
				var got []string
				for _, day := range []int{10, 50} {
					for _, row := range totalRows(t, cl, daysOf(query, day, day+1)) {
						got = append(got, fmt.Sprintf("%.9g by %d%s", row.Sum, row.Count, strings.Repeat("?", min(int(row.Estimated), 1))))
					}
				}
				if fmt.Sprint(got) != want {
					t.Errorf("%s, asked of %s: got %v, want %s", name, query, got, want)
				}
			}
		}
	})
}

func TestASureDayHasTheSameIncreaseInEveryWindow(t *testing.T) {
	const days = 70
	for seed := range *totalSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				client.SetOutageBytes(t, []int{1, 1000, 1000, 1000}[seed%4])
				r := rand.New(rand.NewPCG(seed, 0))
				f, c := start(t, 5)
				f.Shape(20+r.IntN(200), 1<<(9+r.IntN(9)))
				var stays []stay
				for day := 0; day < days; day += 1 + r.IntN(2)*r.IntN(15) {
					stays = append(stays, stay{[]string{"1", "1", "1", "2", "3", ""}[r.IntN(6)], day, day + r.IntN(8), []float64{0, 0, 0, 0, math.NaN()}[r.IntN(5)]})
					day = stays[len(stays)-1].to
				}
				f.loadStays("7", stays...)
				history := f.Rows()
				for range seed % 3 {
					inside := history[r.IntN(len(history))]
					f.Split(keys.Key{Series: inside.Key(), Time: inside.Time})
				}
				for _, query := range []string{"meter", "all", "1", "1 and 2", "none"} {
					whole := map[int64]float64{}
					for _, row := range totalRows(t, c, daysOf(query, 0, 2*days)) {
						whole[row.Time] = row.Sum
					}
					for _, s := range stays {
						for _, day := range []int{s.from, s.to} {
							for _, row := range totalRows(t, c, daysOf(query, day-r.IntN(2), day+1+r.IntN(3))) {
								if row.Count > 0 && math.Abs(row.Sum-whole[row.Time]) > 1e-6 {
									t.Fatalf("%v, asked of %s around day %d: %v is sure, and a wider window has %v", stays, query, day, row.Sum, whole[row.Time])
								}
							}
						}
					}
				}
			})
		})
	}
}

func TestOnlyTheMetersThatComeBackAreInDoubtAmongThousands(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const meters = 4500
		f, c := start(t, 5)
		f.Shape(100, 1<<16)
		for meter := range meters {
			times, values := []int64{dayNumber(10).UnixNano(), dayNumber(10).Add(time.Hour).UnixNano(), dayNumber(20).UnixNano()}, []float64{5000, 5001, 5240}
			n := 3 - min(meter%3, 1)
			f.Load(keys.Series{Feeder: "1", Meter: fmt.Sprint(meter), Channel: "kwh"}, times[:n], values[:n])
		}
		for _, query := range []string{"all", "1 and 2"} {
			if rows := totalRows(t, c, daysOf(query, 10, 11)); len(rows) != 1 || math.Abs(rows[0].Sum-(meters+23*meters/3)) > 1e-6 || rows[0].Count != meters*2/3 || rows[0].Estimated != meters/3 {
				t.Errorf("%s: got %+v", query, rows)
			}
		}
	})
}

func TestAnIncreaseIsNotSureOfAHistoryThatItCannotRead(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.loadStays("7", stay{"1", 10, 12, 0})
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			if routetest.Decode[protocol.ScanRequest](c.request).Selection.To < dayNumber(10).UnixNano() {
				return answer(&protocol.ScanFrame{Last: true, Fault: protocol.Fault{Code: protocol.Unavailable}})
			}
			return f.honest(c)
		})
		q := daysOf("meter", 10, 11)
		for _, q.Partial = range []bool{false, true} {
			summaries := c.Summarize(t.Context(), q)
			for summaries.Next() {
				if run := summaries.Run(); run.Summaries[0].Count > 0 {
					t.Errorf("got %+v", run)
				}
			}
			if _, partial := errors.AsType[*client.PartialError](summaries.Err()); summaries.Err() == nil || partial != q.Partial {
				t.Errorf("with Partial %v, it ended with %v", q.Partial, summaries.Err())
			}
		}
	})
}

func TestAnOutageThatEndsDuringAnIncreaseIsEstimated(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.loadStays("7", stay{"1", 0, 10, 0})
		comeBack := sync.OnceFunc(func() { f.loadStays("7", stay{"1", 50, 51, 0}) })
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			if spec := routetest.Decode[protocol.ScanRequest](c.request).Digest; spec != nil && spec.Kind == digest.Totals {
				comeBack()
			}
			return f.honest(c)
		})
		if rows := totalRows(t, c, daysOf("meter", 50, 51)); len(rows) != 1 || rows[0].Estimated != 1 {
			t.Errorf("got %+v, and 24 were used", rows)
		}
	})
}

func TestANewMetersFirstDayIsEstimatedOnlyIfItsNameDoesNotFit(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.loadStays("7", stay{"1", 50, 52, 0})
		for estimated, room := range []int{100, 0} {
			client.SetOutageBytes(t, room)
			if rows := totalRows(t, c, daysOf("meter", 50, 52)); len(rows) != 2 || rows[0].Estimated != int64(estimated) || rows[0].Count != 1 || !rows[1].Measured() {
				t.Errorf("with %d bytes, got %+v", room, rows)
			}
		}
	})
}

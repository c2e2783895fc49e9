package client_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

func startWithIDs(t *testing.T, ids client.IDs) (*fake, *client.Client) {
	t.Helper()
	f, c := start(t, 5)
	f.IDs = ids
	must(t, c.DeclareIDsUnspread(t.Context(), ids))
	return f, c
}

func sameFigures(a, b []routetest.Summary) bool {
	return slices.EqualFunc(a, b, func(a, b routetest.Summary) bool {
		return a.Time == b.Time && a.Count == b.Count && a.Estimated == b.Estimated && math.Abs(a.Sum-b.Sum) < 1e-6
	})
}

// scatter files a meter's readings in stays of any length, some of them twice. It returns the first feeder of each.
func (f *fake) scatter(r *rand.Rand, m trueMeter) (first []string) {
	s := &site{filed: map[keys.Series]run.Points{}, meters: []trueMeter{m}}
	for len(first) < len(m.times) {
		feeder, from := []string{"", "1", "2", "3"}[r.IntN(4)], len(first)
		first = append(first, slices.Repeat([]string{feeder}, 1+r.IntN(1<<r.IntN(9)))...)
		if s.file(feeder, from, len(first)); feeder == "1" && r.IntN(2) == 0 {
			s.file("2", from, len(first))
		}
	}
	f.Shape(20+r.IntN(400), 1<<(10+r.IntN(8)))
	for name, p := range s.filed {
		f.Load(name, p.Times, p.Values)
	}
	return first
}

// The meter changes its rhythm, goes dark, and is reset.
func TestAUniqueMeterHasTheSameFiguresHoweverItIsFiled(t *testing.T) {
	t.Parallel()
	for seed := range *totalSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 0))
				m := trueMeter{[]int64{firstDay.UnixNano()}, []float64{1}, []float64{5000}}
				for range 12 {
					gap := int64(time.Minute) << r.IntN(14)
					for range 1 + r.IntN(1<<r.IntN(6)) {
						n, kw := len(m.times)-1, 1+r.Float64()
						m.times, m.kw = append(m.times, m.times[n]+gap), append(m.kw, kw)
						m.kwh = append(m.kwh, m.kwh[n]*float64(min(r.IntN(80), 1))+kw*time.Duration(gap).Hours())
					}
				}
				f, scattered := startWithIDs(t, client.IDsUnique)
				f.scatter(r, m)
				f, plain := start(t, 5)
				f.Load(keys.Series{Feeder: "1", Meter: "7", Channel: "kw"}, m.times, m.kw)
				f.Load(keys.Series{Feeder: "1", Meter: "7", Channel: "kwh"}, m.times, m.kwh)
				for range 10 {
					from := time.Unix(0, m.times[r.IntN(len(m.times))]).Add(time.Minute << r.IntN(12)).Truncate(time.Hour)
					to := from.Add(time.Hour << r.IntN(7))
					for name, q := range siteQueries {
						q.From, q.To, q.Every, q.Channels = from, to, time.Hour, []string{map[bool]string{false: "kw", true: "kwh"}[q.Increase]}
						if got, want := totalRows(t, scattered, q), totalRows(t, plain, q); !sameFigures(got, want) {
							t.Fatalf("%s from %s to %s: got %+v, and on one feeder %+v", name, from, to, got, want)
						}
					}
				}
			})
		})
	}
}

func TestAUniqueMetersStepBelongsToTheFirstFeederOfItsClosingReading(t *testing.T) {
	t.Parallel()
	for seed := range *totalSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 0))
				f, c := startWithIDs(t, client.IDsUnique)
				m := newTrueMeter(r, 0, siteDays)
				first := f.scatter(r, m)
				for range 10 {
					day, low := r.IntN(siteDays-1), r.IntN(4)
					asked := []string{"", "1", "2", "3"}[low : low+1+r.IntN(4-low)]
					q := client.SummaryQuery{Every: oneDay, Increase: true, Total: r.IntN(3) == 0, ByFeeder: r.IntN(3) == 0}
					q.Query = client.Query{Feeders: []client.FeederSpan{{First: asked[0], Last: asked[len(asked)-1]}}, Channels: []string{"kwh"}, From: dayNumber(day), To: dayNumber(day + 1)}
					if !q.ByFeeder && r.IntN(3) == 0 {
						q.Meters = []string{"7"}
					}
					lacking := map[string]float64{}
					add := func(feeder string, kwh float64) {
						if q.Total && !q.ByFeeder || len(q.Meters) > 0 {
							feeder = "all"
						}
						lacking[feeder] += kwh
					}
					for i := 1; i < len(m.times); i++ {
						if inside := min(m.times[i], q.To.UnixNano()) - max(m.times[i-1], q.From.UnixNano()); inside > 0 && slices.Contains(asked, first[i]) {
							add(first[i], m.kw[i-1]*time.Duration(inside).Hours())
						}
					}
					for _, row := range totalRows(t, c, q) {
						if add(row.Feeder, -row.Sum); row.Count > 0 && row.Estimated > 0 || !q.Total && !slices.Contains(asked, row.Feeder) {
							t.Errorf("%+v gave %+v", q, row)
						}
					}
					for feeder, kwh := range lacking {
						if math.Abs(kwh) > 1e-6 {
							t.Fatalf("in %+v, feeder %q lacks %v kWh", q, feeder, kwh)
						}
					}
				}
			})
		})
	}
}

func TestAUniqueMeterMayHaveMoreReadingsThanAreHeldAtOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startWithIDs(t, client.IDsUnique)
		s := &site{filed: map[keys.Series]run.Points{}}
		for k := range 4*86400 + 1 {
			s.put(fmt.Sprint(1+k/3%2), firstDay.Add(time.Duration(k)*time.Second).UnixNano(), 2, float64(1e6+k))
		}
		f.Shape(1000, 1<<18)
		for name, p := range s.filed {
			f.Load(name, p.Times, p.Values)
		}
		for want, q := range map[float64]client.SummaryQuery{
			2:     {Query: client.Query{All: true, Channels: []string{"kw"}}, Total: true},
			43200: {Query: client.Query{Feeders: []client.FeederSpan{client.Feeder("2")}, Channels: []string{"kwh"}}, Increase: true},
		} {
			q.From, q.To, q.Every = firstDay, dayNumber(4), oneDay
			if rows := totalRows(t, c, q); len(rows) != 4 || slices.ContainsFunc(rows, func(row routetest.Summary) bool { return row.Sum != want || !row.Measured() }) {
				t.Errorf("got %+v, want %v a day", rows, want)
			}
		}
	})
}

func TestValuesThatClashedBeforeIDsWereUniqueAreEstimated(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		for seed := range *totalSeeds / 3 {
			f, c := startWithIDs(t, client.IDsUnique)
			checkSite(t, f, c, seed, mishaps["it is corrected under another feeder"], false)
		}
	})
}

// One id has copies, a namesake, a later stay, and readings with no feeder.
func TestWithIDsPerFeederSummariesJoinNothing(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startWithIDs(t, client.IDsPerFeeder)
		g, distinct := start(t, 5)
		var meters []string
		for i, s := range []stay{{"", 0, 9, 0}, {"1", 0, 6, 0}, {"2", 0, 6, 0}, {"3", 6, 9, 0}, {"4", 0, 9, 500}} {
			meters = append(meters, fmt.Sprint((i+4)%5)) // by meter, the empty feeder comes last
			f.loadStays("7", s)
			g.loadStays(meters[i], s)
		}
		for name, q := range siteQueries {
			q.From, q.To, q.Every = dayNumber(5), dayNumber(8), oneDay
			got := totalRows(t, c, q)
			if len(q.Meters) > 0 {
				q.Meters = meters
			}
			if want := totalRows(t, distinct, q); len(want) == 0 || !sameFigures(got, want) || routetest.Differ(got, want, true) != nil {
				t.Errorf("%s: got %+v, and with five ids %+v", name, got, want)
			}
		}
		rows := c.Query(t.Context(), client.Query{Meters: []string{"7"}, Latest: true, To: dayNumber(20)})
		var feeders []string
		for rows.Next() {
			feeders = append(feeders, rows.Columns().Feeder)
		}
		if must(t, rows.Err()); !slices.Equal(feeders, []string{"1", "2", "3", "4", ""}) {
			t.Errorf("the last readings are on %q", feeders)
		}
	})
}

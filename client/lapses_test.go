package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

const quarter = 15 * time.Minute

// loadQuarters has a meter draw 10 on a feeder, with readings at the quarter hours from <= q < to after a time.
func (f *fake) loadQuarters(feeder string, at time.Time, from, to int) {
	f.loadEvery(keys.Series{Feeder: feeder, Meter: "1", Channel: "kw"}, at.Add(time.Duration(from)*quarter).UnixNano(), quarter, to-from, func(int) float64 { return 10 })
}

// quartersOf describes the rows of each feeder from the quarter hour before a time to the third after it. A ? is a mark.
func quartersOf(t *testing.T, c *client.Client, at time.Time, q client.SummaryQuery) (rows []string) {
	q.From, q.To, q.Every = at.Add(-quarter), at.Add(3*quarter), quarter
	for _, row := range totalRows(t, c, q) {
		rows = append(rows, fmt.Sprintf("%d:%.4g%s", time.Unix(0, row.Time).Sub(at)/quarter, row.Sum, "?"[:min(row.Estimated, 1)]))
	}
	return rows
}

func totalOfFeeder(feeder string) client.SummaryQuery {
	return client.SummaryQuery{Query: client.Query{Feeders: []client.FeederSpan{client.Feeder(feeder)}}, Total: true}
}

var quarterlyLoad = client.Channel{Name: "kw", Kind: client.KindLoad, Interval: quarter}

func TestASwitchedMeterCountsOnOneFeederAtATime(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, ids := range []client.IDs{client.IDsUnique, client.IDsUndeclared, client.IDsPerFeeder} {
			for _, declares := range []bool{true, false} {
				f, c := startWithIDs(t, ids)
				if declares {
					must(t, c.DeclareChannel(t.Context(), quarterlyLoad))
				}
				at := dayNumber(10)
				f.loadQuarters("1", at, -200, 0)
				f.loadQuarters("2", at, 0, 200)
				for way, rows := range map[string][]string{
					"by feeder":   quartersOf(t, c, at, client.SummaryQuery{Query: client.Query{All: true}, ByFeeder: true}),
					"each by one": slices.Concat(quartersOf(t, c, at, totalOfFeeder("1")), quartersOf(t, c, at, totalOfFeeder("2"))),
					"in all":      quartersOf(t, c, at, client.SummaryQuery{Query: client.Query{All: true}, Total: true}),
				} {
					if fmt.Sprint(rows) != "[-1:10 0:10 1:10 2:10]" {
						t.Errorf("ids %v, with an interval %v, %s: %v", ids, declares, way, rows)
					}
				}
			}
		}
	})
}

// Until its hold has run out, the old feeder cannot tell that from a late reading.
func TestAnOverdueMeterIsEstimatedInTheBucketsThatHaveEnded(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startUnique(t)
		must(t, c.DeclareChannel(t.Context(), quarterlyLoad))
		at := time.Now().Truncate(time.Hour).Add(2 * time.Hour)
		f.loadQuarters("1", at, -200, 0)
		for i, want := range []string{"[-1:10 0:10]", "[-1:10 0:10? 1:10]", "[-1:10]"} {
			minutes := []time.Duration{5, 20, 25}[i]
			time.Sleep(time.Until(at.Add(minutes * time.Minute)))
			if rows := quartersOf(t, c, at, totalOfFeeder("1")); fmt.Sprint(rows) != want {
				t.Errorf("after %d minutes it has %v, want %v", minutes, rows, want)
			}
		}
	})
}

// Its row of the day has only ten minutes, and that figure falls once the hold has run out.
func TestAnOverdueMeterIsEstimatedInAWindowThatHasEnded(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := startUnique(t)
		must(t, c.DeclareChannel(t.Context(), quarterlyLoad))
		at := time.Now().Truncate(oneDay).Add(30 * time.Hour)
		f.loadQuarters("1", at, -200, 0)
		q := totalOfFeeder("1")
		q.From, q.To, q.Every = at.Add(-5*time.Minute), at.Add(5*time.Minute), oneDay
		for i, want := range []string{"10, 0 estimated", "10, 1 estimated", "5, 0 estimated"} {
			since := []time.Duration{time.Second, 10 * time.Minute, 20 * time.Minute}[i] // the first is a window until now
			time.Sleep(time.Until(q.To.Add(since)))
			if rows := totalRows(t, c, q); len(rows) != 1 || fmt.Sprintf("%.4g, %d estimated", rows[0].Sum, rows[0].Estimated) != want {
				t.Errorf("%v after the window it has %+v, want %s", since, rows, want)
			}
		}
	})
}

// A keeper of the earlier program would give the other figure.
func TestAHoldLapsesOnlyFromVersion7(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for version, want := range map[format.Version]string{6: "[-1:10 0:10 1:5]", 7: "[-1:10]"} {
			f := newFake(t, 5, transport.Security{Member: memberAt(version)})
			c := f.client(t, client.Config{})
			f.loadQuarters("1", dayNumber(10), -200, 0)
			if rows := quartersOf(t, c, dayNumber(10), totalOfFeeder("1")); fmt.Sprint(rows) != want {
				t.Errorf("at version %d it has %v, want %v", version, rows, want)
			}
		}
	})
}

// awayFor has a meter leave feeder 1 for some readings.
func awayFor(t *testing.T, ids client.IDs, readings int) (*client.Client, time.Time) {
	f, c := startWithIDs(t, ids)
	must(t, c.DeclareChannel(t.Context(), quarterlyLoad))
	at := dayNumber(10)
	f.loadQuarters("1", at, -200, 0)
	f.loadQuarters("2", at, 0, readings)
	f.loadQuarters("1", at, readings, 200)
	return c, at
}

// Its own feeder takes that for one missed reading.
func TestAMeterThatIsAwayForOneReadingCountsOnceOrIsMarked(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		byFeeder, inAll := client.SummaryQuery{Query: client.Query{All: true}, ByFeeder: true}, client.SummaryQuery{Query: client.Query{All: true}, Total: true}
		byMeter := totalOfFeeder("2")
		byMeter.Meters = []string{"1"}
		for _, each := range []struct {
			ids  client.IDs
			away int
			q    client.SummaryQuery
			want string
		}{
			{client.IDsUnique, 1, byFeeder, "[-1:10 0:10 1:10 2:10 0:0?]"},
			{client.IDsUnique, 1, totalOfFeeder("2"), "[0:0?]"},
			{client.IDsUnique, 1, byMeter, "[0:0?]"},
			{client.IDsUndeclared, 1, totalOfFeeder("2"), "[0:10?]"},
			{client.IDsPerFeeder, 1, totalOfFeeder("2"), "[0:10]"},
			{client.IDsUnique, 1, inAll, "[-1:10 0:10 1:10 2:10]"},
			{client.IDsUnique, 2, byFeeder, "[-1:10 2:10 0:10 1:10]"},
		} {
			c, at := awayFor(t, each.ids, each.away)
			if rows := quartersOf(t, c, at, each.q); fmt.Sprint(rows) != each.want {
				t.Errorf("with ids %v, and away for %d, %+v has %v, want %v", each.ids, each.away, each.q.Query, rows, each.want)
			}
		}
	})
}

func TestAReadingThatStandsAloneIsMeasuredIfNoOtherFeederHasItsTime(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			ids      client.IDs
			from, to int
		}{"the meter was there before": {client.IDsUnique, -200, 0}, "a namesake misses nothing": {client.IDsUndeclared, -200, 200}} {
			f, db := startWithIDs(t, c.ids)
			must(t, db.DeclareChannel(t.Context(), quarterlyLoad))
			f.loadQuarters("1", dayNumber(10), c.from, c.to)
			f.loadQuarters("2", dayNumber(10), 0, 1)
			if rows := quartersOf(t, db, dayNumber(10), totalOfFeeder("2")); fmt.Sprint(rows) != "[0:10]" {
				t.Errorf("%s: it has %v", name, rows)
			}
		}
	})
}

func TestAReadingThatStandsAloneIsEstimatedWhileItsOtherFeedersCannotBeRead(t *testing.T) {
	for _, down := range []keys.Span{keys.DirectorySpace, keys.Feeders("1", "1")} {
		onVirtualTime(t, func(t *testing.T) {
			f, c := startUnique(t)
			must(t, c.DeclareChannel(t.Context(), quarterlyLoad))
			at := time.Now().Truncate(time.Hour).Add(-100 * time.Hour)
			f.loadQuarters("1", at, -200, -100)
			f.loadQuarters("2", at, 0, 1)
			for _, key := range []keys.Key{down.Start, down.End} {
				f.Split(key)
			}
			f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
				if down.Covers(routetest.Decode[protocol.ScanRequest](c.request).Selection.Span) {
					return nil, errors.New("stopped")
				}
				return f.honest(c)
			})
			if rows := quartersOf(t, c, at, totalOfFeeder("2")); fmt.Sprint(rows) != "[0:10?]" {
				t.Errorf("without %v it has %v", down, rows)
			}
		})
	}
}

// One meter misses half of its readings, and another wanders.
func TestStraysAreTheSameInEveryWindow(t *testing.T) {
	eachDistrict(t, []time.Duration{100 * oneDay}, func(t *testing.T, s *district, c *client.Client) {
		interval := oneOf(s, 15*time.Minute, time.Hour, 6*time.Hour, oneDay)
		must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "c", Kind: client.KindLoad, Interval: interval}))
		for k := range time.Duration(80) {
			if s.IntN(2) == 0 {
				s.add("1", "7", s.begins.Add(k*interval), 5)
			}
			if s.IntN(8) > 0 {
				s.add(oneOf(s, "1", "1", "1", "2", "3"), "8", s.begins.Add(k*interval), 5)
			}
		}
		s.split()
		s.compareWindows(t, c, plan.Loads, oneOf(s, 10*time.Minute, time.Hour, 6*time.Hour))
	})
}

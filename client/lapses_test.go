package client_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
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
}

// Until its hold has run out, the old feeder cannot tell that from a late reading.
func TestAnOverdueMeterIsEstimatedInTheBucketsThatHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, c := startUniqueOnVirtualTime(t)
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
	synctest.Test(t, func(t *testing.T) {
		f, c := startUniqueOnVirtualTime(t)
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
	for version, want := range map[format.Version]string{6: "[-1:10 0:10 1:5]", 7: "[-1:10]"} {
		f := newFake(t, 5, transport.Security{Member: memberAt(version)})
		c := f.client(t, client.Config{})
		f.loadQuarters("1", dayNumber(10), -200, 0)
		if rows := quartersOf(t, c, dayNumber(10), totalOfFeeder("1")); fmt.Sprint(rows) != want {
			t.Errorf("at version %d it has %v, want %v", version, rows, want)
		}
	}
}

// Its own feeder takes that for one missed reading.
func TestKnownBugAMeterThatIsAwayForOneReadingCountsOnBothFeeders(t *testing.T) {
	ask := func(away int) error {
		f, c := startWithIDs(t, client.IDsUnique)
		must(t, c.DeclareChannel(t.Context(), quarterlyLoad))
		at := dayNumber(10)
		f.loadQuarters("1", at, -200, 0)
		f.loadQuarters("2", at, 0, away)
		f.loadQuarters("1", at, away, 200)
		rows := quartersOf(t, c, at, client.SummaryQuery{Query: client.Query{All: true}, ByFeeder: true})
		if slices.Sort(rows); len(slices.Compact(slices.Clone(rows))) < len(rows) {
			return fmt.Errorf("its feeders have %v", rows)
		}
		return nil
	}
	must(t, ask(2))
	knownbug.Shows(t, ask(1))
}

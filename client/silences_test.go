package client_test

import (
	"math"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
)

func TestAQuietMeterIsEstimatedWhileItsReadingMightHold(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		longAgo, lately := dayNumber(10), time.Now().Truncate(time.Hour).Add(-4*oneDay)
		for name, c := range map[string]struct {
			// The meter falls silent at a time, and is back so many hours later on a feeder, or never.
			at     time.Time
			back   int
			feeder string
			// marked is for how many hours it is estimated.
			marked int
		}{
			"for hours":                  {longAgo, 5, "1", 5},
			"for days":                   {longAgo, 100, "1", 60},
			"until it is on another one": {longAgo, 30, "2", 30},
			"so far":                     {lately, -1, "", 60},
			"for good":                   {longAgo, -1, "", 0},
			"it has only moved":          {lately, 0, "2", 0},
			"it is steady":               {lately, 0, "1", 0},
		} {
			for _, ids := range []client.IDs{client.IDsUndeclared, client.IDsUnique} {
				f, cl := startWithIDs(t, ids)
				f.Shape(100, 1<<16)
				load := func(feeder, meter string, from, hours int) {
					first := c.at.Add(time.Duration(from) * time.Hour).UnixNano()
					f.loadEvery(keys.Series{Feeder: feeder, Meter: meter, Channel: "kw"}, first, 10*time.Minute, 6*hours, func(int) float64 { return 1 })
				}
				load("1", "6", -3, 99)
				if load("1", "7", -3, 3); c.back >= 0 {
					load(c.feeder, "7", c.back, 96)
				}
				total := func(from, to int) client.SummaryQuery {
					q := client.Query{All: true, From: c.at.Add(time.Duration(from) * time.Hour), To: c.at.Add(time.Duration(to) * time.Hour)}
					return client.SummaryQuery{Query: q, Every: time.Hour, Total: true}
				}
				whole := totalRows(t, cl, total(-1, 70))
				for _, h := range []int{-1, 0, 3, 5, 20, 29, 30, 59, 60} {
					want := int64(0)
					if 0 <= h && h < c.marked {
						want = 1
					}
					if alone := totalRows(t, cl, total(h, h+1))[0]; alone.Estimated != want || whole[h+1].Estimated != want {
						t.Errorf("%s, ids %v: hour %d is %+v, and alone %+v", name, ids, h, whole[h+1], alone)
					}
				}
			}
		}
	})
}

func TestSilentBucketsDoNotCountAsRowsOfATotal(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const days, perHour = 39, 360
		for _, ids := range []client.IDs{client.IDsUndeclared, client.IDsUnique} {
			f, c := startWithIDs(t, ids)
			for d := range days {
				for meter, at := range map[string]time.Duration{"1": 0, "2": 12 * time.Hour} {
					f.loadEvery(keys.Series{Feeder: "1", Meter: meter, Channel: "kw"}, dayNumber(d).Add(at).UnixNano(), 10*time.Second, perHour, func(int) float64 { return 1 })
				}
			}
			for _, q := range []client.Query{{All: true}, {Feeders: []client.FeederSpan{client.Feeder("1")}}} {
				rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: 10 * time.Second, Total: true})
				if want := 2 * days * perHour; len(rows) != want {
					t.Fatalf("ids %v: got %d rows, want %d", ids, len(rows), want)
				}
				for i, row := range rows {
					// The other meter is silent in each hour but the first and the last.
					hour, want := i/perHour, int64(1)
					if hour == 0 || hour == 2*days-1 {
						want = 0
					}
					if row.Estimated != want {
						t.Fatalf("ids %v: row %d is %+v", ids, i, row)
					}
				}
			}
		}
	})
}

func TestHoldsThatThePresentCutsAreEstimatedIfClocksDiffer(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		all, three := func(int) bool { return true }, func(node int) bool { return node < 3 }
		for name, c := range map[string]struct {
			first     int
			lead      time.Duration
			tells     func(int) bool
			estimated int64
		}{
			"all agree":                     {0, 0, all, 0},
			"one of five is fast":           {4, time.Hour, all, 0},
			"the nodes are behind the user": {0, -30 * time.Minute, all, 1},
			"three and the user are slow":   {3, time.Hour, all, 1},
			"two of three are slow":         {2, time.Hour, three, 1},
		} {
			if row := openTotal(t, c.first, c.lead, c.tells); row.Estimated != c.estimated {
				t.Errorf("%s: got %+v", name, row)
			}
		}
	})
}

// That clock may be the only right one. It looks like the one fast clock that any large fleet has.
func TestOneClockDoesNotOutweighTheAskersAndAllOthers(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		all := func(int) bool { return true }
		agreed, outvoted := openTotal(t, 0, 0, all), openTotal(t, 4, time.Hour, all)
		if outvoted.Estimated != 0 || outvoted.Count != agreed.Count || math.Abs(outvoted.Max/agreed.Max-1) > 1e-2 {
			t.Errorf("with one clock an hour ahead the total is %+v, and without it %+v", outvoted, agreed)
		}
	})
}

// openTotal is that of a meter with no reading after any clock's time. Its arguments are those of withClocksFrom.
func openTotal(t *testing.T, first int, lead time.Duration, tells func(int) bool) routetest.Summary {
	f, from := withClocksFrom(t, first, lead, tells)
	f.loadEvery(keys.Series{Feeder: "2", Meter: "2", Channel: "kw"}, from.UnixNano(), time.Hour, 12, func(i int) float64 { return float64(i) })
	q := client.Query{Feeders: []client.FeederSpan{client.Feeder("2")}, From: from}
	return totalRows(t, f.client(t, client.Config{Addrs: f.addrs}), client.SummaryQuery{Query: q, Months: 1200, Total: true})[0]
}

// Most of its gaps are just over a day, but not those in the margins of a day's window.
func TestAHoldThatIsOnlyAssumedIsEstimatedInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		for _, at := range []int{-7203, -5762, -4321, -2880, -1439, 0} {
			f.put("1", "1", "kw", at, 6)
		}
		q := client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}, From: minute(1800), To: minute(1800 + 1440)}
		if rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: time.Hour, Total: true}); rows[0].Estimated != 1 {
			t.Errorf("got %+v", rows[0])
		}
	})
}

// Each window begins after the time that the nodes tell, and the meter's last reading holds in it.
func TestAWindowBeyondADoubtfulPresentHasItsHolds(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			lead, from, length time.Duration
			rows               int
		}{
			"all are slow, and it runs until now": {0, 10 * time.Minute, 0, 1},
			"the nodes are behind the user":       {-30 * time.Minute, -20 * time.Minute, time.Minute, 1},
			"it is only in the future":            {0, 10 * time.Minute, time.Minute, 0},
		} {
			f, first := withClocksFrom(t, 0, c.lead, func(int) bool { return true })
			f.loadEvery(keys.Series{Feeder: "2", Meter: "2", Channel: "kw"}, first.UnixNano(), time.Hour, 12, func(i int) float64 { return float64(i) })
			q := client.Query{Feeders: []client.FeederSpan{client.Feeder("2")}, From: time.Now().Add(c.from).Truncate(time.Second)}
			if c.length > 0 {
				q.To = q.From.Add(c.length)
			}
			rows := totalRows(t, f.client(t, client.Config{Addrs: f.addrs}), client.SummaryQuery{Query: q, Months: 1200, Total: true})
			if len(rows) != c.rows || c.rows > 0 && (rows[0].Estimated != 1 || math.Abs(rows[0].Max-11) > 1e-9) {
				t.Errorf("%s: got %+v", name, rows)
			}
		}
	})
}

// It is read every hour with no feeder, and each midnight with one. Its last reading is of that kind.
func TestAHoldThatOutlastsReadingsWithNoFeederIsEstimated(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		for hour := -120; hour <= 0; hour++ {
			f.put(map[bool]string{true: "15"}[hour%24 == 0], "1", "kw", 60*hour, 10)
		}
		total := func(from, to int) []routetest.Summary {
			return totalRows(t, c, client.SummaryQuery{Query: client.Query{All: true, From: minute(60 * from), To: minute(60 * to)}, Every: time.Hour, Total: true})
		}
		whole := total(-30, 70)
		for hour, want := range map[int]int64{-24: 0, -1: 0, 0: 0, 1: 1, 3: 1, 10: 1, 23: 1} {
			if alone := total(hour, hour+1)[0]; alone.Estimated != want || whole[hour+30].Estimated != want {
				t.Errorf("hour %d is %+v, and alone %+v", hour, whole[hour+30], alone)
			}
		}
	})
}

// It is read every hour with no feeder, and each midnight with one. On its last day it has only the second kind.
func TestAHoldIsEstimatedThoughTheReadingsWithNoFeederEndedADayBefore(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		for hour := 0; hour <= 120; hour++ {
			f.putHours(map[bool]string{true: "15"}[hour%24 == 0], hour)
		}
		f.putHours("15", 144)
		for hour, want := range map[int]int64{96: 0, 121: 0, 130: 1, 143: 1, 144: 0, 147: 1, 167: 1} {
			if got := marksAloneAndAmongAll(t, c, hour); got != [2]int64{want, want} {
				t.Errorf("hour %d has %v estimated", hour, got)
			}
		}
	})
}

// Its gaps before are even, and those beyond the margin are not.
func TestAHoldThatRunsOutAtTheWindowsEndIsMarkedAsInAnyOther(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		for _, hour := range []int{0, 1, 2, 3, 4, 8, 9, 13} {
			f.put("1", "1", "kw", 60*hour, 6)
		}
		if got := marksAloneAndAmongAll(t, c, 4); got != [2]int64{1, 1} {
			t.Errorf("the hour has %v estimated", got)
		}
		q := client.SummaryQuery{Query: client.Query{All: true, From: minute(60 * 2), To: minute(60 * 5)}, Every: time.Hour, Total: true}
		if rows := totalRows(t, c, q); len(rows) != 3 || rows[2].Estimated != 1 {
			t.Errorf("three hours have %+v", rows)
		}
	})
}

func marksAloneAndAmongAll(t *testing.T, c *client.Client, hour int) (estimated [2]int64) {
	t.Helper()
	for i := range estimated {
		for _, row := range totalRows(t, c, client.SummaryQuery{Query: inHour(client.Query{All: true}, hour, i == 0), Every: time.Hour, Total: true}) {
			if row.Time == minute(60*hour).UnixNano() {
				estimated[i] = row.Estimated
			}
		}
	}
	return estimated
}

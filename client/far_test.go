package client_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var totalSeeds = flag.Uint64("total-seeds", 12, "how many sites the test of totals' windows makes")

const oneDay = 24 * time.Hour

func totalRows(t *testing.T, c *client.Client, q client.SummaryQuery) (rows []routetest.Summary) {
	t.Helper()
	summaries := c.Summarize(t.Context(), q)
	for summaries.Next() {
		run := summaries.Run()
		for _, s := range run.Summaries {
			rows = append(rows, routetest.Summary{
				Series: keys.Series{Feeder: run.Feeder, Channel: run.Channel}, Time: s.Time, Count: s.Count,
				Min: s.Min, Max: s.Max, Sum: s.Sum, Held: s.Held, Estimated: s.Estimated, Size: 1e4,
			})
		}
	}
	must(t, summaries.Err())
	return rows
}

// loadMixedMeter stores a meter that may be fast or slow, jitter, miss readings, go dark, be heard now and then, and move.
// At a move both feeders may have some readings, and some may first have come with no feeder.
func (f *fake) loadMixedMeter(r *rand.Rand, meter, channel string, from, to time.Time) {
	steps := []time.Duration{5 * time.Minute, 15 * time.Minute, time.Hour, 3 * time.Hour, oneDay, oneDay, 2 * oneDay, 7 * oneDay}
	step, jitter, feeder, copies := steps[r.IntN(len(steps))], r.Int64N(2)*int64(time.Minute), r.IntN(3), 0
	unnamed := 0
	for at := from.Add(time.Duration(r.Int64N(3) * r.Int64N(int64(to.Sub(from)/3)))); at.Before(to); at = at.Add(step) {
		value := 1 + r.Float64()
		if r.Int64N(int64(3*oneDay)) < int64(min(step, oneDay)) {
			switch r.IntN(7) {
			case 0:
				value = math.NaN()
			case 1:
				at = at.Add(step)
			case 2:
				at = at.Add(time.Duration(r.Int64N(int64(4 * oneDay))))
			case 3:
				step = steps[r.IntN(len(steps))]
			case 4:
				feeder, copies = feeder+1, r.IntN(2)*r.IntN(4)
			case 5:
				unnamed = r.IntN(20)
			}
		}
		put := func(feeder string, when int64, value float64) {
			f.Load(keys.Series{Feeder: feeder, Meter: meter, Channel: channel}, []int64{when}, []float64{value})
		}
		if when := at.UnixNano() + r.Int64N(jitter+1); when < to.UnixNano() {
			if put(fmt.Sprint(1+feeder%3), when, value); copies > 0 {
				put(fmt.Sprint(1+(feeder+2)%3), when, value)
			}
			if unnamed > 0 {
				put("", when, -1000)
			}
		}
		copies, unnamed = copies-1, unnamed-1
	}
}

func TestABucketsLoadIsTheSameInEveryWindow(t *testing.T) {
	onceFailed := []uint64{19, 20, 76, 159}
	for seed := range max(*totalSeeds, slices.Max(onceFailed)+1) {
		if seed >= *totalSeeds && !slices.Contains(onceFailed, seed) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { onVirtualTime(t, func(t *testing.T) { compareWindowsOfLoads(t, seed) }) })
	}
}

func compareWindowsOfLoads(t *testing.T, seed uint64) {
	const meters, days = 6, 30
	client.SetMaxFar(t, []int{1, 1000, 1000, 1000}[seed%4])
	r := rand.New(rand.NewPCG(seed, 0))
	f, c := start(t, 5)
	time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute + 7*time.Second)))
	f.Shape(1+r.IntN(200), 1<<(9+r.IntN(9)))
	// Half of the sites report until the present.
	end := time.Now().Truncate(time.Hour).Add(-time.Duration(seed/4%2) * 40 * oneDay)
	for meter := range meters {
		for _, channel := range []string{"a", "b"} {
			f.loadMixedMeter(r, fmt.Sprint(meter), channel, end.Add(-days*oneDay), end)
		}
	}
	history := f.Rows()
	for range 4 {
		inside := history[r.IntN(len(history))]
		f.Split(keys.Key{Series: inside.Key(), Time: inside.Time + r.Int64N(2)})
	}
	for i, q := range []client.SummaryQuery{
		{Query: client.Query{All: true}, Total: true},
		{Query: client.Query{All: true}, ByFeeder: true},
		{Query: client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}}, Total: true},
		{Query: client.Query{Feeders: []client.FeederSpan{{Last: "2"}}}, Total: true},
		{Query: client.Query{Meters: []string{"1", "2"}}, Total: true},
	} {
		q.Every = time.Hour
		whole := slices.DeleteFunc(totalRows(t, c, q), func(s routetest.Summary) bool { return s.Time >= end.UnixNano() })
		if i == 0 {
			checkWholeTotal(t, whole, history, end, meters)
		}
		for range 12 {
			q.To = end.Add(-time.Duration(r.IntN(4)*r.IntN(8*days)) * time.Hour)
			q.From = q.To.Add(-time.Duration([]int{1, 1, 2, 7, 30}[r.IntN(5)]) * time.Hour)
			want := slices.DeleteFunc(slices.Clone(whole), func(s routetest.Summary) bool { return s.Time < q.From.UnixNano() || s.Time >= q.To.UnixNano() })
			got := totalRows(t, c, q)
			err := routetest.Differ(got, want, true)
			for k := 0; err == nil && k < len(got); k++ {
				if (got[k].Estimated == 0) != (want[k].Estimated == 0) {
					err = fmt.Errorf("got %+v, want %+v", got[k], want[k])
				}
			}
			if err != nil {
				t.Fatalf("query %d, from %s to %s before the end: %v", i, end.Sub(q.From), end.Sub(q.To), err)
			}
		}
	}
}

// checkWholeTotal compares hours of the whole cluster with the model's, in which every load is from 1 to 2.
func checkWholeTotal(t *testing.T, got []routetest.Summary, history []routetest.Row, end time.Time, meters int64) {
	t.Helper()
	spec := &digest.Spec{Kind: digest.Totals, Window: digest.Window{From: keys.MinTime, To: end.UnixNano(), Now: time.Now().UnixNano()}}
	must(t, spec.Lapses.Set(format.V7{}, true))
	want := routetest.Total(history, read.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, Digest: spec, Far: read.Far{All: true}}, func(at int64) (start, end int64) {
		start = at - at%int64(time.Hour)
		return start, start + int64(time.Hour)
	})
	must(t, routetest.Differ(got, want, true))
	for _, s := range got {
		if s.Count > meters || s.Held > float64(meters)+1e-9 || s.Min < 1 {
			t.Fatalf("%d meters give %+v", meters, s)
		}
	}
}

// putHours stores a load of 6 for meter 1, at some hours of the year.
func (f *fake) putHours(feeder string, hours ...int) {
	for _, h := range hours {
		f.put(feeder, "1", "kw", 60*h, 6)
	}
}

// hourAloneAndAmongAll describes an hour's total twice: asked for alone, and with no window.
func hourAloneAndAmongAll(t *testing.T, c *client.Client, q client.Query, hour int) (got [2]string) {
	t.Helper()
	for i := range got {
		for _, row := range totalRows(t, c, client.SummaryQuery{Query: inHour(q, hour, i == 0), Every: time.Hour, Total: true}) {
			if row.Time == minute(60*hour).UnixNano() {
				got[i] = fmt.Sprintf("%.9g by %d", row.Sum, row.Count)
			}
		}
	}
	return got
}

func inHour(q client.Query, hour int, alone bool) client.Query {
	if alone {
		q.From, q.To = minute(60*hour), minute(60*hour+60)
	}
	return q
}

func TestADailyMetersLoadIsTheSameInAShortWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			first, second, unnamed []int
			hour                   int
			want                   string
		}{
			"at a reading":                    {first: []int{0, 24, 48, 72}, hour: 48, want: "6 by 1"},
			"between two":                     {first: []int{0, 24, 48, 72}, hour: 60, want: "6 by 1"},
			"before its second":               {first: []int{0, 24}, hour: 3, want: "6 by 1"},
			"it missed one":                   {first: []int{0, 24, 48, 72, 120}, hour: 119, want: "6 by 1"},
			"it missed one, and then stopped": {first: []int{0, 24, 48, 72, 120}, hour: 143, want: "6 by 1"},
			"it missed one, and then moved":   {first: []int{0, 24, 48, 72}, second: []int{120, 144}, hour: 100, want: "6 by 1"},
			"its last hour":                   {first: []int{0, 24, 48}, hour: 71, want: "6 by 1"},
			"dark":                            {first: []int{0, 24, 48}, hour: 72},
			"long dark":                       {first: []int{0, 24, 48}, hour: 108},
			"dark, but heard twice":           {first: []int{0, 1, 2, 3, 4, 5, 6, 80, 104}, hour: 127},
			"weekly":                          {first: []int{0, 168}, hour: 200, want: "6 by 1"},
			"two readings 9 days away":        {first: []int{0, 216}, hour: 217},
			"just moved":                      {first: []int{0, 24, 48}, second: []int{72}, hour: 80, want: "6 by 1"},
			"moved":                           {first: []int{0, 24, 48}, second: []int{72, 96}, hour: 100, want: "6 by 1"},
			"moved, fast, and dark":           {first: []int{0, 24, 48}, second: []int{50, 51, 52, 53, 54, 55}, hour: 70},
			"last sent with no feeder":        {first: []int{0, 24, 48}, unnamed: []int{72}, hour: 80, want: "6 by 1"},
			"sent again with a feeder":        {first: []int{0, 24, 48}, unnamed: []int{0, 24, 48}, hour: 60, want: "6 by 1"},
		} {
			f, cluster := start(t, 5)
			f.putHours("1", c.first...)
			f.putHours("2", c.second...)
			f.putHours("", c.unnamed...)
			for _, q := range []client.Query{{All: true}, {Meters: []string{"1"}}, {Feeders: []client.FeederSpan{{Last: "2"}}}} {
				if got := hourAloneAndAmongAll(t, cluster, q, c.hour); got != [2]string{c.want, c.want} {
					t.Errorf("%s, %+v: got %q, want %q", name, q, got, c.want)
				}
			}
		}
	})
}

// Meters of 10 s stay, move a day before the window, or go dark then. None is worth the points of its earlier days.
func TestATotalFetchesNoEarlierDaysOfFastMeters(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Shape(360, 1<<20)
		for meter, feeders := range [][]string{{"1", "1", "1"}, {"1", "2", "2"}, {"1"}} {
			for day, feeder := range feeders {
				var times []int64
				for at := time.Duration(0); at < oneDay; at += 10 * time.Second {
					times = append(times, minute(1440*day).Add(at).UnixNano())
				}
				f.Load(keys.Series{Feeder: feeder, Meter: fmt.Sprint(meter), Channel: "kw"}, times, slices.Repeat([]float64{1}, len(times)))
			}
		}
		q := inHour(client.Query{Feeders: []client.FeederSpan{{First: "1", Last: "2"}}}, 49, true)
		f.beforeScans(func(scan *protocol.ScanRequest) {
			// The two that fell silent on a feeder are looked up in the directory, which has no points.
			if span := scan.Selection.Span; keys.Space(keys.SpaceSettings).Covers(span) || keys.Directory("1").Covers(span) || keys.Directory("2").Covers(span) {
				return
			}
			if scan.Digest == nil || scan.Digest.Kind != digest.Fringes && scan.Selection.From < q.From.Add(-4*time.Hour).UnixNano() {
				t.Errorf("a scan of %+v, for %+v", scan.Selection, scan.Digest)
			}
		})
		if rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: time.Hour, Total: true}); len(rows) != 1 || rows[0].Count != 2 {
			t.Errorf("got %+v", rows)
		}
	})
}

// Only the directory could show that the one reading on the new feeder is of a daily meter.
func TestADailyMetersFirstReadingOnItsNewFeederIsEstimated(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.putHours("1", 0, 24, 48)
		f.putHours("2", 72)
		for _, alone := range []bool{true, false} {
			q := inHour(client.Query{Feeders: []client.FeederSpan{client.Feeder("2")}}, 72, alone)
			if rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: time.Hour, Total: true}); len(rows) != 1 || rows[0].Estimated != 1 {
				t.Errorf("the hour of its reading has %+v", rows)
			}
		}
	})
}

// By its own feeder's readings, each series fits the margins.
func TestAStrayReadingsLoadIsTheSameInAShortWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, feeder := range []string{"", "2"} {
			f, c := start(t, 5)
			f.putHours("1", 0, 24, 48)
			f.putHours(feeder, 72)
			for _, q := range []client.Query{{All: true}, {Meters: []string{"1"}}, {Feeders: []client.FeederSpan{{Last: "2"}}}} {
				for _, hour := range []int{72, 100, 110, 120, 130, 140} {
					if got := hourAloneAndAmongAll(t, c, q, hour); got[0] != got[1] {
						t.Errorf("feeder %q: hour %d has %q alone, and %q among all", feeder, hour, got[0], got[1])
					}
				}
			}
		}
	})
}

// Keepers would take replaced copies for the series' last readings, and it would seem steady.
func TestReplacedCopiesHideNoSlowSeriesFromAShortWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.putHours("", 0, 24)
		for hour := 40; hour < 60; hour++ {
			f.putHours("", hour)
			f.putHours("1", hour)
		}
		if got := hourAloneAndAmongAll(t, c, client.Query{Feeders: emptyFeeder}, 50); got[0] != got[1] {
			t.Errorf("the hour has %q alone, and %q among all", got[0], got[1])
		}
	})
}

func TestADailyMeterThatMovesTwiceInADayKeepsItsLoad(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.putHours("1", 0, 24, 48)
		f.putHours("2", 60)
		f.putHours("3", 80)
		for hour, want := range map[int]string{70: "6 by 1", 80: "6 by 1", 107: "6 by 1", 108: ""} {
			if got := hourAloneAndAmongAll(t, c, client.Query{All: true}, hour); got != [2]string{want, want} {
				t.Errorf("hour %d: got %q", hour, got)
			}
		}
	})
}

func TestAReadingThatIsLoneOnlyInTheMarginsTakesNoStraysInterval(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		at := minute(60 * 120)
		f.putHours("3", 0, 120)
		f.Load(keys.Series{Meter: "1", Channel: "kw"}, []int64{at.Add(-2 * time.Second).UnixNano()}, []float64{6})
		q := client.Query{All: true, From: at.Add(10 * time.Second), To: at.Add(20 * time.Second)}
		if rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: 10 * time.Second, Total: true}); len(rows) != 1 || rows[0].Sum != 6 {
			t.Errorf("got %+v", rows)
		}
	})
}

// allowOnlyFlanks fails if an hour's total has feeder 1 added up beyond its margins, or a meter there sends over one block on either side.
func (f *fake) allowOnlyFlanks(t *testing.T, q client.Query) (stop func()) {
	from, to := q.From.Add(-4*time.Hour).UnixNano(), q.To.UnixNano()
	var stopped, judged atomic.Bool
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		scan := routetest.Decode[protocol.ScanRequest](c.request)
		frames, err := f.honest(c)
		if stopped.Load() || scan.ChangesSince != 0 || !scan.Selection.Span.Overlaps(keys.Feeders("1", "1")) {
			return frames, err
		}
		if digest.KindOf(scan.Digest) == digest.Totals && scan.Selection.From < from {
			t.Errorf("a total of %+v", scan.Selection)
		}
		earlier, later := map[string]int{}, map[string]int{}
		eachBlockSent(scan, frames, func(series []byte, b block.Block) {
			if !keys.Feeders("1", "1").Contains(keys.First(string(series))) {
				return
			}
			judged.Store(true)
			if first, last := b.Times(); last < from {
				earlier[string(series)] += b.Count()
			} else if first >= to {
				later[string(series)] += b.Count()
			}
			if n, m := earlier[string(series)], later[string(series)]; max(n, m) > f.BlockPoints {
				t.Errorf("a scan of %+v has %d readings of %q before the margins, and %d after the window", scan.Selection, n, series, m)
			}
		})
		return frames, err
	})
	return func() {
		if stopped.Store(true); !judged.Load() {
			t.Error("no block of feeder 1 was sent")
		}
	}
}

func eachBlockSent(scan *protocol.ScanRequest, frames [][]byte, take func(series []byte, b block.Block)) {
	for _, frame := range frames {
		body, _ := new(protocol.ScanFrame).UnmarshalMsg(frame)
		switch digest.KindOf(scan.Digest) {
		case 0:
			for records := chunk.NewReader(body); records.Next(); {
				take(records.Series(), records.Block())
			}
		case digest.Stays:
			for records := digest.NewReader(body); records.Next(); {
				for rest, _ := records.Stays(); len(rest) > 0; {
					var b block.Block
					b, rest, _ = block.Cut(rest)
					take(records.Series(), b)
				}
			}
		}
	}
}

// One reading of each was misfiled, the day before the window or in it.
func TestAMisfiledBatchHasNoEarlierDaysOfFastMetersFetched(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Shape(360, 1<<20)
		for meter := range 40 {
			var times []int64
			for at := time.Duration(0); at < 3*oneDay; at += time.Minute {
				times = append(times, minute(0).Add(at).UnixNano())
			}
			f.Load(keys.Series{Feeder: "1", Meter: fmt.Sprint(meter), Channel: "kw"}, times, slices.Repeat([]float64{1}, len(times)))
			stray := minute(60*[]int{30, 49}[meter%2] + 10).Add(time.Second)
			f.Load(keys.Series{Feeder: []string{"", "2"}[meter/2%2], Meter: fmt.Sprint(meter), Channel: "kw"}, []int64{stray.UnixNano()}, []float64{1})
		}
		q := inHour(client.Query{All: true}, 49, true)
		defer f.allowOnlyFlanks(t, q)()
		if rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: time.Hour, Total: true}); len(rows) != 1 || rows[0].Count < 40 {
			t.Errorf("got %+v", rows)
		}
	})
}

// restoring has every scan of some times say that a restore has yet to write them.
func (f *fake) restoring(held keys.Selection) {
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		frames, err := f.honest(c)
		asked := routetest.Decode[protocol.ScanRequest](c.request).Selection
		for i := 0; i < len(frames) && asked.From < held.To && held.From < asked.To; i++ {
			var head protocol.ScanFrame
			body, _ := head.UnmarshalMsg(frames[i])
			head.Unfilled = &held
			frames[i] = append(routetest.Encode(&head), body...)
		}
		return frames, err
	})
}

// What a restore has yet to write of the day before could be a daily meter's readings.
func TestATotalIsNotWholeWhileTheDayBeforeIsRestored(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.putHours("1", 47, 48, 49)
		f.restoring(keys.Selection{Span: keys.Feeders("1", "1"), From: minute(0).UnixNano(), To: minute(60 * 24).UnixNano()})
		q := client.SummaryQuery{Query: inHour(client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}}, 48, true), Every: time.Hour, Total: true}
		for _, q.Partial = range []bool{false, true} {
			answer := c.Summarize(t.Context(), q)
			rows := answer.Next()
			answer.Next()
			if _, partial := errors.AsType[*client.PartialError](answer.Err()); answer.Err() == nil || partial != q.Partial || rows != q.Partial {
				t.Errorf("partial %v: rows %v, and %v", q.Partial, rows, answer.Err())
			}
		}
	})
}

// The readings are sent again before each scan in turn.
func TestASlowMeterThatIsSentAgainDuringATotalCountsOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, each := range []struct {
			first    string
			byFeeder bool
			hour     int
		}{{"", true, 23}, {"", true, 26}, {"", false, 23}, {"", false, 26}, {"2", false, 26}} {
			for turn, scans := 0, 1; scans > turn; turn++ {
				f, c := start(t, 5)
				hours := []int{0, 6, 12, 18, 24, 30, 36}
				f.putHours(each.first, hours...)
				scans = 0
				stop := f.beforeScans(func(*protocol.ScanRequest) {
					if scans++; scans == turn+1 {
						f.putHours("1", hours...)
					}
				})
				rows := totalRows(t, c, client.SummaryQuery{Query: inHour(client.Query{All: true}, each.hour, true), Every: time.Hour, Total: true, ByFeeder: each.byFeeder})
				if stop(); len(rows) != 1 || math.Abs(rows[0].Sum-6) > 1e-9 {
					t.Errorf("%+v, before scan %d: got %+v", each, turn, rows)
				}
			}
		}
	})
}

func TestTwoSlowMetersWithOneIdHaveTheSameLoadInAShortWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for every, missed := range map[int]int{120: -1, 60: 49 * 60} {
			f, c := start(t, 5)
			for at := 0; at < 96*60; at += every {
				if at != missed {
					f.put("1", "1", "kw", at+1, 5)
				}
				f.put("2", "1", "kw", at+13, 7)
			}
			for _, q := range []client.Query{{All: true}, {Meters: []string{"1"}}, {Feeders: []client.FeederSpan{{First: "1", Last: "2"}}}} {
				if got := hourAloneAndAmongAll(t, c, q, 48); got != [2]string{"12 by 2", "12 by 2"} {
					t.Errorf("every %d minutes, %+v: got %q", every, q, got)
				}
			}
		}
	})
}

// countScans returns those of an hour's total by feeder, and how far back it adds up each of some keys.
func (f *fake) countScans(t *testing.T, c *client.Client, hour int, span keys.Span) (scans int, back time.Duration, load float64) {
	t.Helper()
	q := client.SummaryQuery{Query: inHour(client.Query{All: true}, hour, true), Every: time.Hour, ByFeeder: true}
	stop := f.beforeScans(func(scan *protocol.ScanRequest) {
		if scans++; scan.Digest != nil && scan.Digest.Kind == digest.Totals && scan.Selection.Span.Overlaps(span) {
			back = max(back, time.Duration(q.From.UnixNano()-scan.Selection.From))
		}
	})
	for _, row := range totalRows(t, c, q) {
		load += row.Sum
	}
	stop()
	return scans, back, load
}

// A meter of 10 s lies among them, and is not read with them.
func TestScatteredDailyMetersTakeFewScans(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Shape(1000, 1<<20)
		for meter := range 600 {
			feeder := fmt.Sprint(meter / 5)
			if meter < 200 {
				feeder = ""
			}
			for day := range 4 {
				f.put(feeder, fmt.Sprint(meter), "kw", 1440*day, 1)
			}
		}
		fast := keys.Series{Feeder: "80", Meter: "402", Channel: "v"}
		var times []int64
		for at := time.Duration(0); at < 3*oneDay; at += 10 * time.Second {
			times = append(times, minute(0).Add(at).UnixNano())
		}
		f.Load(fast, times, slices.Repeat([]float64{1}, len(times)))
		if scans, back, load := f.countScans(t, c, 60, fast.Span()); scans > 30 || back != 4*time.Hour || math.Abs(load-601) > 1e-6 {
			t.Errorf("%d scans give %v, and the fast meter is read from %s before", scans, load, back)
		}
	})
}

func TestLongNamesCountTowardsTheFarSeriesThatATotalHolds(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		client.SetMaxFar(t, 50)
		for channel, all := range map[string]bool{"kw": false, strings.Repeat("k", 500): true} {
			f, c := start(t, 5)
			for i := range 40 {
				f.put("1", fmt.Sprint(i/4), channel, 1440*(i%4), 1)
			}
			if _, back, load := f.countScans(t, c, 60, keys.Feeders("2", "2")); back > 4*time.Hour != all || math.Abs(load-10) > 1e-6 {
				t.Errorf("names of %d bytes: the load is %v, and other keys are read from %s before", len(channel), load, back)
			}
		}
	})
}

func TestOnePollWithNoFeederCostsATotalNoScanForEachMeter(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const meters, poll = 300, 20
		scansWith := func(perFeeder, unnamed int) int64 {
			f, c := start(t, 5)
			f.Shape(f.BlockPoints, 1<<20)
			for meter := range meters {
				for half := range 60 {
					f.put(map[bool]string{false: fmt.Sprint(1 + meter/perFeeder)}[half == unnamed], fmt.Sprint(meter), "kw", 30*half, 1)
				}
			}
			var scans atomic.Int64
			f.beforeScans(func(*protocol.ScanRequest) { scans.Add(1) })
			if rows := totalRows(t, c, client.SummaryQuery{Query: inHour(client.Query{All: true}, 29, true), Every: time.Hour, Total: true}); len(rows) != 1 || rows[0].Count != meters {
				t.Fatalf("got %+v", rows)
			}
			return scans.Load()
		}
		for _, perFeeder := range []int{meters, 3} {
			if named, unnamed := scansWith(perFeeder, -1), scansWith(perFeeder, poll); unnamed >= named+meters/2 {
				t.Errorf("a total of %d meters, %d to a feeder, takes %d scans, and %d if the poll names its feeder", meters, perFeeder, unnamed, named)
			}
		}
	})
}

func TestAWanderingMeterIsEstimatedInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for i, last := range wanderersMinute(t) {
			if last.Estimated < max(last.Count, 1) || i == 0 && (math.Round(last.Sum) != 5 || last.Count != 1) {
				t.Errorf("in window %d, the last minute has %+v", i, last)
			}
		}
	})
}

func TestAWanderingMetersTotalIsTheSameInAShortWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		if both := wanderersMinute(t); math.Abs(both[0].Sum-both[1].Sum) > 1e-6 {
			t.Errorf("one minute has %v and %v", both[0].Sum, both[1].Sum)
		}
	})
}

// wanderersMinute asks for one minute in a long window and a short one. The nine readings near it show no beat, but those of a week before do.
func wanderersMinute(t *testing.T) (both []routetest.Summary) {
	f, c := start(t, 5)
	const week = 7 * 24 * 60
	put := func(feeder string, second int, load float64) {
		at := minute(0).Add(time.Duration(second) * time.Second)
		f.Load(keys.Series{Feeder: feeder, Meter: "1", Channel: "kw"}, []int64{at.UnixNano()}, []float64{load})
	}
	for k := range 100 {
		put("1", 10*k, 5)
	}
	for k, second := range []int{382, 460, 476, 497, 513, 520, 567, 574, 648} {
		put("313132133"[k:k+1], 60*week+second, 5+float64(second%7)/10)
	}
	for _, from := range []int{0, week + 9} {
		q := client.Query{Meters: []string{"1"}, From: minute(from), To: minute(week + 10)}
		rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: time.Minute, Total: true})
		both = append(both, rows[len(rows)-1])
	}
	return both
}

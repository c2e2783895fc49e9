package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// beforeScans has meanwhile run before each scan is served. A scan that lost a race
// can arrive after its query has ended, so call stop before reading what meanwhile writes.
func (f *fake) beforeScans(meanwhile func(*protocol.ScanRequest)) (stop func()) {
	var mu sync.Mutex
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		scan := routetest.Decode[protocol.ScanRequest](c.request)
		if scan.ChangesSince == 0 { // or else it reads no points
			meanwhile(scan)
		}
		return f.honest(c)
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		meanwhile = func(*protocol.ScanRequest) {}
	}
}

type meterMinute struct {
	meter string
	at    int
}

// value is that of the reading on any feeder. No two sets of a meter's readings have the same sum.
func (m meterMinute) value() float64 { return float64(int64(1) << m.at) }

// An answer that is read again outlasts fewScans.
const fewScans, everyScan = 8, math.MaxInt

// racingSite has readings with no feeder, and with one. Each of raced scans in a row is preceded by replacements.
func racingSite(t *testing.T, seed uint64, raced int) (c *client.Client, feederOf map[meterMinute]string) {
	r := rand.New(rand.NewPCG(seed, 0))
	f, c := start(t, 5)
	f.Shape(7, f.FrameBytes)
	feederOf = map[meterMinute]string{}
	var all []meterMinute
	for meter := range 4 {
		for at, fate := 0, meter%3; at < 40; at++ {
			if meter > 1 && r.IntN(4) == 0 {
				fate = r.IntN(3)
			}
			m := meterMinute{fmt.Sprint(meter), at}
			all, feederOf[m] = append(all, m), []string{"", "9", "9"}[fate]
			f.put(feederOf[m], m.meter, "kw", at, m.value())
		}
	}
	f.Split(keys.EmptyFeeder.End)
	now, quiet := maps.Clone(feederOf), r.IntN(4)
	f.beforeScans(func(*protocol.ScanRequest) {
		if quiet--; quiet >= 0 || quiet < -raced {
			return
		}
		for range 1 + seed%8 {
			if m := all[r.IntN(len(all))]; now[m] == "" {
				now[m] = []string{"5", "9"}[r.IntN(2)]
				f.put(now[m], m.meter, "kw", m.at, m.value())
			}
		}
	})
	return c, feederOf
}

func forRacingSites(t *testing.T, check func(t *testing.T, c *client.Client, feederOf map[meterMinute]string)) {
	for _, raced := range []int{fewScans, everyScan} {
		for seed := range uint64(48) {
			t.Run(fmt.Sprint(seed, " ", raced), func(t *testing.T) {
				onVirtualTime(t, func(t *testing.T) {
					c, feederOf := racingSite(t, seed, raced)
					check(t, c, feederOf)
				})
			})
		}
	}
}

func readingOf(row routetest.Row) meterMinute {
	return meterMinute{row.Meter, int(time.Unix(0, row.Time).Sub(newYear) / time.Minute)}
}

// once returns the rows' feeders, and fails unless they are in order, and each is of another reading and has its value.
func once(t *testing.T, rows []routetest.Row) map[meterMinute]string {
	t.Helper()
	seen, last := map[meterMinute]string{}, keys.Key{}
	for _, row := range rows {
		m, key := readingOf(row), keys.Key{Series: row.Key(), Time: row.Time}
		if _, twice := seen[m]; twice || row.Value != m.value() || !last.Less(key) {
			t.Fatalf("%v is given; it came before: %v", row, twice)
		}
		seen[m], last = row.Feeder, key
	}
	return seen
}

func TestPointsComeOnceWhileReadingsGetTheirFeeders(t *testing.T) {
	forRacingSites(t, func(t *testing.T, c *client.Client, feederOf map[meterMinute]string) {
		rows, err := readRows(t.Context(), c, client.Query{All: true})
		if must(t, err); len(once(t, rows)) != len(feederOf) {
			t.Errorf("%d of %d readings are given", len(rows), len(feederOf))
		}
	})
}

func TestTheEmptyFeederAloneGivesEveryReadingThatStillHasNoFeeder(t *testing.T) {
	forRacingSites(t, func(t *testing.T, c *client.Client, _ map[meterMinute]string) {
		rows, err := readRows(t.Context(), c, client.Query{Feeders: emptyFeeder})
		must(t, err)
		given := once(t, rows)
		rows, err = readRows(t.Context(), c, client.Query{All: true})
		must(t, err)
		for m, feeder := range once(t, rows) {
			if _, found := given[m]; feeder == "" && !found {
				t.Errorf("%v still has no feeder, and was left out", m)
			}
		}
	})
}

func TestLastReadingsComeOnceWhileReadingsGetTheirFeeders(t *testing.T) {
	forRacingSites(t, func(t *testing.T, c *client.Client, feederOf map[meterMinute]string) {
		rows, err := readRows(t.Context(), c, client.Query{All: true, Latest: true, To: minute(100)})
		must(t, err)
		ends := map[keys.Series]int{}
		for m, feeder := range once(t, rows) {
			for _, series := range []keys.Series{{Feeder: feeder, Meter: m.meter}, {Feeder: "any", Meter: m.meter}} {
				ends[series] = max(ends[series], m.at+1)
			}
		}
		for m, feeder := range feederOf {
			if feeder == "" {
				feeder = "any"
			}
			if ends[keys.Series{Feeder: feeder, Meter: m.meter}] <= m.at {
				t.Fatalf("%v on feeder %s is later than %v", m, feeder, rows)
			}
		}
	})
}

func TestSummariesCountAReadingOnceWhileItGetsItsFeeder(t *testing.T) {
	forRacingSites(t, func(t *testing.T, c *client.Client, feederOf map[meterMinute]string) {
		const from, to, every = 2, 38, 5
		want, got := map[meterMinute][2]float64{}, map[meterMinute][2]float64{}
		for m := range feederOf {
			if bucket := (meterMinute{m.meter, m.at / every * every}); from <= m.at && m.at < to {
				want[bucket] = [2]float64{want[bucket][0] + 1, want[bucket][1] + m.value()}
			}
		}
		summaries := c.Summarize(t.Context(), client.SummaryQuery{Query: client.Query{All: true, From: minute(from), To: minute(to)}, Every: every * time.Minute})
		for last := (keys.Key{}); summaries.Next(); {
			run := summaries.Run()
			for _, s := range run.Summaries {
				row := routetest.Row{Series: keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}, Time: s.Time}
				bucket, key := readingOf(row), keys.Key{Series: row.Key(), Time: s.Time}
				if !last.Less(key) {
					t.Fatalf("%v follows %v", key, last)
				}
				last, got[bucket] = key, [2]float64{got[bucket][0] + float64(s.Count), got[bucket][1] + s.Sum}
			}
		}
		if must(t, summaries.Err()); !maps.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestLastReadingsAndSummariesAreServedWhileReadingsKeepGettingTheirFeeders(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		var latest, summaries error
		for seed := range uint64(16) {
			c, _ := racingSite(t, seed, everyScan)
			rows, err := readRows(t.Context(), c, client.Query{All: true, Latest: true, To: minute(100)})
			once(t, rows)
			latest = cmp.Or(latest, err)
			c, _ = racingSite(t, seed, everyScan)
			_, err = sumsOrError(t, c, client.SummaryQuery{Query: client.Query{All: true}})
			summaries = cmp.Or(summaries, err)
		}
		must(t, errors.Join(latest, summaries))
	})
}

var nine = keys.Feeders("9", "9")

func TestAnUnusedEmptyFeederCostsNoScan(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.put("9", "1", "kw", 0, 2)
		var others atomic.Int64
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if !scan.Selection.Span.Covers(nine) {
				others.Add(1)
			}
		})
		rows, err := readRows(t.Context(), c, client.Query{All: true})
		if must(t, err); len(rows) != 1 || rows[0].Value != 2 || others.Load() > 0 {
			t.Errorf("got %v, and %d more scans were made", rows, others.Load())
		}
	})
}

// sums returns what each feeder's rows add up to.
func sums(t *testing.T, c *client.Client, q client.SummaryQuery) map[string]float64 {
	each, err := sumsOrError(t, c, q)
	must(t, err)
	return each
}

func sumsOrError(t *testing.T, c *client.Client, q client.SummaryQuery) (map[string]float64, error) {
	q.From, q.To, q.Every = minute(0), minute(10), 10*time.Minute
	summaries, each := c.Summarize(t.Context(), q), map[string]float64{}
	for summaries.Next() {
		for _, s := range summaries.Run().Summaries {
			each[summaries.Run().Feeder] += s.Sum
		}
	}
	return each, summaries.Err()
}

func (f *fake) register(feeder, meter string) {
	for at := range 11 {
		f.put(feeder, meter, "kwh", at, float64(1000+at))
	}
}

func TestIncreasesThatOverlapAReplacementHaveTheGrowthOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.register("", "1")
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if scan.Digest != nil && scan.Digest.Kind == digest.Totals && scan.Selection.Span.Covers(nine) {
				f.register("9", "1")
			}
		})
		if each := sums(t, c, client.SummaryQuery{Query: client.Query{All: true}, Increase: true}); each[""]+each["9"] != 10 {
			t.Errorf("a growth of 10 is given as %v", each)
		}
	})
}

var (
	emptyFeeder    = []client.FeederSpan{client.Feeder("")}
	emptyAndNine   = []client.FeederSpan{client.Feeder(""), client.Feeder("9")}
	growthByFeeder = client.SummaryQuery{Query: client.Query{All: true}, ByFeeder: true, Increase: true}
)

// beforeTotalsOf has meanwhile run whenever some keys are about to be added up.
func (f *fake) beforeTotalsOf(span keys.Span, meanwhile func()) {
	f.beforeScans(func(scan *protocol.ScanRequest) {
		if scan.Digest != nil && scan.Digest.Kind == digest.Totals && scan.Selection.Span.Covers(span) {
			meanwhile()
		}
	})
}

func (f *fake) removeMeter(meter string) {
	f.Remove(func(row routetest.Row) bool { return row.Meter == meter })
}

// Meter "both" has been on both. Before every scan, two collectors write, and others' readings are deleted.
func TestOrdinaryWritesAndDeletesFailNoIncrease(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.register("", "kept")
		f.register("", "both")
		f.register("9", "both")
		n := 0
		f.beforeScans(func(*protocol.ScanRequest) {
			n++
			for feeder, meter := range map[string]string{"": "never", "9": "always"} {
				f.put(feeder, meter, "kw", n%10, 1)
				f.put(feeder, fmt.Sprint(meter, n), "kw", 0, 1)
				f.removeMeter(fmt.Sprint(meter, n-1))
			}
		})
		for _, q := range []client.SummaryQuery{growthByFeeder, {Query: client.Query{All: true}, Increase: true}, {Query: client.Query{Feeders: emptyFeeder}, Total: true, Increase: true}} {
			if each := sums(t, c, q); each[""] != 10 {
				t.Errorf("got %v for %+v", each, q)
			}
		}
		_, err := readRows(t.Context(), c, client.Query{All: true})
		must(t, err)
	})
}

// Before every scan that reads values, another meter's readings get their feeder.
func TestTotalsAndGroupsAreServedWhileReadingsKeepGettingTheirFeeders(t *testing.T) {
	const meters = 1000
	every := plan.Bucket{Every: 10 * time.Minute}
	sum := []plan.Group{{Measures: []plan.Measure{{Op: plan.Sum, Of: plan.Figure(plan.FigureSum)}}}}
	for name, c := range map[string]struct {
		plan.Plan
		figure int
		each   float64
	}{
		"a total":               {plan.Plan{Source: plan.Loads, Bucket: every}, plan.FigureCount, 1},
		"a total by feeder":     {plan.Plan{Source: plan.Loads, Per: plan.PerFeeder, Bucket: every}, plan.FigureCount, 1},
		"an increase":           {plan.Plan{Source: plan.Increases, Bucket: every}, plan.FigureSum, 10},
		"an increase by feeder": {plan.Plan{Source: plan.Increases, Per: plan.PerFeeder, Bucket: every}, plan.FigureSum, 10},
		"an increase by meter":  {plan.Plan{Source: plan.Increases, Per: plan.PerMeter, Bucket: every}, plan.FigureSum, 10},
		"a sum of those":        {plan.Plan{Source: plan.Increases, Per: plan.PerMeter, Bucket: every, Groups: sum}, 0, 10},
		"a count of readings":   {plan.Plan{Groups: []plan.Group{{Measures: []plan.Measure{{Op: plan.Count}}}}}, 0, 10},
	} {
		t.Run(name, func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				f, db := start(t, 5)
				f.Split(keys.EmptyFeeder.End)
				for meter := range meters {
					f.register("", fmt.Sprint(meter))
				}
				moves := 0
				stop := f.beforeScans(func(scan *protocol.ScanRequest) {
					if kind := digest.KindOf(scan.Digest); kind == 0 || kind == digest.Totals || kind == digest.Stepped {
						f.register(fmt.Sprint(8+moves%2), fmt.Sprint(moves*997%meters))
						moves++
					}
				})
				c.Select = plan.Select{All: true, From: minute(0).UnixNano(), To: minute(10).UnixNano()}
				rows, _, err := runPlan(t, db, &c.Plan)
				must(t, err)
				got := 0.0
				for i, row := range rows {
					if got += row.Figures[c.figure]; i > 0 && row.Key() <= rows[i-1].Key() {
						t.Errorf("%v follows %v", row, rows[i-1])
					}
				}
				if stop(); got != c.each*meters || moves >= meters {
					t.Errorf("got %v for %v, beside %d moves", got, c.each*meters, moves)
				}
			})
		})
	}
}

func TestATotalThatIsOvertakenEveryTimeIsWhole(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, partial := range []bool{false, true} {
			f, c := start(t, 5)
			for channel := range 200 {
				f.put("", "1", fmt.Sprint(channel), 0, 1)
			}
			f.put("9", "1", "kw", 0, 1)
			q := client.SummaryQuery{Query: client.Query{All: true, Partial: partial}, ByFeeder: true}
			calm, replaced := sums(t, c, q), 0
			f.beforeTotalsOf(keys.Meter("9", "1"), func() {
				f.put("9", "1", fmt.Sprint(replaced), 0, 1)
				replaced++
			})
			if each := sums(t, c, q); math.Abs(each[""]+each["9"]-calm[""]-calm["9"]) > 1e-9 {
				t.Errorf("partial %v: got %v for %v", partial, each, calm)
			}
		}
	})
}

func TestAnIncreaseThatIsTooLongToHoldHasAMovingMetersGrowthOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const meters = 5000
		f, c := start(t, 5)
		for meter := range meters {
			f.register("", fmt.Sprint(meter))
		}
		moves := 0
		f.beforeTotalsOf(nine, func() { f.register("9", fmt.Sprint(moves)); moves++ })
		if each := sums(t, c, client.SummaryQuery{Query: client.Query{All: true}, Increase: true}); each[""]+each["9"] != 10*meters || moves == 0 {
			t.Errorf("got %v after %d moves", each, moves)
		}
	})
}

func TestATotalThatOverlapsAReplacementAndItsDeleteHasTheGrowthOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.register("", "1")
		f.register("", "2")
		var replaced, deleted bool
		f.beforeScans(func(scan *protocol.ScanRequest) {
			switch totals := scan.Digest != nil && scan.Digest.Kind == digest.Totals; {
			case !replaced && totals && scan.Selection.Span.Covers(nine):
				f.register("9", "1")
				replaced = true
			case replaced && !deleted && !totals:
				f.removeMeter("1")
				deleted = true
			}
		})
		if each := sums(t, c, growthByFeeder); !deleted || !maps.Equal(each, map[string]float64{"": 10}) {
			t.Errorf("got %v", each)
		}
	})
}

func TestALongAnswerOfPointsGivesAMovingReadingOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const meters = 5000
		f, c := start(t, 5)
		for meter := range meters {
			f.register("", fmt.Sprint(meter))
		}
		f.put("9", "1", "kwh", 20, 1)
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if scan.Digest == nil && scan.Selection.Span.Covers(nine) {
				f.register("9", "1")
				f.put("9", "2", "kwh", 5, 7)
			}
		})
		points, rows := map[string]int{}, c.Query(t.Context(), client.Query{Feeders: emptyAndNine})
		for rows.Next() {
			points[rows.Columns().Feeder] += len(rows.Columns().Times)
		}
		if must(t, rows.Err()); points[""]+points["9"] != 11*meters+1 {
			t.Errorf("the feeders have %v points", points)
		}
	})
}

func TestALongSummaryCountsAMovingReadingOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const meters = 5000
		for _, movesTo := range []string{"9", "1"} {
			f, c := start(t, 5)
			for meter := range meters {
				f.register("", fmt.Sprint(meter))
			}
			moves := 0
			f.beforeScans(func(scan *protocol.ScanRequest) {
				if digest.KindOf(scan.Digest) == digest.Summaries && scan.Selection.Span.Covers(nine) {
					f.register(movesTo, fmt.Sprint(moves))
					moves++
				}
			})
			each := sums(t, c, client.SummaryQuery{Query: client.Query{Feeders: []client.FeederSpan{{Last: "9"}}}})
			if each[""]+each[movesTo] != 10045*meters {
				t.Errorf("a move to feeder %s gives %v", movesTo, each)
			}
		}
	})
}

func TestLongOrCutAnswersHaveEachReadingOnceWhileAHistoryGetsItsFeeders(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for name, c := range map[string]struct{ meters, frameBytes int }{"long": {5000, 1 << 20}, "cut": {12, 1}} {
			for _, source := range []plan.Source{plan.Summaries, plan.Latest} {
				f, db := start(t, 5)
				f.Shape(2, c.frameBytes)
				f.Split(keys.EmptyFeeder.End)
				for meter := range c.meters {
					f.register("", fmt.Sprint(meter))
				}
				f.put("9", "0", "kwh", 0, 1000)
				moves := 0
				f.beforeScans(func(*protocol.ScanRequest) {
					for range 5 {
						at := 10 - moves/12%11
						f.put("9", fmt.Sprint(moves%12), "kwh", at, float64(1000+at))
						moves++
					}
				})
				p := &plan.Plan{Select: everything(), Source: source, Bucket: plan.Bucket{Every: 4 * time.Minute}}
				if p.Select.Apart = false; source == plan.Latest {
					p.Filter = plan.Below(2000)
				}
				rows, _, err := runPlan(t, db, p)
				if err != nil {
					t.Fatalf("%s, source %d: %v", name, source, err)
				}
				sum, readings, meters := 0.0, map[meterMinute]bool{}, map[string]bool{}
				for _, row := range rows {
					if readings[readingOf(routetest.Row{Series: row.Series, Time: row.Time})], meters[row.Meter] = true, true; source == plan.Summaries {
						sum += row.Figures[plan.FigureSum]
					}
				}
				if len(meters) != c.meters || source == plan.Summaries && sum != float64(11055*c.meters) || source == plan.Latest && len(readings) != len(rows) {
					t.Errorf("%s, source %d: %d rows have %d meters, %d times and the sum %v", name, source, len(rows), len(meters), len(readings), sum)
				}
			}
		}
	})
}

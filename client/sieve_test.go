package client_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// beforeScans has meanwhile run before each scan is served.
func (f *fake) beforeScans(meanwhile func(*protocol.ScanRequest)) {
	var mu sync.Mutex
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		scan := routetest.Decode[protocol.ScanRequest](c.request)
		meanwhile(scan)
		return f.honest(c)
	})
}

type meterMinute struct {
	meter string
	at    int
}

// value is that of the reading on any feeder. No two sets of a meter's readings have the same sum.
func (m meterMinute) value() float64 { return float64(int64(1) << m.at) }

// overtaken is the value of a copy that lands behind its replacement, and so was never current.
const overtaken = -1 << 45

// racingSite has readings with no feeder, with one, and with both. Every scan may be preceded by a replacement, or by a copy that is overtaken.
func racingSite(t *testing.T, seed uint64) (c *client.Client, feederOf map[meterMinute]string) {
	r := rand.New(rand.NewPCG(seed, 0))
	f, c := start(t, 5)
	f.BlockPoints = 7
	feederOf = map[meterMinute]string{}
	var all []meterMinute
	for meter := range 4 {
		for at, fate := 0, meter%3; at < 40; at++ {
			if meter > 1 && r.IntN(4) == 0 {
				fate = r.IntN(3)
			}
			m := meterMinute{fmt.Sprint(meter), at}
			all, feederOf[m] = append(all, m), []string{"", "9", "9"}[fate]
			if f.put(feederOf[m], m.meter, "kw", at, m.value()); fate == 2 {
				f.put("", m.meter, "kw", at, overtaken)
			}
		}
	}
	f.Split(keys.EmptyFeeder.End)
	now, quiet := maps.Clone(feederOf), r.IntN(12)
	f.beforeScans(func(*protocol.ScanRequest) {
		if quiet--; quiet >= 0 {
			return
		}
		for range 1 + seed%8 {
			if m := all[r.IntN(len(all))]; now[m] == "" {
				now[m] = []string{"5", "9"}[r.IntN(2)]
				f.put(now[m], m.meter, "kw", m.at, m.value())
			} else if feederOf[m] != "" {
				f.put("", m.meter, "kw", m.at, overtaken)
			}
		}
	})
	return c, feederOf
}

func forRacingSites(t *testing.T, check func(t *testing.T, c *client.Client, feederOf map[meterMinute]string)) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			client.NarrowSieve(t, []int{1, 10, 1000}[seed%3], 1000)
			c, feederOf := racingSite(t, seed)
			check(t, c, feederOf)
		})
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
		rows, err := read(t.Context(), c, client.Query{All: true})
		if must(t, err); len(once(t, rows)) != len(feederOf) {
			t.Errorf("%d of %d readings are given", len(rows), len(feederOf))
		}
	})
}

func TestTheEmptyFeederAloneGivesNoCopyThatLandsBehindItsReplacement(t *testing.T) {
	forRacingSites(t, func(t *testing.T, c *client.Client, _ map[meterMinute]string) {
		rows, err := read(t.Context(), c, client.Query{Feeders: []client.FeederSpan{client.Feeder("")}})
		must(t, err)
		given := once(t, rows)
		rows, err = read(t.Context(), c, client.Query{All: true})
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
		rows, err := read(t.Context(), c, client.Query{All: true, Latest: true, To: minute(100)})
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

var nine = keys.Feeders("9", "9")

func readsNine(scan *protocol.ScanRequest) bool {
	return !scan.ListsFeeders() && scan.Selection.Span.Covers(nine)
}

func TestAQueryWithTooManySeriesToRememberFailsOnlyIfOneIsReplaced(t *testing.T) {
	client.NarrowSieve(t, 1000, 1)
	for meter, fails := range map[string]bool{"1": false, "2": true, "3": false} {
		f, c := start(t, 5)
		f.put("", "1", "kw", 0, 1)
		f.put("", "2", "kw", 0, 1)
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if readsNine(scan) {
				f.put("9", meter, "kw", 0, 1)
				f.put("9", "2", "kw", 1, 2)
			}
		})
		rows, err := read(t.Context(), c, client.Query{All: true})
		if errors.Is(err, client.ErrUnavailable) != fails {
			t.Fatalf("meter %s: got %v and %v", meter, rows, err)
		} else if fails {
			wantMention(t, err.Error(), "sent again with one during the query")
		} else {
			must(t, err)
			once(t, rows)
		}
	}
}

func TestACopyThatCannotBeLookedUpAfterItsScanIsNotGiven(t *testing.T) {
	for _, partial := range []bool{false, true} {
		f := newFake(t, 10, plain)
		f.put("", "1", "kw", 0, 1)
		f.put("5", "2", "kw", 0, 1)
		f.Split(nine.Start)
		f.Move(nine.Start, 5, 6, 7, 8, 9)
		f.kill(5, 6, 7)
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if scan.Digest == nil && scan.Selection.Span.Overlaps(keys.EmptyFeeder) {
				f.put("9", "1", "kw", 0, 2)
			}
		})
		c := f.client(t, client.Config{Patience: time.Second})
		rows, err := read(t.Context(), c, client.Query{Feeders: []client.FeederSpan{{Last: "5"}}, Partial: partial})
		if gaps, marked := errors.AsType[*client.PartialError](err); !partial {
			wantError(t, err, client.ErrUnavailable)
		} else if !marked || len(rows) != 1 || rows[0].Feeder != "5" {
			t.Errorf("got %v and %v", rows, err)
		} else {
			wantMention(t, gaps.Missing[0].From, `feeder "" meter "1"`)
		}
	}
}

func TestAnUnusedEmptyFeederCostsOneListing(t *testing.T) {
	f, c := start(t, 5)
	f.put("9", "1", "kw", 0, 2)
	var others atomic.Int64
	f.beforeScans(func(scan *protocol.ScanRequest) {
		if span := scan.Selection.Span; span != keys.EmptyFeeder && !span.Covers(nine) {
			others.Add(1)
		} else if span.Covers(nine) {
			f.put("", "1", "kw", 0, overtaken)
		}
	})
	rows, err := read(t.Context(), c, client.Query{All: true})
	if must(t, err); len(rows) != 1 || rows[0].Value != 2 || others.Load() > 0 {
		t.Errorf("got %v, and %d more scans were made", rows, others.Load())
	}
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
}

func TestATotalHasNoCopyThatLandsBehindItsReplacement(t *testing.T) {
	f, c := start(t, 5)
	f.put("", "2", "kw", 0, 10)
	f.put("9", "1", "kw", 0, 2)
	landed := false
	f.beforeScans(func(scan *protocol.ScanRequest) {
		if scan.Digest != nil && scan.Digest.Kind == digest.Totals {
			f.put("", "1", "kw", 0, overtaken)
			landed = true
		}
	})
	// The one reading that counts holds for one minute of the ten.
	if each := sums(t, c, client.SummaryQuery{Query: client.Query{Feeders: emptyFeeder}, Total: true}); !landed || each[""] != 1 {
		t.Errorf("the total is %v", each)
	}
}

// A query that has given all of the empty feeder holds no more than it has borrowed, beside what any query may.
func TestWhatAQueryRemembersIsBorrowedAndDoesNotGrowWithNames(t *testing.T) {
	const series, own = 20_000, 2 << 20
	f, c := start(t, 5)
	long := strings.Repeat("x", 500)
	for i := range series {
		f.put("", "1", fmt.Sprint(long, i), 0, 1)
	}
	f.put("9", "2", "kw", 0, 1)
	borrowed := 0
	rows := c.Query(admission.WithSpare(t.Context(), func(bytes int) bool { borrowed += bytes; return true }), client.Query{All: true})
	for range series + 1 {
		if !rows.Next() {
			t.Fatalf("the answer is short: %v", rows.Err())
		}
	}
	held, lent := liveBytes(), borrowed
	rows.Close()
	must(t, rows.Err())
	if held -= liveBytes(); lent == 0 || lent > own || held > lent+own || borrowed != 0 {
		t.Errorf("it held %d bytes, borrowed %d and kept %d", held, lent, borrowed)
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for what lay in pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAQueryThatCanBorrowNothingFailsOnlyIfAReadingIsReplaced(t *testing.T) {
	client.BorrowEveryClaim(t)
	for _, room := range []bool{false, true} {
		for _, meter := range []string{"1", "2"} {
			f, c := start(t, 5)
			f.put("", "1", "kw", 0, 1)
			f.beforeScans(func(scan *protocol.ScanRequest) {
				if readsNine(scan) {
					f.put("9", meter, "kw", 0, 1)
				}
			})
			rows, err := read(admission.WithSpare(t.Context(), func(int) bool { return room }), c, client.Query{All: true})
			if !room && meter == "1" {
				wantError(t, err, client.ErrUnavailable)
				wantMention(t, err.Error(), "memory")
			} else if must(t, err); once(t, rows)[meterMinute{"1", 0}] != "" || rows[0].Meter != "1" {
				t.Errorf("got %v", rows)
			}
		}
	}
}

func TestAForgottenReadingThatIsReplacedAndDeletedComesOnce(t *testing.T) {
	client.BorrowEveryClaim(t)
	f, c := start(t, 5)
	f.put("", "1", "kw", 0, 1)
	replaced := false
	f.beforeScans(func(scan *protocol.ScanRequest) {
		if replaced {
			f.Remove(func(routetest.Row) bool { return true })
		} else if replaced = readsNine(scan); replaced {
			f.put("9", "1", "kw", 0, 1)
		}
	})
	rows, err := read(admission.WithSpare(t.Context(), func(int) bool { return false }), c, client.Query{All: true})
	if err == nil {
		t.Fatalf("the answer is %v", rows)
	}
	wantError(t, err, client.ErrUnavailable)
	wantMention(t, err.Error(), "a delete")
}

func TestFewSeriesAreHeldAtATime(t *testing.T) {
	f, c := start(t, 5)
	for meter := range 2000 {
		f.put("", fmt.Sprint(meter), "kw", 0, 1)
	}
	f.put("9", "a", "kw", 0, 1)
	client.BorrowEveryClaim(t)
	borrowed := 0
	rows := c.Query(admission.WithSpare(t.Context(), func(bytes int) bool { borrowed += bytes; return true }), client.Query{All: true})
	defer rows.Close()
	// Each series of a batch is claimed, in 32 bytes, before the first is given.
	if !rows.Next() || borrowed == 0 || borrowed > 512*32 {
		t.Errorf("%d series were held: %v", borrowed/32, rows.Err())
	}
}

package tests

import (
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/node/replica"
)

// wantPoints requires an answer, given as "seconds after the epoch=value".
func wantPoints(t *testing.T, n *node, query string, want ...string) {
	t.Helper()
	answer := n.get("/v1/points?" + query)
	check(t, answer.is(http.StatusOK))
	rows, err := csv.NewReader(strings.NewReader(answer.text)).ReadAll()
	check(t, err)
	var got []string
	for _, row := range rows[1:] {
		at, err := time.Parse(time.RFC3339, row[3])
		check(t, err)
		value, err := strconv.ParseFloat(row[4], 64)
		check(t, err)
		got = append(got, fmt.Sprintf("%d=%v", at.Unix()-epoch, value))
	}
	check(t, expect(slices.Equal(got, want), "%s: got %v, want %v", query, got, want))
}

// save writes points of one series of feeder 1, given as for wantPoints.
func save(t *testing.T, n *node, meter string, points ...string) {
	t.Helper()
	var lines strings.Builder
	for _, point := range points {
		offset, value, _ := strings.Cut(point, "=")
		seconds, err := strconv.ParseInt(offset, 10, 64)
		check(t, err)
		fmt.Fprintf(&lines, "power,feeder=1,meter=%s w=%s %d\n", meter, value, epoch+seconds)
	}
	check(t, n.post(lines.String()).is(http.StatusNoContent))
}

func TestAwkwardLinesGetTheRightAnswer(t *testing.T) {
	n := startCluster(t, setup{}).nodes[0]
	now := time.Now().Unix() - epoch
	t.Run("integer that a float cannot hold", func(t *testing.T) {
		lines := "power,meter=a wh=9007199254740992i 1767225600\npower,meter=a wh=9007199254740993i 1767225610\npower,meter=a wh=3i 1767225620"
		check(t, n.post(lines).is(http.StatusBadRequest, "line 2"))
		wantPoints(t, n, "meter=a", "0=9.007199254740992e+15", "20=3")
	})
	t.Run("two values for one key", func(t *testing.T) {
		save(t, n, "b", "0=1", "10=5", "0=2")
		wantPoints(t, n, "meter=b", "0=2", "10=5")
		check(t, n.get("/v1/summary?meter=b&every=1h").is(http.StatusOK, "\n1,b,power.w,2026-01-01T00:00:00Z,2,2,5,7,3.5,2,5,0\n"))
	})
	t.Run("now then seven days ago", func(t *testing.T) {
		recent, late := fmt.Sprintf("%d=1", now), fmt.Sprintf("%d=2", now-7*86400)
		save(t, n, "c", recent)
		save(t, n, "c", late)
		wantPoints(t, n, "meter=c", late, recent)
	})
	t.Run("float then integer", func(t *testing.T) {
		save(t, n, "d", "0=12.5")
		save(t, n, "d", "10=12i")
		wantPoints(t, n, "meter=d", "0=12.5", "10=12")
	})
	t.Run("seconds with no precision", func(t *testing.T) {
		answer, _ := n.send(http.MethodPost, "/api/v2/write", "power,meter=e w=1 1767225600")
		check(t, answer.is(http.StatusBadRequest, "line 1", "seconds"))
		wantPoints(t, n, "meter=e")
	})
	t.Run("milliseconds given as seconds", func(t *testing.T) {
		check(t, n.post("power,feeder=1,meter=f w=1 1767225600000").is(http.StatusBadRequest, "line 1"))
		save(t, n, "f", "0=2")
		wantPoints(t, n, "meter=f", "0=2")
	})
	t.Run("clock an hour ahead", func(t *testing.T) {
		ahead := fmt.Sprintf("%d=1", now+3600)
		save(t, n, "g", ahead)
		wantPoints(t, n, "meter=g&from=now-1m", ahead)
	})
}

// series returns readings that do not compress, for a series of feeder 1.
func series(meter, channel string, count int64) (points []client.Point) {
	for slot := range count {
		points = append(points, client.Point{Feeder: "1", Meter: meter, Channel: channel, Time: slotTime(slot), Value: reading(0, slot)})
	}
	return points
}

// flusher makes the keepers of a meter's channel "power.w" write it to their
// files, by filling its range until that splits. It needs small ranges.
func (c *cluster) flusher(meter string) func() {
	fillers := 0
	holder := func() span {
		rows := c.db.Query(c.t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}, Meters: []string{meter}, Channels: []string{"power.w"}})
		defer rows.Close()
		check(c.t, expect(rows.Next(), "no points: %v", rows.Err()))
		spans, visits := c.ranges(), rows.Explain().Visits
		return spans[slices.IndexFunc(spans, func(s span) bool {
			return slices.ContainsFunc(visits, func(v client.Visit) bool { return v.Range == s.id })
		})]
	}
	return func() {
		before := holder()
		eventually(c.t, "the range to split", func() error {
			fillers++ // each sorts just after the channel, and so into its range
			check(c.t, c.db.Write(c.t.Context(), series(meter, fmt.Sprintf("power.w%d", 9999-fillers), 8192)))
			return expect(holder().to != before.to, "it ends at %s", before.to)
		})
	}
}

func TestOverlappingWritesAcrossFlushRestartAndSplit(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	n, flush := c.nodes[0], c.flusher("1")
	save(t, n, "1", "0=1", "10=2")
	flush()
	save(t, n, "1", "10=2", "20=3")
	for _, step := range []func(){func() {}, c.blackout, flush, c.blackout} {
		step()
		wantPoints(t, n, "meter=1&channel=power.w", "0=1", "10=2", "20=3")
	}
}

func (c *cluster) blackout() {
	kill(c.nodes...)
	start(c.nodes...)
	c.awaitHealthy()
}

func TestOutlierDisturbsNoNeighbourThroughFlushAndCompaction(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	n, flush := c.nodes[0], c.flusher("1")
	want := []string{"-3600=0.125", "-3590=0.25", "-3580=1.8e+19", "-3570=0.375"}
	save(t, n, "1", want...)
	flush()
	// The points lie on the day before the filler, so they get files of their own, and the only tiny ones.
	holders := func(n *node) []string {
		sizes := n.segments()
		maps.DeleteFunc(sizes, func(_ string, size int64) bool { return size == 0 || size > 1000 })
		return slices.Collect(maps.Keys(sizes))
	}
	flushed := map[*node][]string{}
	eventually(t, "three keepers to flush", func() error {
		for _, n := range c.nodes {
			if files := holders(n); len(files) > 0 && flushed[n] == nil {
				flushed[n] = files
			}
		}
		return expect(len(flushed) >= 3, "%d have", len(flushed))
	})
	eventually(t, "a compaction", func() error {
		want = append(want, fmt.Sprintf("%d=0.5", 10*len(want)-3600))
		save(t, n, "1", want[len(want)-1])
		flush()
		wantPoints(t, n, "meter=1&channel=power.w", want...)
		for keeper, files := range flushed {
			if now := holders(keeper); len(now) > 0 && !slices.Contains(now, files[0]) {
				return nil
			}
		}
		return errors.New("no keeper has rewritten the points")
	})
	c.blackout()
	wantPoints(t, n, "meter=1&channel=power.w", want...)
}

// countAndSum adds up the bits of the values, so that the order of adding cannot matter.
func countAndSum(t *testing.T, db *client.Client, query client.Query) (count int, sum uint64) {
	rows := db.Query(t.Context(), query)
	for rows.Next() {
		for _, value := range rows.Columns().Values {
			count, sum = count+1, sum+math.Float64bits(value)
		}
	}
	check(t, rows.Err())
	return count, sum
}

var feederOne = client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}}

const dayPoints = 4 * 8640

// aDay is a day of four meters, which begins so many days after the epoch.
func aDay(t *testing.T, days int64) *client.Batch {
	var day client.Batch
	for meter := range 4 {
		for _, point := range series(strconv.Itoa(meter), "kw", dayPoints/4) {
			point.Time += days * int64(24*time.Hour)
			check(t, day.Add(point))
		}
	}
	return &day
}

// sendUntilFlushed repeats a day for as much log as makes a range flush.
func (c *cluster) sendUntilFlushed(day *client.Batch) {
	for range replica.DefaultTuning().CheckpointBytes / (dayPoints * 8) * 11 / 10 {
		check(c.t, c.db.WriteBatch(c.t.Context(), day))
	}
}

func TestDaySentAgainLeavesNoLastingGrowth(t *testing.T) {
	c := startCluster(t, setup{})
	const dayBytes = dayPoints * 8
	day := aDay(t, 0)
	check(t, c.db.WriteBatch(t.Context(), day))
	count, sum := countAndSum(t, c.db, feederOne)
	c.sendUntilFlushed(day)
	c.sendUntilFlushed(day)
	eventually(t, "three copies of one day", func() error {
		copies := c.total((*node).stored) / dayBytes
		return expect(copies > 2 && copies < 3.5, "the files hold %.1f", copies)
	})
	again, sumAgain := countAndSum(t, c.db, feederOne)
	check(t, expect(count == dayPoints && again == count && sumAgain == sum, "%d points, then %d", count, again))
}

// flushedFiles waits until a node has a file that is not among the old ones, and has finished compacting.
func (n *node) flushedFiles(old map[string]int64) (files map[string]int64) {
	n.t.Helper()
	since := time.Now()
	eventually(n.t, "a flush, and compaction to end", func() error {
		if now := n.segments(); maps.Equal(now, old) || !maps.Equal(now, files) {
			files, since = now, time.Now()
		}
		return expect(time.Since(since) > settleTime, "%s has %v", n, files)
	})
	return files
}

//stage:deadlines
func TestScatteredCorrectionsDoNotRewriteHistory(t *testing.T) {
	c := startCluster(t, setup{})
	// With a keeper down the range neither splits nor moves, either of which would write files too.
	keepers := c.settle()[0].keepers
	keeper, absent := keepers[0], keepers[1]
	kill(absent)
	c.awaitSilent(absent)
	const slots, corrections = 90 * 8640, 100
	points, filler := series("1", "kw", slots+corrections), aDay(t, -365)
	check(t, c.db.Write(t.Context(), points[:slots]))
	c.sendUntilFlushed(filler)
	keeper.awaitMetric("meterline_segment_bytes", func(stored float64) bool { return stored > slots*7 })
	before := keeper.flushedFiles(nil)

	// The two kinds alternate, so that a busy machine slows both alike.
	var fresh, corrected []time.Duration
	timed := func(point client.Point) time.Duration {
		began := time.Now()
		check(t, c.db.Write(t.Context(), []client.Point{point}))
		return time.Since(began)
	}
	for i := range corrections {
		old := &points[i*(slots/corrections)]
		old.Value = float64(i)
		fresh, corrected = append(fresh, timed(points[slots+i])), append(corrected, timed(*old))
	}
	median := func(times []time.Duration) time.Duration { return slices.Sorted(slices.Values(times))[len(times)/2] }
	check(t, expect(median(corrected) < 3*median(fresh), "a correction took %v, and a fresh write %v", median(corrected), median(fresh)))
	c.sendUntilFlushed(filler)
	var written int64
	for path, size := range keeper.flushedFiles(before) {
		written += size - before[path]
	}
	t.Logf("%d bytes of new files, of which about %d are the filler", written, dayPoints*8)
	check(t, expect(written < slots*8/10, "that is over a tenth of the history"))
	var want uint64
	for _, point := range points {
		want += math.Float64bits(point.Value)
	}
	history := feederOne
	history.From = time.Unix(epoch, 0)
	count, sum := countAndSum(t, c.db, history)
	check(t, expect(count == len(points) && sum == want, "%d points, with a wrong sum or count", count))
}

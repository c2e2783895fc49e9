package tests

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

// awaitSplit returns as soon as a node logs that it is starting a split, and names that node.
func (c *cluster) awaitSplit() *node {
	c.t.Helper()
	splits := func(n *node) int { return strings.Count(n.logged(), "splitting") }
	live, before := c.running(), map[*node]int{}
	for _, n := range live {
		before[n] = splits(n)
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && !c.t.Failed(); time.Sleep(time.Millisecond) {
		if at := slices.IndexFunc(live, func(n *node) bool { return splits(n) > before[n] }); at >= 0 {
			return live[at]
		}
	}
	c.t.Fatal("no range split")
	return nil
}

// Each batch of the load meets every range, so the retries that a dead leader causes have to find both halves.
func TestRetriedWritesReachBothHalvesOfASplit(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(0).liveCatchingUp(16, 16)
	for delay := range 5 {
		leader := c.awaitSplit()
		time.Sleep(time.Duration(delay) * time.Millisecond) // to meet different steps of the split
		kill(leader)
		f.progress()
		c.awaitSilent(leader)
		leader.start()
		c.awaitHealthy()
	}
	f.finish()
}

func TestBlackoutInMidSplitLeavesNoBrokenReplica(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(0).liveCatchingUp(16, 4)
	f.outage.Store(true)
	for _, delay := range []time.Duration{0, 1, 2, 4, 8, 16, 32} {
		c.awaitSplit()
		time.Sleep(delay * time.Millisecond) // to meet different steps of the split
		kill(c.nodes...)
		start(c.nodes...)
		f.progress()
	}
	f.verifyCopy(c.nodes[0])
}

func TestBatchFromAStaleClientIsRoutedByEveryKey(t *testing.T) {
	c := startCluster(t, setup{nodes: 7, splitBytes: smallRanges})
	f := c.fill(0)
	check(t, f.write(t.Context(), 0, 1))
	stale := c.db // it knows one range for all points
	c.db = c.connect(c.nodes...)
	f.grow(2)
	check(t, expect(len(c.settle()) >= 8, "too few ranges"))
	c.db = stale
	check(t, errors.Join(f.write(t.Context(), 0, 1), f.write(t.Context(), 1, 1)))
	f.verify()
}

func TestSummariesHoldStillThroughSplits(t *testing.T) {
	c := startCluster(t, setup{nodes: 7, splitBytes: 16 << 10})
	// Four series of 40 KB each, so that ranges end inside series and inside buckets.
	const meters, slots = 4, 5000
	var points []client.Point
	sum := 0.0
	for meter := range meters {
		for _, point := range series(strconv.Itoa(meter), "kw", slots) {
			point.Value = float64(math.Float64bits(point.Value) >> 26) // whole, so that sums are exact in any order
			points, sum = append(points, point), sum+point.Value
		}
	}
	check(t, c.db.Write(t.Context(), points))
	summarize := func() string {
		answer := c.nodes[0].get("/v1/summary?feeder=1&every=1d")
		check(t, answer.is(http.StatusOK))
		return answer.text
	}
	first := summarize()
	rows, err := csv.NewReader(strings.NewReader(first)).ReadAll()
	check(t, errors.Join(err, expect(len(rows) == 1+meters, "%s", first)))
	for _, row := range rows[1:] {
		part, err := strconv.ParseFloat(row[7], 64)
		check(t, errors.Join(err, expect(row[4] == strconv.Itoa(slots) && part == sum/meters, "want the sum %v in %v", sum/meters, row)))
	}
	eventually(t, "splits inside every series", func() error {
		ranges := len(c.ranges())
		if again := summarize(); again != first {
			t.Fatalf("the summary changed from\n%s\nto\n%s", first, again)
		}
		return expect(ranges >= 2*meters, "there are %d ranges", ranges)
	})
}

func TestCountAndSumHoldStillThroughSplits(t *testing.T) {
	c := startCluster(t, setup{nodes: 7, splitBytes: smallRanges})
	f := c.fill(2)
	past := wholeFleet().query
	past.Channels, past.To = []string{"kw"}, time.Unix(0, slotTime(slotsPerMegabyte))
	count, sum := countAndSum(t, c.db, past)
	check(t, expect(count == slotsPerMegabyte*fleetSize, "%d points", count))
	f.live(32)
	// The wait is bounded by points and not by time: a range splits once it holds smallRanges of them, if not before.
	const ranges = 24
	for len(c.ranges()) < ranges {
		check(t, expect(f.meters[0].acked.Load()*fleetSize < ranges*smallRanges, "too few splits"))
		check(t, expect(!t.Failed(), "the load has stopped"))
		time.Sleep(pollEvery)
		if again, sumAgain := countAndSum(t, c.db, past); again != count || sumAgain != sum {
			t.Fatalf("%d points became %d, or their sum changed", count, again)
		}
	}
	f.finish()
}

func TestDirectoryHasNoHoleWhileItSplits(t *testing.T) {
	c := startCluster(t, setup{splitBytes: 64 << 10})
	random, installed := rand.New(rand.NewPCG(1, 2)), 0
	name := func(meter int) string { return fmt.Sprintf("%x", reading(meter, 0)) }
	eventually(t, "the directory to split several times", func() error {
		var points []client.Point
		for range 300 {
			points = append(points, client.Point{Feeder: strconv.Itoa(installed % 50), Meter: name(installed), Channel: "kw", Time: slotTime(0)})
			installed++
		}
		check(t, c.db.Write(t.Context(), points))
		meters := map[string]bool{}
		for range 50 {
			meters[name(random.IntN(installed))], meters[name(installed-1-random.IntN(300))] = true, true
		}
		var query client.Query
		for meter := range meters {
			query.Meters = append(query.Meters, meter)
		}
		// A new client has no guess to fall back on.
		db := c.connect(c.nodes...)
		defer db.Close()
		if found, _ := countAndSum(t, db, query); found != len(meters) {
			t.Fatalf("found %d of %d meters", found, len(meters))
		}
		ranges, err := db.Ranges(t.Context())
		directory := slices.IndexFunc(ranges, func(r client.Range) bool { return r.From == "points" })
		return errors.Join(err, expect(directory >= 6, "it has %d ranges", directory))
	})
}

func TestQueryOutlivesTheMoveAndCleanUpOfItsRanges(t *testing.T) {
	c := startCluster(t, setup{nodes: 6})
	c.fill(24)
	c.settle()
	query := wholeFleet().query
	query.Channels = []string{"kw"}
	rows := c.db.Query(t.Context(), query)
	defer rows.Close()
	check(t, expect(rows.Next(), "no rows: %v", rows.Err()))
	source := c.named(rows.Explain().Visits[0].Node)
	check(t, c.command("node", "leave", source.name).is(0))
	source.awaitMetric("meterline_keeper_seats", zero)

	const slots = 24 * slotsPerMegabyte
	count := int64(0)
	for more := true; more; more = rows.Next() {
		for i, value := range rows.Columns().Values {
			if rows.Columns().Times[i] != slotTime(count%slots) || value != reading(int(count/slots), count%slots) {
				t.Fatalf("point %d is wrong", count)
			}
			count++
		}
	}
	check(t, errors.Join(rows.Err(), expect(count == slots*fleetSize, "%d points", count)))
}

func TestOldOwnerServesNoReadAfterItIsReplaced(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, flags: []string{"--repair-after", "2s"}})
	f := c.fill(0)
	check(t, errors.Join(f.write(t.Context(), 0, 10), f.write(t.Context(), 1, 10)))
	old := c.settle()[0].leader // of the only range of points
	stale := c.connect(old)
	check(t, f.read(t.Context(), stale, wholeFleet()))
	old.pause()
	eventually(t, "its seat to be replaced", func() error { return expect(!slices.Contains(c.ranges()[0].seats, old), "it is not") })
	c.awaitHealthy()
	check(t, f.write(t.Context(), 0, 10))

	// It wakes alone, so that only its own checks can keep it from answering.
	others := c.running()
	for _, n := range others {
		n.pause()
	}
	old.resume()
	ctx, cancel := context.WithTimeout(t.Context(), settleTime)
	defer cancel()
	if err := f.read(ctx, stale, wholeFleet()); errors.Is(err, errWrongAnswer) {
		t.Fatal(err)
	}
	for _, n := range others {
		n.resume()
	}
	check(t, f.read(t.Context(), stale, wholeFleet()))
}

func TestLivenessBlipLeavesOtherRangesAsleep(t *testing.T) {
	c := startCluster(t, setup{splitBytes: 64 << 10})
	f := c.fill(3)
	c.stillFor(settleTime)
	const passing = `"passing the lead" range=`
	passes := func(spans []span) (counts []int) {
		for _, s := range spans {
			// A leader that ends a move for balance by giving up its own copy passes the lead too.
			yielding := fmt.Sprintf(`"making a witness" range=%s why="a keeper is spare" on=%s`, s.id, s.leader)
			counts = append(counts, c.logged(passing+s.id+" why=balance")+c.logged(yielding))
		}
		return counts
	}
	before := c.ranges()
	passedBefore := passes(before)
	check(t, expect(len(before) >= 48, "only %d ranges", len(before)))
	blipping := before[0].leader
	blipping.pause()
	c.awaitSilent(blipping)
	// Only a pass for balance that began before the blip was noticed is excused.
	passed := passes(before)
	eventually(t, "its ranges to have new leaders", func() error {
		return expect(!slices.ContainsFunc(c.ranges(), func(s span) bool { return s.leader == nil || s.leader == blipping }), "some have none")
	})
	excused := 0
	for i, s := range c.ranges() {
		if before[i].leader != blipping && s.leader != before[i].leader {
			check(t, expect(passed[i] > passedBefore[i], "range %s changed its leader", s.id))
			excused++
		}
	}
	check(t, expect(excused <= len(before)/10, "%d ranges changed their leaders", excused))
	blipping.resume()
	c.settle()
	// Back at rest, no range writes anything.
	syncs := func(n *node) float64 { return n.metric("meterline_log_sync_seconds_count") }
	eventually(t, "the disks to fall silent", func() error {
		count := c.total(syncs)
		time.Sleep(time.Second)
		return expect(c.total(syncs) == count, "they still sync")
	})
	f.verify()
}

// Nodes restart again and again while the others survey them, and two come back empty each time.
func TestRecoveryCountsNoReplyFromANodeThatHasSinceRestarted(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	f.outage.Store(true)
	for round := range 3 {
		order := slices.Concat(c.nodes[round:], c.nodes[:round])
		flaky, last := order[:2], order[4]
		kill(c.nodes...)
		start(order[:4]...)
		c.awaitProblem("recovery needs an answer from " + last.name)
		destroy(flaky...)
		last.start()
		start(flaky...)
		f.progress()
		f.verify()
		c.awaitHealthy()
	}
	f.finish()
}

package tests

import (
	bin "encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/client"
)

// sliceWidth returns that of a node's tiled files, or 0 if it has none.
func (n *node) sliceWidth() (width time.Duration) {
	for path := range n.segments() {
		if b, _ := os.ReadFile(path); len(b) > 48 && string(b[len(b)-16:len(b)-8]) == "MTRLSEG\n" {
			width = max(width, time.Duration(bin.LittleEndian.Uint64(b[len(b)-24:])))
		}
	}
	return width
}

// keepersByOrder waits until the one range of points has a running keeper by series, one by time and one in tiles.
func (c *cluster) keepersByOrder() (keepers []*node) {
	eventually(c.t, "a keeper in each order", func() error {
		keepers = slices.DeleteFunc(c.ranges()[0].keepers, func(n *node) bool { return !n.running() || len(n.segments()) == 0 })
		slices.SortFunc(keepers, func(a, b *node) int { return int(a.sliceWidth() - b.sliceWidth()) })
		var widths []time.Duration
		for _, n := range keepers {
			widths = append(widths, n.sliceWidth())
		}
		return expect(slices.Equal(widths, []time.Duration{0, time.Hour, 6 * time.Hour}), "%v have slices of %v", keepers, widths)
	})
	return keepers
}

// The archive was written by release 0.1.0. Meters 0 to 9 of feeder 1 have six days of readings, and one more a month later.
const agedStart, agedMeters, agedSlots = 1767225600, 10, 6 * 8640

// verifyAged reads some slots of one meter, or with -1 of the feeder, and returns the node that served them.
func (c *cluster) verifyAged(meter int, from, to int64) *node {
	c.t.Helper()
	at := func(slot int64) time.Time { return time.Unix(agedStart+10*slot, 0) }
	q, meters := client.Query{Feeders: []client.FeederSpan{{First: "1", Last: "1"}}, From: at(from), To: at(to)}, int64(agedMeters)
	if meter >= 0 {
		q.Meters, meters = []string{strconv.Itoa(meter)}, 1
	}
	rows, seen := c.connect(c.running()...).Query(c.t.Context(), q), int64(0)
	for rows.Next() {
		run := rows.Columns()
		for i, value := range run.Values {
			m, slot := int64(max(meter, 0))+seen/(to-from), from+seen%(to-from)
			if seen++; run.Meter != strconv.FormatInt(m, 10) || run.Times[i] != at(slot).UnixNano() || value != float64(m+slot/100) {
				c.t.Fatalf("point %d is %v of meter %s at %d", seen, value, run.Meter, run.Times[i])
			}
		}
	}
	check(c.t, rows.Err())
	check(c.t, expect(seen == meters*(to-from), "got %d points", seen))
	visits := rows.Explain().Visits
	return c.named(visits[len(visits)-1].Node)
}

func TestOldHistoryMovesToThreeOrdersAndOutlivesEachKeeper(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{nodes: 6, prepare: unzip(filepath.Join("testdata", "aged", "0.1.0.zip"))})
	c.awaitHealthy()
	c.verifyAged(-1, 0, agedSlots)
	keepers := c.keepersByOrder()
	bySeries, byTime, inTiles := keepers[0], keepers[1], keepers[2]
	servedBy := func(want *node, meter int, from, to int64) {
		t.Helper()
		// On a busy machine a second keeper may win the race.
		eventually(t, "the keeper that suits the query", func() error {
			got := c.verifyAged(meter, from, to)
			return expect(got == want, "%s served it, and not %s", got, want)
		})
	}
	servedBy(bySeries, 7, 0, agedSlots)
	servedBy(byTime, -1, 10_000, 10_360)

	kill(bySeries, byTime)
	servedBy(inTiles, 7, 0, agedSlots)
	servedBy(inTiles, -1, 10_000, 10_360)
	start(bySeries, byTime)
	c.awaitHealthy()

	check(t, c.command("balance", "pause").is(0)) // or the balancer may move another keeper too
	destroy(byTime)
	check(t, c.command("node", "forget", byTime.name).is(0))
	after := c.keepersByOrder()
	check(t, expect(after[0] == bySeries && after[2] == inTiles, "the keepers %v became %v", keepers, after))
	kill(bySeries, inTiles)
	servedBy(after[1], -1, 0, agedSlots)
}

package tests

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster/setting"
)

// stopFirstRange kills three of its seats, and returns a meter of the fleet that can still be written.
func (c *cluster) stopFirstRange(points []span) (meter int) {
	for trio := range trios(c.directory()[0].seats) {
		for _, s := range points {
			// The meters at its bounds may lie in two ranges.
			if meter = meterAt(s.from, -1) + 1; meter < meterAt(s.to, fleetSize) && len(without(s.seats, trio...)) >= 3 {
				kill(slices.Clone(trio)...)
				return meter
			}
		}
	}
	c.t.Fatalf("every range would stop with the first: %v", layoutOf(points))
	return 0
}

func TestAGatewayThatMissedAChangeFollowsItWhileTheFirstRangeIsDown(t *testing.T) {
	c := startCluster(t, setup{nodes: 8, splitBytes: smallRanges})
	c.fill(2)
	points := c.hold()
	check(t, c.command("buckets", "set", "raw", "staging").is(0))
	g := c.startGateway(c.nodes[0])
	eventually(t, "a write", func() error { return g.postTo("staging", lineForEveryMeter()).is(http.StatusNoContent) })

	g.pause()
	check(t, c.command("buckets", "set", "raw").is(0))
	check(t, c.command("declare", "ignored-tags", "firmware").is(0))
	followBy := time.Now().Add(setting.MaxAge)
	meter := c.stopFirstRange(points)
	time.Sleep(time.Until(followBy))
	g.resume()

	line := func(tags string, value int) string {
		return fmt.Sprintf("other,feeder=%d,meter=%d%s kw=%d %d\n", meter/metersPerFeeder, meter, tags, value, epoch)
	}
	for _, n := range []*node{g, c.running()[0]} {
		eventually(t, "a write to "+n.name, func() error { return n.postTo("raw", line(",firmware=7", 2)).is(http.StatusNoContent) })
		check(t, n.postTo("staging", line("", 999)).is(http.StatusServiceUnavailable))
	}
	start(without(c.nodes, c.running()...)...)
	c.awaitHealthy()
	c.wantText(fmt.Sprintf("query --meter %d --channel other.kw --format csv", meter),
		fmt.Sprintf("feeder,meter,channel,time,value\n%d,%d,other.kw,2026-01-01T00:00:00Z,2\n", meter/metersPerFeeder, meter))
}

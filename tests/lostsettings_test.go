package tests

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// loseSettings has the settings made while two seats of their range are down, and then loses the other three.
func (c *cluster) loseSettings(restartAll bool) {
	t := c.t
	c.settle()
	survivors := without(c.directory()[0].seats, c.directory()[0].keepers...)
	lost := without(c.directory()[0].seats, survivors...)
	kill(survivors...)
	eventually(t, "the retention", func() error { return c.command("retention", "36500d", "--yes").is(0) })
	check(t, c.command("buckets", "set", "raw").is(0))
	if !restartAll {
		bystander := c.add()
		eventually(t, "a write", func() error { return bystander.postTo("raw", copyLines("1", "9@0=1")).is(http.StatusNoContent) })
	}
	destroy(lost...)
	start(append(lost, survivors...)...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name).is(0))
	check(t, c.command("loss", "resent", "--all").is(0))
}

func TestLostSettingsNeverPassForUnset(t *testing.T) {
	c := startCluster(t, setup{})
	c.loseSettings(true)
	check(t, c.command("retention").is(0, "unknown"))
	check(t, c.nodes[0].get("/v1/retention").is(http.StatusOK, "unknown"))
	check(t, c.nodes[0].postTo("staging", copyLines("1", "9@0=2")).is(http.StatusServiceUnavailable, "buckets set"))
	check(t, c.command("retention", "off").is(0, "retention: off"))
}

func TestNodesBringBackTheBucketsThatALossTook(t *testing.T) {
	c := startCluster(t, setup{})
	c.loseSettings(false)
	check(t, c.nodes[0].postTo("staging", copyLines("1", "9@0=2")).is(http.StatusServiceUnavailable, "raw"))
	eventually(t, "a write", func() error { return c.nodes[0].postTo("raw", copyLines("1", "9@0=2")).is(http.StatusNoContent) })
}

// loseFirstRangeAlone sets a retention, destroys the keepers of the settings, and spares some range of points. meanwhile runs just before, and gets them and their range's other seats.
func loseFirstRangeAlone(t *testing.T, meanwhile func(c *cluster, lost, survivors []*node)) *cluster {
	c := startCluster(t, setup{nodes: 9, splitBytes: smallRanges})
	c.fill(2)
	check(t, c.command("retention", "36500d", "--yes").is(0))
	var points []span
	var root span
	// settle looks only at ranges of points. In the middle of a move, the first has a sixth seat or a fourth keeper.
	eventually(t, "the first range to settle", func() error {
		before := layoutOf(c.directory()[:1])
		points, root = c.settle(), c.directory()[0]
		return expect(len(root.seats) == 5 && len(root.keepers) == 3 && slices.Equal(before, layoutOf([]span{root})), "it was %v", before)
	})
	survivors := without(root.seats, root.keepers...)
	lost := without(root.seats, survivors...)
	check(t, expect(slices.ContainsFunc(points, func(r span) bool { return len(without(r.seats, lost...)) > 2 }), "every range would lose its majority"))
	meanwhile(c, lost, survivors)
	destroy(lost...)
	start(without(c.nodes, c.running()...)...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name, lost[1].name, lost[2].name).is(0))
	return c
}

func TestARangeThatLostNothingBringsBackARetentionThatIsOff(t *testing.T) {
	c := loseFirstRangeAlone(t, func(c *cluster, _, survivors []*node) {
		kill(survivors...)
		eventually(t, "the retention", func() error { return c.command("retention", "off").is(0) })
	})
	check(t, c.command("retention").is(0, "retention: off"))
}

func TestARangeThatMissedAChangeBringsBackNoOldRetention(t *testing.T) {
	c := loseFirstRangeAlone(t, func(c *cluster, lost, _ []*node) {
		kill(without(c.nodes, lost...)...)
		eventually(t, "the retention", func() error {
			return c.command("retention", "off", "--timeout", "2s").is(1, "the retention is set")
		})
	})
	check(t, c.command("retention").is(0, "unknown"))
}

// The order is given, as by a command that is then interrupted, and so nothing mends the settings.
func TestResentAfterAnInterruptedLossRevivesNoOldRetention(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.command("retention", "36500d", "--yes").is(0))
	lost, survivors := c.nodes[:3], c.nodes[3:]
	c.settle()
	kill(survivors...)
	eventually(t, "the retention", func() error { return c.command("retention", "off").is(0) })
	destroy(lost...)
	start(c.nodes...)
	c.awaitProblem("--accept-loss")
	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	order, err := (&protocol.ForgetRequest{AcceptLoss: true, Seats: []protocol.ForgottenSeat{{Range: 1}, {Range: 2}}}).MarshalMsg(nil)
	check(t, err)
	eventually(t, "the loss to be marked", func() error {
		for _, n := range c.nodes {
			if stream, err := pool.Call(t.Context(), n.addr, protocol.MethodForget, order); err == nil {
				_, _ = stream.Recv() // the status shows whether it was taken
				stream.Close()
			}
		}
		return c.command("status").is(0, "PARTIAL", "0 under-replicated, 0 unavailable")
	})
	check(t, c.command("loss", "resent", "--all").is(0))
	check(t, c.command("retention").is(0, "unknown"))
}

// An earlier release left a cluster so, when a loss took the setting and spared a range of points.
func TestARetentionThatOnlyRangesHoldIsGivenUp(t *testing.T) {
	c := startCluster(t, setup{})
	held := client.Retention{Period: time.Minute, Version: time.Now().UnixNano()}
	eventually(t, "the period to be given up", func() error {
		_, _ = c.db.ExpireEmptyFeeder(t.Context(), held, held.Version) // it fails once the range goes by a later one
		return c.command("retention").is(0, "unknown")
	})
	eventually(t, "an old reading", func() error { return c.nodes[0].post("p,feeder=2,meter=20 kw=1 157766400").is(http.StatusNoContent) })
}

package tests

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestNewNodeTakesItsShareGivenOneAddress(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(4).live(1)
	// The second knows only the first, which is itself still joining.
	newcomers := []*node{c.add(), c.add()}
	eventually(t, "the new nodes to keep their share", func() error {
		spans := c.ranges()
		share := 3 * len(spans) / len(c.nodes)
		short := slices.ContainsFunc(newcomers, func(n *node) bool { return 2*len(keptBy(spans, n)) < share })
		return expect(!short, "%v", layoutOf(spans))
	})
	f.progress()
	f.verifyCopy(newcomers[1])
}

func TestLargerDisksKeepMore(t *testing.T) {
	large := []string{"n6", "n7"}
	c := startCluster(t, setup{nodes: 8, splitBytes: 2 * smallRanges, faultyDisks: true, prepare: func(n *node) {
		if n.setDiskSize(1 << 30); slices.Contains(large, n.name) {
			n.setDiskSize(2 << 30)
		}
	}})
	f := c.fill(16)
	kept := func(n *node) float64 { return n.metric("meterline_kept_bytes") }
	eventually(t, "disks of twice the size to keep half as much again", func() error {
		first, second := kept(c.named(large[0])), kept(c.named(large[1]))
		usual := (c.total(kept) - first - second) / 6
		return expect(min(first, second) > 1.5*usual, "they keep %.0f and %.0f bytes, and the others %.0f", first, second, usual)
	})
	f.verify()
}

func TestRestartedNodeFindsPeersWhenItsSeedsAreGone(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	seed := c.nodes[4]
	late := c.add()
	late.awaitMetric("meterline_keeper_seats", positive)
	c.retire(seed)
	kill(late)
	c.awaitSilent(late)
	late.start()
	c.awaitHealthy()
	check(t, f.read(t.Context(), c.connect(late), wholeFleet()))
	f.finish()
}

func TestNodeOfAnotherClusterIsTurnedAway(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1)
	other := newCluster(t, setup{prepare: func(n *node) { n.name = "other-" + n.name }}).found()
	stranger := other.nodes[0]
	check(t, stranger.post("power,feeder=0,meter=foreign kw=1 1767225600").is(http.StatusNoContent))
	kill(other.nodes...)
	stranger.join = addrs(c.nodes)
	stranger.start()
	eventually(t, "both sides to say why", func() error {
		const why = "another cluster"
		told := slices.ContainsFunc(c.nodes, func(n *node) bool { return strings.Contains(n.logged(), why) })
		return expect(told && strings.Contains(stranger.logged(), why), "the stranger logged %s", stranger.logged())
	})
	throughout(t, settleTime, c.healthy)
	check(t, stranger.get("/v1/points?feeder=0").is(http.StatusServiceUnavailable))
	f.verify()
}

func TestSeedsThatAreNotFoundersFindTheCluster(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t, dir: t.TempDir()}
	t.Cleanup(c.stop)
	for range 7 {
		c.newNode()
	}
	// The founders are the first five by name.
	seeds := c.nodes[5:]
	for _, n := range c.nodes {
		n.join = addrs(seeds)
		n.start()
	}
	time.Sleep(settleTime) // for all to meet
	check(t, meterline(t, "init", "--addr", c.nodes[0].addr).is(0, "founded"))
	c.awaitHealthy()
	for _, n := range seeds {
		check(t, expect(n.metric("meterline_seats") == 0, "%s is a founder", n))
		check(t, n.post("power,feeder=1,meter=1 kw=1 1767225600").is(http.StatusNoContent))
	}
}

func TestInitWaitsForFiveNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{nodes: 4})
	c.nodes[0].awaitMetric("meterline_partners", func(n float64) bool { return n == 3 })
	c.nodes[0].awaitLogged("has no cluster yet")
	check(t, c.command("init", "--timeout", "2s").is(1, "4 of the 5"))
	check(t, c.nodes[0].get("/health").is(http.StatusServiceUnavailable))
	check(t, c.nodes[0].post("power,meter=1 kw=1 1767225600").is(http.StatusServiceUnavailable, "meterline init"))
	c.add()
	check(t, c.command("init").is(0, "founded"))
	check(t, c.command("status").is(0))
	c.awaitHealthy()
	c.fill(1).verify()
}

func TestSecondInitFoundsNothing(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1)
	check(t, c.command("init").is(1, "already belongs"))

	// Nor through an emptied node, or five new ones, that can reach the cluster.
	emptied := c.nodes[0]
	kill(emptied)
	check(t, os.RemoveAll(emptied.dir))
	emptied.start()
	check(t, meterline(t, "init", "--addr", emptied.addr).is(1, "already belongs"))
	var newcomers []*node
	for range 5 {
		newcomers = append(newcomers, c.newNode())
	}
	for _, n := range newcomers {
		n.join = append(addrs(newcomers), c.nodes[1].addr)
		n.start()
	}
	check(t, meterline(t, "init", "--addr", newcomers[0].addr).is(1, "already belongs"))
	c.awaitHealthy()
	f.verify()
}

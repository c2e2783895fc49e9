package tests

import (
	"cmp"
	"fmt"
	"os"
	"testing"

	"meterline/internal/lab/knownbug"
)

func (c *cluster) shutDown() {
	check(c.t, c.command("shutdown").is(0, fmt.Sprintf("stopped %d nodes", len(c.nodes))))
	for _, n := range c.nodes {
		n.awaitLogged("the cluster is shut down")
		n.awaitExit()
	}
}

func (n *node) awaitExit() {
	eventually(n.t, n.name+" to exit", func() error { return expect(n.program.Failure() != nil, "it runs") })
	n.program = nil
}

func TestAfterAShutdownTheClusterStartsWithAMachineMissing(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	f.outage.Store(true)
	c.shutDown()
	start(c.nodes[1:]...)
	f.finish()
}

// failADisk returns the node, which leads a range of points.
func (c *cluster) failADisk() *node {
	c.fill(1)
	faulty := c.settle()[0].leader
	check(c.t, os.Rename(faulty.dir, faulty.dir+".moved"))
	faulty.awaitMetric("meterline_disk_failures_total", positive)
	return faulty
}

func TestAShutdownStopsANodeWithAFailedDisk(t *testing.T) {
	c := startCluster(t, setup{nodes: 6})
	c.awaitProblem("DEGRADED", c.failADisk().name)
	c.shutDown()
}

// The sixth node takes its seats. So soon after, the command still finds it now and then.
func TestKnownBugAShutdownPassesOverAFailedNodeThatHasBeenReplaced(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, flags: []string{"--repair-after", "2s"}})
	faulty := c.failADisk()
	others := without(c.nodes, faulty)
	eventually(t, "its seats to be replaced", func() error {
		s, err := c.status(others[0])
		return cmp.Or(err, expect(s.Nodes == len(others) && s.RangesUnderReplicated+s.RangesUnavailable == 0, "the status is %+v", s))
	})
	done := c.command("shutdown")
	check(t, done.is(0))
	for _, n := range others {
		n.awaitExit()
	}
	symptom := done.is(0, "stopped 6 nodes")
	if symptom == nil {
		faulty.awaitExit()
	}
	knownbug.MayShow(t, symptom)
}

func TestAShutdownNamesAFrozenNode(t *testing.T) {
	c := startCluster(t, setup{})
	frozen := c.nodes[4]
	frozen.pause()
	c.awaitSilent(frozen)
	check(t, c.command("shutdown").is(0, "stopped 4 nodes", "no answer came from "+frozen.name))
	for _, n := range without(c.nodes, frozen) {
		n.awaitExit()
	}
}

func TestNodesThatLingerOutlastAShutdownAndServeNothing(t *testing.T) {
	c := startCluster(t, setup{flags: []string{"--linger"}})
	f := c.fill(1)
	check(t, c.command("shutdown").is(0, "stopped 5 nodes"))
	for _, n := range c.nodes {
		n.awaitLogged("restart this process")
		check(t, n.program.Failure())
		n.terminate()
	}
	start(c.nodes[1:]...)
	f.verify()
}

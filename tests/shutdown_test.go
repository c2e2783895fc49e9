package tests

import (
	"os"
	"testing"
)

func (c *cluster) shutDown() {
	check(c.t, c.command("shutdown").is(0, "stopped 5 nodes"))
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

func TestAShutdownStopsANodeWithAFailedDisk(t *testing.T) {
	c := startCluster(t, setup{})
	c.fill(1)
	faulty := c.settle()[0].leader
	check(t, os.Rename(faulty.dir, faulty.dir+".moved"))
	faulty.awaitMetric("meterline_disk_failures_total", positive)
	c.awaitProblem("DEGRADED", faulty.name)
	c.shutDown()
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

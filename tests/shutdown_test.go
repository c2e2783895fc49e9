package tests

import "testing"

func (c *cluster) shutDown() {
	check(c.t, c.command("shutdown").is(0, "stopped 5 nodes"))
	for _, n := range c.nodes {
		n.awaitLogged("the cluster is shut down")
		eventually(c.t, n.name+" to exit", func() error { return expect(n.program.Failure() != nil, "it runs") })
		n.program = nil
	}
}

func TestAfterAShutdownTheClusterStartsWithAMachineMissing(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	f.outage.Store(true)
	c.shutDown()
	start(c.nodes[1:]...)
	f.finish()
}

package tests

import "testing"

func TestANodeThatIsOutOfQuotaCallsItselfFull(t *testing.T) {
	c := startCluster(t, setup{faultyDisks: true})
	f := c.fill(1).live(1)
	short := c.nodes[len(c.nodes)-1]
	short.setDisk(overQuota)
	short.awaitMetric("meterline_disk_full", positive)
	c.awaitProblem("the disk of " + short.name + " is full")
	f.progress()
	short.setDisk(diskSound)
	short.awaitMetric("meterline_disk_full", zero)
	c.awaitHealthy()
	f.finish()
}

package tests

import (
	"errors"
	"os"
	"testing"

	"meterline/internal/lab/knownbug"
)

func TestKnownBugAShutdownPassesOverANodeWithAFailedDisk(t *testing.T) {
	c := startCluster(t, setup{nodes: 6})
	c.fill(1)
	faulty := c.settle()[0].leader
	check(t, os.Rename(faulty.dir, faulty.dir+".moved"))
	faulty.awaitMetric("meterline_disk_failures_total", positive)
	c.awaitProblem("DEGRADED", faulty.name)
	done := c.command("shutdown")
	for _, n := range without(c.nodes, faulty) {
		eventually(t, n.name+" to exit", func() error { return expect(n.program.Failure() != nil, "it runs") })
		n.program = nil
	}
	var symptom error
	if done.code == 0 && faulty.program.Failure() == nil {
		symptom = errors.New("the command has succeeded, and a node still runs")
	}
	knownbug.Shows(t, symptom)
}

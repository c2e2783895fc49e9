package tests

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
)

func (n *node) awaitReady() {
	n.t.Helper()
	eventually(n.t, n.name+" to be ready", func() error { return n.get("/ready").is(http.StatusOK) })
}

func TestRestartsPacedByReadyStopNoRangeBesideADeadMachine(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	kill(c.nodes[0])
	for _, n := range c.nodes[1:] {
		kill(n) // so that nothing but a leader can clear it
		n.start()
		n.awaitReady()
		f.progress()
	}
	f.finish()
}

func TestTwoCleanRestartsBesideADeadMachineNeedNoOperator(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	c.settle()
	kill(c.nodes[0])
	c.awaitSilent(c.nodes[0])
	f.outage.Store(true)
	restarted := c.nodes[1:3]
	for _, n := range restarted {
		n.terminate()
	}
	check(t, expect(strings.Contains(restarted[1].logged(), "a range is left under three cleared seats"), "the third seat did not wait"))
	start(restarted...)
	for _, n := range restarted {
		n.awaitReady()
	}
	f.finish()
}

func TestSIGTERMWaitsWhileARangeCannotSpareTheNode(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1).live(1)
	last := c.nodes[2]
	last.terminate()
	last.flags = append(last.flags, "--stop-wait", "10m")
	last.start()
	last.awaitReady()
	kill(c.nodes[:2]...)
	last.signal(syscall.SIGTERM)
	eventually(t, "a word on the wait", func() error { return expect(strings.Contains(last.logged(), "waiting to stop"), "none") })
	check(t, last.get("/ready").is(http.StatusServiceUnavailable))
	f.progress()
	check(t, last.program.Failure())
	c.nodes[0].start()
	eventually(t, "a clean exit", func() error {
		err := last.program.Failure()
		return expect(err != nil && strings.Contains(err.Error(), "exited with status 0"), "%v", err)
	})
	last.terminate()
	f.finish()
}

func TestANodeThatAwaitsItsRangesIsHealthyButNotReady(t *testing.T) {
	c := startCluster(t, setup{})
	kill(c.nodes...)
	start(c.nodes[1:]...)
	c.awaitProblem("recovery needs an answer from")
	check(t, c.nodes[1].get("/health").is(http.StatusOK))
	check(t, c.nodes[1].get("/ready").is(http.StatusServiceUnavailable, "not all cleared"))
	c.nodes[0].start()
	c.nodes[1].awaitReady()
}

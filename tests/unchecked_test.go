package tests

import (
	"errors"
	"testing"
)

func TestUncheckedFilesAreNoMissingCopyButAreWaitedFor(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	c.fill(2)
	checking := c.busiest(c.settle())
	c.hold()
	kill(checking)
	usual := checking.flags
	checking.flags = append(checking.flags, "--repair-rate", "1KiB") // so that the check outlasts the test
	start(checking)
	eventually(t, "only the check to be left", func() error {
		s, err := c.db.Status(t.Context())
		return errors.Join(err, expect(s.OnlyChecking && s.RangesUnchecked > 0 && s.RangesUnderReplicated == 0, "the status is %+v", s),
			c.command("status").is(0, "healthy, and checking files"))
	})
	checking.awaitMetric("meterline_unchecked_seats", positive)

	other := without(c.nodes, checking)[0]
	refused := make(chan outcome)
	for _, names := range [][]string{nil, {other.name, checking.name}} {
		go func() { refused <- c.command(append([]string{"status", "--wait", "--timeout", "13s"}, names...)...) }()
	}
	passed, first, second := c.command("status", "--wait", other.name), <-refused, <-refused
	check(t, errors.Join(passed.is(0), first.is(1, "being checked for damage"), second.is(1, "being checked for damage")))

	kill(checking, other)
	checking.flags = usual
	start(checking)
	check(t, c.command("status", "--wait", checking.name).is(0, "DEGRADED"))
}

func TestNoCheckOfTheFilesFollowsAPlannedStop(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2)
	restarted := c.busiest(c.settle())
	c.hold()
	restarted.terminate()
	restarted.flags = append(restarted.flags, "--repair-rate", "1KiB") // at which a check would outlast the test
	start(restarted)
	check(t, c.command("status", "--wait", restarted.name).is(0))
	f.verifyCopy(restarted)
}

package tests

import (
	"cmp"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

func TestLossOfAllFiveSeatsCanBeAccepted(t *testing.T) {
	c := startCluster(t, setup{nodes: 9, splitBytes: smallRanges})
	c.fill(2)
	c.hold()
	lost := c.directory()[0].seats
	destroy(lost...)
	for _, n := range lost {
		n.join = addrs(c.nodes) // the lost may be the very five that it named
	}
	start(lost...)
	forget := []string{"node", "forget", "--accept-loss"}
	for _, n := range lost {
		forget = append(forget, n.name)
	}
	c.awaitProblem("UNAVAILABLE", "--accept-loss")
	check(t, c.command(forget...).is(0))
	check(t, c.command("query", "--meter", "0").is(1, "meterline loss resent"))
	check(t, c.command("loss", "resent", "--all").is(0, "no range is marked"))
	c.fill(2).verify()
}

func TestLossOfTheFirstRangeCanBeAcceptedAfterAMove(t *testing.T) {
	c := startCluster(t, setup{nodes: 9, splitBytes: smallRanges})
	c.fill(2)
	c.hold()
	lost := c.directory()[0].seats
	unvouched := slices.ContainsFunc(without(c.nodes, lost...), func(n *node) bool { return c.partnersOf(n) < 8 })
	kill(c.nodes...)
	moved := c.copyFolders()
	forget := []string{"node", "forget", "--accept-loss"}
	for i, n := range moved.nodes {
		if slices.Contains(lost, c.nodes[i]) {
			check(t, os.RemoveAll(n.dir))
			forget = append(forget, n.name)
		} else {
			check(t, meterline(t, "node", "separate", "--dir", n.dir, "--as", "moved").is(0))
		}
	}
	start(moved.nodes...)
	moved.awaitProblem("UNAVAILABLE", "nodes            9")
	began := time.Now()
	accepted := moved.command(forget...)
	// It takes all eight other nodes to vouch for a disk, and not every layout makes them its partners.
	if unvouched && accepted.is(1, "too few partners", "--disks-are-current") == nil && time.Since(began) > 8*time.Second {
		accepted = moved.command(append(forget, "--disks-are-current")...)
	}
	check(t, accepted.is(0))
	check(t, moved.command("query", "--meter", "0").is(1, "meterline loss resent"))
	check(t, moved.command("loss", "resent", "--all").is(0, "no range is marked"))
	moved.fill(2).verify()
}

// partnersOf counts the other nodes that share a range with one.
func (c *cluster) partnersOf(n *node) int {
	all := slices.Concat(c.allRanges())
	return len(slices.DeleteFunc(without(c.nodes, n), func(other *node) bool {
		return !slices.ContainsFunc(all, func(s span) bool { return slices.Contains(s.seats, n) && slices.Contains(s.seats, other) })
	}))
}

// Only nodes with no seat are left, so no range can found the others again.
func TestLossOfEveryRangeCanBeAccepted(t *testing.T) {
	c := startCluster(t, setup{faultyDisks: true})
	check(t, c.nodes[0].post(copyLines("1", "9@0=1")).is(http.StatusNoContent))
	c.settle()
	lost, spare := slices.Clone(c.nodes), c.newNode()
	spare.join = addrs(lost[4:])
	spare.setDisk(diskHasReserve) // so that balancing gives it no seat
	spare.start()
	spare.awaitMetric("meterline_ready", positive)
	for _, n := range c.nodes {
		eventually(t, n.name+" to see all six", func() error {
			s, err := c.status(n)
			return cmp.Or(err, expect(s.Nodes == 6 && s.Ranges > 0, "it reports %+v", s))
		})
	}
	destroy(lost...)
	spare.setDisk(diskSound)
	for _, n := range lost {
		n.join = []string{spare.addr}
	}
	start(lost...)
	forget := []string{"node", "forget", "--accept-loss"}
	for _, n := range lost {
		forget = append(forget, n.name)
		n.awaitMetric("meterline_ready", positive)
	}
	check(t, c.command(forget...).is(0))
	check(t, c.command("query", "--meter", "1").is(1, "meterline loss resent"))
	check(t, c.command("loss", "resent", "--all").is(0, "no range is marked"))
	c.wantCopies("1", "")
	c.awaitHealthy()
	c.fill(2).verify()
}

// killFirstRange kills all the seats of the first range of points.
func (c *cluster) killFirstRange() span {
	r := c.hold()[0]
	kill(r.seats...)
	began := time.Now()
	lost := func(problem string) bool {
		return strings.HasPrefix(problem, "range "+r.id+" ") && strings.Contains(problem, "none of its seats answers")
	}
	eventually(c.t, "status to call the range lost", func() error {
		status, err := c.status(c.running()[0])
		return cmp.Or(err, expect(slices.ContainsFunc(status.Problems, lost), "it reports %+v", status))
	})
	check(c.t, expect(time.Since(began) < 15*time.Second, "status took %v to call the range lost", time.Since(began)))
	return r
}

// Five machines that are only switched off could later serve their range among themselves, and so it is not given up.
//
//stage:deadlines
func TestFiveSilentMachinesLoseNoWriteThatTheyLaterTakeAlone(t *testing.T) {
	c := startCluster(t, setup{nodes: 12, splitBytes: smallRanges})
	c.fill(2)
	r := c.killFirstRange()
	rest := without(c.nodes, r.seats...)
	forget := []string{"node", "forget", "--accept-loss", "--timeout", "20s"}
	for _, n := range r.seats {
		forget = append(forget, n.name)
	}
	refusal := c.command(forget...).is(1, "cannot be given up", "empty folders")

	kill(rest...)
	start(r.seats...)
	five := c.connect(r.seats...)
	eventually(t, "a write to the five", func() error {
		return five.Write(t.Context(), []client.Point{{Feeder: "0", Meter: "0", Channel: "late", Time: slotTime(0), Value: 4711}})
	})
	start(rest...)
	c.awaitHealthy()
	// If the five had most seats of another range too, such as the directory's, its loss may have been accepted.
	check(t, c.command("loss", "resent", "--all").is(0))
	check(t, c.command("query", "--feeder", "0", "--channel", "late").is(0, " 4711\n"))
	check(t, c.command("query", "--meter", "0", "--channel", "late").is(0, " 4711\n"))
	check(t, refusal)
}

func TestDeleteByMeterWorksWhileALossIsMarked(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.nodes[0].post(copyLines("1", "9@0=1")+"\n"+copyLines("2", "9@0=2")).is(http.StatusNoContent))
	lost := without(c.nodes, c.settle()[0].keepers[:2]...)
	destroy(lost...)
	start(lost...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name).is(0))
	check(t, c.command("delete", "--meter", "1", "--yes").is(0))
	check(t, c.command("loss", "resent", "--all").is(0))
	c.wantCopies("1", "")
	c.wantCopies("2", "9@0=2")
}

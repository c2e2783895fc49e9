package tests

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"meterline/client"
)

// retire does as an operator would: waits for `node leave`, and throws the machine away.
func (c *cluster) retire(n *node) outcome {
	c.t.Helper()
	c.awaitHealthy()
	left := c.command("node", "leave", n.name)
	check(c.t, left.is(0, "safe to switch off"))
	destroy(n)
	return left
}

func TestLeaveHandsOverEverySeat(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, splitBytes: smallRanges})
	f := c.fill(2)
	leaver := c.busiest(c.settle())
	f.live(1)
	check(t, c.retire(leaver).is(0, "to hand over"))
	for _, s := range c.ranges() {
		check(t, expect(!slices.Contains(s.seats, leaver), "range %s still has a seat on %s", s.id, leaver))
	}
	// "Safe" means that two more machines can be lost straight away.
	destroy(c.running()[:2]...)
	f.finish()
}

func TestLeaveIsRefusedWithNoSpareNode(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1).live(1)
	check(t, c.command("node", "leave", "n0", "--timeout", "10s").is(1, "five other nodes"))
	check(t, c.command("node", "leave", "nobody", "--timeout", "10s").is(1, "nobody"))
	f.finish()
}

func TestOneOfTwoLeavesAtOnceIsRefused(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, splitBytes: smallRanges})
	f := c.fill(2).live(1)
	c.settle()
	outcomes := make(chan outcome)
	for _, n := range c.nodes[4:] {
		go func() { outcomes <- c.command("node", "leave", n.name) }()
	}
	left, refused := <-outcomes, <-outcomes
	if left.code != 0 {
		left, refused = refused, left
	}
	check(t, left.is(0, "safe to switch off"))
	check(t, refused.is(1, "five other nodes that are staying", "to cancel its leave"))
	f.finish()
}

func TestACancelEndsALeaveThatIsBeingWatched(t *testing.T) {
	c := startCluster(t, setup{nodes: 6})
	c.awaitHealthy()
	nodes, err := c.db.Nodes(t.Context())
	check(t, err)
	leaver := slices.MaxFunc(nodes, func(a, b client.NodeStatus) int { return a.Seats - b.Seats }).Node
	cancelled := false
	err = c.db.Drain(t.Context(), leaver, func(p client.LeaveProgress) {
		if !cancelled && !p.Done {
			check(t, c.db.Stay(t.Context(), leaver))
			cancelled = true
		}
	})
	check(t, expect(cancelled, "the leave ended before it could be cancelled: %v", err))
	check(t, expect(errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), "cancelled"), "the leave of %s ended with %v", leaver.Name, err))
}

func TestAZoneStaysDrainedThroughRestartsUntilThatIsCancelled(t *testing.T) {
	c := startCluster(t, setup{nodes: 8, zones: 4, splitBytes: smallRanges})
	f := c.fill(2).live(1)
	zone := []*node{c.nodes[3], c.nodes[7]}
	c.awaitHealthy()
	check(t, c.command("node", "leave", "--zone", "nowhere").is(1, `no node is in zone "nowhere"`))
	check(t, c.command("node", "leave", "n0", "nobody").is(1, "nobody"))
	check(t, c.command("node", "leave", "--zone", c.zoneOf(zone[0])).is(0, "n3, n7 have handed everything over"))

	kill(zone...)
	start(zone...)
	f.progress()
	eventually(t, "the zone to be listed as leaving, and no other node", func() error {
		nodes, err := c.db.Nodes(t.Context())
		drained := slices.DeleteFunc(nodes, func(n client.NodeStatus) bool { return n.State != client.NodeLeaving })
		return errors.Join(err, expect(len(drained) == 2 && drained[0].Name == "n3" && drained[0].Seats+drained[1].Seats == 0, "these are leaving: %+v", drained))
	})

	check(t, c.command("node", "leave", "--cancel", "n3", "n7").is(0, "may take seats again"))
	kill(zone...)
	start(zone...)
	eventually(t, "the zone to get seats", func() error {
		return expect(zone[0].metric("meterline_seats")+zone[1].metric("meterline_seats") > 0, "it has none")
	})
	f.finish()
}

func (c *cluster) zoneOf(n *node) string {
	c.t.Helper()
	nodes, err := c.db.Nodes(c.t.Context())
	check(c.t, err)
	return nodes[slices.IndexFunc(nodes, func(listed client.NodeStatus) bool { return listed.Name == n.name })].Zone
}

func TestSIGTERMHandsOverLeadershipFirst(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2)
	leader := c.settle()[0].leader
	f.live(1)

	// An election follows quickly on any exit, so catch the handover while the process still runs.
	leadersLost := func() (sum float64) {
		for _, n := range c.nodes {
			if n != leader {
				sum += n.metric("meterline_leaders_lost_total")
			}
		}
		return sum
	}
	held, lost := holdRequestOpen(t, leader), leadersLost()
	leader.signal(syscall.SIGTERM)
	eventually(t, "other nodes to lead", func() error {
		check(t, leader.program.Failure())
		led := slices.ContainsFunc(c.ranges(), func(s span) bool { return s.leader == leader || s.leader == nil })
		return expect(!led, "%s still leads", leader)
	})
	check(t, leader.program.Failure())
	// It also runs for a moment after it has cut that request short and stopped its seats.
	check(t, held.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := held.Read(make([]byte, 1))
	check(t, expect(errors.Is(err, os.ErrDeadlineExceeded) || leadersLost() == lost, "the lead passed only by an election"))
	held.Close()
	eventually(t, "a clean exit", func() error {
		err := leader.program.Failure()
		return expect(err != nil && strings.Contains(err.Error(), "exited with status 0"), "%v", err)
	})
	leader.terminate()
	f.finish()
}

func TestReplacingEveryNodeChangesNoAnswer(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	for _, old := range c.running() {
		c.add()
		c.retire(old)
		f.verify()
	}
	c.awaitHealthy()
	f.finish()
}

func TestRetiringNodeKeepsItsCopyWhenTheTargetDies(t *testing.T) {
	c := startCluster(t, setup{splitBytes: megabyte / 2})
	f := c.fill(5)
	c.stillFor(settleTime)
	spans := c.hold()
	leaver, directoryWas := c.busiest(spans), c.directory()[0]
	// Slow every node down, so that no copy is finished, by the target or by a stand-in.
	for _, n := range c.nodes {
		n.flags = append(n.flags, "--repair-rate", "1KiB")
	}
	kill(c.nodes...)
	start(c.nodes...)
	// At that rate the check of the files never ends. It hides only a seat that is catching up, which /ready shows.
	for _, n := range c.nodes {
		eventually(t, "every seat to be back", func() error {
			s, err := c.status(n)
			other := slices.ContainsFunc(s.Problems, func(p string) bool { return !strings.Contains(p, "being checked for damage") })
			return errors.Join(err, n.get("/ready").is(http.StatusOK),
				expect(s.Nodes == len(c.nodes) && s.Ranges > 0 && s.RangesUnavailable+len(s.SilentNodes) == 0 && !other, "%s reports %+v", n, s))
		})
	}
	target := c.add("--repair-rate", "1KiB")
	eventually(t, "the target to join", func() error { return c.command("status", "--json").is(0, `"nodes": 6`) })
	leave := []string{"node", "leave", leaver.name, "--timeout", "3s"}
	check(t, c.command(leave...).is(1, "still needed"))
	target.awaitMetric("meterline_repair_bytes_total", positive)

	destroy(target)
	c.awaitSilent(target)
	check(t, c.command(leave...).is(1, "still needed"))
	target.start()
	eventually(t, "the target to vote again", func() error { return c.command("status", "--json").is(0, `"silent_nodes": []`) })

	target.awaitMetric("meterline_seats", positive)

	// With the two other keepers of a range gone, only the retiring node can answer for it.
	// The tiny directory may have been handed over to a node that is still copying, so one of its old keepers is spared.
	steady := slices.DeleteFunc(c.directory()[0].keepers, func(n *node) bool { return !slices.Contains(directoryWas.keepers, n) })
	kept := keptBy(spans, leaver)
	at := slices.IndexFunc(kept, func(s span) bool { return len(without(steady, without(s.keepers, leaver)...)) > 0 })
	check(t, expect(at >= 0, "all that %s keeps has the directory's other keepers, %v", leaver, steady))
	kill(without(kept[at].keepers, leaver)...)
	f.verify()
}

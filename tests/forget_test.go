package tests

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"testing"
)

func TestForgetReplacesALostNodeAtOnce(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, splitBytes: smallRanges})
	f := c.fill(2).live(1)
	lost := c.busiest(c.ranges()) // with few ranges, some node may have no seat
	check(t, c.command("node", "forget", lost.name).is(1, "is running", "node leave"))
	check(t, c.command("node", "forget", "nobody").is(1, "nobody"))
	kill(lost)
	c.awaitProblem("DEGRADED", "meterline node forget "+lost.name)
	check(t, c.command("node", "forget", lost.name).is(0))
	c.awaitHealthy()
	f.progress()

	// The operator was wrong, and it comes back with its old disk.
	lost.start()
	c.awaitHealthy()
	check(t, f.read(t.Context(), c.connect(lost), wholeFleet()))
	f.finish()
}

func TestForgettingANodeThatRepairHasReplacedSucceeds(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, flags: []string{"--repair-after", "2s"}})
	c.fill(0)
	first := c.hold()[0]
	for _, lost := range []*node{first.keepers[0], without(first.seats, first.keepers...)[0]} {
		destroy(lost)
		c.add()
		eventually(t, "its seats to be replaced", func() error {
			directory, points := c.allRanges()
			return expect(!slices.ContainsFunc(append(directory, points...), func(s span) bool { return slices.Contains(s.seats, lost) }), "some are not")
		})
		c.settle()
		check(t, c.command("node", "forget", lost.name).is(0, lost.name+" is forgotten"))
		check(t, c.command("node", "forget", lost.name, lost.name+"x").is(1, `"`+lost.name+`x"`, "meterline node list"))
	}
}

func TestBlackoutWaitsForAMissingNodeUntilItIsForgotten(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	f.outage.Store(true)
	lost, rest := c.nodes[:2], c.nodes[2:]
	kill(c.nodes...)
	start(rest...)
	c.awaitProblem("UNAVAILABLE", "recovery needs an answer from", "meterline node forget")
	for _, n := range lost {
		check(t, os.RemoveAll(n.dir))
		check(t, rest[0].get("/v1/points?feeder=0").is(http.StatusServiceUnavailable, n.name, "meterline node forget"))
	}
	check(t, c.command("node", "forget", "--missing").is(1, "--disks-are-current"))
	check(t, c.command("node", "forget", "--missing", "--disks-are-current").is(0, lost[0].name, lost[1].name, "are forgotten"))
	f.finish()
}

//stage:deadlines
func TestThreeLostNodesNeedTheLossAccepted(t *testing.T) {
	t.Parallel()
	for name, emptied := range map[string]bool{"gone for good": false, "back with empty disks": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, setup{splitBytes: smallRanges})
			f := c.fill(2)
			spans := c.hold()
			lost := spans[0].keepers
			destroy(lost...)
			if emptied {
				start(lost...)
			} else {
				for _, n := range lost {
					c.add()
					check(t, c.command("node", "forget", n.name).is(0))
				}
			}
			c.awaitProblem("UNAVAILABLE", "--accept-loss")
			gateway := without(c.running(), lost...)[0]
			check(t, gateway.get("/v1/points?feeder=0").is(http.StatusServiceUnavailable))
			check(t, refusesInTime(gateway, lineForEveryMeter()))

			gone := lost
			if emptied {
				lost, gone = lost[:1], nil // status names one
			}
			for _, n := range lost {
				check(t, c.command("node", "forget", "--accept-loss", n.name).is(0))
			}
			c.awaitHealthy()
			c.release()
			c.requireLossMarked(f)
			kill(c.running()...)
			start(without(c.nodes, gone...)...)
			c.awaitHealthy()
			c.requireLossMarked(f)

			check(t, c.command("loss", "resent").is(2, "--all"))
			check(t, c.command("loss", "resent", "r0").is(1, "r0"))
			check(t, c.command("loss", "resent", "--all").is(0, "no range is marked"))
			for feeder := range feeders {
				s := feederSpan(feeder, feeder)
				gone := slices.ContainsFunc(spans, func(r span) bool {
					return len(without(r.keepers, spans[0].keepers...)) == 0 && meterAt(r.from, 0) <= s.last && s.first <= meterAt(r.to, fleetSize)
				})
				if !gone {
					check(t, f.read(t.Context(), c.db, s))
				}
			}
			// Sending everything again mends the rest, the directory included.
			c.fill(2).verify()
		})
	}
}

// requireLossMarked checks every kind of query after feeder 0 has lost its history.
func (c *cluster) requireLossMarked(f *fleet) {
	t := c.t
	c.awaitProblem("PARTIAL after an accepted loss", "meterline loss resent")
	check(t, c.command("loss", "list").is(0, "points"))
	for _, args := range [][]string{
		{"query", "--feeder", "0"},
		{"query", "--meter", "0"},
		{"query", "--feeder", "0", "--every", "1h"},
		{"query", "--feeder", "0..1", "--every", "1h", "--total"},
		{"query", "--feeder", "0", "--latest"},
		{"list", "meters"},
	} {
		check(t, c.command(args...).is(1, "a loss was accepted", "meterline loss resent"))
		check(t, c.command(append(args, "--partial")...).is(3, "a loss was accepted"))
	}
	check(t, c.running()[0].get("/v1/points?feeder=0").is(http.StatusServiceUnavailable, "meterline loss resent"))
	for _, s := range []selection{wholeFleet(), oneMeter(0), oneMeter(fleetSize - 1)} {
		s.query.Partial = true
		if err := f.read(t.Context(), c.db, s); errors.Is(err, errWrongAnswer) {
			t.Fatal(err)
		}
	}
}

// The directory can be made again once the points are whole, so it needs no word of its own.
func TestTheDirectorysMarkGoesWithTheLastMarkOnPoints(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1)
	c.settle()
	lost := without(c.nodes, c.ranges()[0].keepers[:2]...)
	destroy(lost...)
	start(lost...)
	c.awaitProblem("UNAVAILABLE", "--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name).is(0, "These keys may lack points"))
	losses, err := c.db.Losses(t.Context())
	check(t, err)
	check(t, expect(len(losses) > 1 && losses[0].Directory, "the marks are %+v", losses))
	var ranges []string
	for _, loss := range losses {
		if !loss.Directory {
			ranges = append(ranges, loss.Range)
		}
	}
	check(t, c.command(append([]string{"loss", "resent"}, ranges...)...).is(0, "no range is marked"))
	f.verify()
}

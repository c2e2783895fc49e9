package tests

import (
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
		check(t, c.command("node", "forget", n.name).is(0))
	}
	f.finish()
}

func TestThreeLostNodesNeedTheLossAccepted(t *testing.T) {
	t.Parallel()
	for name, emptied := range map[string]bool{"gone for good": false, "back with empty disks": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, setup{splitBytes: smallRanges})
			f := c.fill(2)
			spans := c.settle()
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

			if emptied {
				lost = lost[:1] // status names one
			}
			for _, n := range lost {
				check(t, c.command("node", "forget", "--accept-loss", n.name).is(0))
			}
			c.awaitHealthy()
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

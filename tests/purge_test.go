package tests

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
)

func TestPurgeDoesNotPassOnTheWordOfANodeWithNoSeat(t *testing.T) {
	c := startCluster(t, setup{})
	customer{c, "u", 1000}.write(0, 4)
	check(t, c.command("delete", "--meter", "u", "--yes").is(0))
	kill(c.nodes[1:]...)
	destroy(c.nodes[0])
	c.nodes[0].start()
	eventually(t, "purge to say that it knows too little", func() error {
		answer := c.command("purge")
		if answer.is(0) == nil {
			t.Fatal("purge passed, though no node with a seat has answered")
		}
		return answer.is(1, "no node with a seat")
	})
}

// replaceFailedKeeper returns a node that runs on a failed disk with the points of meter u, and has no seat left.
func (c *cluster) replaceFailedKeeper() *node {
	t := c.t
	customer{c, "u", 1000}.write(0, 4)
	failing := c.settle()[0].keepers[0]
	failing.setDisk(syncFails)
	failing.awaitMetric("meterline_disk_failures_total", positive)
	c.awaitProblem("DEGRADED", failing.name)
	eventually(t, "the order to be taken", func() error { return c.command("node", "forget", failing.name).is(0) })
	eventually(t, "its seats to be replaced", func() error {
		directory, points := c.allRanges()
		seated := slices.ContainsFunc(append(directory, points...), func(s span) bool { return slices.Contains(s.seats, failing) })
		return expect(!seated, "%s has a seat", failing)
	})
	return failing
}

func (c *cluster) onlyUnpurged(failing *node, why string) error {
	t := c.t
	left, err := c.db.Unpurged(t.Context())
	if err == nil && len(left) == 0 {
		t.Fatalf("purge passed, though %s has the points", failing)
	}
	return cmp.Or(err, expect(len(left) == 1 && left[0].Name == failing.name && strings.Contains(left[0].Where, why), "%+v are left", left))
}

func TestPurgeListsAReplacedNodeWhoseDiskHasFailed(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, faultyDisks: true})
	failing := c.replaceFailedKeeper()
	check(t, c.command("delete", "--meter", "u", "--yes").is(0))
	onlyItIsLeft := func() error { return c.onlyUnpurged(failing, "has failed") }
	eventually(t, "the others to purge", onlyItIsLeft)
	for _, n := range c.nodes {
		if n != failing {
			n.terminate()
			n.start()
		}
	}
	eventually(t, "the others to name it after a restart", onlyItIsLeft)
	kill(failing)
	eventually(t, "purge to ask for its disk", func() error { return c.command("purge").is(1, "meterline node scrap "+failing.name) })
	check(t, c.command("node", "scrap", c.running()[0].name).is(1, "is running"))
	check(t, c.command("node", "scrap", "nobody").is(1, "nobody"))
	check(t, c.command("node", "scrap", failing.name).is(0))
	eventually(t, "purge to pass", func() error { return c.command("purge").is(0) })
}

func TestFilesSetAsideGoOnlyOnceEveryRangeHasBeenWhole(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	c.fill(2)
	kill(c.nodes[1])
	aside := filepath.Join(c.nodes[0].dir, "log", "old.aside")
	check(t, os.WriteFile(aside, []byte("points"), 0o600))
	stays := func() error { _, err := os.Stat(aside); return err }
	throughout(t, 35*time.Second, stays)
	c.nodes[1].start()
	eventually(t, "the file to go", func() error { return expect(stays() != nil, "it is there") })
}

// The others hear of the failure and replace the node between two saves of their hints, and then crash.
func TestPurgeListsAFailedNodeThoughItsPartnersCrashAtOnce(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, faultyDisks: true})
	failing := c.replaceFailedKeeper()
	check(t, c.command("delete", "--meter", "u", "--yes").is(0))
	eventually(t, "the others to purge", func() error { return c.onlyUnpurged(failing, "has failed") })
	others := without(c.nodes, failing)
	kill(others...)
	for _, n := range others {
		check(t, os.RemoveAll(filepath.Join(n.dir, "hints"))) // in case a save fell between
	}
	start(others...)
	eventually(t, "the others to name it again", func() error { return c.onlyUnpurged(failing, "has failed") })
}

// Nobody knows where such a node is until it has called.
func TestPurgeListsAReplacedNodeThatIsBackAtANewAddress(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, faultyDisks: true})
	back := c.replaceFailedKeeper()
	kill(back)
	check(t, c.command("delete", "--meter", "u", "--yes").is(0))
	eventually(t, "the others to purge", func() error { return c.onlyUnpurged(back, "node scrap") })
	back.addr = freeAddr(t)
	back.setDisk(diskSound)
	back.start()
	check(t, c.command("purge", "--wait").is(0))
	files := customer{c, "u", 1000}.onDisk(4, c.nodes...)
	check(t, expect(len(files) == 0, "purge passed, and the values are in %v", files))
}

func TestPurgeDoesNotWaitForDeletesThatComeAfterIt(t *testing.T) {
	c := startCluster(t, setup{})
	erased, other := customer{c, "erased", 1000}, customer{c, "other", 1001}
	erased.write(0, customerSlots)
	other.write(0, customerSlots)
	check(t, c.command("delete", "--meter", "erased", "--yes").is(0))
	ctx, stop := context.WithCancel(t.Context())
	var deleter sync.WaitGroup
	defer deleter.Wait()
	defer stop()
	deleter.Go(func() {
		for slot := int64(0); ctx.Err() == nil; slot++ {
			at := time.Unix(0, slotTime(slot))
			if err := c.db.Delete(ctx, client.Query{Meters: []string{other.name}, From: at, To: at.Add(time.Second)}); err != nil && ctx.Err() == nil {
				t.Logf("a later delete: %v", err)
			}
		}
	})
	check(t, c.command("purge", "--wait", "--timeout", "1m").is(0))
	if files := erased.onDisk(customerSlots, c.nodes...); len(files) > 0 {
		t.Fatalf("purge passed, and the values are in %v", files)
	}
}

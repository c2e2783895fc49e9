package tests

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// mustNotAnswer requires that a query fails, and not by being wrong.
func (f *fleet) mustNotAnswer(via ...*node) {
	f.c.t.Helper()
	ctx, cancel := context.WithTimeout(f.c.t.Context(), settleTime)
	defer cancel()
	if err := f.read(ctx, f.c.connect(via...), wholeFleet()); err == nil || errors.Is(err, errWrongAnswer) {
		f.c.t.Fatalf("want an error from the query, got %v", err)
	}
}

// Three nodes acknowledge a write. One of them loses it, and meets the two that never had it.
//
//stage:deadlines
func TestOldOrEmptyDiskNeitherVotesNorAnswersUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"old": true, "empty": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, setup{splitBytes: smallRanges})
			f := c.fill(2)
			forgetful := c.settle()[0].leader
			others := without(c.nodes, forgetful)
			informed, ignorant := others[:2], others[2:]
			backup := filepath.Join(c.dir, "backup")
			kill(forgetful)
			check(t, os.CopyFS(backup, os.DirFS(forgetful.dir)))
			c.awaitSilent(forgetful)
			forgetful.start()
			c.awaitHealthy()

			kill(ignorant...)
			f.grow(1)
			kill(informed...)
			destroy(forgetful)
			if restored {
				check(t, os.Rename(backup, forgetful.dir))
			}
			start(forgetful, ignorant[0], ignorant[1])
			c.awaitProblem("UNAVAILABLE", informed[0].name)
			f.mustNotAnswer(c.running()...)
			check(t, refusesInTime(ignorant[0], lineForEveryMeter()))

			start(informed...)
			c.awaitHealthy()
			f.verify()
			f.verifyCopy(forgetful)
		})
	}
}

func TestTwoEmptiedDisksRefillUnderLoad(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2)
	emptied := c.settle()[0].keepers[:2]
	f.live(1)
	destroy(emptied...)
	start(emptied...)
	for _, n := range emptied {
		check(t, f.read(t.Context(), c.connect(n), wholeFleet()))
		n.awaitMetric("meterline_repair_bytes_total", positive)
	}
	f.progress()
	f.verifyCopy(emptied[0])
}

func TestFolderServesOneProcessAndOneName(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1).live(1)
	n := c.nodes[0]
	second := []string{"node", "--dir", n.dir, "--listen", freeAddr(t), "--join", c.nodes[1].addr}
	check(t, meterline(t, second...).is(1, n.dir, "another process"))
	kill(n)
	check(t, meterline(t, append(second, "--name", "impostor")...).is(1, "belongs to node"))
	n.start()
	c.awaitHealthy()
	f.finish()
}

// corrupt changes a byte in every kilobyte of a part of a file, in place.
func corrupt(t *testing.T, path string, from, to int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, os.ErrNotExist) {
		return // compacted away
	}
	check(t, err)
	defer file.Close()
	for at, b := from, []byte{0}; at < to; at += 1024 {
		_, err = file.ReadAt(b, at)
		check(t, err)
		_, err = file.WriteAt([]byte{b[0] ^ 0x10}, at)
		check(t, err)
	}
}

func TestCorruptBlockIsNeverServed(t *testing.T) {
	t.Parallel()
	for name, rot := range map[string]func(size int64) (from, to int64){
		"whole files": func(size int64) (int64, int64) { return 0, size },
		// The file still parses, so that only a checksum can tell.
		"one value a file": func(size int64) (int64, int64) { return 500, min(501, size/2) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, setup{splitBytes: smallRanges})
			f := c.fill(2)
			keepers := c.hold()[0].keepers
			rotten, copied := keepers[0], keepers[0].copied()
			kill(keepers[1:]...)
			f.verify() // so that the refusal below is not an election's
			for path, size := range rotten.segments() {
				from, to := rot(size)
				corrupt(t, path, from, to)
			}
			f.mustNotAnswer(c.running()...)
			start(keepers[1:]...)
			f.verify()
			rotten.awaitMetric("meterline_repair_bytes_total", func(now float64) bool { return now > copied })
			c.release()
			c.awaitHealthy()
			f.verify()
		})
	}
}

func TestScrubFindsACorruptBlockBeforeAQueryDoes(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(0)
	f.interval = time.Millisecond // so that there are few files
	f.grow(2)
	// A split leaves dead parts in shared files. In a fresh copy every byte is in use.
	rotten := c.busiest(c.settle())
	destroy(rotten)
	c.awaitSilent(rotten)
	rotten.start()
	c.stillFor(settleTime)
	// The balancer or a merge may take the file out of use at any moment. Nothing is then left to find, and the file soon goes.
	largest, copied := "", 0.0
	eventually(t, "the scrub to find the block, and a copy to replace it", func() error {
		sizes := rotten.segments()
		if largest != "" && strings.Contains(rotten.logged(), filepath.Base(largest)) && rotten.copied() > copied {
			return nil
		}
		if _, present := sizes[largest]; !present && len(sizes) > 0 {
			for path, size := range sizes {
				if size > sizes[largest] {
					largest = path
				}
			}
			copied = rotten.copied()
			corrupt(t, largest, sizes[largest]/2, sizes[largest]/2+1)
		}
		return fmt.Errorf("%q is damaged", largest)
	})
	check(t, expect(rotten.metric("meterline_points_read_total") == 0, "a query came first"))
	f.verifyCopy(rotten)
}

func TestCorruptLogMakesAnOldDisk(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(2)
	rotten := c.settle()[0].leader
	kill(rotten)
	logs, _ := filepath.Glob(filepath.Join(rotten.dir, "log", "*.wal"))
	check(t, expect(len(logs) > 0, "no log files"))
	for _, path := range logs {
		data, err := os.ReadFile(path)
		check(t, err)
		size := int64(len(bytes.TrimRight(data, "\x00")))
		corrupt(t, path, size/4, size*3/4)
	}
	c.awaitSilent(rotten)
	rotten.start()
	f.live(1).verifyCopy(rotten)
}

//stage:deadlines
func TestFailedSyncTakesTheNodeOut(t *testing.T) { failSyncs(t, syncFails) }

//stage:deadlines
func TestFailedSyncOfTheLogAloneTakesTheNodeOut(t *testing.T) { failSyncs(t, logSyncFails) }

func failSyncs(t *testing.T, fault diskState) {
	c := startCluster(t, setup{faultyDisks: true})
	f := c.fill(2)
	failing := c.settle()[0].leader
	f.live(1)
	failing.setDisk(fault)
	failing.awaitMetric("meterline_disk_failures_total", positive)
	f.progress()
	c.awaitProblem("DEGRADED", failing.name)
	f.stop()

	// It must not count towards a majority.
	others := without(c.nodes, failing)[:2]
	kill(others...)
	check(t, refusesInTime(without(c.running(), failing)[0], lineForEveryMeter()))
	start(others...)
	failing.setDisk(diskSound)
	c.awaitHealthy()
	f.verifyCopy(failing)
}

func TestStalledDiskGivesUpLeadership(t *testing.T) {
	c := startCluster(t, setup{faultyDisks: true})
	f := c.fill(2)
	stalled := c.settle()[0].leader
	f.live(1)
	stalled.setDisk(syncStalls)
	stalled.awaitMetric("meterline_leader_seats", zero)
	f.progress()
	c.awaitProblem("DEGRADED", stalled.name)
	stalled.setDisk(diskSound)
	c.awaitHealthy()
	f.finish()
}

//stage:deadlines
func TestNothingIsAcknowledgedBeforeThreeDisksHaveSynced(t *testing.T) {
	c := startCluster(t, setup{faultyDisks: true})
	line := func(value string) string { return "power,feeder=1,meter=1 kw=" + value + " 1767225600" }
	leader := c.settle()[0].leader
	check(t, leader.post(line("1")).is(http.StatusNoContent))
	for _, trio := range [][]*node{without(c.nodes, leader)[:3], append(without(c.nodes, leader)[:2], leader)} {
		for _, n := range trio {
			n.setDisk(syncStalls)
		}
		check(t, refusesInTime(leader, line("2")))
		for _, n := range trio {
			n.setDisk(diskSound)
		}
		eventually(t, "writes to resume", func() error { return leader.post(line("3")).is(http.StatusNoContent) })
	}
}

// fullDisks runs a test twice: on small file systems that are really filled,
// which only root can mount, and on disks that only report that they are full.
func fullDisks(t *testing.T, nodes int, test func(c *cluster, fill, free func(*node))) {
	t.Parallel()
	t.Run("injected", func(t *testing.T) {
		c := startCluster(t, setup{nodes: nodes, faultyDisks: true})
		test(c, func(n *node) { n.setDisk(diskHasNone) }, func(n *node) { n.setDisk(diskSound) })
	})
	t.Run("tmpfs", func(t *testing.T) {
		c := startCluster(t, setup{nodes: nodes, prepare: mountSmallDisk})
		test(c, fillDisk, func(n *node) { check(t, os.Remove(junkFile(n))) })
	})
}

func mountSmallDisk(n *node) {
	disk := n.dir
	check(n.t, os.Mkdir(disk, 0o700))
	if mounted := run(n.t, "", "mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk); mounted.code != 0 {
		n.t.Skipf("SKIPPED: mounting a tmpfs needs root on Linux; the injected variant still runs: %s", strings.TrimSpace(mounted.text))
	}
	n.t.Cleanup(func() { check(n.t, syscall.Unmount(disk, 0)) })
	n.dir = filepath.Join(disk, "node")
}

func junkFile(n *node) string { return filepath.Join(n.dir, "..", "junk") }

func fillDisk(n *node) {
	if err := os.WriteFile(junkFile(n), make([]byte, 64*megabyte), 0o600); !errors.Is(err, syscall.ENOSPC) {
		n.t.Fatalf("want a full disk, got %v", err)
	}
}

//stage:deadlines
func TestFullDisksRefuseWritesServeReadsAndRecover(t *testing.T) {
	fullDisks(t, 5, func(c *cluster, fill, free func(*node)) {
		t := c.t
		f := c.fill(2).live(1)
		f.outage.Store(true)
		for _, n := range c.nodes {
			fill(n)
		}
		for _, n := range c.nodes {
			n.awaitMetric("meterline_disk_full", positive)
		}
		check(t, refusesInTime(c.nodes[0], lineForEveryMeter()))
		c.awaitProblem("full")
		throughout(t, 2*time.Second, func() error { f.verify(); return nil })

		for _, n := range c.nodes {
			free(n)
		}
		f.progress()
		c.awaitHealthy()
		kill(c.nodes...)
		start(c.nodes...)
		f.finish()
	})
}

func TestFullDiskShedsItsRanges(t *testing.T) {
	fullDisks(t, 6, func(c *cluster, fill, free func(*node)) {
		f := c.fill(6)
		full := c.busiest(c.hold())
		kept := len(keptBy(c.ranges(), full))
		f.live(1)
		fill(full)
		eventually(c.t, "ranges to move away", func() error { return expect(len(keptBy(c.ranges(), full)) < kept, "none has") })
		c.release()
		f.progress()
		free(full)
		full.awaitMetric("meterline_disk_full", zero)
		c.awaitHealthy()
		f.finish()
	})
}

func TestADiskWhoseReadsHangGivesUpLeadership(t *testing.T) {
	c := startCluster(t, setup{faultyDisks: true, prepare: withColdFiles})
	check(t, c.command("balance", "pause").is(0))
	poll := func(via *node, second int) error {
		return via.post(fmt.Sprintf("power,feeder=1,meter=1 kw=1 %d\npower,feeder=1,meter=2 kw=1 %[1]d", epoch+second)).is(http.StatusNoContent)
	}
	check(t, poll(c.nodes[0], 0))
	// A delete leaves the meters' names in files alone.
	check(t, c.command("delete", "--meter", "2", "--yes").is(0))
	check(t, c.command("purge", "--wait").is(0))
	ranges := c.settle()
	hung := ranges[len(ranges)-1].leader
	hung.setDisk(readsHang)
	defer hung.setDisk(diskSound)
	eventually(t, "a write", func() error { return poll(hung, 1) })
	c.awaitProblem("DEGRADED", hung.name, "stalled")
	hung.awaitMetric("meterline_leader_seats", zero)
	check(t, poll(hung, 2))
	hung.setDisk(diskSound)
	c.awaitHealthy()
	wantPoints(t, hung, "meter=1", "0=1", "1=1", "2=1")
}

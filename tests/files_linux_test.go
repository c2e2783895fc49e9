package tests

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLogsAndManifestsDeletedOnEveryNodeAreWrittenAgain(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	for _, n := range c.nodes {
		logs, _ := filepath.Glob(filepath.Join(n.dir, "log", "*.wal"))
		for _, name := range append(logs, filepath.Join(n.dir, "points", "manifest")) {
			_ = os.Remove(name) // The node may have got there first.
		}
	}
	for _, n := range c.nodes {
		eventually(t, "the deletion to be noticed", func() error {
			return expect(strings.Contains(n.logged(), "files were deleted while in use"), "%s says nothing", n)
		})
	}
	f.progress()
	f.stop()
	kill(c.nodes...)
	start(c.nodes...)
	c.awaitHealthy()
	f.verify()
}

func TestRunningOutOfDescriptorsIsNotAFailedDisk(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2)
	n := c.settle()[0].keepers[0]
	var usual unix.Rlimit
	check(t, unix.Prlimit(n.program.PID(), unix.RLIMIT_NOFILE, nil, &usual))
	check(t, unix.Prlimit(n.program.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil))
	f.grow(2)
	eventually(t, "a warning", func() error { return expect(strings.Contains(n.logged(), "file descriptors"), "%s says nothing", n) })
	check(t, unix.Prlimit(n.program.PID(), unix.RLIMIT_NOFILE, &usual, nil))
	c.awaitHealthy()
	check(t, expect(n.metric("meterline_disk_failures_total") == 0, "the disk was blamed:\n%s", n.logged()))
	f.verify()
}

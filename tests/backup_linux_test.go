package tests

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestBackupToAFolderThatNodesDoNotSee(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1)
	// Each process has its own folder at this path, as each machine would.
	const dest = "/proc/self/cwd/unshared-backups"
	here := t.TempDir()
	command := func(c *cluster, verb string) outcome {
		return run(t, here, binary, verb, dest, "--addr", strings.Join(addrs(c.nodes), ","))
	}
	check(t, command(c, "backup").is(0, "passed through this machine"))
	check(t, expect(!isFolder(dest), "a node has written to a folder of its own"))
	check(t, meterline(t, "backup", "verify", filepath.Join(here, filepath.Base(dest))).is(0, "sound"))
	other := newCluster(t, setup{}).found()
	check(t, command(other, "restore").is(0, "passed through this machine"))
	f.owed().restoredIn(other, f)
}

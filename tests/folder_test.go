package tests

import (
	"os"
	"path/filepath"
	"testing"
)

// An open file that has been deleted still takes writes and syncs, and keeps none of them.
func TestFolderDeletedUnderARunningNodeTakesItOut(t *testing.T) {
	c := startCluster(t, setup{})
	removed, emptied := c.nodes[3], c.nodes[4]
	f := c.fill(1).live(1)

	// It is moved first, so that the node adds no file to a folder that is half deleted.
	check(t, os.Rename(removed.dir, removed.dir+".old"))
	check(t, os.RemoveAll(removed.dir+".old"))
	removed.awaitMetric("meterline_disk_failures_total", positive)
	c.awaitProblem("DEGRADED", removed.name)
	eventually(t, "advice", func() error { return outcome{0, removed.logged()}.is(0, "restart the node") })
	f.progress()
	kill(removed)
	removed.start()
	c.awaitHealthy()

	emptied.pause()
	for _, name := range []string{"identity.json", "hints", "log", "points"} {
		check(t, os.RemoveAll(filepath.Join(emptied.dir, name)))
	}
	emptied.resume()
	emptied.awaitMetric("meterline_disk_failures_total", positive)
	eventually(t, "the node to join again", func() error {
		_, err := os.Stat(filepath.Join(emptied.dir, "identity.json"))
		return err
	})
	c.awaitHealthy()
	f.finish()
}

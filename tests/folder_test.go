package tests

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

// An open file that has been deleted still takes writes and syncs, and keeps none of them.
func TestFolderDeletedUnderARunningNodeTakesItOut(t *testing.T) {
	c := startCluster(t, setup{})
	removed, emptied := c.nodes[3], c.nodes[4]
	const line = "power,feeder=1,meter=1 kw=1 1767225600"
	check(t, c.nodes[0].post(line).is(http.StatusNoContent))

	// It is moved first, so that the node adds no file to a folder that is half deleted.
	check(t, os.Rename(removed.dir, removed.dir+".old"))
	check(t, os.RemoveAll(removed.dir+".old"))
	removed.awaitMetric("meterline_disk_failures_total", positive)
	c.awaitProblem("DEGRADED", removed.name)
	eventually(t, "advice", func() error { return outcome{0, removed.logged()}.is(0, "restart the node") })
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
	check(t, emptied.get("/v1/points?meter=1").is(http.StatusOK, "2026-01-01T00:00:00Z,1"))
}

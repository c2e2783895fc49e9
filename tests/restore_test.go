package tests

import (
	"fmt"
	"testing"
	"time"
)

func TestRestoreRemovesNothingByAnOldRetention(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	now := time.Now().Unix()
	check(t, c.nodes[0].post(fmt.Sprintf("power,feeder=1,meter=1 kw=1 %d", now)).is(204))
	check(t, c.command("retention", "10d", "--yes").is(0))
	check(t, c.command("buckets", "set", "old", "").is(0))
	c.backUp(dest)

	check(t, c.command("retention", "730d", "--yes").is(0))
	check(t, c.command("buckets", "set", "new", "").is(0))
	check(t, c.nodes[0].post(fmt.Sprintf("power,feeder=1,meter=1 kw=2 %d", now-100*86400)).is(204))
	before := c.export("--all")
	check(t, c.command("restore", dest, "--overwrite").is(0))
	check(t, expect(c.export("--all") == before, "the restore has removed a point"))
	check(t, c.command("retention").is(0, "730d"))
	check(t, c.command("buckets").is(0, "new"))

	// A new cluster takes the settings that it has not been given.
	other := newCluster(t, setup{}).found()
	check(t, other.command("retention", "20d", "--yes").is(0))
	check(t, other.command("restore", dest).is(0))
	check(t, other.command("retention").is(0, "20d"))
	check(t, other.command("buckets").is(0, "old"))
}

// marked checks that each query fails, or says that it is partial.
func (c *cluster) marked(queries ...[]string) {
	c.t.Helper()
	for _, query := range queries {
		check(c.t, c.command(append([]string{"query"}, query...)...).is(1, "may lack"))
		check(c.t, c.command(append([]string{"query", "--partial"}, query...)...).is(3, "may lack"))
	}
}

func TestUnfinishedRestoreGivesNoWholeAnswer(t *testing.T) {
	c, dest := startCluster(t, setup{splitBytes: smallRanges}), t.TempDir()
	c.fill(4)
	c.backUp(dest)
	other := newCluster(t, setup{splitBytes: smallRanges, initFlags: []string{"--skip-directory"}}).found()
	interrupt := func(flags ...string) {
		loads := other.loads()
		cmd, _ := other.begin(append([]string{"restore", dest, "--rate", "200KB"}, flags...)...)
		eventually(t, "marks", func() error { return other.command("query", "--feeder", "5", "--latest").is(1, "may lack") })
		other.abortWhileLoading(cmd, loads)
	}

	interrupt("--feeder", "1,5")
	other.marked([]string{"--feeder", "1", "--latest"})
	check(t, other.command("query", "--feeder", "2..4").is(0))
	check(t, other.command("restore", dest, "--feeder", "1,5").is(0))
	check(t, expect(other.export("--all") == c.export("--feeder", "1,5"), "the feeders differ"))

	check(t, other.command("delete", "--feeder", "1,5", "--yes").is(0))
	interrupt()
	kill(other.nodes...)
	start(other.nodes...)
	eventually(t, "marks to outlast a blackout", func() error { return other.command("query", "--all", "--latest").is(1, "may lack") })
	eventually(t, "the directory's mark", func() error { return other.command("query", "--meter", "63").is(1, "may lack") })
	other.marked([]string{"--feeder", "7", "--every", "1d", "--total"}, []string{"--meter", "9", "--latest"})
	check(t, other.command("backup", t.TempDir()).is(1, "may lack"))
	check(t, other.command("restore", dest).is(0))
	check(t, expect(other.export("--all") == c.export("--all") && other.export("--meter", "1,9") == c.export("--meter", "1,9"), "the clusters differ"))
	check(t, other.command("loss", "list").is(0, "no range is marked"))
}

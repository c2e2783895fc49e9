package tests

import "testing"

func TestADeletedNamesakeHoldsUpNoRestore(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.command("declare", "ids", "per-feeder").is(0))
	c.send("1", "3@0=2 | 4@5=3")
	c.backUp(dest)

	c = newCluster(t, setup{}).found()
	check(t, c.command("declare", "ids", "unique").is(0))
	check(t, c.command("restore", dest, "--feeder", "3").is(0))
	check(t, c.command("restore", dest, "--feeder", "4").is(1, "would become one"))
	check(t, c.command("delete", "--feeder", "3", "--yes").is(0))
	check(t, c.command("restore", dest, "--feeder", "4").is(0))
}

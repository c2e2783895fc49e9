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
	check(t, c.say("declare exchange --feeder 3 --meter 1 --channel p.kw --time 2026-01-02T00:00:00Z --final 1 --initial 2").is(0))
	check(t, c.say("delete --feeder 3 --to 2026-01-01T01:00:00Z --yes").is(0))
	check(t, c.command("restore", dest, "--feeder", "4").is(1, "would become one"))
	check(t, c.command("delete", "--feeder", "3", "--yes").is(0))
	check(t, c.command("restore", dest, "--feeder", "4").is(0))
	c.wantCopies("1", "4@5=3")
	c.wantText("declare exchanges", exchangesHeader)
}

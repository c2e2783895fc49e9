package tests

import "testing"

func TestLossOfAllFiveSeatsCanBeAccepted(t *testing.T) {
	c := startCluster(t, setup{nodes: 9, splitBytes: smallRanges})
	c.fill(2)
	c.settle()
	lost := c.directory()[0].seats
	destroy(lost...)
	start(lost...)
	forget := []string{"node", "forget", "--accept-loss"}
	for _, n := range lost {
		forget = append(forget, n.name)
	}
	c.awaitProblem("UNAVAILABLE", "--accept-loss")
	check(t, c.command(forget...).is(0))
	check(t, c.command("query", "--meter", "0").is(1, "meterline loss resent"))
	check(t, c.command("loss", "resent", "--all").is(0, "no range is marked"))
	c.fill(2).verify()
}

package tests

import (
	"net/http"
	"testing"
)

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

func TestDeleteByMeterWorksWhileALossIsMarked(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.nodes[0].post(copyLines("1", "9@0=1")+"\n"+copyLines("2", "9@0=2")).is(http.StatusNoContent))
	lost := without(c.nodes, c.settle()[0].keepers[:2]...)
	destroy(lost...)
	start(lost...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name).is(0))
	check(t, c.command("delete", "--meter", "1", "--yes").is(0))
	check(t, c.command("loss", "resent", "--all").is(0))
	c.wantCopies("1", "")
	c.wantCopies("2", "9@0=2")
}

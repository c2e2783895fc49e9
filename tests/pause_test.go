package tests

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
)

func (c *cluster) layout() string {
	directory, points := c.allRanges()
	return fmt.Sprint(layoutOf(append(directory, points...)))
}

func (c *cluster) mustStayAs(layout string) {
	c.t.Helper()
	throughout(c.t, settleTime, func() error {
		now := c.layout()
		return expect(now == layout, "the ranges were\n%s\nand are\n%s", layout, now)
	})
}

func TestAPauseHoldsSplitsAndMovesThroughRestartsButNotRepairs(t *testing.T) {
	c := startCluster(t, setup{nodes: 7, splitBytes: smallRanges})
	f := c.fill(2).live(1)
	eventually(t, "moves to begin", func() error { return expect(c.logged("moving a seat") > 0 && len(c.ranges()) > 2, "none has") })
	check(t, c.command("balance", "pause").is(0, "balance: paused"))
	layout, ranges := c.layout(), len(c.ranges())
	check(t, c.command("status").is(0, "meterline balance resume"))
	f.stop()
	f.grow(2)
	newcomer := c.add()
	c.mustStayAs(layout)

	kill(c.nodes...)
	start(c.nodes...)
	c.awaitHealthy()
	f.live(1)
	c.mustStayAs(layout)

	lost := c.busiest(c.ranges())
	destroy(lost)
	eventually(t, "the order to be taken", func() error { return c.command("node", "forget", lost.name).is(0) })
	eventually(t, "its seats to be replaced", func() error {
		return expect(!slices.ContainsFunc(c.ranges(), func(s span) bool { return slices.Contains(s.seats, lost) }), "some are not")
	})
	check(t, expect(len(c.ranges()) == ranges, "a range has split"))

	check(t, c.command("balance", "resume").is(0, "balance: running"))
	check(t, c.command("status", "--json").is(0, `"balance_paused": false`))
	eventually(t, "splits and moves", func() error {
		spans := c.ranges()
		return expect(len(spans) > ranges && len(keptBy(spans, newcomer)) > 0, "%v", layoutOf(spans))
	})
	f.finish()
}

func TestANodeThatMissedAPauseHeedsItOnceItLeads(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(0)
	first := c.settle()[0]
	away := first.leader
	away.pause()
	c.awaitSilent(away)
	check(t, c.command("balance", "pause").is(0))
	away.resume()
	c.awaitHealthy()
	others := without(first.keepers, away)
	kill(others...)
	eventually(t, "the last keeper to lead", func() error { return expect(c.ranges()[0].leader == away, "it does not") })
	start(others...)
	c.awaitHealthy()
	f.grow(2)
	c.mustStayAs(c.layout())
	check(t, expect(c.logged("splitting") == 0, "it has split the range"))
}

func TestAPauseWaitsForACopyAndStandsThoughTheWaitIsCutShort(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	c.fill(2)
	c.settle()
	slow := c.add("--repair-rate", "1KiB")
	slow.awaitMetric("meterline_copying_seats", func(seats float64) bool { return seats >= 2 })
	check(t, c.command("balance", "pause", "--timeout", "5s").is(1, "set to paused", "still moving"))
	check(t, c.command("balance").is(0, "balance: paused", "waiting: ranges that are still moving"))
}

func TestBalanceIsPausedAndResumedOverHTTPByAnAdminAlone(t *testing.T) {
	c, n := startSecured(t)
	check(t, meterline(t, "balance", "pause", "--addr", n.addr, "--credentials", filepath.Join(c.secrets, "read")).is(1, "denied"))
	n = c.nodes[0]
	put := func(path string) outcome {
		answer, _ := n.send(http.MethodPut, path, "")
		return answer
	}
	check(t, put("/v1/balance?paused=soon").is(http.StatusBadRequest, "true or false"))
	pause := n.agree(http.MethodPut, "/v1/balance?paused=true")
	check(t, n.get("/v1/balance").is(http.StatusOK, `"paused":false`))
	check(t, put(pause).is(http.StatusNoContent))
	eventually(t, "the pause", func() error { return n.get("/v1/balance").is(http.StatusOK, `{"paused":true,"waiting":[]}`) })
	check(t, n.sendAgreed(http.MethodPut, "/v1/balance?paused=false").is(http.StatusNoContent))
	check(t, put(pause).is(http.StatusConflict, "has been used")) // as a delayed copy would come
	check(t, n.get("/v1/balance").is(http.StatusOK, `"paused":false`))
}

package tests

import (
	"context"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meterline/client"
)

// awaitCopyAdvice waits until status through each node names the commands for a copy.
func awaitCopyAdvice(nodes ...*node) {
	for _, n := range nodes {
		eventually(n.t, "the advice of "+n.name, func() error {
			return outcome{0, meterline(n.t, "status", "--addr", n.addr, "--timeout", "2s").text}.is(0, "copied or restored", movedAdvice, separateAdvice)
		})
	}
}

// swapForCopy puts a copy in the place of each stopped node's folder, and keeps the original beside it.
func swapForCopy(nodes ...*node) {
	for _, n := range nodes {
		check(n.t, os.Rename(n.dir, n.dir+".original"))
		check(n.t, os.CopyFS(n.dir, os.DirFS(n.dir+".original")))
	}
}

// Every flag and address is as after a blackout, and so is all that the client and the place of backups have heard.
func TestCopyAtItsOriginalsAddressesServesNobodyUntilItHasMoved(t *testing.T) {
	live := &diary{c: startCluster(t, setup{})}
	c, place := live.c, folder{t, t.TempDir()}
	live.write("before")
	check(t, c.command("backup", place.path).is(0))
	backups := place.state()
	point := client.Point{Feeder: "other", Meter: "1", Channel: "kw", Time: slotTime(0), Value: 1}
	check(t, c.db.Write(t.Context(), []client.Point{point}))
	kill(c.nodes...)
	swapForCopy(c.nodes...)
	start(c.nodes...)
	awaitCopyAdvice(c.nodes...)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	check(t, expect(c.db.Write(ctx, []client.Point{point}) != nil, "the copy took a write from its original's client"))
	check(t, c.nodes[0].get("/health").is(http.StatusServiceUnavailable))
	check(t, c.command("query", "--feeder", "diary", "--timeout", "1s").is(1))
	check(t, c.command("backup", place.path, "--keep", "1", "--timeout", "2s").is(1))
	check(t, expect(maps.Equal(place.state(), backups), "the copy has changed its original's backups"))
	for _, flags := range [][]string{{"--missing"}, {"--accept-loss", c.nodes[0].name}} {
		check(t, c.command(append([]string{"node", "forget"}, flags...)...).is(1, movedAdvice))
	}
	c.nodes[0].awaitLogged(movedAdvice, separateAdvice)
	check(t, meterline(t, "node", "moved", "--current", "--dir", c.nodes[0].dir).is(1, "in use"))

	kill(c.nodes[:3]...) // which then clear the other two
	sayMoved(c.nodes[:3]...)
	start(c.nodes[:3]...)
	live.write("after")
	live.verify()
}

func TestEveryFolderIsRestoredInTurnUnderLoadWithNoOperator(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1).live(1)
	for _, n := range c.nodes {
		kill(n)
		swapForCopy(n)
		f.progress()
		n.start()
		n.awaitLogged("its peers have cleared")
		c.awaitHealthy()
	}
	f.finish()
	kill(c.nodes...)
	start(c.nodes...)
	c.awaitHealthy()
	f.verify()
}

func TestRestoredFolderBesideTwoEmptiedOnesGivesNoUnmarkedAnswer(t *testing.T) {
	live := &diary{c: startCluster(t, setup{})}
	c := live.c
	old, emptied := c.nodes[0], c.nodes[1:3]
	live.write("before")
	kill(old)
	check(t, os.CopyFS(old.dir+".backup", os.DirFS(old.dir)))
	old.start()
	c.awaitHealthy()
	eventually(t, "the seats to be cleared", func() error { return old.get("/ready").is(http.StatusOK) })
	kill(c.nodes[3:]...)
	live.write("lost")
	destroy(c.nodes[:3]...)
	check(t, os.Rename(old.dir+".backup", old.dir))
	for _, n := range emptied {
		n.join = addrs(c.nodes)
	}
	start(c.nodes...)
	forget := []string{"node", "forget", "--accept-loss", emptied[0].name, emptied[1].name}
	c.awaitProblem("UNAVAILABLE", movedAdvice+" --old")
	check(t, c.command(forget...).is(1, movedAdvice+" --old"))

	kill(old)
	check(t, meterline(t, "node", "moved", "--old", "--dir", old.dir).is(0))
	old.start()
	c.awaitProblem("UNAVAILABLE", "--accept-loss")
	check(t, c.command(forget...).is(0))
	check(t, c.command("query", "--feeder", "diary", "--partial").is(3, "before"))
}

func TestUpNamesTheCommandsForACopiedFolder(t *testing.T) {
	live, _ := backUp(t)
	dir := t.TempDir()
	for i, n := range live.c.nodes {
		check(t, os.CopyFS(filepath.Join(dir, "node"+string(rune('0'+i))), os.DirFS(n.dir)))
	}
	up := func() outcome { return meterline(t, "up", "--dir", dir, "--port", "0", "--", "--no-such-flag") }
	check(t, up().is(1, "was copied or restored", movedAdvice, separateAdvice))
	check(t, meterline(t, "node", "moved", "--dir", dir).is(1, "--current", "--old"))
	check(t, meterline(t, "node", "moved", "--dir", dir, "--current", "--old").is(1, "--current", "--old"))
	check(t, up().is(1, "was copied or restored"))
	check(t, meterline(t, "node", "moved", "--current", "--dir", dir).is(0, "node0 takes the place", "node4 takes the place"))
	check(t, up().is(1, "no-such-flag")) // so it got as far as starting them
}

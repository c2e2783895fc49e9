package tests

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"meterline/client"
)

// send writes, one after another, the batches that "|" parts. "-7" deletes the meter from feeder 7.
func (c *cluster) send(meter, batches string) {
	c.t.Helper()
	for points := range strings.SplitSeq(batches, " | ") {
		if feeder, deletes := strings.CutPrefix(points, "-"); deletes {
			check(c.t, c.command("delete", "--feeder", feeder, "--meter", meter, "--yes").is(0))
		} else {
			check(c.t, c.nodes[0].post(copyLines(meter, points)).is(204))
		}
	}
}

func TestOverwriteUndoesACorrectionThatNamedAFeeder(t *testing.T) {
	stories := []struct{ backedUp, since, want string }{
		{"@0=1", "7@0=999", "7@0=1"},
		{"@0=1 @1=2 @3=4", "7@1=999 7@2=3", "@0=1 @3=4 7@1=2 7@2=3"},
		{"@0=1", "7@0=1 | 8@0=1", "7@0=1 8@0=1"},
		{"7@0=1", "-7 | @0=999", "7@0=1"},
		// The backup's own replaced copies stay hidden.
		{"@0=999 | 5@0=1", "5@0=2", "5@0=1"},
		{"@0=999 | 5@0=1", "-5 | 7@0=1", "5@0=1 7@0=1"},
		{"@0=999 @1=2 | 5@0=1", "5@0=3 5@1=3", "5@0=1 5@1=2"},
	}
	c, dest := startCluster(t, setup{}), t.TempDir()
	for meter, story := range stories {
		c.send(strconv.Itoa(meter), story.backedUp)
	}
	c.backUp(dest)
	for meter, story := range stories {
		c.send(strconv.Itoa(meter), story.since)
	}
	check(t, c.command("restore", dest, "--overwrite").is(0))
	for meter, story := range stories {
		c.wantCopies(strconv.Itoa(meter), story.want)
		check(t, expect(!strings.Contains(c.export("--meter", strconv.Itoa(meter)), ",999\n"), "meter %d still has the correction", meter))
	}
	c.send("0", "-7")
	check(t, c.command("restore", dest, "--overwrite").is(0))
	c.wantCopies("0", "@0=1")
}

func TestOverwriteUndoesMoreCorrectionsThanItHoldsAtOnce(t *testing.T) {
	const meters, times = 150, 1000
	c, dest := startCluster(t, setup{}), t.TempDir()
	write := func(feeder string, value int) {
		var lines strings.Builder
		for i := range int64(meters * times) {
			lines.WriteString(kw(feeder, fmt.Sprint(i/times), i%times, value))
		}
		eventually(t, "a write", func() error { return c.nodes[0].post(lines.String()).is(204) })
	}
	write("", 1)
	c.backUp(dest)
	write("7", 999)
	check(t, c.command("restore", dest, "--overwrite").is(0))
	restored := strings.Count(c.export("--feeder", "7"), ",1\n")
	check(t, expect(restored == meters*times, "%d readings have the backup's value", restored))
}

func TestOverwriteRefusesToLeaveAReadingHidden(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	c.send("1", "@0=1 @1=1")
	c.backUp(dest)
	c.send("1", "@1=2 | 7@0=999 | 8@0=998")
	check(t, c.command("restore", dest, "--overwrite").is(1, `meter "1"`, `["7" "8"]`))
	c.send("1", "-8")
	check(t, c.command("restore", dest, "--overwrite", "--feeder", `""`).is(1, "restore these feeders too: 7"))
	c.wantCopies("1", "@1=2 7@0=999")
	check(t, c.command("restore", dest, "--overwrite", "--feeder", `"",7`).is(0))
	c.wantCopies("1", "@1=1 7@0=1")
}

func TestOverwriteUndoesNoCorrectionThatCameAfterItBegan(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	c.send("1", "@0=1 @1=1")
	c.backUp(dest)
	c.send("1", "7@0=999")
	options := client.RestoreOptions{Overwrite: true}
	options.Feeders = []client.FeederSpan{{Last: "8"}}
	c.interruptRestore(dest, options, "load")
	c.marked([]string{"--feeder", "7"})
	check(t, c.nodes[0].post(copyLines("1", "8@1=5")).is(503, "restore"))
	c.send("1", "9@1=5 7@2=5")
	_, err := c.db.Restore(t.Context(), client.Storage{Path: dest}, options)
	check(t, err)
	c.wantCopies("1", "7@0=1 7@2=5 9@1=5")
}

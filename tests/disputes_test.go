package tests

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"meterline/client"
)

// hiddenCorrections has the folders and a backup of release a8378ce3. Its 12,000 meters were on feeder 7, and went on with none.
// Meters 100007 and 100107 have 7@0=1 7@60=2 @120=3, and the correction @60=9, which that release acknowledged and hid. Feeder 9 has the meters 1 and 999999, so its restore has all surveyed.
const hiddenCorrections = "testdata/hidden-corrections-a8378ce3.zip"

// openHiddenCorrections returns once the upgrade has compared the copies, and all else is well.
func openHiddenCorrections(t *testing.T) *cluster {
	c := newCluster(t, setup{prepare: unzip(hiddenCorrections)})
	for _, n := range c.nodes {
		eventually(t, "the end of the upgrade's survey", func() error {
			s, err := c.status(n)
			other := func(problem string) bool { return !strings.Contains(problem, `meter "100107"`) }
			return errors.Join(err, expect(s.RangesUnderReplicated == 0 && len(s.Problems) > 0 && !slices.ContainsFunc(s.Problems, other), "%s reports %+v", n, s))
		})
	}
	return c
}

// mendHiddenCorrections leaves each reading one value.
func (c *cluster) mendHiddenCorrections() {
	c.send("100007", "7@60=9")
	c.send("100107", "7@60=9")
	c.awaitHealthy()
}

func (c *cluster) wantHiddenCorrections() {
	c.t.Helper()
	for _, meter := range []string{"100007", "100107"} {
		eventually(c.t, "a marked correction", func() error {
			return c.command("query", "--feeder", `""`, "--meter", meter, "--partial", "--format", "csv").is(3, ",9\n")
		})
	}
}

func TestHiddenCorrectionsAreKeptAndMarkedUntilOneValueIsLeft(t *testing.T) {
	upgraded := openHiddenCorrections(t)
	backups := filepath.Join(upgraded.dir, "backups")
	check(t, upgraded.command("upgrade", "finish").is(0))
	restored := newCluster(t, setup{}).found()
	report, err := restored.db.Restore(t.Context(), client.Storage{Path: backups}, client.RestoreOptions{})
	check(t, err)
	held := 0
	for _, feeders := range []string{`""`, "0..zzzz"} { // apart, since an answer of both has each reading once
		held += strings.Count(restored.command("query", "--feeder", feeders, "--partial", "--format", "csv").text, "Z,")
	}
	check(t, expect(report.Points == int64(held), "it counts %d points, and the cluster holds %d", report.Points, held))
	for _, c := range []*cluster{upgraded, restored} {
		c.awaitProblem(`meter "100107"`)
		c.wantHiddenCorrections()
		check(t, c.command("restore", backups, "--feeder", "9", "--overwrite").is(0))
		c.wantHiddenCorrections()
		check(t, c.command("query", "--meter", "100007").is(1, "another under none"))
		check(t, c.command("query", "--feeder", "7").is(1, "another under none"))
		check(t, c.command("query", "--meter", "100008").is(0))
		err := c.db.Delete(t.Context(), client.Query{Meters: []string{"100007"}, Feeders: []client.FeederSpan{{First: "7", Last: "7"}}})
		check(t, expect(errors.Is(err, client.ErrInvalid), "a delete of one of the two values ends with %v", err))

		check(t, c.nodes[0].post(copyLines("100007", "@60=9")).is(http.StatusNoContent))
		check(t, c.nodes[0].post(copyLines("100107", "7@60=2")).is(http.StatusNoContent))
		eventually(t, "the end of the marks", func() error { return c.command("query", "--feeder", `"",7`).is(0) })
		c.wantCopies("100007", "@120=3 7@0=1 7@60=9")
		c.wantCopies("100107", "@120=3 7@0=1 7@60=2")
		c.awaitHealthy()
	}
}

func TestASurveyBeforeTheUpgradeIsFinishedSparesHiddenCorrections(t *testing.T) {
	c := openHiddenCorrections(t)
	check(t, c.command("restore", filepath.Join(c.dir, "backups"), "--feeder", "9", "--overwrite").is(0))
	c.wantHiddenCorrections()
}

func TestARestoreThatIsGivenUpSparesHiddenCorrections(t *testing.T) {
	c := startCluster(t, setup{})
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var options client.RestoreOptions
	options.Progress = func(p client.BackupProgress) {
		if p.Step == "load" && p.Done == p.Parts && c.command("query", "--feeder", `""`, "--meter", "100007", "--partial", "--format", "csv").is(3, ",9\n") == nil {
			interrupt()
		}
	}
	_, err := c.db.Restore(ctx, client.Storage{Path: backupIn(t, hiddenCorrections)}, options)
	check(t, expect(err != nil && ctx.Err() != nil, "the restore was not interrupted: %v", err))
	check(t, c.command("loss", "resent", "--all").is(0))
	c.wantHiddenCorrections()
	check(t, c.command("query", "--feeder", "7").is(1, "another under none"))
	check(t, c.command("query", "--meter", "100008").is(0))
}

func TestASurveyJoinsAMeterThatHasOnlyAnExchangeWithNoFeeder(t *testing.T) {
	c := startCluster(t, setup{})
	c.send("m", "@0=1 @60=2")
	check(t, c.command("declare", "exchange", "--meter", "m", "--channel", "p.kw", "--time", "2026-01-01T00:00:30Z", "--final", "1", "--initial", "2").is(0))
	c.send("m", "5@0=1 5@60=2")
	for _, ids := range []string{"per-feeder", "undeclared"} {
		check(t, c.command("declare", "ids", ids).is(0))
	}
	c.send("m", "@0=9")
	eventually(t, "the survey", func() error { return c.command("query", "--feeder", `""`).is(0) })
	c.wantCopies("m", "5@0=9 5@60=2")
}

func TestIDsPerFeederWaitUntilEachReadingHasOneValue(t *testing.T) {
	c := openHiddenCorrections(t)
	check(t, c.command("declare", "ids", "per-feeder").is(1, `meter "100007"`))
	check(t, c.command("upgrade", "finish").is(0))
	c.awaitProblem(`meter "100107"`)
	c.send("100007", "@60=9")
	check(t, c.command("declare", "ids", "per-feeder").is(1, `meter "100107"`))
	check(t, c.command("query", "--feeder", "7").is(1, "another under none"))
	c.send("100107", "7@60=9")
	check(t, c.command("declare", "ids", "per-feeder").is(0))
	c.wantCopies("100107", "@120=3 7@0=1 7@60=9")
}

func TestIDsDoNotChangeDuringARestore(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	for _, step := range []string{"check", "load"} {
		c.interruptRestore(dest, client.RestoreOptions{}, step)
		check(t, c.say("declare ids per-feeder").is(1, "a restore is unfinished"))
	}
	check(t, c.command("restore", dest).is(0))
	check(t, c.say("declare ids per-feeder").is(0))
}

// These meters came to the empty feeder as 100007 did, but have had no correction.
func TestALeaderHidesNoCorrectionBeforeOrAfterTheUpgradeIsFinished(t *testing.T) {
	c := openHiddenCorrections(t)
	var poll strings.Builder // only a sample of a large batch is looked up
	for other := 101000; other < 102000; other++ {
		poll.WriteString(copyLines(strconv.Itoa(other), "@180=4"))
	}
	for i, meter := range []string{"100207", "100307"} {
		eventually(t, "the correction", func() error {
			return c.nodes[i].post(poll.String() + copyLines(meter, "@60=9")).is(http.StatusNoContent)
		})
		eventually(t, "its value", func() error {
			return c.command("query", "--feeder", "7", "--meter", meter, "--format", "csv").is(0, ",9\n")
		})
		check(t, c.command("upgrade", "finish").is(0))
	}
}

func TestABackupDisputesNoMovingCorrection(t *testing.T) {
	const meters = 1000
	old, dest := openHiddenCorrections(t), t.TempDir()
	old.mendHiddenCorrections()
	var ids []string
	var lines strings.Builder
	for meter := range meters {
		ids = append(ids, "m"+strconv.Itoa(meter))
		lines.WriteString(copyLines(ids[meter], "@0=1"))
	}
	check(t, old.nodes[0].post(lines.String()).is(http.StatusNoContent))
	done := old.beginSlowBackup(dest)
	for i := 0; len(done) == 0; i++ {
		old.send(ids[i%meters], "9@0=2")
	}
	check(t, <-done)
	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest).is(0))
	answer := c.command("query", "--meter", strings.Join(ids, ","), "--format", "csv")
	check(t, answer.is(0))
	check(t, expect(strings.Count(answer.text, "Z,") == meters, "it has %d readings", strings.Count(answer.text, "Z,")))
}

package tests

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

// kw is a reading of a meter at a second after the epoch of the tests. With no feeder it names none.
func kw(feeder, meter string, second int64, value int) string {
	if feeder != "" {
		feeder = "feeder=" + feeder + ","
	}
	return fmt.Sprintf("power,%smeter=%s kw=%d %d\n", feeder, meter, value, epoch+second)
}

// smallBackup has meters 10, 20 and 30 on feeders 1, 2 and 3, with the value 1 at seconds 0 and 100.
func smallBackup(t *testing.T) (c *cluster, dest string) {
	c, dest = startCluster(t, setup{}), t.TempDir()
	for _, feeder := range []string{"1", "2", "3"} {
		check(t, c.nodes[0].post(kw(feeder, feeder+"0", 0, 1)+kw(feeder, feeder+"0", 100, 1)).is(204))
	}
	c.backUp(dest)
	return c, dest
}

// restoreWith calls meanwhile once, when the first part of a step is done. The restore waits for it, and it may interrupt the restore.
func (c *cluster) restoreWith(dest string, options client.RestoreOptions, step string, meanwhile func(interrupt func())) error {
	ctx, interrupt := context.WithCancel(c.t.Context())
	defer interrupt()
	reached, resume, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	options.Progress = func(p client.BackupProgress) {
		if p.Step == step && p.Done == 1 {
			close(reached)
			select {
			case <-resume:
			case <-ctx.Done():
			}
		}
	}
	go func() {
		_, err := c.db.Restore(ctx, client.Storage{Path: dest}, options)
		ended <- err
	}()
	select {
	case <-reached:
	case err := <-ended:
		c.t.Fatalf("the restore ended before the step %s: %v", step, err)
	}
	meanwhile(interrupt)
	close(resume)
	return <-ended
}

func (c *cluster) interruptRestore(dest string, options client.RestoreOptions, step string) {
	c.t.Helper()
	check(c.t, expect(c.restoreWith(dest, options, step, func(interrupt func()) { interrupt() }) != nil, "the restore was not interrupted"))
}

func onFeeder(feeder string) client.VerifyOptions {
	return client.VerifyOptions{Feeders: []client.FeederSpan{{First: feeder, Last: feeder}}}
}

func atSecond(second int64) string { return time.Unix(epoch+second, 0).UTC().Format(time.RFC3339) }

func TestARestoreRefusesWhatItWouldUndoAndLetsTheRestGoOn(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	check(t, c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		check(t, c.nodes[0].post(kw("2", "20", 100, 7)).is(503, "restore"))
		check(t, expect(c.db.Delete(t.Context(), feederSpan(2, 2).query) != nil, "a delete was acknowledged"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := c.db.Write(ctx, []client.Point{{Meter: "20", Channel: "power.kw", Time: (epoch + 100) * 1e9, Value: 7}})
		check(t, expect(err != nil, "a correction with no feeder was acknowledged"))
		c.marked([]string{"--feeder", "2"}, []string{"--meter", "20"})

		check(t, c.nodes[0].post(kw("2", "20", 101, 8)+kw("4", "40", 100, 8)+kw("", "20", 102, 8)).is(204))
		for _, query := range [][]string{{"--feeder", "2", "--from", atSecond(101)}, {"--meter", "20", "--from", atSecond(101)}, {"--feeder", "4"}, {"--meter", "40"}} {
			check(t, expect(strings.Contains(c.export(query...), ",8\n"), "%s lacks the live reading", query))
		}
	}))
	all := c.export("--all")
	check(t, expect(strings.Count(all, ",1\n") == 6 && strings.Count(all, ",8\n") == 3 && !strings.Contains(all, ",7\n"), "the cluster has\n%s", all))
	check(t, c.nodes[0].post(kw("2", "20", 100, 7)).is(204))
}

func TestADeleteByMeterGoesOnOutsideTheTimesOfARestore(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	check(t, c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		check(t, c.nodes[0].post(kw("2", "20", 101, 8)).is(204))
		check(t, c.command("delete", "--meter", "20", "--from", atSecond(100), "--yes").is(1, "restore"))
		check(t, c.command("delete", "--meter", "20", "--from", atSecond(101), "--yes").is(0))
	}))
	left := c.export("--meter", "20")
	check(t, expect(strings.Count(left, ",1\n") == 2 && !strings.Contains(left, ",8\n"), "the meter has\n%s", left))
}

func TestEveryRestoreMarksByFeederAndByMeter(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{initFlags: []string{"--skip-directory"}}).found()
	// Its range can vouch that meter 20 is nowhere else, and the client learns to ask there.
	check(t, c.nodes[0].post(kw("9", "20", 50, 5)).is(204))
	byMeter := client.Query{Meters: []string{"20"}}
	for _, options := range []client.RestoreOptions{{VerifyOptions: onFeeder("2")}, {Overwrite: true}} {
		for range 3 {
			_, err := c.db.Count(t.Context(), byMeter)
			check(t, err)
		}
		check(t, c.restoreWith(dest, options, "check", func(func()) {
			_, err := c.db.Count(t.Context(), byMeter)
			check(t, expect(errors.Is(err, client.ErrUnavailable), "a count by meter ended with %v", err))
			c.marked([]string{"--feeder", "2"}, []string{"--meter", "20"})
			c.export("--feeder", "9")
		}))
	}
	check(t, c.command("loss", "list").is(0, "no range is marked"))
}

func TestARestoreThatIsGivenUpWritesNoMoreAndCountsAsNew(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	err := c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		check(t, c.command("loss", "resent", "--all").is(0, "no range is marked"))
		check(t, c.nodes[0].post(kw("2", "20", 100, 7)).is(204))
	})
	check(t, expect(err != nil && strings.Count(c.export("--all"), "power.kw") == 1, "it went on, and ended with %v", err))

	check(t, c.command("delete", "--feeder", "2", "--yes").is(0))
	c.interruptRestore(dest, client.RestoreOptions{}, "load")
	check(t, c.command("loss", "resent", "--all").is(0, "no range is marked"))
	check(t, c.nodes[0].post(kw("2", "20", 100, 7)).is(204))
	check(t, c.command("restore", dest).is(1, "already has points"))
	check(t, expect(strings.Contains(c.export("--meter", "20"), ",7\n"), "the correction is undone"))
}

func TestAnInterruptedRestoreGoesOnWithItsOwnBackup(t *testing.T) {
	old, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	c.interruptRestore(dest, client.RestoreOptions{}, "check")
	check(t, c.nodes[0].post(kw("2", "20", 500, 8)).is(204))
	c.interruptRestore(dest, client.RestoreOptions{}, "load")
	check(t, old.nodes[0].post(kw("2", "20", 100, 2)).is(204))
	old.backUp(dest)
	check(t, c.command("restore", dest, "--overwrite").is(1, "backup 00000001", "is unfinished"))
	check(t, c.command("restore", dest).is(0, "backup 1 ", "6 points"))

	// Two may be unfinished at once, and each lifts only its own marks.
	check(t, c.command("delete", "--feeder", "1,3", "--yes").is(0))
	c.interruptRestore(dest, client.RestoreOptions{VerifyOptions: onFeeder("1")}, "load")
	c.interruptRestore(dest, client.RestoreOptions{VerifyOptions: onFeeder("3")}, "load")
	check(t, c.command("restore", dest, "--feeder", "1").is(0))
	c.marked([]string{"--feeder", "3"}, []string{"--meter", "30"})
	check(t, c.command("restore", dest, "--feeder", "3").is(0))
	check(t, c.command("loss", "list").is(0, "no range is marked"))
}

// A command that dies while it lifts its marks leaves some ranges free. Here `loss resent` frees them.
func TestARestoreThatHasWrittenEverythingWritesNothingAgain(t *testing.T) {
	c, dest := startCluster(t, setup{splitBytes: smallRanges}), t.TempDir()
	c.fill(3)
	c.settle()
	check(t, c.nodes[0].post(kw("0", "0", -400*86400, 1)+kw("0", "0", 1, 1)).is(204))
	c.backUp(dest)
	check(t, c.command("retention", fmt.Sprintf("%dd", (time.Now().Unix()-epoch)/86400+30), "--yes").is(0))
	c.interruptRestore(dest, client.RestoreOptions{Overwrite: true}, "count")
	eventually(t, "a correction in a range that is free", func() error {
		losses, err := c.db.Losses(t.Context())
		if at := slices.IndexFunc(losses, func(loss client.Loss) bool { return !loss.Directory }); err == nil && at >= 0 {
			err = c.db.Resent(t.Context(), losses[at].Range)
		}
		return cmp.Or(err, c.nodes[0].post(kw("0", "0", 1, 7)).is(204))
	})
	c.marked([]string{"--feeder", "7", "--latest"})
	check(t, c.command("restore", dest, "--overwrite").is(0, "past the retention: 1 point"))
	check(t, expect(strings.HasSuffix(c.export("--meter", "0", "--channel", "power.kw"), ",7\n"), "the correction is undone"))
	check(t, c.command("loss", "list").is(0, "no range is marked"))
}

func TestARestoreOfAFeederReplacesNoReadingThatHasNone(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	check(t, c.nodes[0].post(kw("", "20", 100, 7)).is(204))
	check(t, c.command("restore", dest, "--feeder", "2").is(1, "already has points", `meter "20"`))
	check(t, expect(strings.Contains(c.export("--meter", "20"), ",7\n"), "the reading is replaced"))
	check(t, c.command("restore", dest, "--feeder", "3").is(0))
}

func TestARestoreWhoseBackupWasPrunedIsMixedWithNoOther(t *testing.T) {
	old, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	c.interruptRestore(dest, client.RestoreOptions{}, "load")
	old.backUp(dest, "--keep", "1")
	check(t, c.command("restore", dest).is(1, "backup 00000001", "does not have that backup"))
}

func TestARestoreThatFailsBeforeWritingLiftsItsMarks(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	check(t, os.Remove(backupFiles(t, dest, pieces)[0]))
	check(t, c.command("restore", dest).is(1, "damaged"))
	check(t, c.command("loss", "list").is(0, "no range is marked"))
}

func TestARepeatThatFailsLeavesTheMarksOfAnInterruptedRestore(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	c.interruptRestore(dest, client.RestoreOptions{}, "check")
	check(t, os.Remove(backupFiles(t, dest, pieces)[0]))
	repeat := c.command("restore", dest)
	check(t, c.command("loss", "list").is(0, "These keys may lack points"))
	check(t, repeat.is(1, "damaged", "still marked"))
	c.marked([]string{"--feeder", "2"}, []string{"--meter", "20"})
}

func TestARestoreThatIsGivenUpJustBeforeItEndsFails(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.nodes[0].post(kw("0", "0", -400*86400, 1)+kw("0", "0", 1, 1)).is(204))
	c.backUp(dest)
	check(t, c.command("retention", fmt.Sprintf("%dd", (time.Now().Unix()-epoch)/86400+30), "--yes").is(0))
	err := c.restoreWith(dest, client.RestoreOptions{Overwrite: true}, "count", func(func()) {
		check(t, c.command("loss", "resent", "--all").is(0, "no range is marked"))
	})
	check(t, expect(err != nil && strings.Contains(err.Error(), "given up") && !strings.Contains(err.Error(), "so repeat it"), "it ended with %v", err))
}

func TestAnOlderBackupLiftsNoMarkOfAPartialOne(t *testing.T) {
	old, dest := smallBackup(t)
	old.interruptRestore(dest, client.RestoreOptions{VerifyOptions: onFeeder("2"), Overwrite: true}, "load")
	check(t, old.command("backup", dest, "--partial").is(3))
	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest, "--partial").is(3))
	check(t, c.command("restore", dest, "--number", "1", "--overwrite").is(0))
	c.marked([]string{"--feeder", "2"}, []string{"--meter", "20"})
	check(t, c.nodes[0].post(kw("2", "20", 100, 7)).is(204))
}

func TestARestoreCountsWhatIsStored(t *testing.T) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	daysAgo := func(days int64) int64 { return time.Now().Unix() - epoch - days*86400 }
	check(t, old.command("retention", "30d", "--yes").is(0))
	check(t, old.nodes[0].post(kw("1", "10", daysAgo(20), 1)+kw("1", "10", daysAgo(15), 1)+kw("1", "10", daysAgo(1), 1)).is(204))
	old.backUp(dest)
	c := newCluster(t, setup{}).found()
	check(t, c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		// The backup's retention would remove it.
		check(t, c.nodes[0].post(kw("5", "50", daysAgo(90), 1)).is(503, "restore"))
	}))
	check(t, c.command("retention", "10d", "--yes").is(0))
	check(t, c.command("restore", dest, "--overwrite").is(0, "is restored: 1 point\n", "past the retention: 2 points"))
}

// The first backups do not say which feeders and times they hold.
func TestAnEarlyBackupIsMarkedNarrowlyOnceItIsVerified(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.command("retention", "off", "--yes").is(0))
	const early = "../internal/caller/backup/testdata/format1"
	c.interruptRestore(early, client.RestoreOptions{}, "check")
	c.marked([]string{"--feeder", "77"})
	c.interruptRestore(early, client.RestoreOptions{}, "load")
	c.marked([]string{"--feeder", "0"}, []string{"--meter", "1"})
	check(t, c.nodes[0].post(kw("77", "770", 0, 8)).is(204))
	check(t, c.command("restore", early).is(0, "4,602 points"))
	check(t, c.command("loss", "list").is(0, "no range is marked"))
}

func TestLossListDoesNotCallSilentRangesUnmarked(t *testing.T) {
	c := startCluster(t, setup{})
	kill(c.nodes[3], c.nodes[4])
	check(t, c.command("loss", "list").is(0, "no range is marked"))
	kill(c.nodes[:3]...)
	spare := c.newNode()
	spare.join = addrs(c.nodes[:5])
	spare.start()
	eventually(t, "a refusal", func() error { return c.command("loss", "list").is(1, "cannot tell") })
}

func TestLossListDoesNotGoByASeatThatMissedTheMarks(t *testing.T) {
	c, dest := smallBackup(t)
	stale := c.nodes[4]
	kill(stale)
	c.interruptRestore(dest, client.RestoreOptions{Overwrite: true}, "check")
	check(t, c.command("loss", "list").is(0, "These keys may lack points"))
	kill(c.nodes[:4]...)
	stale.start()
	stale.awaitMetric("meterline_ready", positive)
	check(t, c.command("loss", "list").is(1, "cannot tell"))
}

//stage:deadlines
func TestLossListWithOneMarkDoesNotLeaveOutASilentRange(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{nodes: 12, splitBytes: smallRanges}).found()
	c.fill(2)
	c.interruptRestore(dest, client.RestoreOptions{Overwrite: true}, "check")
	check(t, c.command("loss", "list").is(0, "These keys may lack points"))
	c.killFirstRange()
	check(t, c.command("loss", "list").is(1, "cannot tell"))
}

func TestADeleteByFeederWaitsForARestoreOfReadingsWithNoFeeder(t *testing.T) {
	live, dest := startCluster(t, setup{}), t.TempDir()
	check(t, live.nodes[0].post(copyLines("1", "@0=1")).is(204))
	live.backUp(dest)
	c := newCluster(t, setup{}).found()
	c.interruptRestore(dest, client.RestoreOptions{}, "check")
	check(t, c.nodes[0].post(copyLines("1", "7@0=2 7@9=2")).is(204))
	check(t, c.command("delete", "--feeder", "7", "--yes").is(1, "restore"))
	check(t, c.command("delete", "--feeder", "7", "--from", atSecond(9), "--yes").is(0))
	check(t, c.command("restore", dest).is(0))
	check(t, c.command("delete", "--feeder", "7", "--yes").is(0))
	c.wantCopies("1", "")
}

func TestALongListOfBucketsIsRestoredWithItsFirstOrg(t *testing.T) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	var names []string
	for i := range 37 {
		names = append(names, fmt.Sprintf("district%02d", i))
	}
	const org = "tidewater-grid-operations"
	check(t, old.db.SetBuckets(t.Context(), client.Buckets{Names: names}))
	check(t, old.db.OfferOrg(t.Context(), org))
	check(t, old.db.Write(t.Context(), []client.Point{{Feeder: "7", Meter: "7", Channel: "kw", Time: epoch * 1e9}}))
	old.backUp(dest)

	c := newCluster(t, setup{}).found()
	check(t, c.db.OfferOrg(t.Context(), "other"))
	check(t, c.command("restore", dest).is(0))
	got, err := c.db.Buckets(t.Context())
	check(t, expect(err == nil && slices.Equal(got.Names, names) && slices.Equal(got.Orgs, []string{org}) && !got.FirstOrg, "it has %+v, %v", got, err))
}

func TestAnUpgradedClusterThatIsRestoredTakesAFirstBucket(t *testing.T) {
	t.Parallel()
	old, dest := newCluster(t, setup{prepare: unzip("testdata/releases/5a2adf5.zip")}), t.TempDir()
	old.awaitHealthy()
	old.backUp(dest)
	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest).is(0))
	check(t, c.db.OfferBucket(t.Context(), "north"))
	got, err := c.db.Buckets(t.Context())
	check(t, err)
	check(t, expect(got.Accepts("north") && got.Accepts("") && got.AcceptsOrg("any") && !got.First, "it has %+v", got))
	check(t, c.db.OfferBucket(t.Context(), "south"))
	got, err = c.db.Buckets(t.Context())
	check(t, expect(err == nil && got.Accepts("north") && !got.Accepts("south"), "it then has %+v, %v", got, err))
}

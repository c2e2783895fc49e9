package tests

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"meterline/client"
)

// backUp runs the command, and returns what it reports.
func (c *cluster) backUp(dest string, flags ...string) (report client.BackupReport) {
	c.t.Helper()
	done := c.command(append([]string{"backup", dest, "--json"}, flags...)...)
	check(c.t, done.is(0))
	check(c.t, json.Unmarshal([]byte(done.text[strings.Index(done.text, "{"):]), &report))
	return report
}

// begin starts a command that the test may kill.
func (c *cluster) begin(args ...string) (*exec.Cmd, *strings.Builder) {
	cmd, output := exec.CommandContext(c.t.Context(), binary, append(args, "--addr", strings.Join(addrs(c.running()), ","))...), new(strings.Builder)
	cmd.Stdout, cmd.Stderr = output, output
	check(c.t, cmd.Start())
	return cmd, output
}

func abort(t *testing.T, cmd *exec.Cmd) {
	check(t, cmd.Process.Kill())
	check(t, expect(cmd.Wait() != nil, "%s had ended before it was killed", cmd.Args[1]))
}

// abortWhileLoading kills a restore once some points are in. Parts that are loaded side by side may all end
// within a moment, so the command is first made to stand still, and cannot finish.
func (c *cluster) abortWhileLoading(restore *exec.Cmd, loadsBefore int) {
	c.t.Helper()
	eventually(c.t, "a part to be loaded", func() error { return expect(c.loads() > loadsBefore, "none") })
	check(c.t, restore.Process.Signal(syscall.SIGSTOP))
	eventually(c.t, "some points", func() error {
		n, _ := c.db.Count(c.t.Context(), client.Query{All: true, Partial: true})
		return expect(n > 0, "none")
	})
	abort(c.t, restore)
}

// loads counts the parts that nodes have begun to restore.
func (c *cluster) loads() int { return c.logged(`detail="\"load `) }

// owed returns the fleet as a backup that begins now must hold it. restoredIn then checks a cluster against that.
func (f *fleet) owed() *fleet {
	owed := &fleet{c: f.c, interval: f.interval, stop: func() {}}
	for i := range f.meters {
		owed.meters[i].acked.Store(f.meters[i].acked.Load())
	}
	return owed
}

func (f *fleet) restoredIn(c *cluster, original *fleet) {
	c.t.Helper()
	for i := range f.meters {
		f.meters[i].sent.Store(original.meters[i].sent.Load())
	}
	original.abandoned.Range(func(key, value any) bool { f.abandoned.Store(key, value); return true })
	f.c = c
	f.verify()
}

func (c *cluster) export(args ...string) string {
	c.t.Helper()
	answer := c.command(append([]string{"query", "--format", "csv"}, args...)...)
	check(c.t, answer.is(0))
	rows, _, _ := strings.Cut(answer.text, "note: the selection has no points") // from standard error, after the last row
	return rows
}

func backupFiles(t *testing.T, dest, pattern string) []string {
	names, err := filepath.Glob(filepath.Join(dest, pattern))
	check(t, err)
	return names
}

const pieces = "parts/*/*.points"

func folderBytes(t *testing.T, dir string) (total int64) {
	check(t, filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			total += info.Size()
		}
		return err
	}))
	return total
}

func TestBackupHoldsEveryPointThroughKillsSplitsAndMoves(t *testing.T) {
	c := startCluster(t, setup{nodes: 6, splitBytes: smallRanges})
	f, dest := c.fill(3), t.TempDir()
	spans := c.settle()
	victims := spans[0].keepers
	f.liveCatchingUp(16, 16)

	owed := f.owed()
	db, err := client.New(client.Config{Addrs: addrs(c.nodes), Timeout: 2 * time.Minute})
	check(t, err)
	defer db.Close()
	// However long the split takes, the backup hands out no more parts once half are done.
	split, tellSplit := context.WithCancel(t.Context())
	defer tellSplit()
	ended := make(chan error, 1)
	go func() {
		_, err := db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{Rate: 200_000, Progress: func(p client.BackupProgress) {
			if 2*p.Done >= p.Parts {
				<-split.Done()
			}
		}})
		ended <- err
	}()
	eventually(t, "the backup to begin", func() error { return expect(len(backupFiles(t, dest, "backups/*")) > 0, "it has not") })
	f.outage.Store(true)
	kill(victims[0])
	victims[1].pause()
	c.add()
	eventually(t, "a split", func() error { return expect(len(c.ranges()) > len(spans), "%d ranges", len(spans)) })
	check(t, expect(len(backupFiles(t, dest, "backups/*.finished")) == 0, "the backup was over before the split"))
	tellSplit()
	f.stop()
	check(t, <-ended)
	victims[1].resume()
	victims[0].start()

	other := newCluster(t, setup{splitBytes: 2 * smallRanges}).found()
	check(t, other.command("restore", dest).is(0, "backup 1 ", "is restored"))
	owed.restoredIn(other, f)

	// Only a later backup has what was written meanwhile.
	c.backUp(dest)
	check(t, other.command("restore", dest).is(1, "already has points"))
	check(t, other.command("restore", dest, "--overwrite").is(0, "backup 2 "))
	f.owed().restoredIn(other, f)
}

func TestKilledBackupResumesAndKilledRestoreIsRepeated(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f, dest := c.fill(4), t.TempDir()
	c.hold()
	cmd, _ := c.begin("backup", dest, "--rate", "300KB")
	eventually(t, "some parts", func() error { return expect(len(backupFiles(t, dest, "parts/*/*.index")) >= 3, "too few") })
	abort(t, cmd)
	other := newCluster(t, setup{nodes: 7, splitBytes: smallRanges}).found()
	check(t, other.command("restore", dest).is(1, "unfinished", "number 1"))
	check(t, meterline(t, "backup", "verify", dest).is(1, "unfinished", "number 1"))

	left := folderBytes(t, dest)
	report := c.backUp(dest, "--keep", "1")
	check(t, expect(report.Moved < report.Bytes-left/2, "%d bytes were there, and it stored %d of %d", left, report.Moved, report.Bytes))
	check(t, meterline(t, "backup", "list", dest).is(0, "finished"))

	cmd, _ = other.begin("restore", dest, "--rate", "400KB")
	other.abortWhileLoading(cmd, 0)
	n, err := other.db.Count(t.Context(), client.Query{All: true, Partial: true})
	partial, _ := errors.AsType[*client.PartialError](err)
	check(t, expect(partial != nil && !slices.ContainsFunc(partial.Missing, func(gap client.Gap) bool { return !gap.Lost }), "the count ended with %v", err))
	check(t, expect(n < report.Points, "the restore was over before it was killed"))
	cmd, output := other.begin("restore", dest, "--rate", "1MB")
	kill(other.nodes[1], other.nodes[2])
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	f.owed().restoredIn(other, f)
}

func TestLaterBackupsFollowDeletesAndRetention(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f, dest := c.fill(3), t.TempDir()
	const customer = "erased-customer-7731"
	now := time.Now().Unix()
	check(t, c.nodes[0].post(fmt.Sprintf("power,feeder=3,meter=%s kw=1 %d\npower,meter=lone kw=2 %[2]d\npower,feeder=5,meter=1 kw=3 %[2]d\npower,feeder=5,meter=1 kw=4 1000000000", customer, now)).is(204))
	check(t, c.command("buckets", "set", "north", "south").is(0))
	c.hold()
	first := c.backUp(dest)
	again := c.backUp(dest)
	check(t, expect(again.Points == first.Points && again.Moved < first.Moved/50, "with no change, %d bytes were stored after %d", again.Moved, first.Moved))

	check(t, c.command("delete", "--meter", customer+",9", "--yes").is(0))
	check(t, c.command("retention", fmt.Sprintf("%dd", (now-epoch)/86400+30), "--yes").is(0))
	check(t, f.write(t.Context(), 0, 10))
	c.backUp(dest, "--keep", "1")
	check(t, expect(len(backupFiles(t, dest, "backups/*")) == 1, "older backups remain"))

	other := newCluster(t, setup{nodes: 6}).found()
	check(t, other.command("restore", dest, "--number", "1").is(1, "no backup 1"))
	check(t, other.command("restore", dest, "--feeder", "99").is(1, "no point on those feeders"))
	check(t, other.command("restore", dest, "--feeder", "1,5..6").is(0))
	check(t, expect(other.export("--all") == c.export("--feeder", "1,5..6"), "the feeders differ"))
	check(t, other.command("retention").is(0, "off"))
	check(t, other.command("delete", "--feeder", "1,5..6", "--yes").is(0))
	check(t, other.command("restore", dest).is(0))
	for _, query := range [][]string{{"--all"}, {"--meter", "1,9,lone," + customer}} {
		got := other.export(query...)
		check(t, expect(got == c.export(query...) && !strings.Contains(got, customer) && !strings.Contains(got, "2001-"), "%s differs", query))
	}
	for _, setting := range []string{"buckets", "retention"} {
		check(t, other.command(setting).is(0, c.command(setting).text))
	}
	check(t, other.command("backup", dest).is(1, "another cluster"))
}

func TestDamagedBackupIsRefusedByNameAndMended(t *testing.T) {
	c := startCluster(t, setup{})
	c.fill(1)
	dest := t.TempDir()
	c.backUp(dest)
	other := newCluster(t, setup{}).found()
	for _, pattern := range []string{pieces, "parts/*/*.index", "backups/*"} {
		name := slices.Max(backupFiles(t, dest, pattern))
		data, err := os.ReadFile(name)
		check(t, err)
		data[len(data)/2] ^= 1
		check(t, os.WriteFile(name, data, 0o600))
		check(t, meterline(t, "backup", "verify", dest).is(1, "damaged", filepath.Base(name)))
		check(t, other.command("restore", dest).is(1, "damaged", filepath.Base(name)))
		check(t, os.Remove(name))
		c.backUp(dest, "--keep", "1")
		check(t, c.command("backup", "verify", dest, "--on-nodes").is(0, "sound"))
	}
	n, err := other.db.Count(t.Context(), client.Query{All: true})
	check(t, errors.Join(err, expect(n == 0, "a damaged backup left %d points", n)))

	tagged := newCluster(t, setup{})
	check(t, tagged.command("init", "--meter-tag", "serial").is(0))
	check(t, tagged.command("restore", dest).is(1, "--meter-tag meter"))
}

func TestBackupOfKeysThatMayBeLostNeverPassesForWhole(t *testing.T) {
	c := startCluster(t, setup{})
	c.fill(1)
	dest := t.TempDir()
	c.backUp(dest)
	s := c.settle()[0]
	lost := without(s.seats, s.keepers[0], s.keepers[1])
	destroy(lost...)
	start(lost...)
	c.awaitProblem("accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name, lost[1].name, lost[2].name).is(0))

	check(t, c.command("backup", dest).is(1, "may lack acknowledged points"))
	check(t, c.command("backup", dest, "--partial", "--keep", "1").is(3, "possibly lost"))
	check(t, meterline(t, "backup", "list", dest).is(0, "partial", "unfinished", " finished"))
	check(t, meterline(t, "backup", "verify", dest).is(3, "possibly lost"))
	check(t, c.command("restore", dest, "--overwrite").is(1, "partial"))
	check(t, c.command("restore", dest, "--overwrite", "--partial").is(3, "possibly lost"))
	check(t, c.command("restore", dest, "--overwrite", "--number", "1").is(0))
	c.marked([]string{"--all", "--latest"}) // the backup is older than what was lost

	other := newCluster(t, setup{}).found()
	check(t, other.command("restore", dest, "--partial").is(3, "possibly lost"))
	other.marked([]string{"--all", "--latest"}, []string{"--meter", "absent"})
	check(t, other.command("loss", "resent", "--all").is(0, "no range is marked"))
	check(t, other.command("query", "--meter", "1", "--latest").is(0))
}

// A full place has an unfinished backup, and no room to finish one.
func TestOlderBackupsCanBeRemovedWithoutMakingAnother(t *testing.T) {
	c, dest := smallBackup(t)
	check(t, c.nodes[0].post(kw("1", "10", 0, 2)).is(204))
	c.backUp(dest)
	check(t, os.WriteFile(filepath.Join(dest, "backups", "00000003-00000000.begun"), nil, 0o600))
	newest := slices.Max(backupFiles(t, dest, pieces))
	check(t, os.Rename(newest, newest+".away"))
	check(t, meterline(t, "backup", "prune", dest, "--keep", "1").is(1, "damaged"))
	check(t, meterline(t, "backup", "verify", dest, "--number", "1").is(0))
	check(t, os.Rename(newest+".away", newest))
	check(t, meterline(t, "backup", "prune", dest, "--keep", "1").is(0, "backup 2 is sound"))
	check(t, expect(slices.Equal(backupFiles(t, dest, pieces), []string{newest}), "older points remain"))
	check(t, meterline(t, "backup", "verify", dest, "--number", "2").is(0))
}

func TestAFirstBackupThatAPruningEndsSaysSo(t *testing.T) {
	c, dest := startCluster(t, setup{splitBytes: smallRanges}), t.TempDir()
	c.fill(2)
	c.settle()
	var pruning outcome
	_, err := c.db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{Progress: func(p client.BackupProgress) {
		if p.Done == 1 {
			pruning = meterline(t, "backup", "prune", dest, "--keep", "1")
		}
	}})
	check(t, pruning.is(0, "no backup is finished"))
	check(t, expect(err != nil && strings.Contains(err.Error(), "prune` has ended it"), "the backup ended with %v", err))
	check(t, meterline(t, "backup", "prune", dest, "--keep", "1").is(1, "holds no backup"))
}

func TestCopyOfAClusterIsRefusedItsOriginalsPlace(t *testing.T) {
	live, copied := backUp(t)
	dest := t.TempDir()
	sayMoved(copied.c.nodes...) // so that it runs, as a clone of whole disks would
	start(copied.c.nodes...)
	copied.verify()
	// Paused, the copy is as good as cut off.
	for _, n := range copied.c.nodes {
		n.pause()
	}
	start(live.c.nodes...)
	live.write("after")
	live.c.awaitHealthy()
	live.c.backUp(dest)
	kill(live.c.nodes...)
	for _, n := range copied.c.nodes {
		n.resume()
	}
	copied.c.awaitHealthy()
	check(t, copied.c.command("backup", dest, "--keep", "1").is(1, "another copy"))
}

func TestCopyThatIsNewerThanTheLastBackupIsRefusedItsPlace(t *testing.T) {
	live, dest := smallBackup(t)
	for _, n := range live.nodes {
		n.terminate()
	}
	copied := live.copyFolders()
	sayMoved(copied.nodes...)
	start(copied.nodes...)
	copied.awaitHealthy()
	check(t, copied.command("backup", dest, "--keep", "1").is(1, "may be a copy"))
	kill(copied.nodes...)
	start(live.nodes...)
	live.awaitHealthy()
	live.backUp(dest)
}

// TestRestoreDrill runs the commands of docs/operating/backup.md as they are written, but for the folders and ports.
func TestRestoreDrill(t *testing.T) {
	c := startCluster(t, setup{nodes: 6})
	c.fill(1)
	page, err := os.ReadFile("../docs/operating/backup.md")
	check(t, err)
	_, drill, _ := strings.Cut(string(page), "## The restore drill")
	drill, _, _ = strings.Cut(drill, "\n## ")
	var script []string
	for _, line := range regexp.MustCompile(`(?m)^    (.*)$`).FindAllStringSubmatch(drill, -1) {
		script = append(script, line[1])
	}
	port := freePorts(t, 5)
	local := strings.NewReplacer("/mnt/backups", filepath.Join(c.dir, "backups"), "9420", strconv.Itoa(port))
	prelude := fmt.Sprintf("export PATH=%q:$PATH METERLINE_ADDR=%s METERLINE_CLUSTER=%s\n", filepath.Dir(binary), c.nodes[0].addr, c.id())
	lines := local.Replace(strings.Join(script, "\n"))
	check(t, run(t, t.TempDir(), "bash", "-c", prelude+lines).is(0, "is finished", "is sound", "is restored", "the drill passed"))

	failing := `meterline() { test "$1 $2" != "backup verify" && command meterline "$@"; }` + "\n"
	failed := run(t, t.TempDir(), "bash", "-c", prelude+failing+lines)
	check(t, errors.Join(failed.is(1, "is finished"), expect(!strings.Contains(failed.text, "passed"), "the drill passed though verify failed")))
}

// freePorts returns the first of n in a row.
func freePorts(t *testing.T, n int) (first int) {
	for have := 0; have < n; have++ {
		port, err := strconv.Atoi(strings.TrimPrefix(freeAddr(t), "127.0.0.1:"))
		if check(t, err); port != first+have {
			first, have = port, 0
		}
	}
	return first
}

func TestAPlaceTakesItsClusterAfterAnAcceptedLoss(t *testing.T) {
	c, dest := smallBackup(t)
	lost := c.nodes[2:]
	destroy(lost...)
	for _, n := range lost {
		n.addr, n.join = freeAddr(t), addrs(c.nodes[:2])
	}
	start(lost...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name, lost[1].name, lost[2].name).is(0))
	for _, step := range []string{"loss resent --all", "retention off", "declare confirm"} {
		check(t, c.say(step).is(0))
	}
	c.backUp(dest)
}

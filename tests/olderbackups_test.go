package tests

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meterline/client"
	"meterline/internal/lab/knownbug"
)

// editManifest replaces a pattern in the last backup's, and seals it again.
func editManifest(t *testing.T, dest, pattern, replacement string) {
	backups, old := folder{t, dest}, regexp.MustCompile(pattern)
	backups.edit(backups.last("backups/*.finished"), func(b []byte) []byte {
		check(t, expect(old.Match(b), "the manifest is %s", b))
		b = old.ReplaceAllLiteral(b[:len(b)-2*sha256.Size-1], []byte(replacement))
		return fmt.Appendf(b, "%x\n", sha256.Sum256(b))
	})
}

func TestABackupOnTopOfAnEarlierOnePassesOverNoDispute(t *testing.T) {
	c := openHiddenCorrections(t)
	dest := filepath.Join(c.dir, "backups")
	editManifest(t, dest, `"nodes":\[.*?\]`, `"nodes":["`+strings.Join(addrs(c.nodes), `","`)+`"]`) // or the cluster would pass for a copy
	check(t, c.command("backup", dest, "--keep", "1").is(1, "two values"))
	check(t, c.command("backup", dest, "--partial").is(3))
	c = newCluster(t, setup{}).found()
	check(t, c.command("restore", dest, "--partial").is(3))
	c.wantHiddenCorrections()
}

func TestAFeederIsNotRestoredWithoutItsHiddenCorrections(t *testing.T) {
	c, backups := startCluster(t, setup{}), backupIn(t, hiddenCorrections)
	check(t, c.command("restore", backups, "--feeder", "7").is(1, "2 of those readings"))
	check(t, c.command("declare", "ids", "per-feeder").is(0))
	check(t, c.command("restore", backups, "--feeder", "7").is(1, "2 of those readings"))
	check(t, c.command("declare", "ids", "undeclared").is(0))
	check(t, c.command("restore", backups, "--feeder", `"",7`).is(0))
	c.wantHiddenCorrections()
}

// correctDuringRestore gives a reading its feeder and a new value, and asks for it once the restore has ended.
func correctDuringRestore(t *testing.T, backups string) error {
	c := newCluster(t, setup{}).found()
	check(t, c.restoreWith(backups, client.RestoreOptions{}, "check", func(func()) { c.send("100008", "zz@120=5") }))
	return c.command("query", "--meter", "100008", "--format", "csv").is(0, ",5\n")
}

func TestASoundBackupOfVersion4DisputesNoLaterCorrection(t *testing.T) {
	c, dest := openHiddenCorrections(t), t.TempDir()
	c.mendHiddenCorrections()
	c.backUp(dest)
	editManifest(t, dest, `,"compared":true`, "") // which version 4 lacked
	check(t, correctDuringRestore(t, dest))
}

func TestKnownBugABackupWithAHiddenCorrectionDisputesLaterOnes(t *testing.T) {
	knownbug.Shows(t, correctDuringRestore(t, backupIn(t, hiddenCorrections)))
}

func TestAnOverwriteByOtherIDsNeitherRevivesNorJoinsReadings(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	c.send("1", "@0=1")
	c.backUp(filepath.Join(dest, "joined"))
	c.send("1", "3@0=1")
	check(t, c.command("declare", "ids", "per-feeder").is(0))
	check(t, c.command("restore", filepath.Join(dest, "joined"), "--overwrite").is(1, "would come back"))

	c.send("2", "@0=1")
	c.backUp(filepath.Join(dest, "apart"))
	c.send("2", `-"" | 3@0=2`)
	check(t, c.command("declare", "ids", "undeclared").is(0))
	check(t, c.command("restore", filepath.Join(dest, "apart"), "--overwrite").is(1, "other meters' readings"))
}

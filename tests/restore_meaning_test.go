package tests

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/wire/transport"
)

func TestARestoreJoinsNoMetersThatItsBackupKeptApart(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.command("declare", "ids", "per-feeder").is(0))
	c.send("1", "@0=1 | 3@0=2 | 4@0=3")
	c.backUp(dest)

	c = newCluster(t, setup{}).found()
	const advice = "`meterline declare ids per-feeder`"
	check(t, c.command("restore", dest, "--overwrite").is(1, advice))
	check(t, c.command("restore", dest, "--feeder", `"",3,4`).is(1, advice))
	check(t, c.command("declare", "ids", "unique").is(0))
	check(t, c.command("restore", dest).is(1, advice))
	check(t, c.command("restore", dest, "--feeder", "3,4").is(1, advice))
	check(t, c.command("declare", "ids", "per-feeder").is(0))
	check(t, c.command("restore", dest, "--feeder", `""`).is(0))
	check(t, c.command("restore", dest, "--feeder", "3,4").is(0))
	c.wantCopies("1", "@0=1 3@0=2 4@0=3")
}

func TestRestoresOfOneFeederEachJoinNoNamesakes(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.command("declare", "ids", "per-feeder").is(0))
	c.send("1", "3@0=2 | 4@5=3")
	c.backUp(dest)

	c = newCluster(t, setup{}).found()
	check(t, c.command("declare", "ids", "unique").is(0))
	c.send("1", "9@60=1") // it has moved since
	check(t, c.command("restore", dest, "--feeder", "3").is(0))
	check(t, c.command("restore", dest, "--feeder", "4").is(1, "would become one"))
}

func TestARestoreNoticesIDsThatAreDeclaredJustBeforeItsMarks(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	declarer := remote.New(route.Config{Seeds: addrs(c.nodes)}, transport.NewPoolFor(transport.Security{}, addrs(c.nodes)), time.Minute)
	defer declarer.Close()
	// It has looked for marks before there were any.
	lastStep := sync.OnceValue(func() error {
		return setting.Set(t.Context(), declarer.Setting(remote.DeclarationsSetting), `{"ids":"unique"}`)
	})
	_, err := c.db.Restore(admission.WhileWanted(t.Context(), lastStep), client.Storage{Path: dest}, client.RestoreOptions{})
	check(t, expect(err != nil && strings.Contains(err.Error(), "since the restore began"), "it ends with %v", err))
	check(t, c.command("loss", "list").is(0, "no range is marked"))
	check(t, c.command("restore", dest).is(0))
}

func TestLiveReadingsGoByTheBackupsIDsWhileItIsVerified(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.command("declare", "ids", "per-feeder").is(0))
	c.send("1", "7@0=1")
	c.backUp(dest)

	c = newCluster(t, setup{}).found()
	_, err := c.db.ClaimRestore(t.Context(), client.Storage{Path: dest}, client.RestoreOptions{}, time.Hour)
	check(t, err)
	check(t, c.nodes[0].post(copyLines("1", "7@50=2")).is(http.StatusServiceUnavailable))
	check(t, c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) { c.send("1", "7@60=2 | @60=3") }))
	c.wantCopies("1", "@60=3 7@0=1 7@60=2")
}

func TestARestoreReplacesAnExchangeOnlyIfAskedTo(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	c.send("1", "3@0=2")
	exchange := client.Exchange{Feeder: "3", Meter: "1", Channel: "p.kw", Time: time.Unix(epoch, 0), Final: 700}
	check(t, c.db.DeclareExchanges(t.Context(), []client.Exchange{exchange}))
	c.backUp(dest)
	exchange.Final = 701
	for _, withdrawn := range []bool{false, true} {
		check(t, c.command("delete", "--feeder", "3", "--yes").is(0))
		check(t, c.db.DeclareExchanges(t.Context(), []client.Exchange{exchange}))
		if withdrawn {
			check(t, c.db.WithdrawExchanges(t.Context(), []client.Exchange{exchange}))
		}
		before := c.say("declare exchanges").text
		check(t, c.command("restore", dest).is(0))
		after := c.say("declare exchanges").text
		check(t, expect(after == before, "a restore has changed\n%sto\n%s", before, after))
		check(t, c.command("restore", dest, "--overwrite").is(0))
		check(t, c.say("declare exchanges").is(0, "700"))
	}
}

// backupWithACopy returns the backup of replacedCopies.
func backupWithACopy(t *testing.T) string { return backupIn(t, replacedCopies) }

func backupIn(t *testing.T, archive string) string {
	original := t.TempDir()
	unzip(archive)(&node{t: t, name: "n0", dir: filepath.Join(original, "n0")})
	return filepath.Join(original, "backups")
}

func TestARestoreNeitherRevivesNorCountsAReplacedCopy(t *testing.T) {
	c, source := newCluster(t, setup{}).found(), client.Storage{Path: backupWithACopy(t)}
	check(t, c.command("declare", "ids", "per-feeder").is(0))
	check(t, c.command("restore", source.Path).is(1, "would come back", "`meterline declare ids undeclared`"))
	check(t, c.command("declare", "ids", "undeclared").is(0))
	report, err := c.db.Restore(t.Context(), source, client.RestoreOptions{})
	check(t, err)
	held := len(c.values(client.Query{All: true}))
	check(t, expect(report.Points == int64(held), "it counts %d points, and the cluster holds %d", report.Points, held))
}

func TestAGivenUpRestoreKeepsItsMarksUntilItsCopiesAreDropped(t *testing.T) {
	c := newCluster(t, setup{}).found()
	c.interruptRestore(backupWithACopy(t), client.RestoreOptions{}, "load")
	check(t, c.command("loss", "resent", "--all").is(0, "no range is marked"))
	check(t, expect(c.logged("survey the empty feeder") > 0, "no survey was ordered under the marks"))
	c.send("m", "-5")
	check(t, expect(!slices.Contains(c.values(client.Query{All: true}), 999), "the delete has uncovered the replaced value"))
}

// Until the upgrade is finished, a survey spares every copy whose value differs.
func TestAnOverwriteDropsWhatItReplacesThoughSurveysAreWary(t *testing.T) {
	t.Parallel()
	c, dest := newCluster(t, setup{prepare: unzip("testdata/releases/a8378ce3.zip")}), t.TempDir()
	c.awaitHealthy()
	c.send("new", "77@0=1")
	c.backUp(dest)
	c.send("new", "-77 | @0=999 @10=2")
	check(t, c.command("restore", dest, "--feeder", "77", "--overwrite").is(0))
	check(t, c.command("query", "--meter", "new").is(0))
	c.wantCopies("new", "@10=2 77@0=1")
}

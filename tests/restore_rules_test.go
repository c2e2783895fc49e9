package tests

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/attributes"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/attribute"
)

const tariffsHeader = "meter,feeder,valid_from,valid_to,tariff\n"

func (c *cluster) loadTariffs(rows ...string) {
	c.t.Helper()
	check(c.t, c.loadMeters("meter,feeder,tariff\n"+strings.Join(rows, "\n")).is(0))
}

// storeTariff writes meter 7's as a restore does, which has numbered its loads up to last.
func (c *cluster) storeTariff(tariff string, load, last int64) {
	var part attributes.Part
	row, names := attribute.Row{Meter: "7", Values: []string{tariff}}, []string{"tariff"}
	for e := range row.Entries(names, load, 1) {
		part.Add(e)
	}
	check(c.t, c.attributes().Begin(names, last))
	check(c.t, c.attributes().Save(&part, nil))
}

func (c *cluster) attributes() *attributes.Store {
	cluster := c.remote().Operations(c.t.Context())
	return &attributes.Store{Reader: cluster, Cluster: cluster}
}

func TestARestoreOfAFeederGoesByTheBackupsIDsAndMeters(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.say("declare ids per-feeder").is(0))
	check(t, c.nodes[0].post(kw("3", "7", 0, 1)+kw("5", "7", 0, 1)+kw("5", "8", 0, 1)).is(http.StatusNoContent))
	c.loadTariffs("7,,day", "7,5,night", "8,,erased")
	c.backUp(dest)
	check(t, c.nodes[0].post(kw("3", "8", 10, 1)).is(http.StatusNoContent))
	check(t, c.say("delete --meter 8 --yes").is(0))
	c.loadTariffs("7,3,wrong")
	check(t, c.command("restore", dest, "--feeder", "3", "--overwrite").is(0))
	c.wantText("meters --format csv", tariffsHeader+"7,,,,day\n7,5,,,night\n")

	unique := newCluster(t, setup{}).found()
	check(t, unique.say("declare ids unique").is(0))
	check(t, unique.command("restore", dest, "--feeder", "3").is(0))
	unique.wantText("meters --format csv", tariffsHeader+"7,,,,day\n")

	// With unique ids, a row holds whichever feeder it names.
	unique.loadTariffs("7,9,peak")
	dest = t.TempDir()
	unique.backUp(dest)
	check(t, c.command("restore", dest, "--feeder", "3", "--overwrite").is(0))
	c.wantText("meters --format csv", tariffsHeader+"7,,,,day\n7,3,,,peak\n7,5,,,night\n")
}

func TestARestoreReplacesNoAttributeThatAnEarlierOneBrought(t *testing.T) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	check(t, old.nodes[0].post(kw("3", "7", 0, 1)+kw("3", "8", 0, 1)).is(http.StatusNoContent))
	for _, row := range []string{"8,,a", "8,,b", "7,,wrong"} {
		old.loadTariffs(row)
	}
	old.backUp(dest)
	old.loadTariffs("8,,a", "8,,b", "7,,right")
	old.backUp(dest)
	const want = tariffsHeader + "7,,,,right\n8,,,,b\n"

	// The first run has stored only a row that a later one replaces.
	c := newCluster(t, setup{}).found()
	c.interruptRestore(dest, client.RestoreOptions{}, "load")
	name := restoring.Name{Backup: strings.TrimSuffix(filepath.Base(slices.Max(backupFiles(t, dest, "backups/*.finished"))), ".finished")}
	first, err := c.attributes().Reserved(name.String())
	check(t, err)
	c.storeTariff("wrong", first, first+2)
	check(t, c.command("restore", dest).is(0))
	c.wantText("meters --format csv", want)

	again := func() {
		check(t, c.say("delete --feeder 3 --yes").is(0))
		check(t, c.command("restore", dest, "--number", "1", "--feeder", "3").is(0))
		c.wantText("meters --format csv", want)
	}
	again()

	// Release 0.6.0 numbered a restore's loads from 1, so later ones are negative.
	check(t, c.say("delete --meter 7,8 --yes").is(0))
	c.storeTariff("right", 1, 2)
	again()
	prepared, err := c.db.PrepareDelete(t.Context(), client.Query{Meters: []string{"8"}})
	check(t, err)
	check(t, prepared.Do(t.Context()))
	c.wantText("meters --format csv", tariffsHeader+"7,,,,right\n")
}

func TestARestoreIsRefusedWhatAnAdminWouldBe(t *testing.T) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	c := newCluster(t, setup{}).found()
	for i, each := range []*cluster{old, c} {
		header := "meter"
		for n := range attribute.MaxNames/2 + 1 {
			header += fmt.Sprintf(",a%d_%d", i, n)
		}
		check(t, each.loadMeters(header+"\n7"+strings.Repeat(",x", attribute.MaxNames/2+1)).is(0))
	}
	check(t, old.nodes[0].post("p,feeder=2,meter=7,phase=a kw=1 1767225600\n"+kw("3", "8", 0, 1)).is(http.StatusNoContent))
	old.backUp(dest)
	check(t, c.say("declare ignored-tags phase").is(0))
	check(t, c.command("restore", dest, "--feeder", "2").is(1, `"p.kw,phase=a"`, "ignored-tags"))
	check(t, c.command("restore", dest, "--feeder", "3").is(1, "the limit is 100"))
	check(t, expect(!strings.Contains(c.export("--all"), "kw"), "a refused restore has written points"))
	check(t, c.say("meters").is(0))
}

func TestWritesGoByTheBackupsTagsAndBucketsWhileItIsVerified(t *testing.T) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	check(t, old.say("buckets set raw").is(0))
	check(t, old.say("declare ignored-tags firmware").is(0))
	eventually(t, "a write", func() error { return old.nodes[0].postTo("raw", kw("3", "7", 0, 1)).is(http.StatusNoContent) })
	old.backUp(dest)
	c := newCluster(t, setup{}).found()
	check(t, c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		for i, n := range c.nodes {
			live := fmt.Sprintf("power,feeder=3,meter=7,firmware=2 kw=1 %d", epoch+100+i)
			check(t, n.postTo("staging", live).is(http.StatusServiceUnavailable, "raw"))
			check(t, n.postTo("raw", live).is(http.StatusNoContent))
		}
	}))
	all := c.export("--all")
	check(t, expect(strings.Count(all, "\n3,7,power.kw,") == 1+len(c.nodes), "the cluster has\n%s", all))
}

func TestARestoreDropsNoDeclarationThatAnAdminsCoversInPart(t *testing.T) {
	old, dest := startConnected(t), t.TempDir()
	check(t, old.say("declare channel e.kwh net --meter 1..4").is(0))
	check(t, old.say("declare channel e.kwh net --meter 11..14").is(0))
	old.backUp(dest)
	c := newCluster(t, setup{}).found()
	check(t, c.say("declare channel e.kwh register --meter 4..20").is(0))
	check(t, c.command("restore", dest).is(1, "withdraw that first"))
	check(t, c.say("declare channel e.kwh --withdraw --meter 4..20").is(0))
	check(t, c.say("declare channel e.kwh register --meter 5..20").is(0))
	check(t, c.command("restore", dest).is(0))
	check(t, c.say("declare").is(0, "1..4", "5..20"))
}

func TestARestoreOfAttributesAloneUndoesNoDelete(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	c.loadTariffs("7,,day")
	c.backUp(dest)
	check(t, c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		check(t, c.say("delete --meter 7 --yes").is(1, "restore"))
	}))
	check(t, c.say("delete --meter 7 --yes").is(0))
	c.wantText("meters --format csv", tariffsHeader)
}

func TestARepeatedRestoreReportsWhatARetentionTookMeanwhile(t *testing.T) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	check(t, old.nodes[0].post(kw("3", "7", 0, 1)+kw("3", "7", 10, 1)+kw("3", "7", time.Now().Unix()-epoch, 1)).is(http.StatusNoContent))
	old.backUp(dest)
	c := newCluster(t, setup{}).found()
	check(t, c.say("retention 1d --yes").is(0))
	eventually(t, "the horizon", func() error { return c.nodes[0].post(kw("3", "7", 0, 1)).is(http.StatusBadRequest) })
	c.interruptRestore(dest, client.RestoreOptions{}, "count")
	check(t, c.say("retention off").is(0))
	check(t, c.command("restore", dest).is(0, "restored: 1 point", "past the retention: 2 points"))
}

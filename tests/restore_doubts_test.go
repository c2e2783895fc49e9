package tests

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestARestoreThatRelease6BeganHoldsAttributesAndExchanges(t *testing.T) {
	c := newCluster(t, setup{prepare: unzip(filepath.Join("testdata", "releases", "4dd2912e.zip"))})
	c.awaitHealthy()
	check(t, c.loadMeters("meter,tariff\n3,day\n900,day\n").is(0))
	// These are the marks of that release, which has no signs.
	order := restoring.Order{Step: restoring.Claim, Name: restoring.Name{Backup: "1", Flags: " --overwrite"}, Run: 1, Strict: true}
	spans := keys.Spans{keys.Directory("77"), keys.Meter("7", "77")}
	for _, span := range spans {
		order.Holds = append(order.Holds, restoring.Hold{Span: span, From: epoch * 1e9, To: (epoch + 100) * 1e9})
	}
	check(t, settle.Tell(c.remote().Operations(t.Context()), protocol.EraseRequest{Spans: spans, Mark: &order}))

	const cause = "a restore"
	check(t, c.loadMeters("meter,tariff\n3,night\n").is(1, cause))
	check(t, c.say("delete --meter 900 --yes").is(1, cause))
	check(t, c.say("declare exchange --channel energy.kwh --meter 3 --final 1 --initial 0 --time "+atSecond(50)).is(1, cause))
	check(t, c.say("meters").is(3, cause))
	check(t, c.say("upgrade finish").is(1, cause))

	check(t, c.say("loss resent --all").is(0))
	check(t, c.loadMeters("meter,tariff\n3,night\n").is(0))
	c.finishUpgrade()
}

func TestEachRestoreOfABackupInDoubtLeavesTheDoubt(t *testing.T) {
	old, dest := smallBackup(t)
	old.doubtDeclarations()
	check(t, old.command("backup", dest).is(3))
	c := newCluster(t, setup{}).found()
	for _, flags := range []string{"--feeder 1", "--feeder 2", "--overwrite", "--overwrite"} {
		check(t, c.command(append([]string{"restore", dest, "--partial"}, strings.Fields(flags)...)...).is(3, "is restored"))
		check(t, c.say("declare").is(0, "declare confirm"))
		check(t, c.say("declare confirm").is(0))
	}
}

const lineWithFirmware = "power,feeder=1,meter=7,firmware=2 kw=1 1767225600\n"

func TestARestoreAfterALossBringsTheIgnoredTags(t *testing.T) {
	old, dest := newCluster(t, setup{}).found(), t.TempDir()
	check(t, old.say("declare ignored-tags firmware").is(0))
	old.backUp(dest)
	c := startCluster(t, setup{})
	c.loseSettings(true)
	eventually(t, "the buckets", func() error { return c.say("buckets set --all").is(0) })
	check(t, c.command("restore", dest).is(0))
	check(t, c.say("declare").is(0, "firmware (lost)")) // the list that was lost may be a later one
	check(t, c.say("declare confirm").is(0))
	eventually(t, "the node to follow", func() error { return c.nodes[0].post(lineWithFirmware).is(http.StatusNoContent) })
	check(t, expect(!strings.Contains(c.export("--all"), "firmware"), "the tag has split the series"))
	eventually(t, "word of the retention", func() error { return c.say("status").is(0, "`meterline retention`") })
}

// Release 0.6.0 would keep a list for good, and could not restore one with a tag that is not valid.
func TestTheDoubtOfIgnoredTagsIsStoredInNoListAndOutlastsABackup(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	c.loseSettings(true)
	check(t, c.command("backup", dest).is(3))
	restored := newCluster(t, setup{}).found()
	check(t, restored.command("restore", dest, "--partial").is(3, "is restored"))
	check(t, restored.nodes[0].post(lineWithFirmware).is(http.StatusServiceUnavailable, "ignored-tags"))

	for _, each := range []*cluster{c, restored} {
		state, err := setting.Get(t.Context(), each.remote().Setting(remote.DeclarationsSetting))
		check(t, err)
		for _, text := range state.History {
			var change declared.Change
			check(t, json.Unmarshal([]byte(text), &change))
			check(t, expect(change.IgnoredTags == nil || !slices.Contains(*change.IgnoredTags, declared.LostTags), "it stores %s", text))
		}
	}
	manifests, _ := filepath.Glob(filepath.Join(dest, "backups", "*"))
	check(t, expect(len(manifests) > 0, "there is no manifest"))
	for _, name := range manifests {
		text, err := os.ReadFile(name)
		check(t, expect(err == nil && !strings.Contains(string(text), declared.LostTags), "%s has %s: %v", name, text, err))
	}
}

package tests

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/lab/knownbug"
)

func TestNoReadingIsSavedByOldRulesBetweenARestoresRequests(t *testing.T) {
	source := client.Storage{Path: backupWithAnIgnoredTag(t)}
	c := newCluster(t, setup{}).found()
	claim, err := c.db.ClaimRestore(t.Context(), source, client.RestoreOptions{}, time.Hour)
	check(t, err)
	check(t, c.postLiveReading().is(http.StatusServiceUnavailable))
	_, err = c.db.RestoreClaimed(t.Context(), source, client.RestoreOptions{}, claim)
	check(t, err)
	c.wantLiveReading()
}

func TestOnlyARestoreThatMayWriteEndsCursors(t *testing.T) {
	c, dest := smallBackup(t)
	source, options := client.Storage{Path: dest}, client.RestoreOptions{Overwrite: true}
	pull := func(cursor string) outcome { return c.command("changes", "--all", "--cursor", cursor) }
	lapse := func() {
		_, err := c.db.ClaimRestore(t.Context(), source, options, time.Millisecond)
		check(t, err)
		eventually(t, "the marks to go", func() error { return c.command("loss", "list").is(0, "no range is marked") })
	}
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	check(t, pull(before).is(0))
	lapse()
	check(t, pull(before).is(0))

	_, err := c.db.Restore(t.Context(), source, options)
	check(t, err)
	check(t, pull(after).is(0))
	lapse()
	check(t, pull(before).is(1, "has since been restored"))
	check(t, pull(after).is(0))
}

func claimAtAGateway(t *testing.T) (c *cluster, gateway *node) {
	c, dest := smallBackup(t)
	gateway = c.startGateway(c.nodes[0])
	gateway.claimRestore(map[string]any{"path": dest, "overwrite": true})
	return c, gateway
}

func TestAGatewayThatStopsWithdrawsAnUnconfirmedRestore(t *testing.T) {
	c, gateway := claimAtAGateway(t)
	gateway.terminate()
	eventually(t, "a query", func() error { return c.say("query --feeder 2").is(0) })
}

func TestKnownBugAnUnconfirmedRestoreOutlastsAKilledGateway(t *testing.T) {
	const pastItsLife = 40 * time.Second
	c, gateway := claimAtAGateway(t)
	kill(gateway)
	time.Sleep(pastItsLife)
	knownbug.Shows(t, c.say("query --feeder 2").is(0))
}

func TestKnownBugALateFirstRequestEndsARunningRestore(t *testing.T) {
	_, dest := smallBackup(t)
	c := newCluster(t, setup{}).found()
	knownbug.Shows(t, c.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		c.nodes[0].claimRestore(map[string]any{"path": dest})
	}))
}

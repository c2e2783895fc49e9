package tests

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/lab/knownbug"
)

func TestAnUnconfirmedRestoreLetsLiveReadingsIn(t *testing.T) {
	_, dest := smallBackup(t)
	c, source := newCluster(t, setup{}).found(), client.Storage{Path: dest}
	claim, err := c.db.ClaimRestore(t.Context(), source, client.RestoreOptions{}, time.Hour)
	check(t, err)
	eventually(t, "a live reading", func() error { return c.nodes[0].post(kw("4", "40", 101, 8)).is(http.StatusNoContent) })
	check(t, c.nodes[0].post(kw("2", "20", 100, 7)).is(http.StatusServiceUnavailable, "restore"))
	_, err = c.db.RestoreClaimed(t.Context(), source, client.RestoreOptions{}, claim)
	check(t, err)
	check(t, c.say("query --all --format csv").is(0, "2,20,power.kw,", "4,40,power.kw,"))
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

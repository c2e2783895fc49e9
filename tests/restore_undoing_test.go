package tests

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/lab/knownbug"
	"meterline/internal/wire/transport"
)

// deleteBeforeAnExchange backs up a meter that was exchanged between two feeders, and deletes the first.
func (c *cluster) deleteBeforeAnExchange(first, second string) (dest string, exchange client.Exchange) {
	check(c.t, c.say("declare ids unique").is(0))
	c.send("moved", first+"@0=2 "+second+"@120=502")
	exchange = client.Exchange{Feeder: second, Meter: "moved", Channel: "p.kw", Time: time.Unix(epoch+60, 0), Final: 3, Initial: 500}
	check(c.t, c.db.DeclareExchanges(c.t.Context(), []client.Exchange{exchange}))
	dest = c.t.TempDir()
	c.backUp(dest)
	check(c.t, c.command("delete", "--feeder", first, "--yes").is(0))
	return dest, exchange
}

func TestAClaimedRestoreKeepsItsHoldOnAnExchangeInAnotherRange(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	c.fill(2)
	c.hold()
	middle := strconv.Itoa(fleetSize / metersPerFeeder / 2)
	dest, _ := c.deleteBeforeAnExchange("last", middle)
	source, options := client.Storage{Path: dest}, client.RestoreOptions{VerifyOptions: onFeeder("last")}
	claim, err := c.db.ClaimRestore(t.Context(), source, options, time.Hour)
	check(t, err)
	var deleted outcome
	options.Progress = func(p client.BackupProgress) {
		if p.Step == "check" && p.Done == 1 {
			deleted = c.command("delete", "--feeder", middle, "--from", atSecond(60), "--to", atSecond(61), "--yes")
		}
	}
	_, err = c.db.RestoreClaimed(t.Context(), source, options, claim)
	check(t, err)
	check(t, deleted.is(1, "restore"))
}

func TestKnownBugARestoreBringsAnExchangeThatHasSinceBeenCorrected(t *testing.T) {
	c := newCluster(t, setup{}).found()
	dest, exchange := c.deleteBeforeAnExchange("3", "6")
	exchange.Initial = 501
	check(t, c.db.DeclareExchanges(t.Context(), []client.Exchange{exchange}))
	restored, listed := c.command("restore", dest, "--feeder", "3"), c.say("declare exchanges --meter moved")
	check(t, listed.is(0, "501"))
	knownbug.Shows(t, expect(!strings.Contains(listed.text, "500"), "%sleaves two values:\n%s", restored.text, listed.text))
}

func TestARestoreHoldsTheTimeOfAnExchangeThatItBringsFromAnotherFeeder(t *testing.T) {
	c, dest := newCluster(t, setup{}).found(), t.TempDir()
	check(t, c.say("declare ids unique").is(0))
	c.send("1", "3@0=2")
	c.send("1", "6@120=502")
	exchange := client.Exchange{Feeder: "6", Meter: "1", Channel: "p.kw", Time: time.Unix(epoch+60, 0), Final: 3, Initial: 500}
	check(t, c.db.DeclareExchanges(t.Context(), []client.Exchange{exchange}))
	c.backUp(dest)
	check(t, c.command("delete", "--feeder", "3", "--yes").is(0))
	c.interruptRestore(dest, client.RestoreOptions{VerifyOptions: onFeeder("3")}, "check")
	c.marked([]string{"--feeder", "3", "--from", atSecond(60), "--to", atSecond(61)})
	check(t, c.command("restore", dest, "--feeder", "3").is(0))
	check(t, c.command("query", "--feeder", "3").is(0))
}

func TestARestoreThatBringsAnExchangeIsRefusedOnlyIfItWouldReplaceACorrection(t *testing.T) {
	c, dest := newCluster(t, setup{}).found(), t.TempDir()
	declare := func(initial float64) {
		exchange := client.Exchange{Meter: "1", Channel: "p.kw", Time: time.Unix(epoch+60, 0), Final: 3, Initial: initial}
		check(t, c.db.DeclareExchanges(t.Context(), []client.Exchange{exchange}))
	}
	check(t, c.say("declare ids unique").is(0))
	c.send("1", "@0=2 @120=502")
	declare(500)
	c.send("1", "3@0=2")
	c.send("2", "@30=1")
	c.send("3", "3@0=1")
	c.backUp(dest)
	check(t, c.command("delete", "--feeder", "3", "--yes").is(0))
	declare(501)
	check(t, c.command("restore", dest, "--feeder", "3").is(1, `already declared on feeder ""`))
	declare(500)
	check(t, c.command("restore", dest, "--feeder", "3").is(0))
	check(t, c.say("declare exchanges --feeder 3").is(0, "500"))
}

func TestAnExchangeIsNotChangedWhileARestoreHasYetToBringItsMeter(t *testing.T) {
	old, c, dest := newCluster(t, setup{}).found(), newCluster(t, setup{}).found(), t.TempDir()
	check(t, old.say("declare ids unique").is(0))
	check(t, c.say("declare ids unique").is(0))
	old.send("1", "3@0=2 6@120=502")
	exchanges := []client.Exchange{{Feeder: "6", Meter: "1", Channel: "p.kw", Time: time.Unix(epoch+60, 0), Final: 3, Initial: 500}}
	check(t, old.db.DeclareExchanges(t.Context(), exchanges))
	old.backUp(dest)
	check(t, c.command("restore", dest, "--feeder", "6").is(0))
	c.interruptRestore(dest, client.RestoreOptions{VerifyOptions: onFeeder("3")}, "check")
	err := c.db.WithdrawExchanges(t.Context(), exchanges)
	check(t, expect(err != nil && strings.Contains(err.Error(), "a restore has yet"), "the withdrawal gave %v", err))
	check(t, c.command("restore", dest, "--feeder", "3").is(0))
	check(t, c.db.WithdrawExchanges(t.Context(), exchanges))
}

func TestARepeatedRestoreLeavesADeclarationWithdrawn(t *testing.T) {
	old, dest := newCluster(t, setup{}).found(), t.TempDir()
	check(t, old.say("declare channel p.kw net").is(0))
	check(t, old.say("declare channel p.other net").is(0))
	old.send("1", "3@0=2")
	old.backUp(dest)
	c := newCluster(t, setup{}).found()
	c.interruptRestore(dest, client.RestoreOptions{}, "load")
	check(t, c.say("declare channel p.kw --withdraw").is(0))
	check(t, c.command("restore", dest).is(0))
	shown := c.command("declare")
	check(t, shown.is(0, "p.other"))
	check(t, expect(!strings.Contains(shown.text, "p.kw"), "it is back:\n%s", shown.text))
}

func TestARepeatedRestoreLeavesDeclarationsConfirmed(t *testing.T) {
	old, dest := newCluster(t, setup{}).found(), t.TempDir()
	old.send("1", "3@0=2")
	// This is the entry that an accepted loss of the settings makes.
	doubter := remote.New(route.Config{Seeds: addrs(old.nodes)}, transport.NewPoolFor(transport.Security{}, addrs(old.nodes)), time.Minute)
	defer doubter.Close()
	check(t, setting.Set(t.Context(), doubter.Setting(remote.DeclarationsSetting), `{"unsure":true}`))
	old.backUp(dest)
	c := newCluster(t, setup{}).found()
	c.interruptRestore(dest, client.RestoreOptions{}, "load")
	check(t, c.command("declare").is(0, "declare confirm"))
	isSure := func() error {
		shown := c.command("declare")
		check(t, shown.is(0))
		return expect(!strings.Contains(shown.text, "declare confirm"), "they are in doubt:\n%s", shown.text)
	}
	check(t, c.say("declare confirm").is(0))
	check(t, isSure())
	check(t, c.command("restore", dest).is(0))
	check(t, isSure())
}

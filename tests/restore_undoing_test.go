package tests

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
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

func TestARestoreLeavesAnExchangeThatHasSinceBeenCorrected(t *testing.T) {
	c := newCluster(t, setup{}).found()
	dest, exchange := c.deleteBeforeAnExchange("3", "6")
	exchange.Initial = 501
	check(t, c.db.DeclareExchanges(t.Context(), []client.Exchange{exchange}))
	restored, listed := c.command("restore", dest, "--feeder", "3"), c.say("declare exchanges --meter moved")
	check(t, listed.is(0, "501"))
	check(t, restored.is(0))
	check(t, expect(!strings.Contains(listed.text, "500"), "%sleaves two values:\n%s", restored.text, listed.text))
}

func TestARestoreReplacesACorrectionForAnotherFeederOnlyIfAskedTo(t *testing.T) {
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
	for overwrites, want := range []string{"501", "500"} {
		check(t, c.command(append([]string{"restore", dest, "--feeder", "3"}, slices.Repeat([]string{"--overwrite"}, overwrites)...)...).is(0))
		listed := c.say("declare exchanges")
		check(t, expect(strings.Count(listed.text, "p.kw") == 1 && strings.Contains(listed.text, want), "want only %s in\n%s", want, listed.text))
	}
}

func TestAWithdrawalDuringARestoreStands(t *testing.T) {
	old, c, dest := newCluster(t, setup{}).found(), newCluster(t, setup{}).found(), t.TempDir()
	check(t, old.say("declare ids unique").is(0))
	check(t, c.say("declare ids unique").is(0))
	old.send("1", "3@0=2 6@120=502")
	exchanges := []client.Exchange{{Feeder: "6", Meter: "1", Channel: "p.kw", Time: time.Unix(epoch+60, 0), Final: 3, Initial: 500}}
	check(t, old.db.DeclareExchanges(t.Context(), exchanges))
	old.backUp(dest)
	check(t, c.command("restore", dest, "--feeder", "6").is(0))
	c.interruptRestore(dest, client.RestoreOptions{VerifyOptions: onFeeder("3")}, "check")
	check(t, c.db.WithdrawExchanges(t.Context(), exchanges))
	check(t, c.command("restore", dest, "--feeder", "3").is(0))
	listed := c.say("declare exchanges")
	check(t, expect(listed.text == exchangesHeader, "it is back:\n%s", listed.text))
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
	old.doubtDeclarations()
	check(t, old.command("backup", dest).is(3))
	c := newCluster(t, setup{}).found()
	c.interruptRestore(dest, client.RestoreOptions{Partial: true}, "load")
	check(t, c.command("declare").is(0, "declare confirm"))
	isSure := func() error {
		shown := c.command("declare")
		check(t, shown.is(0))
		return expect(!strings.Contains(shown.text, "declare confirm"), "they are in doubt:\n%s", shown.text)
	}
	check(t, c.say("declare confirm").is(0))
	check(t, isSure())
	check(t, c.command("restore", dest, "--partial").is(3, "is restored"))
	check(t, isSure())
}

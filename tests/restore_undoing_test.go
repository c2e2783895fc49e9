package tests

import (
	"strings"
	"testing"
	"time"

	"meterline/client"
)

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

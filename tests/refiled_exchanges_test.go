package tests

import (
	"net/http"
	"path/filepath"
	"testing"
)

func TestANewFeederThatIsRestoredAloneHasTheExchange(t *testing.T) {
	c, dest := startRefiled(t, "undeclared", "7"), t.TempDir()
	c.backUp(dest)
	check(t, c.say("delete --meter 2 --yes").is(0))
	check(t, c.command("restore", dest, "--feeder", "14").is(0))
	c.wantIncrease(24, 0)
}

func TestReadingsThatAreRefiledWithOtherValuesKeepTheirExchange(t *testing.T) {
	c := startRefiled(t, "undeclared", "7")
	corrected := "e,feeder=14,meter=2 kwh=5012.25 1767268800\ne,feeder=14,meter=2 kwh=5021.25 1767272400\n"
	check(t, c.nodes[0].post(corrected).is(http.StatusNoContent))
	check(t, c.say("delete --feeder 7 --yes").is(0))
	c.wantIncrease(24, 0)
}

func TestAPullOfTheNewFeederIsToldWhenItsExchangeChanges(t *testing.T) {
	c, cursor := startRefiled(t, "undeclared", "7"), filepath.Join(t.TempDir(), "cursor")
	pull := func() outcome { return c.command("changes", "--feeder", "14", "--format", "csv", "--cursor", cursor) }
	check(t, pull().is(0))
	check(t, c.say("delete --feeder 7 --yes").is(0))
	check(t, pull().is(0, "T12:00:00Z,5012,", "T13:00:00Z,5021,"))
	c.wantIncrease(24, 0)

	check(t, c.say("declare ids per-feeder").is(0))
	check(t, c.say("declare exchange --feeder 7 --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z --final 5013.5 --initial 5020.5").is(0))
	check(t, pull().is(0, "T12:00:00Z,5012,", "T13:00:00Z,5021,"))
	c.wantIncrease(25, 0)
}

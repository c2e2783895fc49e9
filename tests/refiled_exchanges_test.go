package tests

import (
	"net/http"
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

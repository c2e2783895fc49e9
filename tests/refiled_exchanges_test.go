package tests

import (
	"net/http"
	"testing"

	"meterline/internal/lab/knownbug"
)

// lackedExchange returns the symptom if the day of fileExchanged is neither right nor marked.
func (c *cluster) lackedExchange(t *testing.T) error {
	day, err := daysIncrease(t, c.db)
	check(t, err)
	return expect(day.Sum == 24 || day.Estimated > 0, "the increase is %v for 24, with no mark", day.Sum)
}

func TestKnownBugANewFeederThatIsRestoredAloneLacksTheExchange(t *testing.T) {
	c, dest := startRefiled(t, "undeclared", "7"), t.TempDir()
	c.backUp(dest)
	check(t, c.say("delete --meter 2 --yes").is(0))
	check(t, c.command("restore", dest, "--feeder", "14").is(0))
	knownbug.Shows(t, c.lackedExchange(t))
}

func TestKnownBugReadingsThatAreRefiledWithOtherValuesLoseTheirExchange(t *testing.T) {
	c := startRefiled(t, "undeclared", "7")
	corrected := "e,feeder=14,meter=2 kwh=5012.25 1767268800\ne,feeder=14,meter=2 kwh=5021.25 1767272400\n"
	check(t, c.nodes[0].post(corrected).is(http.StatusNoContent))
	check(t, c.say("delete --feeder 7 --yes").is(0))
	knownbug.Shows(t, c.lackedExchange(t))
}

package tests

import (
	"testing"

	"meterline/client"
)

func TestARestoreUndoesNoAcknowledgedChangeOfExchanges(t *testing.T) {
	c, dest := smallBackup(t)
	declare := func(meter string, second int64, rest string) outcome {
		return c.say("declare exchange --channel power.kw --meter " + meter + " --time " + atSecond(second) + " " + rest)
	}
	check(t, declare("10", 50, "--final 1 --initial 0").is(0))
	check(t, declare("20", 500, "--final 2 --initial 0").is(0)) // after the readings, and so outside their holds
	c.backUp(dest)
	saved := c.say("declare exchanges").text
	deleteLate := func(c *cluster) {
		for _, selection := range []string{"--meter 20", "--feeder 2"} {
			check(t, c.say("delete --yes --from "+atSecond(400)+" "+selection).is(1, "restore"))
		}
	}
	check(t, c.restoreWith(dest, client.RestoreOptions{Overwrite: true}, "check", func(func()) {
		check(t, declare("10", 50, "--final 7 --initial 0").is(1, "restore"))
		check(t, declare("10", 50, "--withdraw").is(1, "restore"))
		deleteLate(c)
		check(t, c.say("delete --feeder 2 --yes --from "+atSecond(600)).is(0))
	}))
	c.wantText("declare exchanges", saved)
	check(t, declare("10", 50, "--final 7 --initial 0").is(0))

	empty := newCluster(t, setup{}).found()
	check(t, empty.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) { deleteLate(empty) }))
	empty.wantText("declare exchanges", saved)
}

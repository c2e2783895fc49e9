package tests

import (
	"strings"
	"testing"

	"meterline/client"
)

func TestARestoreUndoesNoAcknowledgedChangeOfAttributes(t *testing.T) {
	c, dest := startConnected(t), t.TempDir()
	check(t, c.loadMeters("meter,phase\nunread,A\n").is(0))
	c.backUp(dest)
	var loaded, deleted outcome
	check(t, c.restoreWith(dest, client.RestoreOptions{Overwrite: true}, "check", func(func()) {
		loaded, deleted = c.loadMeters("meter,phase\n1,C\n"), c.say("delete --meter unread --yes")
	}))
	listed := c.say("meters --format csv").text
	check(t, expect(loaded.code != 0 || strings.Contains(listed, "\n1,,,,C,"), "a load is undone:\n%s", listed))
	check(t, expect(deleted.code != 0 || !strings.Contains(listed, "unread"), "a delete is undone:\n%s", listed))
}

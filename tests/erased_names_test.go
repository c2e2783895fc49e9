package tests

import (
	"net/http"
	"strings"
	"testing"
)

func TestAPurgedMeterIsNamedInNoPull(t *testing.T) {
	c := newCluster(t, setup{}).found()
	check(t, c.nodes[0].post(kw("2", "kept", 100, 7)+kw("2", "erased", 100, 8)).is(http.StatusNoContent))
	dir := t.TempDir()
	lacksIt := func(cursor string) error {
		pulled := c.command("changes", "--all", "--format", "csv", "--cursor", dir+cursor)
		check(t, pulled.is(0))
		return expect(!strings.Contains(pulled.text, "erased"), "the pull has\n%s", pulled.text)
	}
	check(t, expect(lacksIt("/earlier") != nil, "the meter was never pulled"))
	check(t, c.command("delete", "--meter", "erased", "--yes").is(0))
	check(t, c.command("purge", "--wait").is(0))
	check(t, lacksIt("/later"))
	check(t, lacksIt("/later"))
	check(t, lacksIt("/earlier"))
}

package tests

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func TestIgnoredTagsLeaveOneSeries(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	n := c.nodes[0]
	check(t, n.post("e,feeder=14,meter=1,phase=a kw=1 1767225600\n").is(http.StatusNoContent))
	check(t, c.say("declare ignored-tags os phase").is(1, `"e.kw,phase=a"`))
	check(t, c.say("declare ignored-tags meter").is(1, "hold the ids"))
	check(t, c.say("declare ignored-tags os rack").is(0))
	eventually(t, "the node to follow", func() error {
		return n.post("e,feeder=14,meter=2,os=a kw=1 1767225600\ne,feeder=14,meter=2,os=b kw=2 1767225600\n").is(http.StatusBadRequest, "line 2", "value of line 1")
	})
	check(t, n.post("e,feeder=14,meter=3,os=a,rack=1 kw=1 1767225600\ne,feeder=14,meter=3,rack=2 kw=2 1767225610\n").is(http.StatusNoContent))
	path := filepath.Join(t.TempDir(), "lines")
	check(t, os.WriteFile(path, []byte("e,os=c,feeder=14,meter=3 kw=3 1767225620000000000\n"), 0o600))
	check(t, c.command("write", path).is(0))
	c.wantText("query --meter 3 --format csv", "feeder,meter,channel,time,value\n14,3,e.kw,2026-01-01T00:00:00Z,1\n14,3,e.kw,2026-01-01T00:00:10Z,2\n14,3,e.kw,2026-01-01T00:00:20Z,3\n")

	c.backUp(dest)
	check(t, c.say("declare ignored-tags --none").is(0))
	other := newCluster(t, setup{}).found()
	check(t, other.command("restore", dest).is(0))
	check(t, other.nodes[0].get("/v1/declarations").is(http.StatusOK, `"ignored_tags":["os","rack"]`))
}

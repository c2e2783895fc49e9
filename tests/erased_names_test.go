package tests

import (
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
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

func TestAPurgedChannelIsNamedInNoFile(t *testing.T) {
	c := newCluster(t, setup{}).found()
	check(t, c.nodes[0].post(strings.Replace(kw("2", "m", 100, 7), " kw=", " private=1,kw=", 1)).is(http.StatusNoContent))
	named := func() (files []string) {
		for _, n := range c.nodes {
			_ = filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, _ error) error {
				if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("power.private")) {
					files = append(files, path)
				}
				return nil
			})
		}
		return files
	}
	check(t, expect(len(named()) > 0, "the channel was never stored"))
	check(t, c.command("delete", "--feeder", "2", "--channel", "power.private", "--yes").is(0))
	check(t, c.command("purge", "--wait").is(0))
	files := named()
	check(t, expect(len(files) == 0, "the channel is named in %v", files))
}

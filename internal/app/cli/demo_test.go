package cli

import (
	"os"
	"path/filepath"
	"testing"

	"meterline/client"
	"meterline/internal/app/demo"
)

func TestTheDemoWritesNothingAgainAfterARestart(t *testing.T) {
	_, u := startCluster(t)
	c, err := client.New(client.Config{Addrs: []string{u.addr}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	dir := t.TempDir()
	load := func() {
		if _, err := demo.Load(t.Context(), c, dir); err != nil {
			t.Fatal(err)
		}
	}
	wantNone := func(selection ...string) {
		out, _ := u.run(0, "", append([]string{"query", "--format", "csv"}, selection...)...)
		u.equal(out[:min(len(out), 200)], "feeder,meter,channel,time,value\n")
	}
	load()
	u.run(0, "", "delete", "--meter", "8813,8820", "--yes")
	// An earlier release left no note of how far it had got.
	notes, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, note := range notes {
		_ = os.Remove(note)
	}
	load()
	wantNone("--meter", "8813,8820", "--to", "now-10m")
	u.run(0, "", "delete", "--feeder", "12..16", "--yes")
	load()
	wantNone("--all", "--to", "now-10m")
}

package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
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

func TestTheDemoDeclaresOnlyItsOwnMeters(t *testing.T) {
	_, u := startCluster(t)
	c, err := client.New(client.Config{Addrs: []string{u.addr}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := demo.Load(t.Context(), c, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	var lines strings.Builder
	for minute := range 181 {
		fmt.Fprintf(&lines, "power,feeder=700,meter=1 kw=2.5 %d000000000\n", 1767225600+60*minute)
	}
	u.run(0, lines.String(), "write")
	out, _ := u.run(0, "", "query", "--feeder", "700", "--from", "2026-01-01T01:00:00Z", "--to", "2026-01-01T02:00:00Z", "--every", "1h", "--total", "--format", "json")
	if !strings.Contains(out, `"sum":2.5,`) {
		t.Errorf("a steady 2.5 kW totals %s", out)
	}
}

package cli

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"meterline/client"
	"meterline/internal/dataio/export"
)

func TestAPullIsRefusedWhileAnotherHasItsCursor(t *testing.T) {
	_, u := startCluster(t)
	path := filepath.Join(t.TempDir(), "cursor")
	unlock, err := lockCursor(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, said := u.run(1, "", "changes", "--all", "--cursor", path); !strings.Contains(said, "another pull") {
		t.Errorf("it said %q", said)
	}
	unlock()
	u.run(0, "", "changes", "--all", "--cursor", path)
}

func TestAFirstPullThatDiesAfterItsAnswerIsFollowedByDeletions(t *testing.T) {
	_, u := startCluster(t)
	c, err := client.New(client.Config{Addrs: []string{u.addr}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	u.run(0, "power,feeder=1,meter=1 kw=1 1767225600000000000\npower,feeder=1,meter=2 kw=2 1767225600000000000\n", "write")
	o := changesOptions{cursorFile: filepath.Join(t.TempDir(), "cursor")}
	o.format = export.CSV
	changes := c.Changes(t.Context(), client.Query{All: true}, "")
	if err := errors.Join(o.answer(io.Discard, changes, true), changes.Err()); err != nil {
		t.Fatal(err)
	}
	u.run(0, "", "delete", "--meter", "1", "--yes")
	out, _ := u.run(0, "", "changes", "--all", "--cursor", o.cursorFile, "--format", "csv")
	if !strings.Contains(out, "\n1,1,,,,1,2,") || !strings.Contains(out, "\n1,2,power.kw,") {
		t.Errorf("want the deletion, and the other point again:\n%s", out)
	}
}

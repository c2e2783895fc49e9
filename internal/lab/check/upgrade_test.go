package check

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meterline/internal/app/localcluster"
	"meterline/internal/lab/nextversion"
)

// The load comes from the test build's client, and by HTTP from whichever client each node has.
//
//stage:deadlines
func TestNoCallFailsInARollingUpgrade(t *testing.T) {
	t.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -p=4") // so that building starves no other test with deadlines
	next := t.TempDir()
	earlier, err := localcluster.BuildBinary(t.TempDir())
	if err == nil {
		err = nextversion.Build(t.Context(), next, "meterline", "meterlab")
	}
	if err != nil {
		t.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "meterlab-check-")
	if err != nil {
		t.Fatal(err)
	}
	run := exec.CommandContext(t.Context(), filepath.Join(next, "meterlab"), "check", "--dir", dir, "--faults", "upgrade",
		"--binary", earlier, "--next-binary", filepath.Join(next, "meterline"), "--nodes", "6", "--writes", "40", "--reads", "80", "--split-bytes", "64KiB")
	run.Stdout, run.Stderr = t.Output(), t.Output()
	if err := run.Run(); err != nil {
		t.Fatalf("%v\nthe logs and the record are kept in %s", err, dir)
	}
	var logs strings.Builder
	names, _ := filepath.Glob(filepath.Join(dir, "node*.log"))
	for _, name := range names {
		log, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		logs.Write(log)
	}
	for _, want := range []string{nextversion.SawEntry, nextversion.SawWriteField, nextversion.SawEnvelopeField, nextversion.SawCallField} {
		if !strings.Contains(logs.String(), want) {
			t.Fatalf("no log in %s says that %s", dir, want)
		}
	}
	if err := os.RemoveAll(dir); err != nil {
		t.Error(err)
	}
}

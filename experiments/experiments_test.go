// Package experiments_test keeps the experiments from going stale unnoticed.
package experiments_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func TestEveryPlantedBugHasItsSite(t *testing.T) {
	if err := exec.CommandContext(t.Context(), "bash", "-c", "declare -A bugs && python3 -c ''").Run(); err != nil && os.Getenv("METERLINE_REQUIRE_SCRIPTS") == "" {
		t.Skip("the scripts that plant bugs need Bash 4 and Python 3:", err)
	}
	for _, script := range []string{"plant.py", "shortcuts.sh"} {
		command := exec.CommandContext(t.Context(), "experiments/planted-on-processes/"+script, "--check")
		command.Dir = ".."
		if out, err := command.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", script, err, out)
		}
	}
	// Go's test cache sees only the files that the test itself looks at.
	for _, sources := range []string{"../internal", "../client", "../tests", "planted-on-processes"} {
		if err := filepath.Walk(sources, func(_ string, _ os.FileInfo, err error) error { return err }); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEveryPatchNamesItsCommit(t *testing.T) {
	patches, _ := filepath.Glob("*/*.patch")
	if len(patches) == 0 {
		t.Fatal("there are no patches")
	}
	firstLine := regexp.MustCompile(`^Applies to commit [0-9a-f]{7,}\.\n`)
	for _, path := range patches {
		if patch, err := os.ReadFile(path); err != nil || !firstLine.Match(patch) {
			t.Errorf("%s must begin with the line %q (%v)", path, "Applies to commit HASH.", err)
		}
	}
}

package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// The header and the rows have 32 bytes each, so every page ends with a line end.
func TestAnExportThatStopsWithinAWriteIsRefused(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	var lines strings.Builder
	for second := range 40_000 {
		fmt.Fprintf(&lines, "p,feeder=1,meter=22 w=1 %d000000000\n", 1767225600+second)
	}
	u.run(0, lines.String(), "write")
	args := []string{"query", "--feeder", "1", "--format", "csv"}
	whole, _ := u.run(0, "", args...)
	if len(whole) != 32*40_001 {
		t.Fatalf("the rows are not of 32 bytes: %.100s", whole)
	}
	args = append(args, "--addr", u.addr)

	killed := exec.CommandContext(t.Context(), binary, args...)
	pipe, err := killed.StdoutPipe()
	if err = errors.Join(err, killed.Start()); err != nil {
		t.Fatal(err)
	}
	first := make([]byte, 4096)
	_, err = io.ReadFull(pipe, first)
	time.Sleep(200 * time.Millisecond) // for the pipe to fill
	err = errors.Join(err, killed.Process.Kill())
	time.Sleep(200 * time.Millisecond)
	rest, readErr := io.ReadAll(pipe)
	if err = errors.Join(err, readErr); err != nil || killed.Wait() == nil {
		t.Fatalf("it was not killed: %v", err)
	}
	_, said := u.run(exitFailed, string(first)+string(rest), "import", "-", "--dry-run", "--skip-bad-rows")
	u.contains(said, "cut short")

	file := filepath.Join(t.TempDir(), "export.csv")
	for limit, code := range map[string]int{"1024": exitFailed, "unlimited": 0} {
		shell := exec.CommandContext(t.Context(), "bash", append([]string{"-c", `ulimit -f ` + limit + `; "$@" >"$0"`, file, binary}, args...)...)
		queryErr := shell.Run()
		if left, err := os.ReadFile(file); err != nil || len(left) == 0 || (queryErr == nil) != (code == 0) || (string(left) == whole) != (code == 0) {
			t.Fatalf("with a limit of %s KiB, %d bytes were left: %v, %v", limit, len(left), queryErr, err)
		}
		u.run(code, "", "import", file, "--dry-run", "--skip-bad-rows")
	}
}

package cli

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestAnExportThatStopsWithinAWriteIsRefused(t *testing.T) {
	t.Parallel()
	u, args, whole := startEvenRows(t)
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

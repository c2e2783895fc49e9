package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// startEvenRows returns a query whose header and rows have 32 bytes each, so that every page ends with a line end.
func startEvenRows(t *testing.T) (u user, args []string, whole string) {
	_, u = startCluster(t)
	var lines strings.Builder
	for second := range 40_000 {
		fmt.Fprintf(&lines, "p,feeder=1,meter=22 w=1 %d000000000\n", 1767225600+second)
	}
	u.run(0, lines.String(), "write")
	args = []string{"query", "--feeder", "1", "--format", "csv"}
	if whole, _ = u.run(0, "", args...); len(whole) != 32*40_001 {
		t.Fatalf("the rows are not of 32 bytes: %.100s", whole)
	}
	return u, append(args, "--addr", u.addr), whole
}

// queryInto starts a query whose output is a new file. The channel gives its outcome.
func queryInto(t *testing.T, flag int, args []string) (path string, _ *os.Process, _ <-chan error) {
	path = filepath.Join(t.TempDir(), "export.csv")
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	query := exec.CommandContext(t.Context(), binary, args...)
	query.Stdout = file
	if err = errors.Join(query.Start(), file.Close()); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- query.Wait() }()
	return path, query.Process, ended
}

func TestAReaderOfAGrowingExportGetsEveryRow(t *testing.T) {
	t.Parallel()
	_, args, whole := startEvenRows(t)
	for range 10 {
		path, _, ended := queryInto(t, os.O_TRUNC, args)
		file, err := os.Open(path)
		var seen bytes.Buffer
		for last := false; err == nil && !last; {
			last = len(ended) > 0
			_, err = io.Copy(&seen, file)
		}
		if err = errors.Join(err, <-ended, file.Close()); err != nil || seen.String() != whole {
			t.Fatalf("of %d bytes, the reader got %d, and %d of those were zeros: %v", len(whole), seen.Len(), bytes.Count(seen.Bytes(), []byte{0}), err)
		}
	}
}

func TestAFileWhoseQueryIsKilledWithinAWriteIsRefused(t *testing.T) {
	t.Parallel()
	if err := unix.Setxattr(t.TempDir(), "user.test", nil, 0); err != nil {
		t.Skipf("TMPDIR has no extended attributes: %v", err)
	}
	u, args, whole := startEvenRows(t)
	for round := range 20 {
		path, query, ended := queryInto(t, []int{os.O_TRUNC, os.O_APPEND}[round%2], args)
		for len(ended) == 0 {
			if info, err := os.Stat(path); err != nil || info.Size() > 0 {
				break
			}
		}
		_, _ = query.Kill(), <-ended // it may have ended by itself
		if left, err := os.ReadFile(path); err != nil {
			t.Fatal(err)
		} else if string(left) != whole {
			_, said := u.run(exitFailed, "", "import", path, "--dry-run", "--skip-bad-rows")
			u.contains(said, "cut short")
		}
		// What another program writes over it is not held to that.
		if err := os.WriteFile(path, []byte(whole[:3*32]), 0o600); err != nil {
			t.Fatal(err)
		}
		u.run(0, "", "import", path, "--dry-run")
	}
}

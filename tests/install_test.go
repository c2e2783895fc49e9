package tests

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meterline/internal/app/localcluster"
	"meterline/internal/base/format"
)

// thisRelease is named after the latest version that it speaks.
var thisRelease = fmt.Sprintf("0.%d.0", format.Latest)

// build runs a tool that may have much to compile, and so has no limit of time.
func build(t *testing.T, dir string, argv ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", argv, err, output)
	}
}

// freshClone has only what is committed. A tree that is no checkout stands for itself.
func freshClone(t *testing.T) string {
	checkout, err := filepath.Abs("..")
	check(t, err)
	if _, err := os.Stat(filepath.Join(checkout, ".git")); err != nil {
		return checkout
	}
	clone := t.TempDir()
	build(t, clone, "git", "clone", "--quiet", "--depth", "1", "file://"+checkout, ".")
	return clone
}

func TestTheReleaseHasOneNumber(t *testing.T) {
	check(t, meterline(t, "version").is(0, "meterline "+thisRelease+" "))
	for path, line := range map[string]string{
		"CHANGELOG.md":                     "## " + thisRelease,
		"deploy/helm/meterline/Chart.yaml": fmt.Sprintf("version: %s\nappVersion: %[1]q", thisRelease),
	} {
		text, err := os.ReadFile(filepath.Join("..", path))
		check(t, err)
		check(t, expect(strings.Contains(string(text), "\n"+line+"\n"), "%s lacks %q", path, line))
	}
}

func TestInstalledProgramRunsTheDemoFromAnyFolder(t *testing.T) {
	t.Parallel()
	bin, folder := t.TempDir(), t.TempDir()
	build(t, freshClone(t), "env", "GOBIN="+bin, "go", "install", "./cmd/meterline")
	program, log := filepath.Join(bin, "meterline"), filepath.Join(bin, "up.log")
	check(t, run(t, folder, program, "version").is(0, "meterline "+thisRelease+" "))
	up, err := localcluster.StartProgram([]string{"/bin/sh", "-c", `cd "$1" && exec "$0" up --demo --port 0`, program, folder}, log)
	check(t, err)
	defer func() { check(t, up.Stop()) }()

	var printed []byte
	eventually(t, "the demo to be ready", func() error {
		check(t, up.Failure())
		printed, _ = os.ReadFile(log)
		return expect(regexp.MustCompile(`(?ms)^ready.*curl`).Match(printed), "it printed %s", printed)
	})
	suggestions := regexp.MustCompile(`(?m)^  meterline (.* --addr .*)$`).FindAllStringSubmatch(string(printed), -1)
	check(t, expect(len(suggestions) >= 3, "too few commands to try in %s", printed))
	for _, command := range suggestions {
		check(t, run(t, folder, program, strings.Fields(command[1])...).is(0))
	}
	addr := regexp.MustCompile(`--addr (\S+)`).FindSubmatch(printed)[1]
	history := run(t, folder, program, "query", "--addr", string(addr), "--meter", "8812", "--channel", "power.kw", "--last", "90d", "--format", "csv")
	check(t, history.is(0))
	// The sample meters miss a few readings, as real ones do.
	if rows := strings.Count(history.text, "\n"); rows < 700_000 || rows > 777_601 {
		t.Errorf("90 days of one meter came to %d rows", rows)
	}
	check(t, run(t, folder, program, "query", "--addr", string(addr), "--feeder", "14", "--last", "1h", "--format", "csv").is(0, "14,8812,power.kw,"))
}

package tests

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meterline/internal/app/localcluster"
)

func TestInstalledProgramRunsTheDemoFromAnyFolder(t *testing.T) {
	t.Parallel()
	bin, folder := t.TempDir(), t.TempDir()
	install := exec.Command("go", "install", "./cmd/meterline")
	install.Dir, install.Env = "..", append(os.Environ(), "GOBIN="+bin)
	if output, err := install.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	program, log := filepath.Join(bin, "meterline"), filepath.Join(bin, "up.log")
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
}
